package io.epochlog.server.loop;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Timer;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * An {@link EventLoop} on a Netty executor. Netty logs an exception that escapes a task and carries on; this class passes
 * it to the failure handler, which stops the process. The thread is never interrupted, since an interrupt closes any
 * {@code FileChannel} that the thread is using.
 */
public class ThreadLoop implements EventLoop {
    private static final long ORIGIN_NANOS = System.nanoTime();
    private static final long WALL_CLOCK_ORIGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());

    private final EventExecutor executor;
    private final Consumer<Throwable> failureHandler;

    ThreadLoop(EventExecutor executor, Consumer<Throwable> failureHandler) {
        this.executor = executor;
        this.failureHandler = failureHandler;
    }

    /** Creates a loop without sockets, whose tasks may block. Its thread starts with the first task. */
    public static ThreadLoop createWorker(String threadName, Consumer<Throwable> failureHandler) {
        ThreadFactory threadFactory =
                Thread.ofPlatform().name(threadName).daemon().factory();
        return new ThreadLoop(new DefaultEventExecutor(threadFactory), failureHandler);
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(() -> runGuarded(task));
    }

    @Override
    public Timer scheduleNanos(long delayNanos, Runnable task) {
        Future<?> future = executor.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime() - ORIGIN_NANOS;
    }

    @Override
    public long getWallClockMs() {
        return System.currentTimeMillis();
    }

    /** Aligns to the wall clock as of the start, so that the heartbeats of all peers arrive at about the same time. */
    @Override
    public long computeAlignedDelayNanos(long intervalMs) {
        long intervalNanos = TimeUnit.MILLISECONDS.toNanos(intervalMs);
        long nowNanos = getMonotonicNanos();
        return computeNextTickNanos(nowNanos, intervalNanos) - nowNanos;
    }

    /** Returns the first monotonic time after {@code timeNanos} that is aligned to {@code intervalNanos}. */
    static long computeNextTickNanos(long timeNanos, long intervalNanos) {
        return timeNanos + intervalNanos - (WALL_CLOCK_ORIGIN_NANOS + timeNanos) % intervalNanos;
    }

    /** Runs {@code task} now, on the calling thread. For callbacks whose exceptions Netty would swallow. */
    public void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (Throwable failure) {
            reportFailure(failure);
        }
    }

    public void reportFailure(Throwable failure) {
        failureHandler.accept(failure);
    }
}
