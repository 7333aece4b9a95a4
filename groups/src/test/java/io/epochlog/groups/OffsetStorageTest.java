package io.epochlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.api.GroupSettings;
import io.epochlog.groups.offsets.CommittedOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random commits and deletions with a map, through compactions, failovers and the change of the log format. */
class OffsetStorageTest {
    private static final int PARTITION_COUNT = 200;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void returnsLatestCommitOfEveryPartition(long seed) {
        CoordinatorFixture fixture =
                CoordinatorFixture.startCoordinator(seed, GroupSettings.DEFAULTS.withOffsetsLog(1, 1_000, 1_000));
        RandomGenerator random = new SplittableRandom(seed);
        Uuid topicId = fixture.createTopic("events", PARTITION_COUNT);
        Map<String, Map<Integer, CommittedOffset>> expectedByGroup = new HashMap<>();
        for (int step = 0; step < 1_500; step++) {
            if (step == 500) {
                fixture.finalizeUpgrade();
            }
            OffsetClient client = new OffsetClient(fixture, "group-ü" + random.nextInt(4), "events", topicId);
            Map<Integer, CommittedOffset> expected =
                    expectedByGroup.computeIfAbsent(client.groupId(), _ -> new TreeMap<>());
            int[] indexes =
                    random.ints(random.nextInt(1, 40), 0, PARTITION_COUNT).toArray();
            switch (random.nextInt(100)) {
                case 0 -> {
                    fixture.deleteTopic("events");
                    topicId = fixture.createTopic("events", PARTITION_COUNT);
                    expectedByGroup.values().forEach(Map::clear);
                }
                case 1, 2 -> {
                    fixture.call(new DeleteGroupsRequestData().setGroupsNames(List.of(client.groupId())), 2);
                    expected.clear();
                }
                case 3, 4, 5, 6, 7, 8 -> fixture.failOver();
                case 9, 10, 11, 12, 13, 14 -> deleteOffsets(client, indexes, expected);
                default -> commitOffsets(client, indexes, random, expected);
            }
            assertThat(client.fetchGroup(9).topics().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .map(result -> new CommittedOffset(
                                    result.partitionIndex(),
                                    result.committedOffset(),
                                    result.committedLeaderEpoch(),
                                    result.metadata()))
                            .toList())
                    .isEqualTo(List.copyOf(expected.values()));
        }
        assertThat(fixture.getCount("group_compactions_total")).isGreaterThan(20);
    }

    private static void commitOffsets(
            OffsetClient client, int[] indexes, RandomGenerator random, Map<Integer, CommittedOffset> expected) {
        OffsetCommitRequestData request = client.createCommit(0, indexes);
        Map<Integer, CommittedOffset> storedOffsets = Map.copyOf(expected);
        for (OffsetCommitRequestPartition partition :
                request.topics().getFirst().partitions()) {
            CommittedOffset entry = new CommittedOffset(
                    partition.partitionIndex(),
                    random.nextLong() >> random.nextInt(64),
                    Math.max(-1, random.nextInt() >> random.nextInt(32)),
                    "é€".repeat(random.nextInt(3)));
            partition
                    .setCommittedOffset(entry.offset())
                    .setCommittedLeaderEpoch(entry.leaderEpoch())
                    .setCommittedMetadata(entry.metadata());
            CommittedOffset stored = storedOffsets.get(entry.partitionIndex());
            // See CommittedEpochsTest. Every partition has epoch 0.
            boolean keepsEpoch = entry.leaderEpoch() < 0
                    && stored != null
                    && stored.offset() == entry.offset()
                    && stored.leaderEpoch() == 0;
            expected.put(
                    entry.partitionIndex(),
                    keepsEpoch
                            ? new CommittedOffset(entry.partitionIndex(), entry.offset(), 0, entry.metadata())
                            : entry);
        }
        assertThat(client.fixture().awaitResponse(client.sendCommit(request, 9)))
                .isEqualTo(Errors.NONE);
    }

    private static void deleteOffsets(OffsetClient client, int[] indexes, Map<Integer, CommittedOffset> expected) {
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId(client.groupId());
        OffsetDeleteRequestTopic topic = new OffsetDeleteRequestTopic().setName(client.topicName());
        request.topics().add(topic);
        for (int index : indexes) {
            topic.partitions().add(new OffsetDeleteRequestPartition().setPartitionIndex(index));
            expected.remove(index);
        }
        client.fixture().call(request, 0);
    }
}
