package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.storage.EpochEntry;
import io.epochlog.storage.StorageSettings;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import java.io.File;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** R15 and P3 for a partition with more epochs than a broker keeps in memory. */
@Tag("long")
class OldEpochsTest {
    private static final TopicPartition PARTITION = new TopicPartition("events", 0);

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void archivedEpochsServeConsumersRepairsAndRebuilds() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        fixture.getClients().createTopic(PARTITION.topic(), 1);
        List<LogRecord> records = new ArrayList<>(fixture.getClients().produceRecords(PARTITION.topic(), 10));
        List<EpochEntry> history = startEpochs(StorageSettings.DEFAULTS.maxResidentEpochs() + 10);
        records.addAll(fixture.getClients().produceRecords(PARTITION.topic(), 10));
        // A restart causes a checkpoint.
        cluster.killCluster();
        cluster.startCluster();
        ClusterControl.waitUntil(
                "every broker has an archive",
                () -> IntStream.range(0, 3)
                        .allMatch(brokerId -> listArchives(brokerId).size() == 1));

        Files.delete(listArchives(0).getFirst().toPath());
        cluster.killNode(1);
        cluster.wipeDisk(1);
        cluster.startNode(1);
        cluster.waitUntilHealthy();
        try (Admin admin = fixture.getClients().createAdmin()) {
            assignReplicas(admin, List.of(0, 1, 2));
        }
        new ClusterControl(fixture).waitForPreferredLeaders(PARTITION.topic());

        try (KafkaConsumer<String, String> consumer = fixture.getClients().createConsumer(Map.of())) {
            consumer.assign(List.of(PARTITION));
            // The first epoch ends at offset 10, so the consumer must return there.
            consumer.seek(
                    PARTITION,
                    new OffsetAndMetadata(15, Optional.of(history.getFirst().epoch()), ""));
            assertThat(StockClients.pollRecords(consumer, 10)).isEqualTo(records.subList(10, 20));
        }
        assertThat(fixture.readMetric(0, "storage_repairs_total")).isEqualTo(1);
        for (NodeSpec broker : cluster.getBrokers()) {
            try (ReplicaProbe probe = new ReplicaProbe(broker, PARTITION.topic())) {
                assertThat(probe.fetchState().history()).containsSequence(history);
            }
        }
        assertThat(fixture.readMetric(2, "storage_epoch_archive_lookups_total")).isPositive();
    }

    /** Each change of the assignment starts an epoch. Returns the history from the epoch of the last record on. */
    private List<EpochEntry> startEpochs(int epochCount) throws Exception {
        try (Admin admin = fixture.getClients().createAdmin();
                ReplicaProbe probe =
                        new ReplicaProbe(fixture.getCluster().getBrokers().getFirst(), PARTITION.topic())) {
            int firstIndex = probe.fetchState().history().size() - 1;
            for (int index = 0; probe.fetchState().history().size() < epochCount; index++) {
                assertThat(index).as("assignment changes").isLessThan(10 * epochCount);
                assignReplicas(admin, index % 2 == 0 ? List.of(2, 0, 1) : List.of(2, 1, 0));
            }
            List<EpochEntry> history = probe.fetchState().history();
            return history.subList(firstIndex, history.size());
        }
    }

    private static void assignReplicas(Admin admin, List<Integer> brokerIds) throws Exception {
        admin.alterPartitionReassignments(Map.of(PARTITION, Optional.of(new NewPartitionReassignment(brokerIds))))
                .all()
                .get();
    }

    private List<File> listArchives(int brokerId) {
        File directory = fixture.getCluster()
                .getDirectory()
                .getDataDirectory(brokerId)
                .resolve("logs")
                .toFile();
        return List.of(Objects.requireNonNull(directory.listFiles((_, name) -> name.endsWith(".epochs"))));
    }
}
