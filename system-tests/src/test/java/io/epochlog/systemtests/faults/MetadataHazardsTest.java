package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.linesOf;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import io.epochlog.systemtests.fixture.WireClient;
import io.epochlog.wire.EncodedRequest;
import java.io.File;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A delayed request or a cluster that was formed by mistake must not replace newer or existing metadata. */
@Tag("long")
class MetadataHazardsTest {
    private static final String TOPIC = "events";

    /** The watchdog would close the connections of the paused broker, which it cannot do if the whole machine is paused. */
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(
            ClusterSpec.DEFAULTS.withBrokerCount(4).withSettings(Map.of("watchdog.enable", "false")));

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void deletionThatWaitedInAPausedBrokerDoesNotDeleteTheRecreatedTopic() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        fixture.getClients().createTopic(TOPIC, 1);
        int controllerId = control.waitForActiveController();
        NodeSpec pausedBroker = cluster.getNode(0);
        StockClients clients = new StockClients(
                cluster.getNode(1).host() + ":" + cluster.getNode(1).kafkaPort(), Map.of());
        try (WireClient client = new WireClient(pausedBroker.host(), pausedBroker.kafkaPort())) {
            client.sendRequest(new ApiVersionsRequest.Builder().build(), ApiVersionsResponse.class);
            cluster.pauseNode(0);
            DeleteTopicsRequestData deletion =
                    new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC)).setTimeoutMs(600_000);
            client.writeFrame(
                    EncodedRequest.encodeRequest(deletion, 5, "delayed", 1).payload());
            ClusterControl.waitUntil(
                    "broker 0 is down", () -> fixture.readMetric(controllerId, "controller_live_brokers") == 3);
            try (Admin admin = clients.createAdmin()) {
                admin.deleteTopics(List.of(TOPIC)).all().get();
            }
            clients.createTopic(TOPIC, 1);
            List<LogRecord> records = clients.produceRecords(TOPIC, 100);

            cluster.resumeNode(0);

            assertThat(client.isClosedByBroker()).isTrue();
            cluster.waitUntilHealthy();
            assertThat(clients.readTopic(TOPIC)).isEqualTo(records);
        }
    }

    @Test
    void emptyControllersAndAnEmptiedBrokerFormNoClusterAndAreRecovered() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        fixture.getClients().createTopic(TOPIC, 1);
        List<LogRecord> records = fixture.getClients().produceRecords(TOPIC, 100);
        List<Integer> emptiedIds = Stream.concat(
                        cluster.getControllers().stream().map(NodeSpec::id), Stream.of(0))
                .toList();
        assertThat(runInitialization().assertSuccess().output()).contains("Nothing was changed");
        cluster.killCluster();
        emptiedIds.forEach(cluster::wipeDisk);
        emptiedIds.forEach(cluster::startNode);
        for (int nodeId : emptiedIds) {
            File logFile = cluster.getDirectory().getLogFile(nodeId).toFile();
            ClusterControl.waitUntil(
                    "node " + nodeId + " warns that the cluster is not initialized",
                    () -> linesOf(logFile).stream()
                            .anyMatch(line -> line.contains("WARN") && line.contains("epochlog cluster init")));
        }
        assertThat(control.sumControllerMetric("controller_active")).isZero();

        List.of(1, 2, 3).forEach(cluster::startNode);
        runInitialization().assertFailure("belongs to clusterId=");
        emptiedIds.forEach(cluster::killNode);
        runRecovery().assertSuccess();
        emptiedIds.forEach(cluster::startNode);

        assertThat(control.verifyReplicas()).isEqualTo(records.size());
        assertThat(fixture.getClients().readTopic(TOPIC)).isEqualTo(records);
    }

    private CommandResult runInitialization() {
        return TestProcess.createEpochlog(
                        "cluster",
                        "init",
                        "--config=" + fixture.getCluster().getDirectory().getConfigFile(0))
                .run();
    }

    private CommandResult runRecovery() {
        NodeSpec broker = fixture.getCluster().getNode(1);
        return TestProcess.createEpochlog(
                        "cluster",
                        "recover",
                        "--config="
                                + fixture.getCluster().getDirectory().getConfigFile(ClusterSpec.FIRST_CONTROLLER_ID),
                        "--brokers=1@" + broker.host() + ":" + broker.peerPort())
                .run();
    }
}
