package io.epochlog.storage.wal;

import org.jspecify.annotations.Nullable;

/**
 * Measures for how long a store has been backlogged without taking a batch or advancing its checkpoint. That covers every cause that
 * stops checkpoints, known or not, and it does not count overload. Confined to the state thread.
 */
public final class AppendStallTracker {
    /** The last step of a checkpoint is several syncs, so it may take longer than one WAL write. */
    private static final long TOLERANCE_MS = 1_500;

    private static final long WARNING_THRESHOLD_MS = 1_000;

    /** That of the previous sample, if the store was backlogged then. */
    private @Nullable Progress lastProgress;

    private long stallStartMs;
    private boolean warned;

    /** Followers' credit outlasts the start of a backlog, so much of a checkpoint can pass before the next append. */
    public record Progress(long appendCount, double checkpointFraction) {}

    /** Takes a sample, as each heartbeat does, and returns the duration of the stall beyond the tolerance, or 0. */
    public long measureStallMs(long nowMs, boolean backlogged, Progress progress) {
        if (!backlogged || !progress.equals(lastProgress)) {
            stallStartMs = nowMs;
        }
        lastProgress = backlogged ? progress : null;
        return Math.max(0, nowMs - stallStartMs - TOLERANCE_MS);
    }

    /** Returns true once for each long stall. {@code stallMs} is the current stall, of any cause. */
    public boolean pollWarning(long stallMs) {
        boolean wasWarned = warned;
        warned = stallMs >= WARNING_THRESHOLD_MS;
        return warned && !wasWarned;
    }
}
