package io.epochlog.kafka.session;

import io.epochlog.metadata.MetadataImage;
import org.jspecify.annotations.Nullable;

/**
 * Bounds when a request reached this machine. The kernel accepts requests while the process is paused, so one that is read
 * just after a pause can be as old as the pause. Confined to the state thread.
 */
final class ArrivalTracker {
    /** A longer gap between two ticks is a pause. */
    private static final long MAX_TICK_GAP_MS = 1_000;

    /** The network threads read what has accumulated during a pause within this time. */
    private static final long BACKLOG_DURATION_MS = 1_000;

    private final BrokerContext context;
    private Arrival lastTick;
    private @Nullable Arrival pauseStart;
    private long pauseEndMs;

    /** A monotonic time, and the broker's image at that time. */
    record Arrival(long timeMs, MetadataImage image) {}

    ArrivalTracker(BrokerContext context) {
        this.context = context;
        lastTick = new Arrival(context.getLoop().getMonotonicMs(), context.getImage());
    }

    void runTick() {
        long nowMs = context.getLoop().getMonotonicMs();
        if (nowMs - lastTick.timeMs() > MAX_TICK_GAP_MS) {
            pauseStart = pauseStart == null ? lastTick : pauseStart;
            pauseEndMs = nowMs;
        } else if (nowMs - pauseEndMs > BACKLOG_DURATION_MS) {
            pauseStart = null;
        }
        lastTick = new Arrival(nowMs, context.getImage());
    }

    /** Returns the earliest arrival of a request that is read now. */
    Arrival estimateArrival() {
        runTick();
        return pauseStart == null ? lastTick : pauseStart;
    }
}
