package io.epochlog.controller.placement;

import io.epochlog.metadata.PartitionId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans which leaderships one overloaded broker passes to its followers. It is a pure function of that broker's partitions.
 *
 * <p>Each further leader within a block ({@link ReplicaPlacer#LEADER_BLOCK_SIZE}) costs the block's consumers another
 * stream of Fetch requests, so the moves that add the fewest of them for their load come first.
 */
public final class LeaderMovePlanner {
    private static final Comparator<Move> MOVE_ORDER = Comparator.comparingDouble(
                    (Move move) -> (double) move.addedLeaderCount() / move.load())
            .thenComparing(Move::load, Comparator.reverseOrder());

    private final int sourceId;
    private final Map<Integer, Long> loadsByBrokerId;
    private final ToIntFunction<PartitionId> leaderIdLookup;
    private final Map<PartitionId, List<Candidate>> candidatesByBlock = new TreeMap<>();
    private final Map<PartitionId, Integer> receiverIds = new TreeMap<>();

    /** A partition that the source leads, with a positive load, and the brokers that could lead it now. */
    public record Candidate(PartitionId partitionId, long load, List<Integer> followerIds) {}

    /** {@code remainingCount} is the block's number of candidates when the move was evaluated. */
    private record Move(
            PartitionId blockId,
            int remainingCount,
            List<Candidate> candidates,
            int receiverId,
            long load,
            int addedLeaderCount) {}

    /**
     * Prepares a plan without moves.
     *
     * @param loadsByBrokerId includes the source and all followers of {@code candidates}; planned moves update it
     * @param leaderIdLookup returns a partition's current leader, or -1 if it has none or does not exist
     */
    public LeaderMovePlanner(
            int sourceId,
            List<Candidate> candidates,
            Map<Integer, Long> loadsByBrokerId,
            ToIntFunction<PartitionId> leaderIdLookup) {
        this.sourceId = sourceId;
        this.loadsByBrokerId = loadsByBrokerId;
        this.leaderIdLookup = leaderIdLookup;
        for (Candidate candidate : candidates) {
            int index = candidate.partitionId().index();
            PartitionId blockId =
                    new PartitionId(candidate.partitionId().topicId(), index - index % ReplicaPlacer.LEADER_BLOCK_SIZE);
            candidatesByBlock.computeIfAbsent(blockId, _ -> new ArrayList<>()).add(candidate);
        }
    }

    /**
     * Returns the new leaders of at most {@code maxMoveCount} partitions, which bring the source down to {@code targetLoad} if
     * its followers have room below that. Above {@code maxLoad} it also shares its excess with followers that have none, and
     * these pass it on in their own plans. No receiver ends above the source's initial load, so plans cannot cycle.
     */
    public Map<PartitionId, Integer> planMoves(long targetLoad, long maxLoad, int maxMoveCount) {
        shedLoad(targetLoad, maxMoveCount, move -> getLoad(move.receiverId()) + move.load() <= targetLoad);
        shedLoad(
                maxLoad,
                maxMoveCount,
                move -> getLoad(move.receiverId()) + move.load() <= getLoad(sourceId) - move.load());
        return receiverIds;
    }

    private void shedLoad(long finalLoad, int maxMoveCount, Predicate<Move> isAllowed) {
        PriorityQueue<Move> moves = new PriorityQueue<>(MOVE_ORDER);
        candidatesByBlock.keySet().forEach(blockId -> moves.addAll(listMoves(blockId)));
        while (getLoad(sourceId) > finalLoad && !moves.isEmpty()) {
            Move move = moves.remove();
            List<Candidate> remaining = Objects.requireNonNull(candidatesByBlock.get(move.blockId()));
            if (remaining.size() == move.remainingCount()
                    && receiverIds.size() + move.candidates().size() <= maxMoveCount
                    && isAllowed.test(move)) {
                remaining.removeAll(move.candidates());
                move.candidates().forEach(candidate -> receiverIds.put(candidate.partitionId(), move.receiverId()));
                loadsByBrokerId.merge(sourceId, -move.load(), Long::sum);
                loadsByBrokerId.merge(move.receiverId(), move.load(), Long::sum);
                moves.addAll(listMoves(move.blockId()));
            }
        }
    }

    /** Returns, for each follower, the move of all the block's candidates that it can lead, and that of each alone. */
    private List<Move> listMoves(PartitionId blockId) {
        List<Candidate> remaining = Objects.requireNonNull(candidatesByBlock.get(blockId));
        List<Integer> leaderIds = IntStream.range(0, ReplicaPlacer.LEADER_BLOCK_SIZE)
                .mapToObj(offset -> new PartitionId(blockId.topicId(), blockId.index() + offset))
                .map(partitionId -> receiverIds.getOrDefault(partitionId, leaderIdLookup.applyAsInt(partitionId)))
                .toList();
        Map<Integer, List<Candidate>> candidatesByFollowerId = new TreeMap<>();
        remaining.forEach(candidate -> candidate
                .followerIds()
                .forEach(followerId -> candidatesByFollowerId
                        .computeIfAbsent(followerId, _ -> new ArrayList<>())
                        .add(candidate)));
        List<Move> moves = new ArrayList<>();
        candidatesByFollowerId.forEach((receiverId, shared) -> {
            for (List<Candidate> moved : Stream.concat(
                            Stream.of(shared), shared.stream().map(List::of))
                    .distinct()
                    .toList()) {
                int addedLeaderCount = (leaderIds.contains(receiverId) ? 0 : 1)
                        - (moved.size() == Collections.frequency(leaderIds, sourceId) ? 1 : 0);
                long load = moved.stream().mapToLong(Candidate::load).sum();
                moves.add(new Move(blockId, remaining.size(), moved, receiverId, load, addedLeaderCount));
            }
        });
        return moves;
    }

    private long getLoad(int brokerId) {
        return Objects.requireNonNull(loadsByBrokerId.get(brokerId));
    }
}
