package io.epochlog.kafka.session;

import io.epochlog.runtime.EventLoop;

/**
 * Measures the load of one connection, in bytes of records that cost as much, and holds a heavy one to the limit of {@link
 * FloodControl}. Fetch is exempt: a consumer's rate follows the producers', or the replay throttle. Confined to the state thread.
 */
final class FloodThrottle {
    /** A producer has five requests in flight, so with smaller ones it cannot overload a broker. They are not measured. */
    private static final int MIN_PRODUCE_BYTES = 8 * 1024;

    /** The cost of a request other than Produce: a constant, and a factor for its entries, which become objects. */
    private static final int REQUEST_COST_BYTES = 16 * 1024;

    private static final int DECODED_BYTE_COST = 32;

    /** Half the lowest limit, so that a connection remains heavy while it is throttled. */
    private static final long HEAVY_BYTES_PER_MS = FloodControl.MIN_BYTES_PER_SECOND / 2 / 1000;

    /** A connection is heavy once it has exceeded that rate by this much. */
    private static final long BURST_BYTES = 4 << 20;

    /** Shorter pauses accumulate, and a connection may save up as much unused time. */
    private static final long MIN_PAUSE_MS = 5;

    /** One large request must not hold up the heartbeats behind it. */
    private static final long MAX_PAUSE_MS = 250;

    private final EventLoop loop;
    private final FloodControl control;
    private final Runnable onResume;
    private long excessBytes;
    private long chargeMs;

    /** When the load so far would have ended at the limited rate. */
    private double busyUntilMs;

    private boolean paused;

    FloodThrottle(EventLoop loop, FloodControl control, Runnable onResume) {
        this.loop = loop;
        this.control = control;
        this.onResume = onResume;
        chargeMs = loop.getEventMs();
        busyUntilMs = (double) chargeMs;
    }

    boolean isPaused() {
        return paused;
    }

    /** A connection that is becoming heavy is not light, or its own latency would lower its limit. */
    boolean isLight() {
        return computeExcessBytes() <= BURST_BYTES / 4;
    }

    static long computeCostBytes(Exchange exchange) {
        long sizeBytes = exchange.getFrameBytes();
        if (exchange.isProduce()) {
            return sizeBytes < MIN_PRODUCE_BYTES ? 0 : sizeBytes;
        }
        return exchange.isFetch() ? 0 : REQUEST_COST_BYTES + DECODED_BYTE_COST * sizeBytes;
    }

    /** Unless {@code limited}, it only measures. */
    void chargeBytes(long costBytes, boolean limited) {
        excessBytes = Math.min(2 * BURST_BYTES, computeExcessBytes() + costBytes);
        chargeMs = loop.getEventMs();
        if (excessBytes <= BURST_BYTES || !limited) {
            return;
        }
        long bytesPerSecond = control.chargeBytes(costBytes, chargeMs);
        if (bytesPerSecond == FloodControl.MAX_BYTES_PER_SECOND) {
            return;
        }
        double pauseMs = Math.min(
                MAX_PAUSE_MS,
                Math.max(-MIN_PAUSE_MS, busyUntilMs - (double) chargeMs)
                        + 1e3 * (double) costBytes / (double) bytesPerSecond);
        busyUntilMs = (double) chargeMs + pauseMs;
        if (!paused && pauseMs >= MIN_PAUSE_MS) {
            control.countPause();
            reviewPause();
        }
    }

    private long computeExcessBytes() {
        return Math.max(0, excessBytes - HEAVY_BYTES_PER_MS * (loop.getEventMs() - chargeMs));
    }

    private void reviewPause() {
        long remainingMs = (long) busyUntilMs - loop.getEventMs();
        paused = remainingMs > 0;
        if (paused) {
            loop.scheduleMs(remainingMs, this::reviewPause);
        } else {
            onResume.run();
        }
    }
}
