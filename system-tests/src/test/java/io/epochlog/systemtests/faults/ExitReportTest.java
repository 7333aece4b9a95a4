package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.epochlog.launcher.ClusterSecurity;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The exit reports of real watchdogs, in a cluster whose peers use TLS. */
class ExitReportTest {
    @RegisterExtension
    final ClusterFixture fixture =
            new ClusterFixture(ClusterSpec.DEFAULTS.withSettings(ClusterSecurity.createSettings()));

    @Test
    void watchdogReportsAKilledBrokerToEveryControllerButNoPausedOne() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        cluster.pauseNode(1);
        waitForLogText(cluster.getControllers(), "Broker 1#1 is down");

        cluster.killNode(0);

        for (NodeSpec controller : cluster.getControllers()) {
            waitForLogText(List.of(controller), "The watchdog of brokerId=0 has reported its exit");
            assertThat(readLog(controller)).doesNotContain("The watchdog of brokerId=1");
        }
        cluster.resumeNode(1);
        cluster.startNode(0);

        String config = "--command-config=" + cluster.getSecurity().getClientConfigFile();
        assertThat(fixture.runCommandInJvm("broker", "declare-stopped", "0", config)
                        .assertSuccess()
                        .output())
                .startsWith("Declared the processes of broker 0 before incarnation ");
        waitForLogText(cluster.getControllers(), "were declared stopped");
    }

    private void waitForLogText(List<NodeSpec> nodes, String text) throws Exception {
        ClusterControl.waitUntil(
                "one of " + nodes + " logs '" + text + "'",
                () -> nodes.stream().anyMatch(node -> readLog(node).contains(text)));
    }

    private String readLog(NodeSpec node) {
        return contentOf(
                fixture.getCluster().getDirectory().getLogFile(node.id()).toFile());
    }
}
