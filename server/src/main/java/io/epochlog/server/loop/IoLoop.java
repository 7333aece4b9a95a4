package io.epochlog.server.loop;

import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A loop that also carries sockets. One iteration has four phases:
 *
 * <ol>
 *   <li>socket events: peer messages are handled, client requests are only queued;
 *   <li>timers and tasks, then their flushes;
 *   <li>low-priority tasks (client requests), lowest-priority tasks (Fetch requests), then the tasks that those submitted;
 *   <li>flushes, so that all output of the iteration to one socket shares a system call.
 * </ol>
 *
 * <p>Phases 2 and 3 have a time budget, so no number of client requests delays a peer message or a timer by more than a
 * few budgets plus one read per ready socket.
 */
public final class IoLoop extends ThreadLoop {
    private static final long PHASE_BUDGET_NANOS = 1_000_000;
    private static final long NO_WAIT_LIMIT = 0;

    /** Lowest-priority tasks per iteration while low-priority tasks wait, and while none do. */
    private static final int MIN_LOWEST_PRIORITY_TASKS = 20;

    private static final int MAX_LOWEST_PRIORITY_TASKS = 64;

    private final NettyLoop nettyLoop;
    private final Transport transport;
    private final Thread thread;
    private final PollPacer pollPacer = new PollPacer();
    private boolean pollPacingEnabled;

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

    public PollPacer getPollPacer() {
        return pollPacer;
    }

    /** For a loop that carries only clients: each step of a commit would wait for a tick. Call on this loop. */
    public void enablePollPacing() {
        pollPacingEnabled = true;
    }

    public io.netty.channel.EventLoop getNettyLoop() {
        return nettyLoop;
    }

    @Override
    public void executeAtLowPriority(Runnable task) {
        nettyLoop.lowPriorityTasks.add(task);
    }

    /** Like {@link #executeAtLowPriority}, with only a small share of the loop while low-priority tasks wait. */
    public void executeAtLowestPriority(Runnable task) {
        nettyLoop.lowestPriorityTasks.add(task);
    }

    /** Runs {@code task} at the end of the current iteration. Call on this loop. */
    public void executeAtFlush(Runnable task) {
        nettyLoop.flushTasks.add(task);
    }

    /** Closes the loop's sockets and waits for its thread to end. */
    public void stop() throws InterruptedException {
        var _ = nettyLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        thread.join();
    }

    private void runIterations() {
        while (!nettyLoop.isTerminated()) {
            if (pollPacingEnabled && nettyLoop.canBlock()) {
                pollPacer.awaitNextPoll(this);
            }
            nettyLoop.run(NO_WAIT_LIMIT, PHASE_BUDGET_NANOS);
            if (nettyLoop.isShuttingDown()) {
                continue;
            }
            runFlushTasks();
            if (!nettyLoop.canBlock()) {
                runWithinBudget(nettyLoop.lowPriorityTasks);
                runLowestPriorityTasks();
                nettyLoop.runNonBlockingTasks(PHASE_BUDGET_NANOS);
            }
            runFlushTasks();
        }
    }

    private void runLowestPriorityTasks() {
        int maxCount = nettyLoop.lowPriorityTasks.isEmpty() ? MAX_LOWEST_PRIORITY_TASKS : MIN_LOWEST_PRIORITY_TASKS;
        for (int count = 0; count < maxCount && !nettyLoop.lowestPriorityTasks.isEmpty(); count++) {
            nettyLoop.lowestPriorityTasks.remove().run();
        }
    }

    private void runFlushTasks() {
        for (Runnable task = nettyLoop.flushTasks.poll(); task != null; task = nettyLoop.flushTasks.poll()) {
            task.run();
        }
    }

    private static void runWithinBudget(Queue<Runnable> tasks) {
        long startNanos = System.nanoTime();
        while (!tasks.isEmpty() && System.nanoTime() - startNanos < PHASE_BUDGET_NANOS) {
            tasks.remove().run();
        }
    }

    private static final class NettyLoop extends ManualIoEventLoop {
        final Queue<Runnable> lowPriorityTasks = new ArrayDeque<>();
        final Queue<Runnable> lowestPriorityTasks = new ArrayDeque<>();
        final Queue<Runnable> flushTasks = new ArrayDeque<>();

        NettyLoop(Transport transport) {
            super(null, transport.createHandlerFactory());
        }

        @Override
        protected boolean canBlock() {
            return lowPriorityTasks.isEmpty() && lowestPriorityTasks.isEmpty();
        }
    }
}
