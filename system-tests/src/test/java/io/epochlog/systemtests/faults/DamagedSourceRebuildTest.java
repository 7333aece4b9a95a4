package io.epochlog.systemtests.faults;

import static io.epochlog.systemtests.faults.DamagedReplicas.BROKER_IDS;
import static io.epochlog.systemtests.faults.DamagedReplicas.RECORD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A fourth replica is copied from three that each have an undetected flipped bit in a different record. */
@Tag("long")
class DamagedSourceRebuildTest {
    private static final String OTHER_TOPIC = "shipments";
    private static final int OTHER_PARTITION_COUNT = 12;
    private static final int CACHE_BYTES = 16 << 20;
    private static final int OTHER_VALUE_BYTES = 256 * 1024;
    private static final int OTHER_RECORD_COUNT = 2 * CACHE_BYTES / OTHER_VALUE_BYTES;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS
            .withControllerCount(1)
            .withSettings(Map.of(
                    "storage.cache.bytes", Integer.toString(CACHE_BYTES),
                    "storage.checkpoint.interval.bytes", Integer.toString(CACHE_BYTES / 2))));

    private final ClusterControl control = new ClusterControl(fixture);
    private final DamagedReplicas replicas = new DamagedReplicas(fixture);

    @Test
    void repairsAllReplicasWhileOtherPartitionsKeepTheirLeaders() throws Exception {
        ClusterControl.waitUntil(
                "the first scrub pass has ended",
                () -> !replicas.readMetrics("storage_scrub_passes_total").contains(0L));
        String topic = replicas.createFilledTopic();
        fixture.getClients().createTopic(OTHER_TOPIC, OTHER_PARTITION_COUNT);
        overwriteTailCaches();
        int addedId = fixture.getCluster().addBroker(null).id();
        control.waitForRegistration(addedId);
        control.waitForPreferredLeaders(topic);
        control.waitForPreferredLeaders(OTHER_TOPIC);
        List<Integer> leaderIds = control.fetchLeaderIds(topic);
        List<Integer> replicaIds = Stream.of(leaderIds, BROKER_IDS, List.of(addedId))
                .flatMap(List::stream)
                .distinct()
                .toList();

        try (Admin admin = fixture.getClients().createAdmin()) {
            Map<TopicPartition, Integer> otherEpochs = fetchOtherLeaderEpochs(admin);
            replicas.flipBits(".segment", List.of(100, 101, 102));
            assertThat(replicas.readMetrics("storage_damage_detections_total")).containsOnly(0L);

            // No client reads the partition, so only the copy to the added replica can find the damage.
            admin.alterPartitionReassignments(
                            Map.of(new TopicPartition(topic, 0), Optional.of(new NewPartitionReassignment(replicaIds))))
                    .all()
                    .get();
            overwriteTailCaches();
            replicas.awaitRepairsAfter(List.of(0L, 0L, 0L));
            control.waitForPreferredLeaders(topic);

            assertThat(control.verifyReplicas()).isEqualTo(RECORD_COUNT + 2 * OTHER_RECORD_COUNT);
            assertThat(control.fetchLeaderIds(topic)).isEqualTo(leaderIds);
            assertThat(fetchOtherLeaderEpochs(admin)).isEqualTo(otherEpochs);
            assertThat(control.sumControllerMetric("controller_disk_losses_total"))
                    .isZero();

            admin.alterPartitionReassignments(Map.of(
                            new TopicPartition(topic, 0),
                            Optional.of(new NewPartitionReassignment(replicaIds.reversed()))))
                    .all()
                    .get();
        }
        ClusterControl.waitUntil(
                "the added replica leads", () -> control.fetchLeaderIds(topic).contains(addedId));
        replicas.assertAllRecordsReadable(topic);
    }

    /** Writes twice the size of a tail cache to the other topic, so that earlier records are only in segments. */
    private void overwriteTailCaches() throws Exception {
        String value = "x".repeat(OTHER_VALUE_BYTES);
        try (KafkaProducer<String, String> producer = fixture.getClients().createProducer(Map.of())) {
            for (int index = 0; index < OTHER_RECORD_COUNT; index++) {
                producer.send(new ProducerRecord<>(OTHER_TOPIC, index % OTHER_PARTITION_COUNT, "key", value))
                        .get();
            }
        }
    }

    private static Map<TopicPartition, Integer> fetchOtherLeaderEpochs(Admin admin) throws Exception {
        Map<TopicPartition, OffsetSpec> request = IntStream.range(0, OTHER_PARTITION_COUNT)
                .boxed()
                .collect(Collectors.toMap(index -> new TopicPartition(OTHER_TOPIC, index), _ -> OffsetSpec.latest()));
        return admin.listOffsets(request).all().get().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        entry -> entry.getValue().leaderEpoch().orElseThrow()));
    }
}
