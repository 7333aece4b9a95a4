package io.epochlog.storage.wal;

import java.util.function.LongSupplier;

/**
 * Times the steps of WAL writes. A step ends with each {@code stepBytes} of a frame, and with its sync. A large frame on a slow disk
 * thus differs from a hung disk, and a disk that takes a second for each small operation does not. Any thread may query it.
 */
public final class WriteProgress {
    private static final long IDLE = Long.MIN_VALUE;
    private static final long MIN_SLOW_STEP_NANOS = 50_000_000;

    /** On a device whose every operation is slow, a step is slow only at this multiple of the fastest one. */
    private static final int SLOW_STEP_FACTOR = 4;

    private static final long SLOW_PERIOD_NANOS = 500_000_000;

    private final LongSupplier clockNanos;
    private final long stepBytes;
    private long pendingBytes;
    private int attemptCount;
    private long minStepNanos = Long.MAX_VALUE;
    private volatile long slowStepNanos = MIN_SLOW_STEP_NANOS;
    private volatile long stepStartNanos = IDLE;
    private volatile long slowPeriodEndNanos = Long.MIN_VALUE;

    WriteProgress(LongSupplier clockNanos, long stepBytes) {
        this.clockNanos = clockNanos;
        this.stepBytes = stepBytes;
    }

    /** Call on the state thread, before the frame passes to the WAL thread. */
    void beginFrame() {
        stepStartNanos = clockNanos.getAsLong();
    }

    /** Call on the WAL thread, before each attempt to write the frame. */
    void beginAttempt() {
        attemptCount++;
        pendingBytes = 0;
    }

    /** Call on the WAL thread. A retry writes the same bytes again, so only the first attempt counts. */
    void recordWrite(int sizeBytes) {
        pendingBytes += sizeBytes;
        if (attemptCount == 1 && pendingBytes >= stepBytes) {
            pendingBytes = 0;
            stepStartNanos = endStep();
        }
    }

    /** Call on the WAL thread, once the frame is durable. */
    void endFrame() {
        attemptCount = 0;
        endStep();
        stepStartNanos = IDLE;
    }

    /** Returns the duration of the step in progress, or 0 if there is none. */
    public long getStallMs() {
        return getStepNanos() / 1_000_000;
    }

    /** Returns whether the step in progress or a recent one was slow. */
    public boolean isSlow() {
        return getStepNanos() > slowStepNanos || clockNanos.getAsLong() < slowPeriodEndNanos;
    }

    private long getStepNanos() {
        long startNanos = stepStartNanos;
        return startNanos == IDLE ? 0 : Math.max(0, clockNanos.getAsLong() - startNanos);
    }

    private long endStep() {
        long nowNanos = clockNanos.getAsLong();
        long durationNanos = nowNanos - stepStartNanos;
        if (durationNanos > slowStepNanos) {
            slowPeriodEndNanos = nowNanos + SLOW_PERIOD_NANOS;
        }
        minStepNanos = Math.min(minStepNanos, durationNanos);
        slowStepNanos = Math.max(MIN_SLOW_STEP_NANOS, SLOW_STEP_FACTOR * minStepNanos);
        return nowNanos;
    }
}
