package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterDirectory;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.EpochlogProgram;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeProgram;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A controller that the others know by name, through a hosts file of this test, restarts at another loopback address. */
@Tag("long")
@Tag("timed")
class AddressChangeTest {
    private static final Duration REACHABILITY_LIMIT = Duration.ofSeconds(2);
    private static final int MOVED_ID = 1002;
    private static final String HOST_NAME = "controller.test";
    private static final String OLD_ADDRESS = "127.0.0.2";
    /** The fixture reads the metrics at this address. */
    private static final String NEW_ADDRESS = "127.0.0.1";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS, new HostsFileProgram());

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reachesControllerAtNewAddress(boolean oldAddressSilent) throws Exception {
        LocalCluster cluster = fixture.getCluster();
        restartWithHostName(cluster);
        cluster.killNode(MOVED_ID);
        try (ServerSocket silentListener = new ServerSocket()) {
            if (oldAddressSilent) {
                silentListener.bind(new InetSocketAddress(
                        OLD_ADDRESS, cluster.getNode(MOVED_ID).peerPort()));
            }
            replaceInConfig(MOVED_ID, "listen.host=" + OLD_ADDRESS, "listen.host=" + NEW_ADDRESS);
            cluster.startNode(MOVED_ID);
            // The name moves last, when the peers' reconnect timeouts have grown beyond the limit.
            Thread.sleep(Duration.ofSeconds(3));
            assertThat(fixture.readMetric(MOVED_ID, "raft_term")).isZero();

            long startNanos = System.nanoTime();
            writeHostsFile(NEW_ADDRESS);
            // It joins only after both peers have connected to it.
            ClusterControl.waitUntil("the controller joins", () -> fixture.readMetric(MOVED_ID, "raft_term") > 0);
            Duration delay = Duration.ofNanos(System.nanoTime() - startNanos);
            System.out.println("oldAddressSilent=" + oldAddressSilent + " joinDelayMs=" + delay.toMillis());
            assertThat(delay).isLessThan(REACHABILITY_LIMIT);
        }
    }

    private void restartWithHostName(LocalCluster cluster) throws IOException {
        cluster.killCluster();
        writeHostsFile(OLD_ADDRESS);
        replaceInConfig(MOVED_ID, "listen.host=" + NEW_ADDRESS, "listen.host=" + OLD_ADDRESS);
        for (NodeSpec node : cluster.getSpec().listNodes().reversed()) {
            replaceInConfig(node.id(), MOVED_ID + "@" + NEW_ADDRESS, MOVED_ID + "@" + HOST_NAME);
            cluster.startNode(node.id());
        }
        fixture.runCommandInJvm("cluster", "health", "--wait").assertSuccess();
    }

    private void replaceInConfig(int nodeId, String target, String replacement) throws IOException {
        Path file = fixture.getCluster().getDirectory().getConfigFile(nodeId);
        assertThat(file).content().contains(target);
        Files.writeString(file, Files.readString(file).replace(target, replacement));
    }

    private void writeHostsFile(String address) throws IOException {
        Files.writeString(getHostsFile(fixture.getCluster().getDirectory()), address + " " + HOST_NAME + "\n");
    }

    private static Path getHostsFile(ClusterDirectory directory) {
        return directory.root().resolve("hosts");
    }

    private static final class HostsFileProgram implements NodeProgram {
        @Override
        public void initializeCluster(ClusterDirectory directory, ClusterSpec spec, Duration timeout)
                throws IOException, InterruptedException {
            new EpochlogProgram().initializeCluster(directory, spec, timeout);
        }

        @Override
        public List<String> prepareNode(ClusterDirectory directory, ClusterSpec spec, NodeSpec node) {
            List<String> arguments = new ArrayList<>(new EpochlogProgram().prepareNode(directory, spec, node));
            arguments.addFirst("-Djdk.net.hosts.file=" + getHostsFile(directory));
            return arguments;
        }

        @Override
        public boolean hasMetricsPort() {
            return true;
        }
    }
}
