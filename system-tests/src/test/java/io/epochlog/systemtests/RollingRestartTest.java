package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.faults.VerifiedLoad;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.StockClients;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The two gates of a rolling restart, on real processes. */
@Tag("long")
class RollingRestartTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS.withRacks(3));

    @Test
    void nextBrokerIsSafeToStopAsSoonAsThePreviousOneIsReady() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        try (VerifiedLoad load =
                new VerifiedLoad(fixture, Map.of("partitions_per_broker", "100", "group_protocol", "classic"))) {
            String rack = fixture.runCommandInJvm("broker", "list", "--json")
                    .parseJson()
                    .at("/1/rack")
                    .asText();
            checkSafeStop("--rack", rack).assertSuccess();
            checkSafeStop("0", "--rack", rack)
                    .assertFailure("brokers [0, 1] are not safe to stop", "min.insync.replicas=2");
            checkSafeStop("--rack", "absent").assertFailure("no broker has rack 'absent'");
            checkSafeStop("7").assertFailure("broker 7 is not registered");

            load.assertFailover("stop broker 0", () -> cluster.stopNode(0));
            checkSafeStop("--rack", rack).assertFailure("brokers [1] are not safe to stop");
            checkSafeStop("0").assertSuccess();
            cluster.startNode(0);
            assertThat(Polling.waitUntil(StockClients.TIMEOUT, () -> isReady(cluster.getNode(0))))
                    .isTrue();

            checkSafeStop("1").assertSuccess();
            assertThat(fixture.readMetric(0, "leader_partitions")).isGreaterThanOrEqualTo(100);
            load.assertFailover("stop broker 1", () -> cluster.stopNode(1));
            cluster.startNode(1);
            fixture.runCommandInJvm("broker", "await-safe-stop", "2", "--wait=90s")
                    .assertSuccess();
            load.assertFailover("kill broker 2", () -> cluster.killNode(2));
            cluster.startNode(2);
            load.verifyHistory();
        }
    }

    private CommandResult checkSafeStop(String... arguments) {
        return fixture.runCommandInJvm(
                Stream.concat(Stream.of("broker", "await-safe-stop", "--wait=0"), Stream.of(arguments))
                        .toArray(String[]::new));
    }

    private static boolean isReady(NodeSpec broker) {
        URI uri = URI.create("http://" + broker.host() + ":" + broker.metricsPort() + "/health/ready");
        try (InputStream _ = uri.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
