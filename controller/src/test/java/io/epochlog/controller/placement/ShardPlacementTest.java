package io.epochlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.common.ShardPredicate;
import io.epochlog.controller.state.PartitionIndex.ShardLoad;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.runtime.network.Endpoint;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests {@link ShardPlacer} and {@link ShardPlanner} on three brokers. */
class ShardPlacementTest {
    private static final List<Integer> BROKER_IDS = List.of(0, 1, 2);

    private final Map<Integer, BrokerProfile> profiles = new TreeMap<>();

    @ParameterizedTest
    @CsvSource({"4,12", "4,60", "6,144", "6,1332", "16,1200"})
    void spreadsEachTopicEvenly(int shardCount, int partitionCount) {
        setShardCounts(shardCount, shardCount, shardCount);
        List<Assignment> assignments = placeTopic(createPlacer((_, _) -> false), partitionCount);
        for (int brokerId : BROKER_IDS) {
            assertThat(computeRange(assignments, brokerId, true)).isLessThanOrEqualTo(1);
            assertThat(computeRange(assignments, brokerId, false)).isLessThanOrEqualTo(3);
        }
    }

    @Test
    void blockSharesOneShardInLargeTopic() {
        setShardCounts(4, 4, 4);
        List<Assignment> assignments = placeTopic(createPlacer((_, _) -> false), 96);
        for (int index = 0; index < assignments.size(); index++) {
            assertThat(assignments.get(index)).isEqualTo(assignments.get(index - index % 4));
        }
    }

    @Test
    void spreadsTopicsWithOnePartition() {
        setShardCounts(4, 4, 4);
        ShardPlacer placer = createPlacer((_, _) -> false);
        List<Assignment> assignments = new ArrayList<>();
        IntStream.range(0, 40).forEach(_ -> assignments.addAll(placeTopic(placer, 1)));
        assertThat(computeRange(assignments, 0, true)).isZero();
    }

    @Test
    void limitsSessionsBetweenUnequalBrokers() {
        setShardCounts(16, 12, 1);
        List<Assignment> assignments = placeTopic(createPlacer((_, _) -> false), 2_304);
        assertThat(assignments.stream()
                        .map(assignment -> List.of(assignment.getShardIndex(0), assignment.getShardIndex(1)))
                        .distinct())
                .hasSizeLessThanOrEqualTo(16 + 12 - 4);
        assertThat(computeRange(assignments, 0, false)).isLessThan(2_304 / 16 / 10);
        assertThat(computeRange(assignments, 1, false)).isLessThan(2_304 / 12 / 10);
    }

    @Test
    void avoidsOfflineAndFullShards() {
        setShardCounts(4, 4, 4);
        profiles.put(1, profiles.get(1).withShards(4, List.of(2)));
        List<Assignment> assignments =
                placeTopic(createPlacer((brokerId, shardIndex) -> brokerId == 2 && shardIndex == 0), 120);
        assertThat(assignments.stream()
                        .map(assignment -> assignment.getShardIndex(1))
                        .distinct())
                .containsOnly(0, 1, 3);
        assertThat(assignments.stream()
                        .map(assignment -> assignment.getShardIndex(2))
                        .distinct())
                .containsOnly(1, 2, 3);
    }

    @Test
    void internalTopicStaysOnShardZero() {
        setShardCounts(4, 4, 4);
        assertThat(createPlacer((_, _) -> false).placePartitions(true, 0, List.of(BROKER_IDS, BROKER_IDS)))
                .containsOnly(new Assignment(BROKER_IDS, List.of(0, 0, 0)));
    }

    @ParameterizedTest
    @CsvSource({
        "1,4,1,1200,0.75",
        "1,6,100,12,0.84",
        "1,4,400,1,0.75",
        "4,5,5,240,0.21",
        "4,8,3,400,0.52",
        "4,2,5,240,0.51"
    })
    void planMovesOnlyTheSurplusAndIsThenStable(
            int oldCount, int newCount, int topicCount, int partitionCount, double maxMovedFraction) {
        setShardCounts(oldCount, oldCount, oldCount);
        ShardPlacer placer = createPlacer((_, _) -> false);
        List<List<Assignment>> before = IntStream.range(0, topicCount)
                .mapToObj(_ -> placeTopic(placer, partitionCount))
                .toList();
        assertThat(planShards(before, true)).isEqualTo(before);

        setShardCounts(newCount, newCount, newCount);
        List<List<Assignment>> after = planShards(before, true);
        List<Assignment> oldAssignments = before.stream().flatMap(List::stream).toList();
        List<Assignment> newAssignments = after.stream().flatMap(List::stream).toList();
        for (int brokerId : BROKER_IDS) {
            assertThat(computeRange(newAssignments, brokerId, false))
                    .isLessThanOrEqualTo(newAssignments.size() / newCount / 10);
        }
        long movedCount = IntStream.range(0, newAssignments.size())
                .filter(index -> !newAssignments.get(index).equals(oldAssignments.get(index)))
                .count();
        assertThat((double) movedCount / newAssignments.size()).isLessThanOrEqualTo(maxMovedFraction);
        assertThat(planShards(after, true)).isEqualTo(after);
    }

    @Test
    void planMovesOnlyOfflineReplicasOfTopicThatNeedsAll() {
        setShardCounts(2, 2, 2);
        List<Assignment> before = placeTopic(createPlacer((_, _) -> false), 48);
        setShardCounts(4, 4, 4);
        profiles.put(1, profiles.get(1).withShards(4, List.of(1)));
        List<Assignment> after = planShards(List.of(before), false).getFirst();
        for (int index = 0; index < before.size(); index++) {
            for (int brokerId : BROKER_IDS) {
                int oldIndex = before.get(index).getShardIndex(brokerId);
                assertThat(after.get(index).getShardIndex(brokerId) != oldIndex)
                        .isEqualTo(brokerId == 1 && oldIndex == 1);
            }
        }
    }

    private List<List<Assignment>> planShards(List<List<Assignment>> topics, boolean canSpareReplica) {
        return ShardPlanner.planShards(
                profiles,
                _ -> true,
                topics.stream()
                        .map(topic -> new ShardPlanner.TopicAssignments(canSpareReplica, topic))
                        .toList());
    }

    private void setShardCounts(int... shardCounts) {
        Endpoint endpoint = new Endpoint("host", 1);
        BROKER_IDS.forEach(brokerId -> profiles.put(
                brokerId,
                new BrokerProfile(endpoint, endpoint, "", "host").withShards(shardCounts[brokerId], List.of())));
    }

    private ShardPlacer createPlacer(ShardPredicate isDiskFull) {
        return new ShardPlacer(profiles::get, (_, _) -> ShardLoad.NONE, isDiskFull);
    }

    /** Leaders rotate by block, as in {@link ReplicaPlacer}. */
    private static List<Assignment> placeTopic(ShardPlacer placer, int partitionCount) {
        return placer.placePartitions(
                false,
                0,
                IntStream.range(0, partitionCount)
                        .mapToObj(index -> BROKER_IDS.stream()
                                .map(offset -> (index / 4 + offset) % 3)
                                .toList())
                        .toList());
    }

    /** Returns the difference between the fullest and the emptiest shard. */
    private int computeRange(List<Assignment> assignments, int brokerId, boolean countsLeadersOnly) {
        int[] counts = new int[profiles.get(brokerId).shardCount()];
        assignments.stream()
                .filter(assignment ->
                        !countsLeadersOnly || assignment.replicas().getFirst() == brokerId)
                .forEach(assignment -> counts[assignment.getShardIndex(brokerId)]++);
        IntSummaryStatistics statistics = IntStream.of(counts).summaryStatistics();
        return statistics.getMax() - statistics.getMin();
    }
}
