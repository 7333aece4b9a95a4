package io.epochlog.controller.placement;

import io.epochlog.controller.common.ShardPredicate;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.PartitionIndex.ShardLoad;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.control.Assignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Selects the shard of each replica, once its broker is chosen. An instance serves one request or plan on one thread.
 *
 * <p>Shard {@code i} of {@code n} covers the interval from {@code i / n} to {@code (i + 1) / n}. The shards of a partition's replicas
 * share a point, so brokers with A and B shards need A + B - gcd(A, B) sessions each way, whichever of them leads. Among those shards,
 * a replica takes the one with the fewest replicas of its topic, and then the fewest in all. Preferred leaders are counted separately.
 */
public final class ShardPlacer {
    private static final Comparator<Shard> LEADER_ORDER = Comparator.<Shard>comparingInt(
                    shard -> shard.topicPreferredCount)
            .thenComparingInt(shard -> shard.preferredCount)
            .thenComparingInt(shard -> shard.replicaCount);
    private static final Comparator<Shard> FOLLOWER_ORDER = Comparator.<Shard>comparingInt(
                    shard -> shard.topicReplicaCount)
            .thenComparingInt(shard -> shard.replicaCount);

    private final IntFunction<BrokerProfile> profileByBrokerId;
    private final BiFunction<Integer, Integer, ShardLoad> initialLoadByShard;
    private final ShardPredicate isDiskFull;
    private final Map<Integer, List<Shard>> shardsByBrokerId = new HashMap<>();

    public ShardPlacer(ControllerState state, ShardPredicate isDiskFull) {
        this(
                brokerId -> Objects.requireNonNull(state.getImage().findBroker(brokerId))
                        .profile(),
                state.getPartitionIndex()::getShardLoad,
                isDiskFull);
    }

    ShardPlacer(
            IntFunction<BrokerProfile> profileByBrokerId,
            BiFunction<Integer, Integer, ShardLoad> initialLoadByShard,
            ShardPredicate isDiskFull) {
        this.profileByBrokerId = profileByBrokerId;
        this.initialLoadByShard = initialLoadByShard;
        this.isDiskFull = isDiskFull;
    }

    /** Places new partitions of one topic, from {@code firstIndex} on. The group coordinator runs on shard 0, as its topic must. */
    public List<Assignment> placePartitions(boolean isInternal, int firstIndex, List<List<Integer>> replicaLists) {
        List<Assignment> assignments = replicaLists.stream()
                .map(replicas -> Assignment.createFrom(
                        replicas,
                        brokerId -> isInternal || listShards(brokerId).size() == 1 ? 0 : Assignment.ANY_SHARD))
                .toList();
        return placeFollowers(placeLeaders(firstIndex, assignments));
    }

    /** Returns {@code target} with another shard for each that is {@link Assignment#ANY_SHARD}, or is offline. */
    public Assignment completeTarget(boolean isInternal, Assignment target) {
        Assignment partial = Assignment.createFrom(target.replicas(), brokerId -> {
            int shardIndex = isInternal ? 0 : target.getShardIndex(brokerId);
            return profileByBrokerId.apply(brokerId).isShardOnline(shardIndex) ? shardIndex : Assignment.ANY_SHARD;
        });
        return placeFollowers(placeLeaders(0, List.of(partial))).getFirst();
    }

    /**
     * Places the first replicas that have no shard, in consecutive partitions of one topic. A {@linkplain
     * ReplicaPlacer#LEADER_BLOCK_SIZE block} shares a shard only while the topic stays as even as with single partitions.
     */
    List<Assignment> placeLeaders(int firstIndex, List<Assignment> assignments) {
        countTopic(assignments);
        Map<Integer, Integer> ledCounts = new HashMap<>();
        assignments.forEach(assignment -> ledCounts.merge(assignment.replicas().getFirst(), 1, Integer::sum));
        List<Assignment> result = new ArrayList<>(assignments);
        int blockSize = ReplicaPlacer.LEADER_BLOCK_SIZE;
        for (int start = Math.floorMod(-firstIndex, blockSize);
                start + blockSize <= result.size();
                start += blockSize) {
            List<Assignment> block = result.subList(start, start + blockSize);
            int leaderId = block.getFirst().replicas().getFirst();
            if (block.stream()
                    .allMatch(assignment ->
                            isUnplaced(assignment, 0) && assignment.replicas().getFirst() == leaderId)) {
                Shard shard = selectShard(block.getFirst(), 0);
                if (shard.topicPreferredCount + blockSize
                        <= ledCounts.getOrDefault(leaderId, 0)
                                / listUsableShards(leaderId).size()) {
                    block.replaceAll(assignment -> assignShard(assignment, 0, shard));
                }
            }
        }
        result.replaceAll(assignment -> placeReplica(assignment, 0));
        return result;
    }

    /** Places the other replicas that have no shard, in partitions of one topic. */
    List<Assignment> placeFollowers(List<Assignment> assignments) {
        countTopic(assignments);
        List<Assignment> result = new ArrayList<>();
        for (Assignment assignment : assignments) {
            Assignment placed = assignment;
            for (int replicaIndex = 1; replicaIndex < assignment.replicas().size(); replicaIndex++) {
                placed = placeReplica(placed, replicaIndex);
            }
            result.add(placed);
        }
        return result;
    }

    /** Returns whether {@code shardIndex} of {@code brokerId} shares a point with the shards that {@code assignment} has so far. */
    boolean isAligned(Assignment assignment, int brokerId, int shardIndex) {
        return computeInterval(assignment).overlapsInterval(listShards(brokerId).get(shardIndex).interval);
    }

    /** Returns {@code assignment} with that shard for the replica at {@code replicaIndex}, and counts the replica. */
    Assignment assignShard(Assignment assignment, int replicaIndex, int shardIndex) {
        return assignShard(
                assignment,
                replicaIndex,
                listShards(assignment.replicas().get(replicaIndex)).get(shardIndex));
    }

    private static Assignment assignShard(Assignment assignment, int replicaIndex, Shard shard) {
        shard.replicaCount++;
        shard.preferredCount += replicaIndex == 0 ? 1 : 0;
        shard.countTopicReplica(replicaIndex);
        List<Integer> shardIndexes = new ArrayList<>(assignment.shardIndexes());
        shardIndexes.set(replicaIndex, shard.index);
        return new Assignment(assignment.replicas(), List.copyOf(shardIndexes));
    }

    private Assignment placeReplica(Assignment assignment, int replicaIndex) {
        return isUnplaced(assignment, replicaIndex)
                ? assignShard(assignment, replicaIndex, selectShard(assignment, replicaIndex))
                : assignment;
    }

    private Shard selectShard(Assignment assignment, int replicaIndex) {
        Interval interval = computeInterval(assignment);
        return Collections.min(
                listUsableShards(assignment.replicas().get(replicaIndex)),
                Comparator.<Shard, Boolean>comparing(shard -> !interval.overlapsInterval(shard.interval))
                        .thenComparing(replicaIndex == 0 ? LEADER_ORDER : FOLLOWER_ORDER));
    }

    /** Intersects the intervals of the placed replicas, and skips each that would leave no point. */
    private Interval computeInterval(Assignment assignment) {
        Interval interval = new Interval(0, 1);
        for (int replicaIndex = 0; replicaIndex < assignment.replicas().size(); replicaIndex++) {
            if (!isUnplaced(assignment, replicaIndex)) {
                Interval other = getShard(assignment, replicaIndex).interval;
                if (interval.overlapsInterval(other)) {
                    interval = new Interval(
                            Math.max(interval.start(), other.start()), Math.min(interval.end(), other.end()));
                }
            }
        }
        return interval;
    }

    private void countTopic(List<Assignment> assignments) {
        for (List<Shard> shards : shardsByBrokerId.values()) {
            shards.forEach(Shard::resetTopicCounts);
        }
        for (Assignment assignment : assignments) {
            for (int replicaIndex = 0; replicaIndex < assignment.replicas().size(); replicaIndex++) {
                if (!isUnplaced(assignment, replicaIndex)) {
                    getShard(assignment, replicaIndex).countTopicReplica(replicaIndex);
                }
            }
        }
    }

    private static boolean isUnplaced(Assignment assignment, int replicaIndex) {
        return assignment.shardIndexes().get(replicaIndex) == Assignment.ANY_SHARD;
    }

    private Shard getShard(Assignment assignment, int replicaIndex) {
        return listShards(assignment.replicas().get(replicaIndex))
                .get(assignment.shardIndexes().get(replicaIndex));
    }

    /** Returns the online shards with disk space, or all online ones if none has any. */
    private List<Shard> listUsableShards(int brokerId) {
        List<Shard> online =
                listShards(brokerId).stream().filter(shard -> shard.online).toList();
        List<Shard> writable = online.stream()
                .filter(shard -> !isDiskFull.testShard(brokerId, shard.index))
                .toList();
        return writable.isEmpty() ? online : writable;
    }

    private List<Shard> listShards(int brokerId) {
        return shardsByBrokerId.computeIfAbsent(brokerId, _ -> {
            BrokerProfile profile = profileByBrokerId.apply(brokerId);
            return IntStream.range(0, profile.shardCount())
                    .mapToObj(shardIndex ->
                            new Shard(profile, shardIndex, initialLoadByShard.apply(brokerId, shardIndex)))
                    .toList();
        });
    }

    private record Interval(double start, double end) {
        boolean overlapsInterval(Interval other) {
            return start < other.end && other.start < end;
        }
    }

    private static final class Shard {
        private final int index;
        private final boolean online;
        private final Interval interval;
        private int replicaCount;
        private int preferredCount;
        private int topicReplicaCount;
        private int topicPreferredCount;

        Shard(BrokerProfile profile, int index, ShardLoad load) {
            this.index = index;
            online = profile.isShardOnline(index);
            interval = new Interval((double) index / profile.shardCount(), (index + 1.0) / profile.shardCount());
            replicaCount = load.replicaCount();
            preferredCount = load.preferredCount();
        }

        void countTopicReplica(int replicaIndex) {
            topicReplicaCount++;
            topicPreferredCount += replicaIndex == 0 ? 1 : 0;
        }

        void resetTopicCounts() {
            topicReplicaCount = 0;
            topicPreferredCount = 0;
        }
    }
}
