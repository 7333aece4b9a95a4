package io.epochlog.storage;

import io.epochlog.metadata.LogPosition;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * One log's durable position, from its end position in each WAL frame that is not yet synced. Confined to the state
 * thread.
 */
final class DurabilityTracker {
    private final WalWriter wal;
    private final Runnable onChange;
    private final Runnable frameCallback = this::completeFrame;
    private final Deque<PendingPosition> pendingPositions = new ArrayDeque<>(2);
    private LogPosition durablePosition;
    private LogPosition reportedPosition;

    private static final class PendingPosition {
        final long frameSequence;
        LogPosition position;

        PendingPosition(long frameSequence, LogPosition position) {
            this.frameSequence = frameSequence;
            this.position = position;
        }
    }

    DurabilityTracker(WalWriter wal, LogPosition durablePosition, Runnable onChange) {
        this.wal = wal;
        this.durablePosition = durablePosition;
        this.onChange = onChange;
        reportedPosition = durablePosition;
    }

    LogPosition getDurablePosition() {
        return durablePosition;
    }

    /** Records that the last WAL entry brought the log to {@code endPosition}. */
    void recordEndPosition(LogPosition endPosition) {
        PendingPosition last = pendingPositions.peekLast();
        if (last != null && last.frameSequence == wal.getLastSequence()) {
            last.position = endPosition;
        } else {
            pendingPositions.add(new PendingPosition(wal.getLastSequence(), endPosition));
            wal.awaitDurable(frameCallback);
        }
    }

    /** R1: no write from before a truncation makes anything past {@code limit} durable. */
    void limitPositions(LogPosition limit) {
        durablePosition = getMinimum(durablePosition, limit);
        pendingPositions.forEach(pending -> pending.position = getMinimum(pending.position, limit));
        reportedPosition = getMinimum(reportedPosition, limit);
    }

    private void completeFrame() {
        durablePosition = pendingPositions.removeFirst().position;
        if (!durablePosition.equals(reportedPosition) || pendingPositions.isEmpty()) {
            reportedPosition = durablePosition;
            onChange.run();
        }
    }

    private static LogPosition getMinimum(LogPosition first, LogPosition second) {
        return first.compareTo(second) <= 0 ? first : second;
    }
}
