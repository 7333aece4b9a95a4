package io.epochlog.groups.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.groups.common.LeaderShard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.group.api.assignor.SubscribedTopicDescriber;
import org.apache.kafka.coordinator.group.api.assignor.SubscriptionType;
import org.apache.kafka.coordinator.group.modern.Assignment;
import org.apache.kafka.coordinator.group.modern.GroupSpecImpl;
import org.apache.kafka.coordinator.group.modern.MemberSubscriptionAndAssignmentImpl;
import org.junit.jupiter.api.Test;

class ColocatedAssignorTest implements SubscribedTopicDescriber {
    private final Map<Uuid, Integer> partitionCounts = new TreeMap<>();
    private final Map<String, Map<Uuid, Set<Integer>>> assignments = new TreeMap<>();
    private int brokerCount = 3;
    private int shardCount = 1;
    private int nextMemberIndex;

    private record Partition(Uuid topicId, int index) {}

    @Override
    public int numPartitions(Uuid topicId) {
        return partitionCounts.getOrDefault(topicId, -1);
    }

    @Override
    public Set<String> racksForPartition(Uuid topicId, int partitionIndex) {
        return Set.of();
    }

    @Test
    void givesMembersThatJoinInStepsPartitionsOfOneBroker() {
        brokerCount = 90;
        for (int topic = 0; topic < 40; topic++) {
            partitionCounts.put(new Uuid(1, topic), 1_000);
        }
        for (int joinCount : List.of(1, 9, 490, 2_000, 2_500, 2_500, 2_500)) {
            addMembers(joinCount);
            assignPartitions();
        }
        assertThat(countConnections()).isBetween(10_000L, 10_300L);
    }

    @Test
    void givesMembersThatJoinInStepsPartitionsOfOneShard() {
        shardCount = 6;
        for (int topic = 0; topic < 8; topic++) {
            partitionCounts.put(new Uuid(1, topic), 999);
        }
        for (int joinCount : List.of(1, 9, 490, 500, 998)) {
            addMembers(joinCount);
            assignPartitions();
        }
        long shardReadCount = assignments.values().stream()
                .mapToLong(assignment -> assignment.entrySet().stream()
                        .flatMap(entry -> entry.getValue().stream().map(index -> findShard(entry.getKey(), index)))
                        .distinct()
                        .count())
                .sum();
        assertThat(shardReadCount).isBetween(1_998L, 2_060L);
    }

    @Test
    void givesMostMembersOneTopicAfterJoinsInStepsAndADeployment() {
        brokerCount = 90;
        for (int topic = 0; topic < 12; topic++) {
            partitionCounts.put(new Uuid(1, topic), 3_333);
        }
        for (int joinCount : List.of(1, 9, 490, 2_000, 2_500, 2_500, 2_500)) {
            addMembers(joinCount);
            assignPartitions();
        }
        assertThat(countTopics()).isBetween(10_000, 11_500);

        List<String> memberIds = new ArrayList<>(assignments.keySet());
        Collections.shuffle(memberIds, new Random(1));
        for (int index = 0; index < memberIds.size(); index += 500) {
            memberIds.subList(index, index + 500).forEach(assignments::remove);
            assignPartitions();
            addMembers(500);
            assignPartitions();
        }
        assertThat(countTopics()).isBetween(10_000, 12_000);
        assertThat(countConnections()).isBetween(10_000L, 10_300L);
    }

    @Test
    void restoresColocationAfterARollingRestart() {
        partitionCounts.put(new Uuid(1, 1), 1_332);
        addMembers(333);
        assignPartitions();
        assertThat(countConnections()).isEqualTo(333);
        for (String memberId : List.copyOf(assignments.keySet())) {
            assignments.remove(memberId);
            assignPartitions();
            addMembers(1);
            assignPartitions();
        }
        assertThat(countConnections()).isEqualTo(333);
    }

    @Test
    void assignsEachPartitionOnceInBalanceAndMovesTheFewest() {
        Random random = new Random(7);
        for (int step = 0; step < 2_000; step++) {
            Uuid topicId = new Uuid(1, random.nextInt(4));
            switch (random.nextInt(4)) {
                case 0 -> partitionCounts.merge(topicId, 1 + random.nextInt(20), Integer::sum);
                case 1 -> partitionCounts.remove(topicId);
                case 2 -> addMembers(1 + random.nextInt(8));
                default -> assignments.keySet().removeIf(_ -> random.nextInt(4) == 0);
            }
            if (assignments.isEmpty()) {
                continue;
            }
            Map<String, List<Partition>> previous = new HashMap<>();
            assignments.forEach((memberId, assignment) -> previous.put(memberId, listPartitions(assignment)));
            assignPartitions();

            int partitionCount =
                    partitionCounts.values().stream().mapToInt(count -> count).sum();
            List<Partition> assigned = new ArrayList<>();
            IntSummaryStatistics sizes = new IntSummaryStatistics();
            long keptCount = 0;
            for (var member : assignments.entrySet()) {
                List<Partition> partitions = listPartitions(member.getValue());
                assigned.addAll(partitions);
                sizes.accept(
                        member.getValue().values().stream().mapToInt(Set::size).sum());
                keptCount += partitions.stream()
                        .filter(previous.get(member.getKey())::contains)
                        .count();
            }
            assertThat(assigned).doesNotHaveDuplicates().hasSize(partitionCount);
            assertThat(sizes.getSum()).isEqualTo(partitionCount);
            assertThat(sizes.getMax() - sizes.getMin()).isLessThanOrEqualTo(1);
            assertThat(keptCount).isEqualTo(computeMaxKeptCount(previous, partitionCount));
        }
    }

    @Test
    void respectsDifferentSubscriptions() {
        Uuid firstTopicId = new Uuid(1, 1);
        Uuid secondTopicId = new Uuid(1, 2);
        partitionCounts.putAll(Map.of(firstTopicId, 2, secondTopicId, 1));
        var members = Map.of(
                "a", createMember(Set.of(firstTopicId), Map.of()), "b", createMember(Set.of(secondTopicId), Map.of()));
        var result = new ColocatedAssignor(this::findShard)
                .assign(new GroupSpecImpl(members, SubscriptionType.HETEROGENEOUS, Map.of()), this);
        assertThat(result.members().get("a").partitions()).isEqualTo(Map.of(firstTopicId, Set.of(0, 1)));
        assertThat(result.members().get("b").partitions()).isEqualTo(Map.of(secondTopicId, Set.of(0)));
    }

    private static long computeMaxKeptCount(Map<String, List<Partition>> previous, int partitionCount) {
        int minQuota = partitionCount / previous.size();
        long aboveQuotaCount = previous.values().stream()
                .filter(held -> held.size() > minQuota)
                .count();
        return previous.values().stream()
                        .mapToInt(held -> Math.min(held.size(), minQuota))
                        .sum()
                + Math.min(aboveQuotaCount, partitionCount % previous.size());
    }

    private LeaderShard findShard(Uuid topicId, int partitionIndex) {
        return new LeaderShard(findBroker(topicId, partitionIndex), partitionIndex / brokerCount % shardCount);
    }

    private int findBroker(Uuid topicId, int partitionIndex) {
        return Math.floorMod(topicId.getLeastSignificantBits() * 7 + partitionIndex, brokerCount);
    }

    private void addMembers(int memberCount) {
        for (int count = 0; count < memberCount; count++) {
            assignments.put("member-" + nextMemberIndex++, Map.of());
        }
    }

    private void assignPartitions() {
        Map<String, MemberSubscriptionAndAssignmentImpl> members = new HashMap<>();
        assignments.forEach(
                (memberId, assignment) -> members.put(memberId, createMember(partitionCounts.keySet(), assignment)));
        new ColocatedAssignor(this::findShard)
                .assign(new GroupSpecImpl(members, SubscriptionType.HOMOGENEOUS, Map.of()), this)
                .members()
                .forEach((memberId, assignment) -> assignments.put(memberId, assignment.partitions()));
    }

    private static MemberSubscriptionAndAssignmentImpl createMember(
            Set<Uuid> topicIds, Map<Uuid, Set<Integer>> assignment) {
        return new MemberSubscriptionAndAssignmentImpl(
                Optional.empty(), Optional.empty(), topicIds, new Assignment(assignment));
    }

    /** Leaves out partitions that do not exist. */
    private List<Partition> listPartitions(Map<Uuid, Set<Integer>> assignment) {
        return assignment.entrySet().stream()
                .flatMap(topic -> topic.getValue().stream().map(index -> new Partition(topic.getKey(), index)))
                .filter(partition -> partition.index() < numPartitions(partition.topicId()))
                .toList();
    }

    /** Returns the sum of the members' topic counts. */
    private int countTopics() {
        return assignments.values().stream().mapToInt(Map::size).sum();
    }

    private long countConnections() {
        return assignments.values().stream()
                .mapToLong(assignment -> listPartitions(assignment).stream()
                        .map(partition -> findBroker(partition.topicId(), partition.index()))
                        .distinct()
                        .count())
                .sum();
    }
}
