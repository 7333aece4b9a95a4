package io.epochlog.tiering.common;

import io.epochlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a bounded number of asynchronous tasks at once, and the others in FIFO order. Confined to the state thread. */
public final class TaskLimiter {
    private final EventLoop loop;
    private final Deque<CompletableFuture<Void>> waiters = new ArrayDeque<>();
    private int freeCount;

    public TaskLimiter(EventLoop loop, int maxTaskCount) {
        this.loop = loop;
        freeCount = maxTaskCount;
    }

    public <T> CompletableFuture<T> runTask(Supplier<CompletableFuture<T>> task) {
        CompletableFuture<Void> permit = new CompletableFuture<>();
        waiters.add(permit);
        grantPermits();
        return permit.thenCompose(_ -> task.get()).whenComplete((_, _) -> {
            freeCount++;
            loop.execute(this::grantPermits);
        });
    }

    private void grantPermits() {
        while (freeCount > 0 && !waiters.isEmpty()) {
            freeCount--;
            waiters.removeFirst().complete(null);
        }
    }
}
