package io.epochlog.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;

/**
 * Passes tasks from one loop to another, in order. The tasks of one phase of the source are one entry of the target's task queue, so
 * they share a wake-up. Confined to the source loop.
 *
 * <p>The work in flight is bounded by its cost, whose unit is one small request or response. A sender of new work checks {@link
 * #deferIfFull} and stops its own input. A task is never refused, so two loops that answer each other cannot deadlock.
 */
public final class Mailbox implements Executor {
    /** Copying this many bytes through a socket costs about as much as the system call. */
    public static final int BYTES_PER_COST_UNIT = 16 * 1024;

    /** The target's poll interval ends at this fraction of the limit, so that the source can go on while the target wakes up. */
    private static final int WAKE_UP_DIVISOR = 6;

    private final EventLoop source;
    private final EventLoop target;
    private final int maxCost;
    private final Runnable flushRequester;
    private final AtomicInteger costInFlight = new AtomicInteger();
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private final List<Runnable> batch = new ArrayList<>();
    private int batchCost;

    /** Creates a mailbox that is full from {@code maxCost} on. */
    public Mailbox(EventLoop source, EventLoop target, int maxCost) {
        this(source, target, maxCost, flushTask -> () -> source.executeAtFlush(flushTask));
    }

    private Mailbox(EventLoop source, EventLoop target, int maxCost, UnaryOperator<Runnable> flushPolicy) {
        this.source = source;
        this.target = target;
        this.maxCost = maxCost;
        flushRequester = flushPolicy.apply(this::submitBatch);
    }

    /** Creates a mailbox that sends at most one batch per interval, for a source whose tasks have a limit of their own. */
    public static Mailbox createPaced(EventLoop source, EventLoop target, LongSupplier intervalNanos) {
        return new Mailbox(
                source,
                target,
                Integer.MAX_VALUE,
                flushTask -> new PacedTask(source, intervalNanos, flushTask)::requestRun);
    }

    /** Adds a task with a cost of one. */
    @Override
    public void execute(Runnable task) {
        if (batch.isEmpty()) {
            flushRequester.run();
        }
        batch.add(task);
        batchCost++;
    }

    /** Raises the cost of a task that was added in this phase. */
    public void addCost(int cost) {
        batchCost += cost;
    }

    /** Returns whether the target is behind, so that the source should hold back work that can wait. */
    public boolean isFull() {
        return costInFlight.get() >= maxCost;
    }

    /** Returns {@link #isFull}. If so, {@code retryTask} runs on the source loop once that may have changed. */
    public boolean deferIfFull(Runnable retryTask) {
        return isFull() && deferredTasks.add(retryTask);
    }

    private void submitBatch() {
        Runnable[] tasks = batch.toArray(Runnable[]::new);
        int cost = batchCost;
        batch.clear();
        batchCost = 0;
        int totalCost = costInFlight.addAndGet(cost);
        target.execute(() -> runBatch(tasks, cost));
        if (totalCost >= maxCost / WAKE_UP_DIVISOR) {
            target.endPollInterval();
        }
    }

    /** Runs on the target loop. */
    private void runBatch(Runnable[] tasks, int cost) {
        for (Runnable task : tasks) {
            task.run();
        }
        int previousCost = costInFlight.getAndAdd(-cost);
        if (previousCost >= maxCost && previousCost - cost < maxCost) {
            source.execute(this::resumeDeferredTasks);
            source.endPollInterval();
        }
    }

    private void resumeDeferredTasks() {
        deferredTasks.forEach(source::executeAtLowPriority);
        deferredTasks.clear();
    }
}
