package io.epochlog.replication.retention;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * R11: lower bounds of the ages of one leader's records, from the times at which it saw them in its log. They expire all records
 * until the retention time is in use, and afterwards those of a log whose stamps from the wall clocks are provisional or too late.
 * Confined to the state thread.
 */
public final class ObservedAges {
    private static final int OBSERVATIONS_PER_RETENTION = 16;

    /** The expiry time moves with the delay of readings, and here only guards against a jump of the monotonic clock. */
    private static final long EXPIRY_TIME_TOLERANCE_MS = 1_000;

    private final Deque<Observation> observations = new ArrayDeque<>(0);
    private long observedOffset;
    private long observedMs = Long.MIN_VALUE / 2;

    /**
     * Notes {@code highWatermark}, and returns the end of the records that are committed and older than {@code retentionMs}, or 0.
     *
     * @param idleMs a lower bound of the time since the last append
     * @param expiryTimeMs the result of {@code RetentionClock.findExpiryTimeMs}
     */
    public long updateDueOffset(
            long highWatermark, long idleMs, long monotonicMs, long expiryTimeMs, long retentionMs) {
        // After the clocks were set back, an observation with a future time would block all later ones.
        if (observations.removeIf(
                observation -> observation.expiryTimeMs() > expiryTimeMs + EXPIRY_TIME_TOLERANCE_MS)) {
            observedOffset = 0;
        }
        if (highWatermark > observedOffset && monotonicMs - observedMs >= retentionMs / OBSERVATIONS_PER_RETENTION) {
            observations.add(new Observation(highWatermark, monotonicMs - idleMs, expiryTimeMs - idleMs));
            observedOffset = highWatermark;
            observedMs = monotonicMs;
        }
        Observation lastDue = null;
        while (!observations.isEmpty() && observations.getFirst().isDue(monotonicMs, expiryTimeMs, retentionMs)) {
            lastDue = observations.removeFirst();
        }
        if (lastDue == null) {
            return 0;
        }
        // The controller may not confirm this round.
        observations.addFirst(lastDue);
        return lastDue.highWatermark();
    }

    private record Observation(long highWatermark, long monotonicMs, long expiryTimeMs) {
        boolean isDue(long currentMonotonicMs, long currentExpiryTimeMs, long retentionMs) {
            return currentMonotonicMs - monotonicMs > retentionMs
                    && currentExpiryTimeMs - expiryTimeMs >= retentionMs - EXPIRY_TIME_TOLERANCE_MS;
        }
    }
}
