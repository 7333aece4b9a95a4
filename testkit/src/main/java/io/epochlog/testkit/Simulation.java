package io.epochlog.testkit;

import io.epochlog.runtime.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A virtual clock and an event queue. Everything runs on the caller's thread, and the same seed and calls give the same
 * run. Events with equal times run in submission order.
 */
public final class Simulation {
    private final long seed;
    private final SplittableRandom random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final List<Runnable> stepHooks = new ArrayList<>();
    private final Map<Integer, SimulatedNode> nodes = new TreeMap<>();
    private final SimulatedNetwork network;
    private long nowNanos;
    private long nextSequence;
    private long stepCount;
    private long traceHash;

    public Simulation(long seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        network = new SimulatedNetwork(this, random.split());
    }

    /** Returns the node with {@code nodeId}. The first call creates it, stopped and with an empty disk. */
    public SimulatedNode getNode(int nodeId) {
        return nodes.computeIfAbsent(nodeId, id -> new SimulatedNode(this, id, random.split()));
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public long getSeed() {
        return seed;
    }

    /** Returns the generator for a test's own decisions. */
    public RandomGenerator getRandom() {
        return random;
    }

    public long getNowNanos() {
        return nowNanos;
    }

    public long getNowMs() {
        return nowNanos / 1_000_000;
    }

    public long getStepCount() {
        return stepCount;
    }

    /** Returns a hash of every step's time and every delivered message's size. */
    public long getTraceHash() {
        return traceHash;
    }

    /** Mixes {@code value} into the trace hash. */
    public void recordTrace(long value) {
        traceHash = Long.rotateLeft((traceHash ^ value) * 0x9E3779B97F4A7C15L, 29);
    }

    /** Runs {@code hook} after every step. */
    public void addStepHook(Runnable hook) {
        stepHooks.add(hook);
    }

    /** Schedules {@code task} outside any node. */
    public Timer scheduleNanos(long delayNanos, Runnable task) {
        Event event = new Event(nowNanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), nextSequence++, task);
        events.add(event);
        return event;
    }

    public Timer scheduleMs(long delayMs, Runnable task) {
        return scheduleNanos(TimeUnit.MILLISECONDS.toNanos(delayMs), task);
    }

    public void runForMs(long durationMs) {
        tryRunUntil(() -> false, durationMs);
    }

    /** Runs until {@code condition} holds, and throws {@link AssertionError} after {@code timeoutMs} of virtual time. */
    public void runUntil(BooleanSupplier condition, long timeoutMs) {
        if (!tryRunUntil(condition, timeoutMs)) {
            throw new AssertionError(
                    "condition is false after timeoutMs=" + timeoutMs + " at nowMs=" + getNowMs() + ", seed=" + seed);
        }
    }

    /** Like {@link #runUntil}, but returns whether {@code condition} holds. */
    public boolean tryRunUntil(BooleanSupplier condition, long timeoutMs) {
        long deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        while (!condition.getAsBoolean()) {
            Event event = events.peek();
            if (event == null || event.timeNanos > deadlineNanos) {
                nowNanos = deadlineNanos;
                return condition.getAsBoolean();
            }
            runEvent(events.remove());
        }
        return true;
    }

    private void runEvent(Event event) {
        Runnable task = event.task;
        if (task == null) {
            return;
        }
        nowNanos = event.timeNanos;
        stepCount++;
        recordTrace(nowNanos + event.sequence);
        task.run();
        for (int index = 0; index < stepHooks.size(); index++) {
            stepHooks.get(index).run();
        }
    }

    private static final class Event implements Timer, Comparable<Event> {
        private final long timeNanos;
        private final long sequence;
        private @Nullable Runnable task;

        Event(long timeNanos, long sequence, Runnable task) {
            this.timeNanos = timeNanos;
            this.sequence = sequence;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public int compareTo(Event other) {
            int order = Long.compare(timeNanos, other.timeNanos);
            return order != 0 ? order : Long.compare(sequence, other.sequence);
        }
    }
}
