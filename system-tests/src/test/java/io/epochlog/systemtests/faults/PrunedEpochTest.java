package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.StockClients;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Stock consumers resume at positions that are older than the default limits of lineages and epoch histories. */
@Tag("long")
class PrunedEpochTest {
    private static final String TOPIC = "pruned";
    private static final TopicPartition PARTITION = new TopicPartition(TOPIC, 0);

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    private final ClusterControl control = new ClusterControl(fixture);
    private final List<Integer> replicas = new ArrayList<>(List.of(0, 1, 2));

    @Test
    void consumersContinueOrLearnWhetherTheirPositionExpiredOrDiverged() throws Exception {
        fixture.getClients().createTopic(TOPIC, 1);
        fixture.getClients().produceRecords(TOPIC, 3);
        control.verifyReplicas();
        fixture.getCluster().killNode(0);
        fixture.getClients().produceRecords(TOPIC, 5);
        List<OffsetAndMetadata> oldPositions = readPositions(new OffsetAndMetadata(0), 8);
        control.killTogether(List.of(1, 2));
        control.startBroker(0);
        control.runCommand("partition", "force-election", TOPIC, "0", "--broker", "0", "--accept-data-loss")
                .assertSuccess();
        fixture.getCluster().startCluster();
        runEpochs(170);
        assertDivergesAt(oldPositions.getLast(), 3);
        OffsetAndMetadata retainedPosition =
                readPositions(oldPositions.get(2), 170).getLast();
        double checkpointCount = fixture.readMetric(0, "storage_checkpoints_total");

        try (Admin admin = fixture.getClients().createAdmin()) {
            admin.deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(retainedPosition.offset())))
                    .all()
                    .get();
        }
        fixture.runCommandInJvm("topic", "purge-records", PARTITION.topic()).assertSuccess();
        // A history is pruned in the first epoch after a checkpoint has deleted the segment.
        ClusterControl.waitUntil(
                "the checkpoint that drops the segment",
                () -> fixture.readMetric(0, "storage_checkpoints_total") > checkpointCount
                        && fixture.readMetric(0, "storage_expiry_pending_logs") == 0);
        runEpochs(2);
        assertThat(fixture.readMetric(0, "pruned_epochs_total")).isPositive();

        assertThat(readPositions(retainedPosition, 2).getFirst().offset()).isEqualTo(retainedPosition.offset() + 1);
        assertDivergesAt(oldPositions.getLast(), 3);
        assertThatThrownBy(() -> readPositions(oldPositions.get(1), 1))
                .isExactlyInstanceOf(OffsetOutOfRangeException.class);
        assertThat(fixture.readMetric(0, "pruned_epoch_lookups_total")).isPositive();
        control.verifyReplicas();
    }

    /** Each change of the followers' order begins an epoch, which gets one record. */
    private void runEpochs(int epochCount) throws Exception {
        try (Admin admin = fixture.getClients().createAdmin();
                KafkaProducer<String, String> producer = fixture.getClients().createProducer(Map.of())) {
            for (int count = 0; count < epochCount; count++) {
                Collections.swap(replicas, 1, 2);
                admin.alterPartitionReassignments(
                                Map.of(PARTITION, Optional.of(new NewPartitionReassignment(replicas))))
                        .all()
                        .get();
                // The controller merges changes that arrive within one round.
                ClusterControl.waitUntil(
                        "the change is complete",
                        () -> admin.listPartitionReassignments()
                                .reassignments()
                                .toCompletionStage()
                                .toCompletableFuture()
                                .join()
                                .isEmpty());
                producer.send(new ProducerRecord<>(TOPIC, "value")).get();
            }
        }
        control.waitForPreferredLeaders(TOPIC);
    }

    private void assertDivergesAt(OffsetAndMetadata position, long offset) {
        assertThatThrownBy(() -> readPositions(position, 1))
                .isInstanceOfSatisfying(
                        LogTruncationException.class,
                        truncation -> assertThat(truncation.divergentOffsets().values())
                                .extracting(OffsetAndMetadata::offset)
                                .containsExactly(offset));
    }

    /** Returns the position after each record. */
    private List<OffsetAndMetadata> readPositions(OffsetAndMetadata start, int recordCount) {
        List<OffsetAndMetadata> positions = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer =
                fixture.getClients().createConsumer(Map.of("auto.offset.reset", "none"))) {
            consumer.assign(List.of(PARTITION));
            consumer.seek(PARTITION, start);
            long deadlineNanos = System.nanoTime() + StockClients.TIMEOUT.toNanos();
            while (positions.size() < recordCount && System.nanoTime() < deadlineNanos) {
                consumer.poll(StockClients.POLL_TIMEOUT)
                        .forEach(record ->
                                positions.add(new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), "")));
            }
        }
        assertThat(positions).hasSize(recordCount);
        return positions;
    }
}
