package io.epochlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.PartitionId;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("long")
class RebalancePlannerTest {
    private static final int PEER_LIMIT = 16;

    private final WriteBatch batch = new WriteBatch(new ControllerState());
    private final Map<PartitionId, List<Integer>> assignments = new TreeMap<>();

    @Test
    void keepsLeadersThatLoadHasChosenUntilReplicasMustMove() {
        addBrokers(0, 3, 1);
        createPartitions(24);
        assignments.replaceAll((_, _) -> List.of(0, 1, 2));
        assertThat(planReassignments()).isNotEmpty();
        assertThat(RebalancePlanner.planReplicaMoves(batch.getImage().getBrokers(), assignments, PEER_LIMIT))
                .isEmpty();

        addBrokers(3, 1, 1);
        assertThat(RebalancePlanner.planReplicaMoves(batch.getImage().getBrokers(), assignments, PEER_LIMIT))
                .isEqualTo(planReassignments());
    }

    @ParameterizedTest
    @CsvSource({
        // brokers, added brokers, racks, partitions, highest peer count
        "3, 1, 1, 12, 3",
        "3, 1, 1, 1332, 3",
        "3, 3, 3, 100, 4",
        "9, 3, 3, 900, 8",
        "30, 30, 3, 6000, 16",
        "90, 3, 3, 10000, 16",
        "90, 1, 1, 10000, 18"
    })
    void fillsAddedBrokersWithFewMoves(
            int brokerCount, int addedCount, int rackCount, int partitionCount, int maxPeerCount) {
        addBrokers(0, brokerCount, rackCount);
        createPartitions(partitionCount);
        assertThat(planReassignments()).isEmpty();
        addBrokers(brokerCount, addedCount, rackCount);

        Map<PartitionId, List<Integer>> plan = planReassignments();

        plan.forEach((partitionId, replicas) -> assertThat(replicas)
                .doesNotHaveDuplicates()
                .allMatch(brokerId ->
                        brokerId >= brokerCount || assignments.get(partitionId).contains(brokerId)));
        assignments.putAll(plan);
        Map<Integer, Integer> replicaCounts = new TreeMap<>();
        Map<Integer, Integer> leaderCounts = new TreeMap<>();
        Map<Integer, Set<Integer>> peers = new TreeMap<>();
        for (List<Integer> replicas : assignments.values()) {
            assertThat(replicas.stream().map(brokerId -> brokerId % rackCount).distinct())
                    .hasSize(rackCount);
            leaderCounts.merge(replicas.getFirst(), 1, Integer::sum);
            for (int brokerId : replicas) {
                replicaCounts.merge(brokerId, 1, Integer::sum);
                peers.computeIfAbsent(brokerId, _ -> new TreeSet<>()).addAll(replicas);
            }
        }
        assertBalanced(replicaCounts, brokerCount + addedCount);
        assertBalanced(leaderCounts, brokerCount + addedCount);
        assertThat(peers.values()).allMatch(brokerIds -> brokerIds.size() - 1 <= maxPeerCount);
    }

    @ParameterizedTest
    @CsvSource({
        // brokers, added brokers, racks, partitions, least percentage of intact blocks (the peer limit lowers it)
        "3, 1, 1, 1332, 98",
        "3, 3, 3, 96, 98",
        "9, 3, 3, 900, 98",
        "30, 6, 3, 6000, 93",
        "90, 3, 3, 9720, 86"
    })
    void keepsOneLeaderForConsecutivePartitions(
            int brokerCount, int addedCount, int rackCount, int partitionCount, long minPercent) {
        addBrokers(0, brokerCount, rackCount);
        createPartitions(partitionCount);
        addBrokers(brokerCount, addedCount, rackCount);

        Map<PartitionId, List<Integer>> withoutPeerLimit = new TreeMap<>(assignments);
        withoutPeerLimit.putAll(RebalancePlanner.planReassignments(
                batch.getImage().getBrokers(), assignments, brokerCount + addedCount));
        assignments.putAll(planReassignments());

        assertThat(ReplicaPlacerTest.countLeaderBlocks(List.copyOf(withoutPeerLimit.values())))
                .isGreaterThanOrEqualTo(partitionCount / 4 * 98L / 100);
        assertThat(ReplicaPlacerTest.countLeaderBlocks(List.copyOf(assignments.values())))
                .isGreaterThanOrEqualTo(partitionCount / 4 * minPercent / 100);
    }

    @Test
    void takesReplicasOnlyFromTheAddedBrokersRack() {
        addBrokers(0, 3, 3);
        createPartitions(100);
        addBrokers(3, 1, 3);

        Map<PartitionId, List<Integer>> plan = planReassignments();
        assignments.putAll(plan);

        assertThat(assignments.values()).allMatch(replicas -> replicas.containsAll(List.of(1, 2)));
        assertThat(assignments.values())
                .filteredOn(replicas -> replicas.contains(3))
                .hasSize(50);
        assertThat(planReassignments()).isEmpty();
    }

    @Test
    void usesNeitherSharedHostsNorFailedBrokers() {
        addBrokers(0, 3, 1);
        createPartitions(100);
        ReplicaPlacerTest.addBroker(batch, 3, "rack0", "host0", true);
        ReplicaPlacerTest.addBroker(batch, 4, "rack0", "host4", false);

        assertThat(planReassignments().values())
                .anyMatch(replicas -> replicas.contains(3))
                .noneMatch(replicas -> replicas.contains(4) || replicas.containsAll(List.of(0, 3)));
    }

    private static void assertBalanced(Map<Integer, Integer> counts, int brokerCount) {
        IntSummaryStatistics statistics =
                counts.values().stream().mapToInt(Integer::intValue).summaryStatistics();
        double mean = statistics.getAverage();
        assertThat(counts).hasSize(brokerCount);
        assertThat(counts.values())
                .as("counts=%s", counts)
                .allMatch(count -> Math.abs(count - mean) <= Math.max(1, 0.1 * mean));
    }

    private void addBrokers(int firstId, int count, int rackCount) {
        for (int brokerId = firstId; brokerId < firstId + count; brokerId++) {
            ReplicaPlacerTest.addBroker(batch, brokerId, "rack" + brokerId % rackCount, "host" + brokerId, true);
        }
    }

    private void createPartitions(int partitionCount) {
        for (List<Integer> replicas : ReplicaPlacerTest.createTopics(batch, 1, partitionCount)) {
            assignments.put(new PartitionId(new UUID(1, 1), assignments.size()), replicas);
        }
    }

    private Map<PartitionId, List<Integer>> planReassignments() {
        return RebalancePlanner.planReassignments(batch.getImage().getBrokers(), assignments, PEER_LIMIT);
    }
}
