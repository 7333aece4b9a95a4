package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Acknowledged records and committed offsets survive the loss of every process and of every disk in turn. */
class ClusterRestartTest {
    private static final String TOPIC = "events";
    private static final String GROUP = "billing";

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final List<LogRecord> acknowledged = new ArrayList<>();
    private LocalCluster cluster;
    private StockClients clients;

    @BeforeEach
    void createTopic() throws Exception {
        cluster = fixture.getCluster();
        clients = fixture.getClients();
        clients.createTopic(TOPIC, 12);
    }

    @Test
    void killingEveryProcessKeepsRecordsAndCommittedOffsets() throws Exception {
        checkRestart(cluster::killCluster);
        checkRestart(cluster::killCluster);
    }

    @Test
    @Tag("long")
    void stoppingEveryProcessKeepsRecordsAndCommittedOffsets() throws Exception {
        checkRestart(cluster::stopCluster);
    }

    /** After the last iteration, every replica of the first records is a rebuilt one. */
    @Test
    @Tag("long")
    void emptiedBrokersAreRebuiltFromTheirPeers() throws Exception {
        produceAndConsume(2_000);
        for (NodeSpec broker : cluster.getBrokers()) {
            cluster.wipeDisk(broker.id());
            produceAndConsume(500);
            cluster.startNode(broker.id());
            cluster.waitUntilHealthy();
        }
        assertThat(clients.readTopic(TOPIC)).isEqualTo(acknowledged);
        produceAndConsume(100);
    }

    @Test
    @Tag("long")
    void producerContinuesItsSequenceAcrossKillOfEveryProcess() throws Exception {
        List<Future<RecordMetadata>> results = new ArrayList<>();
        Map<String, Object> settings = Map.of("delivery.timeout.ms", 300_000, "max.block.ms", 300_000);
        try (KafkaProducer<String, String> producer = clients.createProducer(settings)) {
            results.add(producer.send(new ProducerRecord<>(TOPIC, 0, "key", "0")));
            producer.flush();
            CompletableFuture<Void> kill = CompletableFuture.runAsync(cluster::killCluster);
            // A producer that reaches no broker discards its metadata, and send() then blocks until the restart.
            CompletableFuture<Void> restart = kill.thenRunAsync(cluster::startCluster);
            while (!kill.isDone() && results.size() < 100_000) {
                results.add(producer.send(new ProducerRecord<>(TOPIC, 0, "key", Integer.toString(results.size()))));
            }
            restart.get();
            results.add(producer.send(new ProducerRecord<>(TOPIC, 0, "key", Integer.toString(results.size()))));
        }
        for (int index = 0; index < results.size(); index++) {
            acknowledged.add(new LogRecord(0, results.get(index).get().offset(), "key", Integer.toString(index)));
        }
        assertThat(clients.readTopic(TOPIC)).isEqualTo(acknowledged);
    }

    private void checkRestart(Runnable stopCluster) throws Exception {
        produceAndConsume(1_000);
        Map<TopicPartition, Long> committedOffsets = clients.fetchCommittedOffsets(GROUP);
        List<LogRecord> unconsumed = produceRecords(400);

        stopCluster.run();
        assertThat(cluster.listRunningNodeIds()).isEmpty();
        cluster.startCluster();

        assertThat(clients.fetchCommittedOffsets(GROUP)).hasSize(12).isEqualTo(committedOffsets);
        assertThat(clients.readTopic(TOPIC)).isEqualTo(acknowledged);
        consumeAndCommit(unconsumed);
        cluster.waitUntilHealthy();
    }

    private void produceAndConsume(int recordCount) throws Exception {
        consumeAndCommit(produceRecords(recordCount));
    }

    private List<LogRecord> produceRecords(int recordCount) throws Exception {
        List<LogRecord> records = clients.produceRecords(TOPIC, recordCount);
        acknowledged.addAll(records);
        Collections.sort(acknowledged);
        return records;
    }

    private void consumeAndCommit(List<LogRecord> expectedRecords) {
        try (KafkaConsumer<String, String> consumer = clients.createConsumer(Map.of("group.id", GROUP))) {
            consumer.subscribe(List.of(TOPIC));
            assertThat(StockClients.pollRecords(consumer, expectedRecords.size()))
                    .isEqualTo(expectedRecords);
            consumer.commitSync();
        }
    }
}
