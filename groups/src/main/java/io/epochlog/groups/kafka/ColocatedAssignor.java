package io.epochlog.groups.kafka;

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
 * because a consumer keeps one Fetch request pending per broker, and requests are what costs CPU time. Next it
 * prefers few topics, because a consumer of a regular expression requests the metadata of each assigned topic. Groups whose
 * members have different subscriptions get {@code uniform}. Confined to the group thread.
 */
public final class ColocatedAssignor implements ConsumerGroupPartitionAssignor {
    public static final String NAME = "colocated";

    private final BrokerLocator locator;

    /** Finds the broker that leads a partition while no broker is down. */
    public interface BrokerLocator {
        int findPreferredLeader(Uuid topicId, int partitionIndex);
    }

    private record Partition(Uuid topicId, int index, int brokerId) {
        Location getLocation() {
            return new Location(brokerId, topicId);
        }
    }

    /** Identifies the partitions that are equally good for any member. */
    private record Location(int brokerId, Uuid topicId) {}

    private static final class Member {
        final String id;
        /** Those of the broker with the most come first, and among them those of the topic with the most. */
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

    /** Lists the subscribed partitions of {@code assignment} by broker, the broker with the most first. */
    private List<Partition> listPartitions(MemberAssignment assignment, Map<Uuid, Integer> partitionCounts) {
        SortedMap<Integer, List<Partition>> partitionsByBroker = new TreeMap<>();
        List<Uuid> topicIds = new ArrayList<>(assignment.partitions().keySet());
        topicIds.sort(Comparator.<Uuid>comparingInt(
                        topicId -> -getIndexes(assignment, topicId).size())
                .thenComparing(Comparator.naturalOrder()));
        topicIds.forEach(topicId -> {
            for (int index :
                    new TreeSet<>(getIndexes(assignment, topicId)).headSet(partitionCounts.getOrDefault(topicId, 0))) {
                Partition partition = locatePartition(topicId, index);
                partitionsByBroker
                        .computeIfAbsent(partition.brokerId(), _ -> new ArrayList<>())
                        .add(partition);
            }
        });
        List<Partition> partitions = new ArrayList<>();
        partitionsByBroker.values().stream()
                .sorted(Comparator.comparingInt(brokerPartitions -> -brokerPartitions.size()))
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
     * Members first take from a topic that they already read at the same broker, then from other topics at their brokers, and
     * then consecutive runs of what is left.
     */
    private static void assignRemainder(List<Member> members, Map<Location, Queue<Partition>> unassigned) {
        members.forEach(member -> member.takeSimilarPartitions(partition -> unassigned.get(partition.getLocation())));
        SortedMap<Integer, Queue<Partition>> unassignedByBroker = new TreeMap<>();
        unassigned.forEach((location, partitions) -> unassignedByBroker
                .computeIfAbsent(location.brokerId(), _ -> new ArrayDeque<>())
                .addAll(partitions));
        members.forEach(
                member -> member.takeSimilarPartitions(partition -> unassignedByBroker.get(partition.brokerId())));
        Queue<Partition> remainder = new ArrayDeque<>();
        unassignedByBroker.values().forEach(remainder::addAll);
        members.forEach(member -> member.takePartitions(remainder));
    }

    private Partition locatePartition(Uuid topicId, int index) {
        return new Partition(topicId, index, locator.findPreferredLeader(topicId, index));
    }
}
