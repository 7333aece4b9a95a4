package io.epochlog.testkit;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Timer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One thread of a {@link SimulatedProcess}. Each task is one atomic step; at most one wake-up is pending. */
final class SimulatedLoop implements EventLoop {
    private final Simulation simulation;
    private final SimulatedProcess process;
    private final String threadName;
    private final LongSupplier schedulingDelayNanos;
    private final ArrayDeque<Runnable> readyTasks = new ArrayDeque<>();
    private final Runnable taskRunner = this::runNextTask;
    private boolean wakeUpPending;
    private long stalledUntilNanos;

    SimulatedLoop(Simulation simulation, SimulatedProcess process, String threadName, LongSupplier delayNanos) {
        this.simulation = simulation;
        this.process = process;
        this.threadName = threadName;
        this.schedulingDelayNanos = delayNanos;
    }

    @Override
    public void execute(Runnable task) {
        if (process.isAlive()) {
            readyTasks.add(task);
            scheduleWakeUp();
        }
    }

    @Override
    public Timer scheduleNanos(long delayNanos, Runnable task) {
        ScheduledTask scheduled = new ScheduledTask(task);
        scheduled.expiration = simulation.scheduleNanos(delayNanos, () -> execute(scheduled));
        return scheduled;
    }

    @Override
    public long getMonotonicNanos() {
        return process.getMonotonicNanos();
    }

    @Override
    public long getWallClockMs() {
        return process.getNode().getWallClockMs();
    }

    @Override
    public void handleContainedFailure(RuntimeException failure) {
        if (!process.getNode().isContainedFailureExpected()) {
            execute(() -> {
                throw failure;
            });
        }
    }

    String getThreadName() {
        return threadName;
    }

    void stallUntil(long timeNanos) {
        stalledUntilNanos = Math.max(stalledUntilNanos, timeNanos);
    }

    void scheduleWakeUp() {
        if (!wakeUpPending && !readyTasks.isEmpty() && process.isRunnable()) {
            wakeUpPending = true;
            long stallNanos = Math.max(0, stalledUntilNanos - simulation.getNowNanos());
            simulation.scheduleNanos(stallNanos + schedulingDelayNanos.getAsLong(), taskRunner);
        }
    }

    private void runNextTask() {
        if (process.isRunnable() && simulation.getNowNanos() >= stalledUntilNanos) {
            process.runTask(readyTasks.remove());
        }
        wakeUpPending = false;
        scheduleWakeUp();
    }

    private static final class ScheduledTask implements Timer, Runnable {
        private @Nullable Runnable task;
        private @Nullable Timer expiration;

        ScheduledTask(Runnable task) {
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
            Objects.requireNonNull(expiration).cancel();
        }

        @Override
        public void run() {
            if (task != null) {
                task.run();
            }
        }
    }
}
