package io.epochlog.tiering;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A repeated asynchronous task that never overlaps itself, and backs off after failures. Confined to the state thread. */
final class Job {
    private final TieringContext context;
    private final String action;
    private final Supplier<CompletableFuture<Boolean>> task;
    private boolean running;
    private int failureCount;
    private long retryTimeMs = Long.MIN_VALUE;

    /** The result of {@code task} says whether to run it again at once. {@code action} completes "cannot" in a log message. */
    Job(TieringContext context, String action, Supplier<CompletableFuture<Boolean>> task) {
        this.context = context;
        this.action = action;
        this.task = task;
    }

    void startIfIdle() {
        if (running || context.loop.getMonotonicMs() < retryTimeMs) {
            return;
        }
        running = true;
        context.handleResult(Futures.createCompleted().thenCompose(_ -> task.get()), action, repeats -> {
            running = false;
            failureCount = repeats == null ? failureCount + 1 : 0;
            retryTimeMs = context.loop.getMonotonicMs() + context.computeRetryDelayMs(failureCount);
            if (repeats != null && repeats) {
                context.loop.execute(this::startIfIdle);
            }
        });
    }
}
