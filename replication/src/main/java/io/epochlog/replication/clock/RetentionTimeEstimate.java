package io.epochlog.replication.clock;

import io.epochlog.metadata.control.RetentionTimeSample;
import io.epochlog.runtime.EventLoop;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * R11: bounds the controllers' retention time from their answers to heartbeats. It extrapolates by the monotonic clock, so a leader
 * keeps stamping while they are down. Confined to the state thread.
 */
final class RetentionTimeEstimate {
    /** NTP changes the rate of each host's monotonic clock by up to 1/2,000. */
    private static final long DRIFT_DIVISOR = 1_000;

    /** Covers the truncation to milliseconds of the readings that a bound combines. */
    private static final long ROUNDING_ERROR_MS = 5;

    private static final long MIN_SUSPENSION_MS = 100;
    private static final long SAMPLE_TIMEOUT_MS = 1_000;

    private final EventLoop loop;
    private @Nullable Bounds bounds;
    private long latestTimeMs;

    /** An upper bound of the wall clock minus the monotonic clock, at the last sample or jump. */
    private long wallClockOffsetMs;

    private long lastJumpMs = Long.MIN_VALUE / 2;
    private long latestSentMs;

    RetentionTimeEstimate(EventLoop loop) {
        this.loop = loop;
        updateWallClockOffset();
    }

    boolean hasSample() {
        return bounds != null;
    }

    /**
     * A suspension of the host stops the monotonic clock, and shows only as a forward jump of the wall clock. Stamps then wait for
     * a new sample. They wait only briefly, because the controllers may be down, and the retention time is then stopped too.
     */
    boolean isReady() {
        long nowMs = detectJump();
        return hasSample() && (latestSentMs > lastJumpMs || nowMs - lastJumpMs >= SAMPLE_TIMEOUT_MS);
    }

    /** Requires a sample. */
    long getUpperBoundMs() {
        return Objects.requireNonNull(bounds).getUpperMs(loop.getMonotonicMs());
    }

    OptionalLong findLatestTimeMs() {
        return hasSample() ? OptionalLong.of(latestTimeMs) : OptionalLong.empty();
    }

    void recordSample(RetentionTimeSample sample) {
        long nowMs = detectJump();
        updateWallClockOffset();
        latestTimeMs = sample.timeMs();
        latestSentMs = sample.sentMs();
        Bounds newBounds = new Bounds(sample, nowMs);
        if (bounds == null || newBounds.supersedes(bounds, nowMs)) {
            bounds = newBounds;
        }
    }

    /** Returns the monotonic time. The order of the readings ensures that a preemption between them is no jump. */
    private long detectJump() {
        long wallClockMs = loop.getWallClockMs();
        long nowMs = loop.getMonotonicMs();
        if (wallClockMs - nowMs > wallClockOffsetMs + MIN_SUSPENSION_MS) {
            lastJumpMs = nowMs;
            updateWallClockOffset();
        }
        return nowMs;
    }

    private void updateWallClockOffset() {
        long nowMs = loop.getMonotonicMs();
        wallClockOffsetMs = loop.getWallClockMs() - nowMs;
    }

    /** The controller read its clock between the sending of the heartbeat and {@code arrivalMs}. */
    private record Bounds(RetentionTimeSample sample, long arrivalMs) {
        long getUpperMs(long nowMs) {
            long elapsedMs = nowMs - sample.sentMs();
            return sample.timeMs() + elapsedMs + elapsedMs / DRIFT_DIVISOR + ROUNDING_ERROR_MS;
        }

        long getLowerMs(long nowMs) {
            long elapsedMs = nowMs - arrivalMs;
            return sample.timeMs() + elapsedMs - elapsedMs / DRIFT_DIVISOR;
        }

        /** An activation whose clock has lost time was suspended, and its successor can be ahead of it. */
        boolean supersedes(Bounds other, long nowMs) {
            boolean suspended = sample.activationIndex() == other.sample.activationIndex()
                    && getUpperMs(nowMs) < other.getLowerMs(nowMs);
            return getLowerMs(nowMs) > other.getUpperMs(nowMs)
                    || (getUpperMs(nowMs) <= other.getUpperMs(nowMs) && !suspended);
        }
    }
}
