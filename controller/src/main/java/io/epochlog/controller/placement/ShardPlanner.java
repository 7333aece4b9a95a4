package io.epochlog.controller.placement;

import io.epochlog.controller.state.PartitionIndex.ShardLoad;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.control.Assignment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;

/**
 * Plans the shard of every replica for {@code cluster rebalance}, once {@link RebalancePlanner} has chosen the brokers. It is a
 * pure function, which the command line runs.
 *
 * <p>Replicas that are new or on an offline shard always get a shard. Others move only if that evens out the shards noticeably:
 * each shard keeps up to its share of every topic and of the broker, and {@link ShardPlacer} places the rest.
 */
public final class ShardPlanner {
    /** Counts this close to the mean, as a fraction of it, are not worth a move. */
    private static final double TOLERANCE = 0.05;

    private final Map<Integer, BrokerProfile> profilesByBrokerId;
    private final List<TopicAssignments> topics;
    private final IntPredicate isActive;

    /**
     * The partitions of one topic, in order.
     *
     * @param canSpareReplica false if the replicas that are online must keep their shards
     */
    public record TopicAssignments(boolean canSpareReplica, List<Assignment> partitions) {}

    private ShardPlanner(
            Map<Integer, BrokerProfile> profilesByBrokerId, IntPredicate isActive, List<TopicAssignments> topics) {
        this.profilesByBrokerId = profilesByBrokerId;
        this.isActive = isActive;
        this.topics = topics;
    }

    /** Returns the assignments of each of {@code topics}. A broker that is not active keeps the shards of its online replicas. */
    public static List<List<Assignment>> planShards(
            Map<Integer, BrokerProfile> profilesByBrokerId, IntPredicate isActive, List<TopicAssignments> topics) {
        ShardPlanner planner = new ShardPlanner(profilesByBrokerId, isActive, topics);
        List<List<Assignment>> minimal = planner.placeReplicas(/* evensOut= */ false);
        List<List<Assignment>> balanced = planner.placeReplicas(/* evensOut= */ true);
        return planner.countSurplus(balanced) < planner.countSurplus(minimal) ? balanced : minimal;
    }

    private List<List<Assignment>> placeReplicas(boolean evensOut) {
        ShardPlacer placer = new ShardPlacer(this::getProfile, (_, _) -> ShardLoad.NONE, (_, _) -> false);
        List<List<Assignment>> result = new ArrayList<>();
        for (TopicAssignments topic : topics) {
            result.add(new ArrayList<>(topic.partitions().stream()
                    .map(assignment -> Assignment.createFrom(assignment.replicas(), _ -> Assignment.ANY_SHARD))
                    .toList()));
        }
        keepShards(placer, result, /* areLeaders= */ true, evensOut);
        result.replaceAll(assignments -> placer.placeLeaders(0, assignments));
        keepShards(placer, result, /* areLeaders= */ false, evensOut);
        result.replaceAll(placer::placeFollowers);
        return result;
    }

    /** Gives their current shards to the first replicas, or to the others, that need not move. */
    private void keepShards(ShardPlacer placer, List<List<Assignment>> result, boolean areLeaders, boolean evensOut) {
        Quotas brokerQuotas = new Quotas(
                topics.stream().flatMap(topic -> topic.partitions().stream()).toList(), areLeaders);
        for (int topicIndex = 0; topicIndex < topics.size(); topicIndex++) {
            TopicAssignments topic = topics.get(topicIndex);
            Quotas topicQuotas = new Quotas(topic.partitions(), areLeaders);
            for (int index = 0; index < topic.partitions().size(); index++) {
                Assignment current = topic.partitions().get(index);
                Assignment planned = result.get(topicIndex).get(index);
                for (int brokerId : selectReplicas(current, areLeaders)) {
                    Shard shard = new Shard(brokerId, current.getShardIndex(brokerId));
                    boolean mayMove = evensOut && topic.canSpareReplica() && isActive.test(brokerId);
                    // A follower takes the shard that its leader determines, unless the two brokers' counts leave a
                    // choice.
                    if (getProfile(brokerId).isShardOnline(shard.index())
                            && (!mayMove
                                    || (brokerQuotas.hasCapacity(shard)
                                            && (areLeaders
                                                    ? topicQuotas.hasCapacity(shard)
                                                    : placer.isAligned(planned, brokerId, shard.index()))))) {
                        planned = placer.assignShard(planned, current.replicas().indexOf(brokerId), shard.index());
                        brokerQuotas.addReplica(shard);
                        topicQuotas.addReplica(shard);
                    }
                }
                result.get(topicIndex).set(index, planned);
            }
        }
    }

    /** Returns by how many replicas and preferred leaders the shards exceed their brokers' means and the tolerance. */
    private long countSurplus(List<List<Assignment>> assignmentsByTopic) {
        List<Assignment> assignments =
                assignmentsByTopic.stream().flatMap(List::stream).toList();
        long surplusCount = 0;
        for (boolean areLeaders : List.of(true, false)) {
            Quotas quotas = new Quotas(assignments, areLeaders);
            for (Assignment assignment : assignments) {
                for (int brokerId : selectReplicas(assignment, areLeaders)) {
                    Shard shard = new Shard(brokerId, assignment.getShardIndex(brokerId));
                    surplusCount +=
                            quotas.getCount(shard) >= Math.ceil(quotas.getMean(brokerId) * (1 + TOLERANCE)) ? 1 : 0;
                    quotas.addReplica(shard);
                }
            }
        }
        return surplusCount;
    }

    private static List<Integer> selectReplicas(Assignment assignment, boolean areLeaders) {
        return assignment
                .replicas()
                .subList(
                        areLeaders ? 0 : 1,
                        areLeaders ? 1 : assignment.replicas().size());
    }

    private BrokerProfile getProfile(int brokerId) {
        return Objects.requireNonNull(profilesByBrokerId.get(brokerId));
    }

    private record Shard(int brokerId, int index) {}

    /** Divides each broker's first replicas, or its others, among its online shards. */
    private final class Quotas {
        private final Map<Integer, Integer> countsByBrokerId = new HashMap<>();
        private final Map<Shard, Integer> countsByShard = new HashMap<>();

        Quotas(List<Assignment> assignments, boolean areLeaders) {
            assignments.forEach(assignment -> selectReplicas(assignment, areLeaders)
                    .forEach(brokerId -> countsByBrokerId.merge(brokerId, 1, Integer::sum)));
        }

        double getMean(int brokerId) {
            BrokerProfile profile = getProfile(brokerId);
            return (double) countsByBrokerId.getOrDefault(brokerId, 0)
                    / (profile.shardCount() - profile.offlineShardIndexes().size());
        }

        int getCount(Shard shard) {
            return countsByShard.getOrDefault(shard, 0);
        }

        boolean hasCapacity(Shard shard) {
            return getCount(shard) < getMean(shard.brokerId());
        }

        void addReplica(Shard shard) {
            countsByShard.merge(shard, 1, Integer::sum);
        }
    }
}
