package io.epochlog.groups.kafka;

import io.epochlog.groups.common.LeaderShard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.api.assignor.ConsumerGroupPartitionAssignor;
import org.apache.kafka.coordinator.group.api.assignor.GroupAssignment;
import org.apache.kafka.coordinator.group.api.assignor.GroupSpec;
import org.apache.kafka.coordinator.group.api.assignor.MemberAssignment;
import org.apache.kafka.coordinator.group.api.assignor.SubscribedTopicDescriber;
import org.apache.kafka.coordinator.group.api.assignor.SubscriptionType;
import org.apache.kafka.coordinator.group.assignor.UniformAssignor;
import org.apache.kafka.coordinator.group.modern.MemberAssignmentImpl;
import org.jspecify.annotations.Nullable;

/**
 * The default assignor of KIP-848 groups. Like Kafka's {@code uniform}, it balances partition counts to within one and
 * moves the fewest partitions that achieve this. Among such assignments it gives each member partitions of few brokers,
 * because a consumer keeps one Fetch request pending per broker, and requests are what costs CPU time. Within a broker it prefers one
 * shard, to which the connection can move. Next it prefers few topics, because a consumer of a regular expression requests the metadata of each assigned topic. Groups whose
 * members have different subscriptions get {@code uniform}. Confined to the group thread.
 */
public final class ColocatedAssignor implements ConsumerGroupPartitionAssignor {
    public static final String NAME = "colocated";

    private final BrokerLocator locator;

    /** Finds the shard that leads a partition while no broker is down. */
    public interface BrokerLocator {
        LeaderShard findPreferredLeader(Uuid topicId, int partitionIndex);
    }

    private record Partition(Uuid topicId, int index, LeaderShard shard) {
        Location getLocation() {
            return new Location(shard, topicId);
        }
    }

    /** Identifies the partitions that are equally good for any member. */
    private record Location(LeaderShard shard, Uuid topicId) {}

    private static final class Member {
        final String id;
        /** Those of the shard with the most come first, and among them those of the topic with the most. */
        final List<Partition> partitions;

        int quota;

        Member(String id, List<Partition> partitions) {
            this.id = id;
            this.partitions = partitions;
        }

        /** {@code finder} returns the unassigned partitions that resemble one that this member has. */
        void takeSimilarPartitions(Function<Partition, @Nullable Queue<Partition>> finder) {
            for (int position = 0; position < partitions.size() && partitions.size() < quota; position++) {
                takePartitions(finder.apply(partitions.get(position)));
            }
        }

        void takePartitions(@Nullable Queue<Partition> unassigned) {
            while (partitions.size() < quota && unassigned != null && !unassigned.isEmpty()) {
                partitions.add(unassigned.remove());
            }
        }
    }

    ColocatedAssignor(BrokerLocator locator) {
        this.locator = locator;
    }

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public GroupAssignment assign(GroupSpec group, SubscribedTopicDescriber topics) {
        if (group.memberIds().isEmpty() || group.subscriptionType() != SubscriptionType.HOMOGENEOUS) {
            return new UniformAssignor().assign(group, topics);
        }
        Set<Uuid> topicIds =
                group.memberSubscription(group.memberIds().iterator().next()).subscribedTopicIds();
        SortedMap<Uuid, Integer> partitionCounts = new TreeMap<>();
        topicIds.forEach(topicId -> partitionCounts.put(topicId, Math.max(0, topics.numPartitions(topicId))));
        List<Member> members = new ArrayList<>();
        for (String memberId : new TreeSet<>(group.memberIds())) {
            members.add(new Member(memberId, listPartitions(group.memberAssignment(memberId), partitionCounts)));
        }
        revokeSurplus(
                members,
                partitionCounts.values().stream().mapToInt(Integer::intValue).sum());
        assignRemainder(members, listUnassigned(members, partitionCounts));

        Map<String, MemberAssignment> assignments = new HashMap<>();
        for (Member member : members) {
            Map<Uuid, Set<Integer>> indexesByTopic = new HashMap<>();
            for (Partition partition : member.partitions) {
                indexesByTopic
                        .computeIfAbsent(partition.topicId(), _ -> new HashSet<>())
                        .add(partition.index());
            }
            assignments.put(member.id, new MemberAssignmentImpl(indexesByTopic));
        }
        return new GroupAssignment(assignments);
    }

    /** Lists the subscribed partitions of {@code assignment} by shard, the shard with the most first. */
    private List<Partition> listPartitions(MemberAssignment assignment, Map<Uuid, Integer> partitionCounts) {
        SortedMap<LeaderShard, List<Partition>> partitionsByShard = new TreeMap<>();
        List<Uuid> topicIds = new ArrayList<>(assignment.partitions().keySet());
        topicIds.sort(Comparator.<Uuid>comparingInt(
                        topicId -> -getIndexes(assignment, topicId).size())
                .thenComparing(Comparator.naturalOrder()));
        topicIds.forEach(topicId -> {
            for (int index :
                    new TreeSet<>(getIndexes(assignment, topicId)).headSet(partitionCounts.getOrDefault(topicId, 0))) {
                Partition partition = locatePartition(topicId, index);
                partitionsByShard
                        .computeIfAbsent(partition.shard(), _ -> new ArrayList<>())
                        .add(partition);
            }
        });
        List<Partition> partitions = new ArrayList<>();
        partitionsByShard.values().stream()
                .sorted(Comparator.comparingInt(shardPartitions -> -shardPartitions.size()))
                .forEach(partitions::addAll);
        return partitions;
    }

    private static Set<Integer> getIndexes(MemberAssignment assignment, Uuid topicId) {
        return assignment.partitions().getOrDefault(topicId, Set.of());
    }

    /** The members that hold the most get the larger quota, so that the fewest partitions move. */
    private static void revokeSurplus(List<Member> members, int partitionCount) {
        members.sort(Comparator.comparingInt(member -> -member.partitions.size()));
        for (int rank = 0; rank < members.size(); rank++) {
            Member member = members.get(rank);
            member.quota = partitionCount / members.size() + (rank < partitionCount % members.size() ? 1 : 0);
            while (member.partitions.size() > member.quota) {
                member.partitions.removeLast();
            }
        }
    }

    private Map<Location, Queue<Partition>> listUnassigned(
            List<Member> members, SortedMap<Uuid, Integer> partitionCounts) {
        Map<Uuid, BitSet> assignedIndexes = new LinkedHashMap<>();
        for (Member member : members) {
            for (Partition partition : member.partitions) {
                assignedIndexes
                        .computeIfAbsent(partition.topicId(), _ -> new BitSet())
                        .set(partition.index());
            }
        }
        Map<Location, Queue<Partition>> unassigned = new LinkedHashMap<>();
        partitionCounts.forEach((topicId, partitionCount) -> {
            BitSet assigned = assignedIndexes.getOrDefault(topicId, new BitSet());
            for (int index = assigned.nextClearBit(0);
                    index < partitionCount;
                    index = assigned.nextClearBit(index + 1)) {
                Partition partition = locatePartition(topicId, index);
                unassigned
                        .computeIfAbsent(partition.getLocation(), _ -> new ArrayDeque<>())
                        .add(partition);
            }
        });
        return unassigned;
    }

    /**
     * Members first take from a topic that they already read at the same shard, then from other topics at their shards, then from
     * their brokers' other shards, and
     * then consecutive runs of what is left.
     */
    private static void assignRemainder(List<Member> members, Map<Location, Queue<Partition>> unassigned) {
        members.forEach(member -> member.takeSimilarPartitions(partition -> unassigned.get(partition.getLocation())));
        SortedMap<LeaderShard, Queue<Partition>> unassignedByShard = new TreeMap<>();
        unassigned.forEach((location, partitions) -> unassignedByShard
                .computeIfAbsent(location.shard(), _ -> new ArrayDeque<>())
                .addAll(partitions));
        members.forEach(member -> member.takeSimilarPartitions(partition -> unassignedByShard.get(partition.shard())));
        SortedMap<Integer, Queue<Partition>> unassignedByBroker = new TreeMap<>();
        unassignedByShard.forEach((shard, partitions) -> unassignedByBroker
                .computeIfAbsent(shard.brokerId(), _ -> new ArrayDeque<>())
                .addAll(partitions));
        members.forEach(member -> member.takeSimilarPartitions(
                partition -> unassignedByBroker.get(partition.shard().brokerId())));
        Queue<Partition> remainder = new ArrayDeque<>();
        unassignedByBroker.values().forEach(remainder::addAll);
        members.forEach(member -> member.takePartitions(remainder));
    }

    private Partition locatePartition(Uuid topicId, int index) {
        return new Partition(topicId, index, locator.findPreferredLeader(topicId, index));
    }
}
