package io.epochlog.controller.balance;

import io.epochlog.controller.common.WriteBatch;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.List;

/**
 * Paces the planned epoch changes of one broker. The first rounds are small, because they run code that the
 * brokers' JVMs have not compiled, and a round begins only once the epochs of the previous one have started. Confined to
 * the state thread.
 */
final class MoveWindow {
    /** A round may always grow to this size to complete a topic. */
    private static final int MIN_EXTENDED_COUNT = 48;

    private final int initialCount;
    private final int maxCount;
    private final int growthDivisor;
    private final List<PartitionId> roundMoves = new ArrayList<>();
    private int totalCount;
    private int plannedCount;
    private int remainingCount;

    /** Each round may have {@code initialCount} moves, plus those of all earlier rounds divided by {@code growthDivisor}. */
    MoveWindow(int initialCount, int maxCount, int growthDivisor) {
        this.growthDivisor = growthDivisor;
        this.initialCount = initialCount;
        this.maxCount = maxCount;
        plannedCount = Math.min(initialCount, maxCount);
        remainingCount = plannedCount;
    }

    void beginRound(WriteBatch batch) {
        roundMoves.removeIf(partitionId -> {
            PartitionState partition = batch.getImage().findPartition(partitionId);
            return partition == null || partition.leader() == null || partition.isEpochStarted();
        });
        plannedCount = roundMoves.isEmpty() ? Math.min(maxCount, initialCount + totalCount / growthDivisor) : 0;
        remainingCount = plannedCount;
    }

    /** Limits the current round to one topic or a few small ones, for brokers that have little CPU time for it. */
    void shrinkRound() {
        plannedCount = Math.min(plannedCount, MIN_EXTENDED_COUNT / 2);
        remainingCount = plannedCount;
    }

    boolean hasRoom() {
        return remainingCount > 0;
    }

    /**
     * Like {@link #hasRoom}, for moves in topic order, but ends the round between two topics if it can. Every round makes the
     * producers of its topics refresh their metadata.
     */
    boolean canMoveWithTopic(PartitionId partitionId) {
        int movedCount = plannedCount - remainingCount;
        if (movedCount > 0 && roundMoves.getLast().topicId().equals(partitionId.topicId())) {
            return movedCount < Math.min(maxCount, Math.max(MIN_EXTENDED_COUNT, 2 * plannedCount));
        }
        return remainingCount > 0 && 2 * movedCount < maxCount;
    }

    void recordMove(PartitionId partitionId) {
        roundMoves.add(partitionId);
        totalCount++;
        remainingCount--;
    }
}
