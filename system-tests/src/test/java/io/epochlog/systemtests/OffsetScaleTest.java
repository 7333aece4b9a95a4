package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.systemtests.fixture.ClusterFixture;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidCommitOffsetSizeException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Groups that each commit once on 1,000 partitions, until the limit refuses one; then a failover, and then all offsets
 * partitions on one broker. The property {@code offsets.max.bytes=671088640} runs it at the default limit.
 */
@Tag("long")
class OffsetScaleTest {
    private static final String TOPIC = "wide";
    private static final int PARTITION_COUNT = 1_000;
    private static final int BATCH_GROUP_COUNT = 100;
    private static final long MAX_BYTES = Long.getLong("offsets.max.bytes", 72L << 20);
    private static final int HEAP_BYTES_PER_GROUP = 11_000;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS
            .withControllerCount(1)
            .withSettings(Map.of("group.offsets.max.bytes", Long.toString(MAX_BYTES))));

    private final List<String> groupIds = new ArrayList<>();
    private long stepStartNanos = System.nanoTime();

    @Test
    @Timeout(value = 30, unit = TimeUnit.MINUTES)
    void keepsEveryOffsetThroughFailoversAtLimit() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        fixture.getClients().createTopic(TOPIC, PARTITION_COUNT);
        try (Admin admin = fixture.getClients().createAdmin()) {
            RandomGenerator random = new SplittableRandom(1);
            while (groupIds.size() % BATCH_GROUP_COUNT == 0) {
                List<String> acceptedIds = commitOffsets(
                        admin,
                        random.longs(BATCH_GROUP_COUNT)
                                .mapToObj(number -> "group-" + Long.toHexString(number))
                                .toList(),
                        0);
                assertThat(acceptedIds).isNotEmpty();
                groupIds.addAll(acceptedIds);
            }
            reportStep("commits of " + groupIds.size() + " groups until the first refusal");
            assertThat(groupIds).hasSizeGreaterThan((int) (MAX_BYTES / HEAP_BYTES_PER_GROUP));
            List<String> sampleIds = groupIds.subList(0, 5 * BATCH_GROUP_COUNT);

            cluster.stopNode(0);
            verifyOffsets(admin, sampleIds, 0);
            reportStep("SIGTERM, until every offsets partition has answered");

            cluster.startNode(0);
            cluster.waitUntilHealthy();
            fixture.runCommand("broker", "drain", "1").assertSuccess();
            cluster.killNode(2);
            verifyOffsets(admin, sampleIds, 0);
            reportStep("restart, drain and SIGKILL, until one broker answers for all");
            assertThat(admin.describeTopics(List.of("__consumer_offsets"))
                            .allTopicNames()
                            .get()
                            .get("__consumer_offsets")
                            .partitions())
                    .allMatch(partition -> partition.leader().id() == 0);

            verifyOffsets(admin, groupIds, 0);
            assertThat(commitOffsets(admin, sampleIds, 1)).isEqualTo(sampleIds);
            verifyOffsets(admin, sampleIds, 1);
            reportStep("verification of every offset");
            cluster.startNode(2);
        }
    }

    /** Offsets of up to 34 billion, and leader epochs that differ between partitions. */
    private static Map<TopicPartition, OffsetAndMetadata> createOffsets(String groupId, int round) {
        RandomGenerator random = new SplittableRandom(Objects.hash(groupId, round));
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            offsets.put(
                    new TopicPartition(TOPIC, index),
                    new OffsetAndMetadata(random.nextLong(1L << 35), Optional.of(random.nextInt(10)), ""));
        }
        return offsets;
    }

    /** Returns the groups whose commit was accepted. */
    private static List<String> commitOffsets(Admin admin, List<String> committingIds, int round)
            throws InterruptedException {
        var results = committingIds.stream()
                .map(groupId -> admin.alterConsumerGroupOffsets(groupId, createOffsets(groupId, round))
                        .all())
                .toList();
        List<String> acceptedIds = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            try {
                results.get(index).get();
                acceptedIds.add(committingIds.get(index));
            } catch (ExecutionException exception) {
                assertThat(exception).hasCauseInstanceOf(InvalidCommitOffsetSizeException.class);
            }
        }
        return acceptedIds;
    }

    private static void verifyOffsets(Admin admin, List<String> verifiedIds, int round) throws Exception {
        for (int start = 0; start < verifiedIds.size(); start += BATCH_GROUP_COUNT) {
            List<String> batch = verifiedIds.subList(start, Math.min(verifiedIds.size(), start + BATCH_GROUP_COUNT));
            var offsetsByGroup = admin.listConsumerGroupOffsets(batch.stream()
                            .collect(Collectors.toMap(Function.identity(), _ -> new ListConsumerGroupOffsetsSpec())))
                    .all()
                    .get();
            assertThat(batch).allMatch(groupId -> createOffsets(groupId, round).equals(offsetsByGroup.get(groupId)));
        }
    }

    private void reportStep(String description) {
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - stepStartNanos);
        List<Long> heapMebibytes = fixture.getCluster().getBrokers().stream()
                .filter(broker -> fixture.getCluster().getPid(broker.id()).isPresent())
                .map(broker -> fixture.readSample(broker.id(), "jvm_memory_used_bytes{area=\"heap\"}") >> 20)
                .toList();
        System.out.println(description + ": elapsedMs=" + elapsedMs + " usedHeapMiB=" + heapMebibytes);
        stepStartNanos = System.nanoTime();
    }
}
