package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Brokers 1 and 2 have committed offsets 0 to 7. Broker 0, which holds 0 to 2, is stopped and will be forced to lead. */
@Tag("long")
class RemovedRecordsTest {
    private static final String TOPIC = "removed";
    private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS.withBrokerCount(5));

    private final ClusterControl control = new ClusterControl(fixture);
    private final List<LogRecord> acknowledged = new ArrayList<>();

    @BeforeEach
    void commitRecordsWithoutFirstBroker() throws Exception {
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.createTopics(List.of(new NewTopic(TOPIC, Map.of(0, List.of(1, 2, 0)))))
                    .all()
                    .get();
        }
        acknowledged.addAll(fixture.getClients().produceRecords(TOPIC, 3));
        control.verifyReplicas();
        fixture.getCluster().killNode(0);
        acknowledged.addAll(fixture.getClients().produceRecords(TOPIC, 5));
    }

    @Test
    void decommissionedBrokersKeepTheOnlyCopies() {
        forceElection(0, List.of(1, 2));
        control.runCommand("broker", "decommission", "1").assertSuccess();
        control.runCommand("broker", "decommission", "2").assertSuccess();
        assertThat(fixture.getClients().readTopic(TOPIC)).isEqualTo(acknowledged.subList(0, 3));

        List.of(1, 2).forEach(control::startBroker);
        ClusterControl.waitUntil(
                "both brokers have quarantined",
                () -> Stream.of(1, 2)
                        .allMatch(brokerId -> fixture.readMetric(brokerId, "storage_quarantines_total") == 1));
        control.runCommand("quarantine", "restore", "--execute").assertSuccess();

        assertThat(readValues())
                .isEqualTo(acknowledged.stream().map(LogRecord::value).toList());
    }

    @Test
    void deletedRecordsAreNeitherExposedNorRestored() throws Exception {
        fixture.getCluster().killNode(2);
        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(6)))
                    .all()
                    .get();
        }

        forceElection(0, List.of(1));
        // A proven ISR member would lead without a forced election.
        control.deleteProofFile(2);
        forceElection(2, List.of(0));
        fixture.getCluster().startCluster();

        assertThat(readValues()).isEmpty();
        control.runCommand("quarantine", "restore", "--execute").assertSuccess();
        assertThat(readValues())
                .containsExactly(
                        acknowledged.get(6).value(), acknowledged.get(7).value());
    }

    @Test
    void recordThatItsProducerSendsAgainIsNotRestored() throws Exception {
        try (KafkaProducer<String, String> producer = fixture.getClients().createProducer(Map.of());
                ReplicaProbe leader = new ReplicaProbe(fixture.getCluster().getNode(1), TOPIC)) {
            producer.send(new ProducerRecord<>(TOPIC, "acknowledged")).get();
            fixture.getCluster().pauseNode(2);
            Future<RecordMetadata> inFlight = producer.send(new ProducerRecord<>(TOPIC, "in flight"));
            ClusterControl.waitUntil(
                    "the uncommitted record is durable",
                    () -> leader.fetchState().durablePosition().offset() == 10);

            forceElection(0, List.of(1, 2));
            fixture.getCluster().startCluster();
            assertThat(inFlight.get().offset()).isGreaterThanOrEqualTo(OffsetGap.OFFSET_INCREMENT);
        }

        JsonNode result = control.runCommand("quarantine", "restore", "--execute", "--json")
                .assertSuccess()
                .parseJson();

        assertThat(result.at("/partitions/0/retried_count").asLong()).isEqualTo(1);
        assertThat(readValues()).hasSize(10).doesNotHaveDuplicates().contains("acknowledged", "in flight");
    }

    private void forceElection(int survivorId, List<Integer> failedIds) {
        control.killTogether(failedIds);
        control.startBroker(survivorId);
        control.runCommand("partition", "force-election", TOPIC, "0", "--broker=" + survivorId, "--accept-data-loss")
                .assertSuccess();
    }

    private List<String> readValues() {
        return fixture.getClients().readTopic(TOPIC).stream()
                .map(LogRecord::value)
                .toList();
    }
}
