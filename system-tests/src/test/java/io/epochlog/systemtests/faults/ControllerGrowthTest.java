package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A power cut that one controller does not survive, before and after the quorum grows from three to five. */
@Tag("long")
@Tag("timed")
@Tag("exclusive")
class ControllerGrowthTest {
    private static final int DEAD_CONTROLLER_ID = 1000;
    private static final int DEAD_BROKER_ID = 0;
    private static final Duration RESTART_LIMIT = Duration.ofSeconds(15);

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final ClusterControl control = new ClusterControl(fixture);
    private long restartNanos;

    @Test
    void namesDeadControllerThatTwoOthersWaitFor() throws IOException {
        fixture.allowStoppedNodes();
        killAllNodes();
        for (int controllerId : List.of(1001, 1002)) {
            control.deleteProofFile(controllerId, "raft");
        }
        startAllExcept(Set.of(DEAD_CONTROLLER_ID));
        assertThat(control.runCommand("cluster", "health", "--wait", "3s")
                        .assertExitCode(1)
                        .output())
                .contains("waits for controller 1000 at", "connection refused", "controller.lost.voters=1000");

        fixture.getCluster().wipeDisk(DEAD_CONTROLLER_ID);
        fixture.getCluster().startNode(DEAD_CONTROLLER_ID);
        control.runCommand("cluster", "health", "--wait").assertSuccess();
    }

    @Test
    void growsUnderLoadAndThenRestartsWithoutOneController() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            control.runCommand(
                            "cluster",
                            "add-controllers",
                            "--controllers",
                            "1@127.0.0.1:%d,2@127.0.0.1:%d"
                                    .formatted(
                                            cluster.getNode(1).peerPort(),
                                            cluster.getNode(2).peerPort()))
                    .assertFailure("nodeId=1 belongs to a broker");
            load.assertFailover(
                    "add-controllers",
                    () -> assertThat(control.runCommand(
                                            "cluster",
                                            "add-controllers",
                                            "--data-directory",
                                            cluster.getDirectory().root().toString())
                                    .assertSuccess()
                                    .output())
                            .contains("[1000, 1001, 1002, 1003, 1004]"));

            // The running brokers were configured with the first three controllers only.
            load.assertFailover(
                    "SIGKILL of two of the first controllers and a broker",
                    () -> control.killTogether(List.of(1001, 1002, 1)));
            cluster.startCluster();
            control.waitForPreferredLeaders(load.getTopic());
            cluster.waitUntilHealthy();

            // P5 bounds the election, which is possible once the brokers have registered. The whole restart has its own
            // limit.
            load.assertRecovery("restart without one controller and one broker", () -> {
                killAllNodes();
                startAllExcept(Set.of(DEAD_CONTROLLER_ID, DEAD_BROKER_ID));
                List.of(1, 2).forEach(control::waitForRegistration);
                assertThat(Duration.ofNanos(System.nanoTime() - restartNanos).plus(VerifiedLoad.STALL_LIMIT))
                        .as("latest time from the restart until writes")
                        .isLessThanOrEqualTo(RESTART_LIMIT);
            });
            load.assertFailover("replacement of the dead controller", () -> {
                cluster.wipeDisk(DEAD_CONTROLLER_ID);
                cluster.startCluster();
            });
            load.verifyHistory();
        }
    }

    private List<Integer> listNodeIds() {
        return fixture.getCluster().getSpec().listNodes().stream()
                .map(NodeSpec::id)
                .toList();
    }

    private void killAllNodes() {
        control.killTogether(listNodeIds());
    }

    private void startAllExcept(Set<Integer> deadIds) {
        restartNanos = System.nanoTime();
        listNodeIds().stream().filter(id -> !deadIds.contains(id)).parallel().forEach(fixture.getCluster()::startNode);
    }
}
