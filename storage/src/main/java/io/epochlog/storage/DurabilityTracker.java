package io.epochlog.storage;

import io.epochlog.metadata.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * One log's durable position, from its end position in each WAL frame that is not yet synced. Without a listener it is
 * computed on demand, so that a follower's log is not touched again when a frame completes. Confined to the state thread.
 */
final class DurabilityTracker {
    private final WalWriter wal;
    private final Runnable frameCallback = this::notifyListener;
    private @Nullable Runnable listener;
    private LogPosition durablePosition;
    private long awaitedSequence = -1;

    /** The newest position that was not durable when it was last looked at. */
    private @Nullable PendingPosition newest;

    /** A position in one frame, and those of earlier frames; the WAL has at most three frames that are not durable. */
    private static final class PendingPosition {
        final long frameSequence;
        LogPosition position;

        @Nullable
        PendingPosition earlier;

        PendingPosition(long frameSequence, LogPosition position, @Nullable PendingPosition earlier) {
            this.frameSequence = frameSequence;
            this.position = position;
            this.earlier = earlier;
        }
    }

    DurabilityTracker(WalWriter wal, LogPosition durablePosition) {
        this.wal = wal;
        this.durablePosition = durablePosition;
    }

    void setListener(@Nullable Runnable listener) {
        this.listener = listener;
    }

    LogPosition getDurablePosition() {
        long durableSequence = wal.getDurableCursor().sequence();
        PendingPosition later = null;
        for (PendingPosition pending = newest; pending != null; pending = pending.earlier) {
            if (pending.frameSequence <= durableSequence) {
                durablePosition = pending.position;
                if (later == null) {
                    newest = null;
                } else {
                    later.earlier = null;
                }
                break;
            }
            later = pending;
        }
        return durablePosition;
    }

    /** Records that the last WAL entry brought the log to {@code endPosition}. */
    void recordEndPosition(LogPosition endPosition) {
        long sequence = wal.getLastSequence();
        getDurablePosition();
        if (newest != null && newest.frameSequence == sequence) {
            newest.position = endPosition;
        } else {
            newest = new PendingPosition(sequence, endPosition, newest);
        }
        if (listener != null && awaitedSequence != sequence) {
            awaitedSequence = sequence;
            wal.awaitDurable(frameCallback);
        }
    }

    /** R1: no write from before a truncation makes anything past {@code limit} durable. */
    void limitPositions(LogPosition limit) {
        durablePosition = getMinimum(durablePosition, limit);
        for (PendingPosition pending = newest; pending != null; pending = pending.earlier) {
            pending.position = getMinimum(pending.position, limit);
        }
    }

    private void notifyListener() {
        if (listener != null) {
            listener.run();
        }
    }

    private static LogPosition getMinimum(LogPosition first, LogPosition second) {
        return first.compareTo(second) <= 0 ? first : second;
    }
}
