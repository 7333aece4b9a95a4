package io.epochlog.tiering;

import io.epochlog.tiering.common.ClaimConflictException;
import io.epochlog.tiering.common.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A repeated asynchronous task that never overlaps itself, and backs off after failures. Confined to the state thread. */
final class Job {
    private static final int MIN_REPORTED_FAILURE_COUNT = 3;

    private final TieringContext context;
    private final String action;
    private final Supplier<CompletableFuture<Boolean>> task;
    private boolean running;
    private int failureCount;
    private @Nullable Throwable lastFailure;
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
        CompletableFuture<Boolean> result = Futures.createCompleted()
                .thenCompose(_ -> task.get())
                .whenComplete((_, failure) -> lastFailure = failure == null ? null : Futures.unwrapFailure(failure));
        context.handleResult(result, action, repeats -> {
            running = false;
            boolean waitsForClaims = lastFailure instanceof ClaimConflictException;
            failureCount = repeats == null && !waitsForClaims ? failureCount + 1 : 0;
            retryTimeMs = context.loop.getMonotonicMs()
                    + (waitsForClaims ? context.settings.claimIntervalMs() : context.computeRetryDelayMs(failureCount));
            if (repeats != null && repeats) {
                context.loop.execute(this::startIfIdle);
            }
        });
    }

    /** Returns the cause of repeated failures, or null. */
    @Nullable
    String findProblem() {
        return failureCount >= MIN_REPORTED_FAILURE_COUNT && lastFailure != null
                ? "cannot " + action + ": " + lastFailure.getMessage()
                : null;
    }
}
