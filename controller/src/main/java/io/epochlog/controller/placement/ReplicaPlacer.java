package io.epochlog.controller.placement;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.PartitionIndex;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.control.ControllerError;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Places the replicas of one request. Confined to the state thread.
 *
 * <p>Brokers form a ring in which racks, and the hosts within a rack, alternate. The replicas of a partition span at
 * most {@code peerLimit / 2} steps of the ring, so a broker shares partitions with at most {@code peerLimit} others. The
 * order of priorities is: two live replicas, distinct racks, distinct hosts, the span, live brokers, balance. A replacement
 * ranks live brokers above the span, because a move to a dead broker does not complete.
 */
public final class ReplicaPlacer {
    /**
     * This many consecutive partitions share a preferred leader. The range assignor gives a consumer consecutive partitions,
     * so it then fetches from fewer brokers, with fewer requests.
     */
    public static final int LEADER_BLOCK_SIZE = 4;

    /** The offsets partitions of ten group names that differ in the last digit. */
    private static final int MAX_NEIGHBOR_COUNT = 9;

    /**
     * From this many blocks per broker on, a block also shares its followers, so that it can have one successor. Fewer blocks would
     * not spread evenly over a broker's peers.
     */
    private static final int MIN_BLOCKS_FOR_SHARED_FOLLOWERS = 8;

    private final RandomGenerator random;
    private final List<Node> ring;
    private final Map<Integer, Node> nodesById = new HashMap<>();
    private final List<Node> leaderOrder;
    private final int maxSpan;
    private final long rackCount;
    private final long hostCount;
    private int nextLeaderIndex;

    /** Uses all registered brokers that are not being decommissioned. */
    public ReplicaPlacer(ControllerState state, int peerLimit, RandomGenerator random) {
        this.random = random;
        List<Node> nodes = state.getImage().getBrokers().stream()
                .filter(broker ->
                        !state.getEvidence(broker.identity().brokerId()).decommissioning())
                .map(broker -> new Node(
                        broker,
                        state.getPartitionIndex().getLoad(broker.identity().brokerId())))
                .toList();
        ring = interleaveGroups(groupNodes(nodes, node -> node.rack).stream()
                .map(rack -> interleaveGroups(groupNodes(rack, node -> node.host)))
                .toList());
        for (int index = 0; index < ring.size(); index++) {
            ring.get(index).ringIndex = index;
            nodesById.put(ring.get(index).brokerId, ring.get(index));
        }
        maxSpan = ring.size() <= peerLimit + 1 ? ring.size() : peerLimit / 2;
        rackCount = countDistinct(nodes, node -> node.rack);
        hostCount = countDistinct(nodes, node -> node.host);
        leaderOrder = new ArrayList<>(ring.stream().filter(node -> node.live).toList());
        Collections.shuffle(leaderOrder, random);
        leaderOrder.sort(Comparator.comparingInt(node -> node.preferredCount));
    }

    /**
     * Returns the replicas of {@code count} new partitions from {@code firstIndex} on. Preferred leaders rotate, beginning with
     * the least loaded broker. Every broker gets the same number of aligned blocks, and the other partitions rotate singly, so
     * the brokers' shares differ by at most one. The racks of the blocks' leaders alternate, so a consumer of two adjacent blocks keeps a
     * connection when a rack fails.
     */
    public List<List<Integer>> placePartitions(int firstIndex, int count, int replicationFactor) {
        checkCapacity(replicationFactor);
        int blocksStart = Math.min(count, Math.floorMod(-firstIndex, LEADER_BLOCK_SIZE));
        int blocksEnd = count - (count - blocksStart) % (LEADER_BLOCK_SIZE * leaderOrder.size());
        List<Node> blockLeaders = interleaveGroups(groupNodes(leaderOrder, node -> node.rack));
        boolean sharesFollowers =
                blocksEnd - blocksStart >= MIN_BLOCKS_FOR_SHARED_FOLLOWERS * LEADER_BLOCK_SIZE * leaderOrder.size();
        List<List<Integer>> assignments = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            int blockOffset = index - blocksStart;
            if (blockOffset < 0 || index >= blocksEnd) {
                assignments.add(
                        selectReplicas(leaderOrder.get(nextLeaderIndex++ % leaderOrder.size()), replicationFactor));
            } else if (sharesFollowers && blockOffset % LEADER_BLOCK_SIZE > 0) {
                assignments.add(assignments.getLast());
                assignments.getLast().stream().skip(1).map(nodesById::get).forEach(Node::countFollower);
            } else {
                Node leader = blockLeaders.get(blockOffset / LEADER_BLOCK_SIZE % blockLeaders.size());
                assignments.add(selectReplicas(leader, replicationFactor));
            }
        }
        return assignments;
    }

    /**
     * Like {@link #placePartitions}, for the offsets topic. Group names that differ in the last digit map to adjacent partitions, so
     * these share no replica, and their leaders lie far apart on the ring, where they shed load to different peers.
     */
    public List<List<Integer>> placeOffsetsPartitions(int count, int replicationFactor) {
        checkCapacity(replicationFactor);
        int neighborCount = Math.min(MAX_NEIGHBOR_COUNT, leaderOrder.size() / replicationFactor - 1);
        if (neighborCount < 1) {
            return placePartitions(0, count, replicationFactor);
        }
        List<List<Integer>> assignments = new ArrayList<>();
        Map<Node, Integer> ledCounts = new HashMap<>();
        while (assignments.size() < count) {
            List<List<Integer>> neighbors = assignments
                    .subList(Math.max(0, assignments.size() - neighborCount), assignments.size())
                    .reversed();
            for (Node node : ring) {
                node.neighborWeight = neighbors.stream()
                        .dropWhile(replicas -> !replicas.contains(node.brokerId))
                        .count();
            }
            Node leader = Collections.min(
                    leaderOrder,
                    Comparator.<Node>comparingLong(node -> node.neighborWeight)
                            .thenComparingInt(node -> ledCounts.getOrDefault(node, 0))
                            .thenComparingInt(node -> -measureSeparation(node, neighbors)));
            ledCounts.merge(leader, 1, Integer::sum);
            assignments.add(selectReplicas(leader, replicationFactor));
        }
        return assignments;
    }

    /** Returns the least distance to the leader of one of {@code neighbors}. That to the nth counts n times. */
    private int measureSeparation(Node node, List<List<Integer>> neighbors) {
        return IntStream.range(0, neighbors.size())
                .map(index -> (index + 1)
                        * measureDistance(
                                node,
                                Objects.requireNonNull(
                                        nodesById.get(neighbors.get(index).getFirst()))))
                .min()
                .orElse(0);
    }

    private int measureDistance(Node first, Node second) {
        int distance = Math.abs(first.ringIndex - second.ringIndex);
        return Math.min(distance, ring.size() - distance);
    }

    private List<Integer> selectReplicas(Node leader, int replicationFactor) {
        List<Node> selected = new ArrayList<>(List.of(leader));
        while (selected.size() < replicationFactor) {
            int failedCount = 0;
            for (Node node : selected) {
                failedCount += node.live ? 0 : 1;
            }
            boolean mustBeLive = failedCount >= replicationFactor - 2;
            selected.add(selectFollower(selected, node -> node.live || !mustBeLive, /* isReplacement= */ false));
        }
        return selected.stream().map(node -> node.brokerId).toList();
    }

    /** Returns {@code replicas} with an eligible broker at the index of each one that is being decommissioned, or is not kept. */
    public List<Integer> replaceReplicas(List<Integer> replicas, IntPredicate isKept, IntPredicate isEligible) {
        checkCapacity(replicas.size());
        List<Node> selected = new ArrayList<>(replicas.stream()
                .filter(isKept::test)
                .map(nodesById::get)
                .filter(Objects::nonNull)
                .toList());
        List<Integer> result = new ArrayList<>();
        for (int brokerId : replicas) {
            if (nodesById.containsKey(brokerId) && isKept.test(brokerId)) {
                result.add(brokerId);
            } else {
                selected.add(
                        selected.isEmpty()
                                ? selectLeader(isEligible)
                                : selectFollower(
                                        selected, node -> isEligible.test(node.brokerId), /* isReplacement= */ true));
                result.add(selected.getLast().brokerId);
            }
        }
        return result;
    }

    private Node selectLeader(IntPredicate isEligible) {
        for (int remaining = leaderOrder.size(); remaining > 0; remaining--) {
            Node node = leaderOrder.get(nextLeaderIndex++ % leaderOrder.size());
            if (isEligible.test(node.brokerId)) {
                return node;
            }
        }
        throw createNoTargetException();
    }

    private static RequestException createNoTargetException() {
        return new RequestException(
                ControllerError.INVALID_REPLICATION_FACTOR,
                "every broker that could take a replica has a full disk, is at the replica limit or was declared lost; free disk space or add a broker");
    }

    private void checkCapacity(int replicationFactor) {
        if (replicationFactor > ring.size() || leaderOrder.size() < 2) {
            throw new RequestException(
                    ControllerError.INVALID_REPLICATION_FACTOR,
                    "replicationFactor=" + replicationFactor + " needs as many brokers, two of them live, but "
                            + ring.size() + " are available and " + leaderOrder.size() + " live");
        }
    }

    /** Searches outwards from the first replica, and beyond the span only for a missing rack, host or live broker. */
    private Node selectFollower(List<Node> selected, Predicate<Node> isEligible, boolean isReplacement) {
        boolean rackUnused = countDistinct(selected, node -> node.rack) < rackCount;
        boolean hostUnused = countDistinct(selected, node -> node.host) < hostCount;
        Candidate best = null;
        for (int distance = 1; distance <= ring.size() / 2; distance++) {
            if (distance > maxSpan
                    && best != null
                    && (best.node().live || !isReplacement)
                    && !(rackUnused && best.rackConflicts() > 0)
                    && !(hostUnused && best.hostConflicts() > 0)) {
                break;
            }
            for (int direction = -1; direction <= 1; direction += 2) {
                Node node = ring.get(Math.floorMod(selected.getFirst().ringIndex + direction * distance, ring.size()));
                if (!selected.contains(node) && isEligible.test(node)) {
                    Candidate candidate = rateCandidate(node, selected);
                    best = best == null || candidate.isBetterThan(best, isReplacement) ? candidate : best;
                }
            }
        }
        if (best == null) {
            throw createNoTargetException();
        }
        best.node().countFollower();
        return best.node();
    }

    private Candidate rateCandidate(Node node, List<Node> selected) {
        int rackConflicts = 0;
        int hostConflicts = 0;
        int span = maxSpan;
        for (Node other : selected) {
            rackConflicts += other.rack.equals(node.rack) ? 1 : 0;
            hostConflicts += other.host.equals(node.host) ? 1 : 0;
            span = Math.max(span, measureDistance(other, node));
        }
        return new Candidate(node, rackConflicts, hostConflicts, span, random.nextInt());
    }

    private static int countDistinct(List<Node> nodes, Function<Node, String> key) {
        Set<String> keys = new HashSet<>();
        for (Node node : nodes) {
            keys.add(key.apply(node));
        }
        return keys.size();
    }

    private static List<List<Node>> groupNodes(List<Node> nodes, Function<Node, String> key) {
        Map<String, List<Node>> groups = new TreeMap<>();
        nodes.forEach(node ->
                groups.computeIfAbsent(key.apply(node), _ -> new ArrayList<>()).add(node));
        return List.copyOf(groups.values());
    }

    /** Spreads each group evenly over the result, keeping its order. */
    private static List<Node> interleaveGroups(List<List<Node>> groups) {
        List<Map.Entry<Double, Node>> ranked = new ArrayList<>();
        for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
            List<Node> group = groups.get(groupIndex);
            for (int index = 0; index < group.size(); index++) {
                ranked.add(Map.entry((index + (groupIndex + 0.5) / groups.size()) / group.size(), group.get(index)));
            }
        }
        return ranked.stream()
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    private record Candidate(Node node, int rackConflicts, int hostConflicts, int span, int tieBreaker) {
        boolean isBetterThan(Candidate other, boolean isReplacement) {
            if (rackConflicts != other.rackConflicts) {
                return rackConflicts < other.rackConflicts;
            } else if (hostConflicts != other.hostConflicts) {
                return hostConflicts < other.hostConflicts;
            } else if (span != other.span && (node.live == other.node.live || !isReplacement)) {
                return span < other.span;
            } else if (node.live != other.node.live) {
                return node.live;
            } else if (node.neighborWeight != other.node.neighborWeight) {
                return node.neighborWeight < other.node.neighborWeight;
            }
            return getWeight() != other.getWeight() ? getWeight() < other.getWeight() : tieBreaker < other.tieBreaker;
        }

        /** Replicas added by this request count twice, so that a new, empty broker does not get a whole topic. */
        private int getWeight() {
            return node.followerCount + node.addedCount;
        }
    }

    private static final class Node {
        private final int brokerId;
        private final String rack;
        private final String host;
        private final boolean live;
        private final int preferredCount;
        private int followerCount;
        private int addedCount;
        private int ringIndex;

        /** Positive if a preceding offsets partition has a replica here, and higher the closer that is to the one being placed. */
        private long neighborWeight;

        Node(BrokerState broker, PartitionIndex.BrokerLoad load) {
            brokerId = broker.identity().brokerId();
            rack = broker.profile().rack();
            host = broker.profile().machine();
            live = broker.live();
            preferredCount = load.preferredCount();
            followerCount = load.partitions().size() - load.preferredCount();
        }

        void countFollower() {
            followerCount++;
            addedCount++;
        }
    }
}
