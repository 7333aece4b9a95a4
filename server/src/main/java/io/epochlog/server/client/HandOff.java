package io.epochlog.server.client;

import io.epochlog.server.loop.IoLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Passes tasks from one loop to another, in order, as one batch per phase of the source: one wake-up instead of one
 * per task. The work in flight is bounded by its cost, whose unit is one small request or response. Confined to the source loop.
 */
final class HandOff {
    /** About 5 ms of the target's work, so that one loop can go on while the other waits for a core. */
    static final int MAX_COST_IN_FLIGHT = 768;

    /** Copying this many bytes through a socket costs about as much as the system call. */
    static final int BYTES_PER_COST_UNIT = 16 * 1024;

    /** The target's poll interval ends at this cost, so that the source can go on while the target wakes up. */
    private static final int WAKE_UP_COST = 128;

    private final IoLoop source;
    private final IoLoop target;
    private final AtomicInteger costInFlight = new AtomicInteger();
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private final Runnable flushTask = this::submitBatch;
    private final List<Runnable> batch = new ArrayList<>();
    private int batchCost;

    HandOff(IoLoop source, IoLoop target) {
        this.source = source;
        this.target = target;
    }

    /** Adds a task with a cost of one. */
    void submitTask(Runnable task) {
        if (batch.isEmpty()) {
            source.executeAtFlush(flushTask);
        }
        batch.add(task);
        batchCost++;
    }

    /** Raises the cost of a task that was submitted in this phase. */
    void addCost(int cost) {
        batchCost += cost;
    }

    /** Returns whether the target is behind, so that the source should hold back work that can wait. */
    boolean isFull() {
        return costInFlight.get() >= MAX_COST_IN_FLIGHT;
    }

    /** Returns {@link #isFull}. If so, {@code retryTask} runs on the source loop once that may have changed. */
    boolean deferIfFull(Runnable retryTask) {
        return isFull() && deferredTasks.add(retryTask);
    }

    private void submitBatch() {
        Runnable[] tasks = batch.toArray(Runnable[]::new);
        int cost = batchCost;
        batch.clear();
        batchCost = 0;
        int totalCost = costInFlight.addAndGet(cost);
        target.execute(() -> runBatch(tasks, cost));
        if (totalCost >= WAKE_UP_COST) {
            target.endPollInterval();
        }
    }

    /** Runs on the target loop. */
    private void runBatch(Runnable[] tasks, int cost) {
        for (Runnable task : tasks) {
            task.run();
        }
        int previousCost = costInFlight.getAndAdd(-cost);
        if (previousCost >= MAX_COST_IN_FLIGHT && previousCost - cost < MAX_COST_IN_FLIGHT) {
            source.execute(this::resumeDeferredTasks);
            source.endPollInterval();
        }
    }

    private void resumeDeferredTasks() {
        deferredTasks.forEach(source::executeAtLowPriority);
        deferredTasks.clear();
    }
}
