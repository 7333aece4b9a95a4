package io.epochlog.server.client;

import io.epochlog.server.loop.IoLoop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Passes tasks from one loop to another, in order, as one batch per iteration of the source: one wake-up instead of one
 * per task. Confined to the source loop.
 */
final class HandOff {
    private static final int MAX_BATCHES_IN_FLIGHT = 4;

    private final IoLoop source;
    private final IoLoop target;
    private final Runnable drainHandler;
    private final AtomicInteger batchesInFlight = new AtomicInteger();
    private List<Runnable> batch = new ArrayList<>();

    /** Runs {@code drainHandler} on the source loop whenever {@link #isFull} may have become false. */
    HandOff(IoLoop source, IoLoop target, Runnable drainHandler) {
        this.source = source;
        this.target = target;
        this.drainHandler = drainHandler;
    }

    void submitTask(Runnable task) {
        if (batch.isEmpty()) {
            source.executeAtFlush(this::submitBatch);
        }
        batch.add(task);
    }

    /** Returns whether the target is behind, so that the source should hold back work that can wait. */
    boolean isFull() {
        return batchesInFlight.get() >= MAX_BATCHES_IN_FLIGHT;
    }

    private void submitBatch() {
        Iterator<Runnable> tasks = batch.iterator();
        batch = new ArrayList<>();
        batchesInFlight.incrementAndGet();
        target.execute(() -> {
            tasks.forEachRemaining(Runnable::run);
            if (batchesInFlight.getAndDecrement() == MAX_BATCHES_IN_FLIGHT) {
                source.execute(drainHandler);
            }
        });
    }
}
