package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What clients and operators see while all controllers or all brokers are away. */
@Tag("long")
class OutageTest {
    private static final List<Integer> BROKER_IDS = List.of(0, 1, 2);

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final ClusterControl control = new ClusterControl(fixture);

    @Test
    void startsProducersAndReportsHealthWithoutControllers() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        StockClients clients = fixture.getClients();
        String topic = clients.createTopic("events", 3);
        cluster.waitUntilHealthy();
        fixture.refreshBrokerMetadata();
        fixture.allowStoppedNodes();
        control.killTogether(cluster.getControllers().stream().map(NodeSpec::id).toList());

        List<LogRecord> records = clients.produceRecords(topic, 30);
        assertThat(clients.readTopic(topic)).isEqualTo(records);
        fixture.createCommand("produce", topic).setInput("a\rb\r").run().assertSuccess();
        assertThat(clients.readTopic(topic))
                .extracting(LogRecord::value)
                .hasSize(32)
                .contains("a", "b");
        assertThat(control.runCommand("cluster", "health").assertExitCode(3).output())
                .startsWith("degraded: 3 live brokers");

        cluster.killNode(2);
        assertThat(control.runCommand("cluster", "health").assertExitCode(4).output())
                .startsWith("unavailable: 2 live brokers")
                .contains("missing brokers (1): 2", "partitions that refuse writes")
                .doesNotContain("under-replicated");
    }

    /** A restarted broker has no block of producer IDs, and gets none while a majority of brokers is down. */
    @Test
    void produceCommandTimesOutWithoutProducerId() throws Exception {
        String topic = fixture.getClients().createTopic("events", 1);
        fixture.allowStoppedNodes();
        control.killTogether(BROKER_IDS);
        control.startBroker(0);

        fixture.createCommand("produce", topic, "--timeout", "4s")
                .setInput("a\n")
                .run()
                .assertFailure("the producer may lack an ID");
    }

    @Test
    void reportsPartitionBelowItsMinimumIsrAsUnavailable() throws Exception {
        fixture.getClients().createTopic("strict", 1, Map.of("min.insync.replicas", "3"));
        fixture.allowStoppedNodes();
        fixture.getCluster().stopNode(2);

        assertThat(control.runCommand("cluster", "health").assertExitCode(4).output())
                .contains("partitions that refuse writes (1): strict-0");
    }

    @Test
    void librdkafkaConsumerContinuesAfterAllBrokersPause() throws Exception {
        StockClients clients = fixture.getClients();
        String topic = clients.createTopic("events", 1);
        try (Admin admin = clients.createAdmin()) {
            admin.alterConsumerGroupOffsets(topic, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0)))
                    .all()
                    .get();
        }
        try (TestProcess consumer = new TestProcess(
                        ExternalPrograms.requirePython(),
                        Installation.getHomeDirectory()
                                .resolve("system-tests/src/test/clients/confluent_client.py")
                                .toString(),
                        "consume",
                        fixture.getBootstrapServers(),
                        topic)
                .start()) {
            consumer.waitForOutput(clients.produceRecords(topic, 1).getFirst().value());
            BROKER_IDS.forEach(fixture.getCluster()::pauseNode);
            Thread.sleep(Duration.ofSeconds(4));
            BROKER_IDS.forEach(fixture.getCluster()::resumeNode);

            consumer.waitForOutput(clients.produceRecords(topic, 1).getFirst().value());
        }
    }
}
