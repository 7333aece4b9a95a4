package io.epochlog.server.client;

import io.epochlog.server.loop.IoLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Passes tasks from one loop to another, in order, as one batch per phase of the source: one wake-up instead of one
 * per task. Confined to the source loop.
 */
final class HandOff {
    static final int MAX_BATCHES_IN_FLIGHT = 4;

    private final IoLoop source;
    private final IoLoop target;
    private final AtomicInteger batchesInFlight = new AtomicInteger();
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private List<Runnable> batch = new ArrayList<>();

    HandOff(IoLoop source, IoLoop target) {
        this.source = source;
        this.target = target;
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

    /** Returns {@link #isFull}. If so, {@code retryTask} runs on the source loop once that may have changed. */
    boolean deferIfFull(Runnable retryTask) {
        return isFull() && deferredTasks.add(retryTask);
    }

    private void submitBatch() {
        List<Runnable> tasks = batch;
        batch = new ArrayList<>();
        boolean full = batchesInFlight.incrementAndGet() >= MAX_BATCHES_IN_FLIGHT;
        target.execute(() -> {
            tasks.forEach(Runnable::run);
            if (batchesInFlight.getAndDecrement() == MAX_BATCHES_IN_FLIGHT) {
                source.execute(this::resumeDeferredTasks);
                source.endPollInterval();
            }
        });
        if (full) {
            target.endPollInterval();
        }
    }

    private void resumeDeferredTasks() {
        deferredTasks.forEach(source::executeAtLowPriority);
        deferredTasks.clear();
    }
}
