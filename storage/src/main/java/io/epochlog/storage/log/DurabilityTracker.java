package io.epochlog.storage.log;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.common.Prefetch;
import io.epochlog.storage.wal.WalWriter;
import org.jspecify.annotations.Nullable;

/**
 * One log's durable position, from its end position in each WAL frame that is not yet synced. Without a listener it is
 * computed on demand, so that a follower's log is not touched again when a frame completes. Confined to the state thread.
 */
public final class DurabilityTracker implements Runnable {
    private static final int FRAME_SEQUENCE = 0;
    private static final int EPOCH = 1;
    private static final int OFFSET = 2;
    private static final int FIELD_COUNT = 3;

    private final WalWriter wal;
    private final LogState log;
    private @Nullable Runnable listener;
    private int durableEpoch;
    private long durableOffset;
    private long awaitedSequence = -1;

    /** The positions that were not durable when they were last looked at, oldest first, and one for each frame. */
    private final long[] pending = new long[WalWriter.MAX_PENDING_FRAME_COUNT * FIELD_COUNT];

    private int pendingLength;

    public DurabilityTracker(WalWriter wal, LogState log) {
        this.wal = wal;
        this.log = log;
        durableEpoch = log.getEndPosition().epoch();
        durableOffset = log.getLogEndOffset();
    }

    public void setListener(@Nullable Runnable newListener) {
        listener = newListener;
        applyDurableFrames();
        for (int base = 0; base < pendingLength; base += FIELD_COUNT) {
            awaitFrame(pending[base + FRAME_SEQUENCE]);
        }
    }

    public LogPosition getDurablePosition() {
        applyDurableFrames();
        return new LogPosition(durableEpoch, durableOffset);
    }

    /** Returns the same instance each time, for {@link Prefetch}. */
    public Object getPendingPositions() {
        return pending;
    }

    /** Records that the last WAL entry brought the log to its current end position. */
    public void recordEndPosition() {
        applyDurableFrames();
        long sequence = wal.getLastSequence();
        if (pendingLength == 0 || pending[pendingLength - FIELD_COUNT + FRAME_SEQUENCE] != sequence) {
            pendingLength += FIELD_COUNT;
        }
        int base = pendingLength - FIELD_COUNT;
        pending[base + FRAME_SEQUENCE] = sequence;
        pending[base + EPOCH] = log.getHistory().getLastEpoch();
        pending[base + OFFSET] = log.getLogEndOffset();
        awaitFrame(sequence);
    }

    /** R1: no write from before a truncation makes anything past {@code limit} durable. */
    public void limitPositions(LogPosition limit) {
        if (getDurablePosition().compareTo(limit) > 0) {
            durableEpoch = limit.epoch();
            durableOffset = limit.offset();
        }
        for (int base = 0; base < pendingLength; base += FIELD_COUNT) {
            if (new LogPosition((int) pending[base + EPOCH], pending[base + OFFSET]).compareTo(limit) > 0) {
                pending[base + EPOCH] = limit.epoch();
                pending[base + OFFSET] = limit.offset();
            }
        }
    }

    /** Runs once a frame that changed the log is durable. */
    @Override
    public void run() {
        if (listener != null && !log.isDeleted()) {
            listener.run();
        }
    }

    private void awaitFrame(long sequence) {
        if (listener != null && awaitedSequence < sequence) {
            awaitedSequence = sequence;
            wal.awaitFrame(sequence, this);
        }
    }

    private void applyDurableFrames() {
        while (pendingLength > 0
                && pending[FRAME_SEQUENCE] <= wal.getDurableCursor().sequence()) {
            durableEpoch = (int) pending[EPOCH];
            durableOffset = pending[OFFSET];
            pendingLength -= FIELD_COUNT;
            System.arraycopy(pending, FIELD_COUNT, pending, 0, pendingLength);
        }
    }
}
