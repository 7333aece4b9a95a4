package io.epochlog.controller.placement;

import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Plans the reassignments that even out replica counts and then preferred leaders. It is a pure function, which the
 * command line runs, so a large plan never occupies a controller. Equal inputs give equal plans.
 *
 * <p>Replicas move only to brokers below the mean, from the fullest brokers first, and each at most once. No move
 * reduces a partition's distinct racks or hosts. Brokers that are down or draining are left as they are. Consecutive
 * partitions with one preferred leader ({@link ReplicaPlacer#LEADER_BLOCK_SIZE}) keep a common one where the balance allows it.
 */
public final class RebalancePlanner {
    /** Counts this close to the mean, as a fraction of it, are not worth a move. */
    private static final double TOLERANCE = 0.05;

    /** Placement can bring every broker to the peer limit, and a new broker needs some of them as peers. */
    private static final int PEER_ALLOWANCE = 2;

    private static final int LEVEL_COUNT = 64;

    private final int peerLimit;
    private final Map<Integer, Node> nodesById = new TreeMap<>();
    private final List<Node> activeNodes;
    private final List<Assignment> assignments = new ArrayList<>();

    private final List<List<Assignment>> leaderBlocks = new ArrayList<>();

    /** The partitions whose preferred leader must not change by itself. */
    private final Set<PartitionId> pinnedPartitions = new HashSet<>();

    private RebalancePlanner(
            Collection<BrokerState> brokers, Map<PartitionId, List<Integer>> replicasByPartition, int peerLimit) {
        this.peerLimit = peerLimit;
        brokers.forEach(broker -> nodesById.put(broker.identity().brokerId(), new Node(broker)));
        activeNodes = nodesById.values().stream().filter(node -> node.active).toList();
        new TreeMap<>(replicasByPartition).forEach((partitionId, brokerIds) -> {
            List<Node> replicas = brokerIds.stream()
                    .map(brokerId -> Objects.requireNonNull(nodesById.get(brokerId)))
                    .toList();
            assignments.add(new Assignment(partitionId, replicas, new ArrayList<>(replicas)));
            countReplicas(replicas, 1);
        });
        nodesById.values().forEach(node -> node.initialPeerCount = node.sharedCounts.size());
        findLeaderBlocks();
        // Without the shuffle, the moves would all come from the first topics.
        Collections.shuffle(assignments, new SplittableRandom(0));
        Collections.shuffle(leaderBlocks, new SplittableRandom(0));
    }

    /** Returns the new replicas of the partitions that are to change. */
    public static Map<PartitionId, List<Integer>> planReassignments(
            Collection<BrokerState> brokers, Map<PartitionId, List<Integer>> replicasByPartition, int peerLimit) {
        RebalancePlanner planner = new RebalancePlanner(brokers, replicasByPartition, peerLimit);
        planner.balanceKeepingBlocks();
        if (planner.computeImbalance() > 2 * TOLERANCE) {
            // A block has more followers than a partition, so moving blocks can reach the peer limit before the
            // balance.
            RebalancePlanner alternative = new RebalancePlanner(brokers, replicasByPartition, peerLimit);
            alternative.balancePartitions();
            planner = alternative.computeImbalance() < planner.computeImbalance() ? alternative : planner;
        }
        Map<PartitionId, List<Integer>> changes = new TreeMap<>();
        for (Assignment assignment : planner.assignments) {
            if (!assignment.replicas().equals(assignment.original())) {
                changes.put(
                        assignment.partitionId(),
                        assignment.replicas().stream()
                                .map(node -> node.brokerId)
                                .toList());
            }
        }
        return changes;
    }

    /**
     * Like {@link #planReassignments}, for a cluster whose leaders {@code LoadBalancer} chooses. A plan that only evens out
     * their counts would undo that, and is omitted.
     */
    public static Map<PartitionId, List<Integer>> planReplicaMoves(
            Collection<BrokerState> brokers, Map<PartitionId, List<Integer>> replicasByPartition, int peerLimit) {
        Map<PartitionId, List<Integer>> changes = planReassignments(brokers, replicasByPartition, peerLimit);
        boolean onlyReorders = changes.entrySet().stream()
                .allMatch(change -> Objects.requireNonNull(replicasByPartition.get(change.getKey()))
                        .containsAll(change.getValue()));
        return onlyReorders ? Map.of() : changes;
    }

    private void balancePartitions() {
        balanceReplicas();
        balanceLeaders();
    }

    private void balanceKeepingBlocks() {
        balanceLeaderBlocks();
        leaderBlocks.stream().flatMap(List::stream).map(Assignment::partitionId).forEach(pinnedPartitions::add);
        balancePartitions();
        pinnedPartitions.clear();
        balancePartitions();
    }

    /** Returns the larger range of the replica counts and of the preferred counts, as a fraction of the mean. */
    private double computeImbalance() {
        return Stream.<ToIntFunction<Node>>of(node -> node.replicaCount, node -> node.preferredCount)
                .map(count -> activeNodes.stream().mapToInt(count).summaryStatistics())
                .mapToDouble(counts -> (counts.getMax() - counts.getMin()) / counts.getAverage())
                .max()
                .orElseThrow();
    }

    private void findLeaderBlocks() {
        for (int start = 0; start + ReplicaPlacer.LEADER_BLOCK_SIZE <= assignments.size(); start++) {
            List<Assignment> block = assignments.subList(start, start + ReplicaPlacer.LEADER_BLOCK_SIZE);
            if (block.stream().allMatch(block.getFirst()::isInSameLeaderBlock)) {
                leaderBlocks.add(List.copyOf(block));
            }
        }
    }

    /** Gives whole blocks to the brokers that lack at least one, from the brokers that are preferred most often. */
    private void balanceLeaderBlocks() {
        IntSummaryStatistics counts =
                activeNodes.stream().mapToInt(node -> node.preferredCount).summaryStatistics();
        double mean = counts.getAverage();
        List<Node> receivers = new ArrayList<>(activeNodes);
        receivers.removeIf(node -> node.preferredCount >= mean * (1 - TOLERANCE));
        int step = Math.max(1, counts.getMax() / LEVEL_COUNT);
        for (int level = counts.getMax(); level > mean; level -= step) {
            for (int maxNewPeers : List.of(0, 1, Integer.MAX_VALUE)) {
                for (List<Assignment> block : leaderBlocks) {
                    Node leader = block.getFirst().replicas().getFirst();
                    if (leader.active && leader.preferredCount >= level && !receivers.isEmpty()) {
                        receivers.removeIf(node -> node.preferredCount + ReplicaPlacer.LEADER_BLOCK_SIZE > mean);
                        receivers.sort(Comparator.comparingInt(node -> node.preferredCount));
                        moveLeaderBlock(block, receivers, maxNewPeers);
                    }
                }
            }
        }
    }

    /** Moves all of {@code block} to the first receiver that can lead it, or nothing. */
    private void moveLeaderBlock(List<Assignment> block, List<Node> receivers, int maxNewPeers) {
        for (Node receiver : receivers) {
            int movedCount = 0;
            while (movedCount < block.size()
                    && tryMoveLeader(block.get(movedCount).replicas(), receiver, maxNewPeers)) {
                movedCount++;
            }
            if (movedCount == block.size()) {
                return;
            }
            for (Assignment assignment : block.subList(0, movedCount)) {
                countReplicas(assignment.replicas(), -1);
                Collections.copy(assignment.replicas(), assignment.original());
                countReplicas(assignment.replicas(), 1);
            }
        }
    }

    private boolean tryMoveLeader(List<Node> replicas, Node receiver, int maxNewPeers) {
        int receiverIndex = replicas.indexOf(receiver);
        if (receiverIndex < 0
                && (receiver.replicaCount >= replicas.getFirst().replicaCount - 1
                        || !canReplace(replicas, replicas.getFirst(), receiver, maxNewPeers))) {
            return false;
        }
        countReplicas(replicas, -1);
        Node leader = replicas.set(0, receiver);
        if (receiverIndex > 0) {
            replicas.set(receiverIndex, leader);
        }
        countReplicas(replicas, 1);
        return true;
    }

    /** Lowers a level step by step, and moves replicas off the brokers above it. Moves without new peers come first. */
    private void balanceReplicas() {
        IntSummaryStatistics counts =
                activeNodes.stream().mapToInt(node -> node.replicaCount).summaryStatistics();
        double mean = counts.getAverage();
        double tolerance = Math.max(1, mean * TOLERANCE);
        boolean hasOverload = counts.getMax() > mean + tolerance;
        List<Node> receivers = new ArrayList<>(activeNodes);
        receivers.removeIf(node -> node.replicaCount >= (hasOverload ? mean : mean - tolerance));
        int step = Math.max(1, counts.getMax() / LEVEL_COUNT / 2);
        for (int level = counts.getMax() - 1; level > 0 && !receivers.isEmpty(); level -= step) {
            // Receivers go beyond the mean, rounded down, only for brokers that are above it, rounded up.
            double receiverLimit = level >= Math.ceil(mean) ? Math.ceil(mean) : Math.floor(mean);
            receivers.removeIf(node -> node.replicaCount >= receiverLimit);
            for (int maxNewPeers : List.of(0, 1, Integer.MAX_VALUE)) {
                for (Assignment assignment : assignments) {
                    moveReplica(assignment, level, receivers, receiverLimit, maxNewPeers);
                }
            }
        }
    }

    private void moveReplica(
            Assignment assignment, int level, List<Node> receivers, double receiverLimit, int maxNewPeers) {
        List<Node> replicas = assignment.replicas();
        for (int index = 0; index < replicas.size(); index++) {
            Node source = replicas.get(index);
            if (!source.active
                    || source.replicaCount <= level
                    || (index == 0 && pinnedPartitions.contains(assignment.partitionId()))
                    || !assignment.original().contains(source)) {
                continue;
            }
            Node best = null;
            for (Node receiver : receivers) {
                if (receiver.replicaCount < Math.min(receiverLimit, source.replicaCount - 1)
                        && (best == null || receiver.replicaCount < best.replicaCount)
                        && !replicas.contains(receiver)
                        && canReplace(replicas, source, receiver, maxNewPeers)) {
                    best = receiver;
                }
            }
            if (best != null) {
                countReplicas(replicas, -1);
                replicas.set(index, best);
                countReplicas(replicas, 1);
            }
        }
    }

    private boolean canReplace(List<Node> replicas, Node source, Node receiver, int maxNewPeers) {
        return keepsPeerLimit(replicas, source, receiver, maxNewPeers)
                && keepsSeparation(replicas, source, receiver, node -> node.rack)
                && keepsSeparation(replicas, source, receiver, node -> node.host);
    }

    private boolean keepsPeerLimit(List<Node> replicas, Node source, Node receiver, int maxNewPeers) {
        int newPeerCount = 0;
        for (Node other : replicas) {
            if (!other.equals(source) && !receiver.sharedCounts.containsKey(other.brokerId)) {
                newPeerCount++;
                if (other.sharedCounts.size() >= getPeerLimit(other)) {
                    return false;
                }
            }
        }
        return newPeerCount == 0
                || (newPeerCount <= maxNewPeers
                        && receiver.sharedCounts.size() + newPeerCount <= getPeerLimit(receiver));
    }

    private int getPeerLimit(Node node) {
        return Math.clamp(node.initialPeerCount + PEER_ALLOWANCE, peerLimit, peerLimit + PEER_ALLOWANCE);
    }

    private static boolean keepsSeparation(
            List<Node> replicas, Node source, Node receiver, Function<Node, String> domain) {
        boolean sourceShares = false;
        boolean receiverShares = false;
        for (Node other : replicas) {
            if (!other.equals(source)) {
                sourceShares |= domain.apply(other).equals(domain.apply(source));
                receiverShares |= domain.apply(other).equals(domain.apply(receiver));
            }
        }
        return sourceShares || !receiverShares;
    }

    /** Reorders replicas, which copies no data. Each swap lowers the sum of squared counts, so the loop ends. */
    private void balanceLeaders() {
        double mean = activeNodes.stream()
                .mapToInt(node -> node.preferredCount)
                .average()
                .orElse(0);
        double tolerance = Math.max(1, mean * TOLERANCE);
        boolean changed = true;
        while (changed) {
            changed = false;
            for (Assignment assignment : assignments) {
                List<Node> replicas = assignment.replicas();
                for (int index = 1; index < replicas.size(); index++) {
                    Node leader = replicas.getFirst();
                    Node follower = replicas.get(index);
                    if (leader.active
                            && follower.active
                            && !pinnedPartitions.contains(assignment.partitionId())
                            && leader.preferredCount > follower.preferredCount + 1
                            && (leader.preferredCount > mean + tolerance
                                    || follower.preferredCount < mean - tolerance)) {
                        leader.preferredCount--;
                        follower.preferredCount++;
                        Collections.swap(replicas, 0, index);
                        changed = true;
                    }
                }
            }
        }
    }

    private static void countReplicas(List<Node> replicas, int delta) {
        replicas.getFirst().preferredCount += delta;
        for (Node node : replicas) {
            node.replicaCount += delta;
            for (Node other : replicas) {
                if (!other.equals(node) && node.sharedCounts.merge(other.brokerId, delta, Integer::sum) == 0) {
                    node.sharedCounts.remove(other.brokerId);
                }
            }
        }
    }

    private record Assignment(PartitionId partitionId, List<Node> original, List<Node> replicas) {
        boolean isInSameLeaderBlock(Assignment other) {
            return partitionId.topicId().equals(other.partitionId.topicId())
                    && partitionId.index() / ReplicaPlacer.LEADER_BLOCK_SIZE
                            == other.partitionId.index() / ReplicaPlacer.LEADER_BLOCK_SIZE
                    && original.getFirst().equals(other.original.getFirst());
        }
    }

    private static final class Node {
        private final int brokerId;
        private final String rack;
        private final String host;
        private final boolean active;

        /** The number of partitions in common with each peer. */
        private final Map<Integer, Integer> sharedCounts = new HashMap<>();

        private int replicaCount;
        private int preferredCount;
        private int initialPeerCount;

        Node(BrokerState broker) {
            brokerId = broker.identity().brokerId();
            rack = broker.profile().rack();
            host = broker.profile().machine();
            active = broker.live() && !broker.draining();
        }
    }
}
