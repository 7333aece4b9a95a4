package io.epochlog.server.loop;

import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.Stage;
import io.epochlog.runtime.StageSampler;
import io.netty.channel.IoHandle;
import io.netty.channel.IoRegistration;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A loop that also carries sockets. One iteration has three phases, each followed by the flushes that it requested, so
 * that its output to one socket or thread shares a system call:
 *
 * <ol>
 *   <li>socket events, whose messages and requests run to completion, then timers and tasks;
 *   <li>the low-priority tasks that are queued by then: responses, and requests that had to wait;
 *   <li>the tasks that those submitted.
 * </ol>
 *
 * <p>Each phase has a time budget, so no number of client requests delays a peer message or a timer by more than a
 * few budgets plus one read per ready socket.
 */
public final class IoLoop extends ThreadLoop {
    private static final long PHASE_BUDGET_NANOS = 1_000_000;
    private static final long SOCKET_BUDGET_NANOS = 10_000_000;
    private static final long NO_WAIT_LIMIT = 0;
    private static final long NO_TASKS = -1;
    private static final long NOT_STARTED = -1;

    private final NettyLoop nettyLoop;
    private final Transport transport;
    private final Thread thread;
    private final Queue<Runnable> afterPollTasks = new ArrayDeque<>();
    private BatchingDelay batchingDelay = new BatchingDelay();
    private long socketPhaseStartNanos = NOT_STARTED;
    private long eventNanos = NOT_STARTED;
    private boolean bulkTransfer;
    private @Nullable StageSampler readSampler;

    private final ReadStatistics readStatistics = new ReadStatistics();
    private final RunQueueClock runQueueClock = new RunQueueClock();

    private IoLoop(String threadName, Transport transport, NettyLoop nettyLoop, Consumer<Throwable> failureHandler) {
        super(nettyLoop, failureHandler);
        this.nettyLoop = nettyLoop;
        this.transport = transport;
        thread = new FastThreadLocalThread(() -> runGuarded(this::runIterations), threadName);
        thread.setDaemon(true);
        nettyLoop.setOwningThread(thread);
    }

    public static IoLoop start(String threadName, Transport transport, Consumer<Throwable> failureHandler) {
        IoLoop loop = new IoLoop(threadName, transport, new NettyLoop(transport), failureHandler);
        loop.thread.start();
        return loop;
    }

    public Transport getTransport() {
        return transport;
    }

    public io.netty.channel.EventLoop getNettyLoop() {
        return nettyLoop;
    }

    /** Registers a descriptor that has no channel. Call on this loop. Returns null if the kernel refuses it. */
    public @Nullable IoRegistration registerHandle(IoHandle handle) {
        return nettyLoop.register(handle).getNow();
    }

    @Override
    public long getEventNanos() {
        return eventNanos == NOT_STARTED ? beginEvent() : eventNanos;
    }

    /** Sets {@link #getEventNanos} to the current time, and returns that. Call on this loop. */
    public long beginEvent() {
        eventNanos = getMonotonicNanos();
        return eventNanos;
    }

    /** Returns whether a request that was read at {@code nowNanos} may still run in this phase. Call on this loop. */
    public boolean hasSocketBudget(long nowNanos) {
        if (socketPhaseStartNanos == NOT_STARTED) {
            socketPhaseStartNanos = nowNanos;
        }
        return nowNanos - socketPhaseStartNanos < SOCKET_BUDGET_NANOS;
    }

    public ReadStatistics getReadStatistics() {
        return readStatistics;
    }

    /** Skips the next poll interval, which would limit the throughput of a large transfer. Call on this loop. */
    public void requestImmediatePoll() {
        bulkTransfer = true;
    }

    @Override
    public void endPollInterval() {
        LockSupport.unpark(thread);
    }

    @Override
    public void executeAtLowPriority(Runnable task) {
        nettyLoop.lowPriorityTasks.add(task);
    }

    /** Runs {@code task} after the current poll's socket events, before any timer or task. Call during such an event. */
    public void executeAfterPoll(Runnable task) {
        afterPollTasks.add(task);
    }

    @Override
    public void executeAtFlush(Runnable task) {
        nettyLoop.flushTasks.add(task);
    }

    /** Closes the loop's sockets and waits for its thread to end. */
    public void stop() throws InterruptedException {
        var _ = nettyLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        thread.join();
    }

    /** Times the iterations that read from clients. Any thread may call this. */
    public void sampleReads(Metrics metrics) {
        StageSampler sampler = new StageSampler(Stage.READ, metrics);
        execute(() -> readSampler = sampler);
    }

    /** Makes the loop poll at the poll interval of {@code delay}. Any thread may call this. */
    void setBatchingDelay(BatchingDelay delay) {
        execute(() -> batchingDelay = delay);
    }

    /** Any thread may call this. */
    long getCpuTimeNanos() {
        return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
    }

    /** Returns for how long the thread has waited for a core. Any thread may call this. */
    long readRunQueueNanos() {
        return runQueueClock.readWaitNanos();
    }

    private void runIterations() {
        runQueueClock.openFile();
        while (!nettyLoop.isTerminated()) {
            runIteration();
            if (socketPhaseStartNanos != NOT_STARTED && readSampler != null && readSampler.selectEvent()) {
                readSampler.recordNanos(getMonotonicNanos() - socketPhaseStartNanos);
            }
        }
        runQueueClock.closeFile();
    }

    private void runIteration() {
        long startNanos = getMonotonicNanos();
        socketPhaseStartNanos = NOT_STARTED;
        eventNanos = NOT_STARTED;
        bulkTransfer = false;
        nettyLoop.run(NO_WAIT_LIMIT, NO_TASKS);
        if (nettyLoop.isShuttingDown()) {
            return;
        }
        runQueuedTasks(afterPollTasks);
        nettyLoop.runNonBlockingTasks(PHASE_BUDGET_NANOS);

        runFlushTasks();
        if (!nettyLoop.canBlock()) {
            runLowPriorityTasks();
            runFlushTasks();
            nettyLoop.runNonBlockingTasks(PHASE_BUDGET_NANOS);
            runFlushTasks();
        }
        if (nettyLoop.canBlock() && !bulkTransfer) {
            awaitPollTime(Math.max(startNanos, socketPhaseStartNanos));
        }
    }

    /** A sleeping thread loses its processor caches, so a wake-up for each request costs more than a small request does. */
    private void awaitPollTime(long previousPollNanos) {
        long intervalNanos = batchingDelay.getPollIntervalNanos();
        if (intervalNanos > 0) {
            LockSupport.parkNanos(computeNextTickNanos(previousPollNanos, intervalNanos) - getMonotonicNanos());
        }
    }

    private void runLowPriorityTasks() {
        long startNanos = System.nanoTime();
        int remainingCount = nettyLoop.lowPriorityTasks.size();
        do {
            nettyLoop.lowPriorityTasks.remove().run();
        } while (--remainingCount > 0 && System.nanoTime() - startNanos < PHASE_BUDGET_NANOS);
    }

    private void runFlushTasks() {
        runQueuedTasks(nettyLoop.flushTasks);
        eventNanos = NOT_STARTED;
    }

    private void runQueuedTasks(Queue<Runnable> tasks) {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            runGuarded(task);
        }
    }

    private static final class NettyLoop extends ManualIoEventLoop {
        final Queue<Runnable> lowPriorityTasks = new ArrayDeque<>();
        final Queue<Runnable> flushTasks = new ArrayDeque<>();

        NettyLoop(Transport transport) {
            super(null, transport.createHandlerFactory());
        }

        @Override
        protected boolean canBlock() {
            return lowPriorityTasks.isEmpty();
        }
    }
}
