package io.epochlog.groups.kafka;

import io.epochlog.groups.common.SessionClock;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Timer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;

/**
 * The timers of one group's Kafka shard. Kafka joins group ID and member ID with a hyphen to form a key, so the keys of
 * different groups can be equal, and groups must not share a scheduler. Failed operations are not retried. Confined to the
 * group thread.
 */
public final class GroupScheduler implements CoordinatorTimer<CoordinatorRecord> {
    private final EventLoop loop;
    private final SessionClock clock;
    private final Consumer<TimeoutOperation<CoordinatorRecord>> runner;
    private final Map<String, Timeout> timeouts = new HashMap<>();
    private Consumer<String> keyListener = _ -> {};

    /** Every heartbeat postpones a timeout. That only changes the deadline; the loop's timer is renewed when it fires. */
    private final class Timeout {
        private final String key;
        private long deadlineNanos;
        private TimeoutOperation<CoordinatorRecord> operation;
        private Timer timer;

        private Timeout(String key, long delayNanos, TimeoutOperation<CoordinatorRecord> operation) {
            this.key = key;
            this.deadlineNanos = clock.registerDeadline(delayNanos);
            this.operation = operation;
            this.timer = loop.scheduleNanos(delayNanos, this::handleExpiry);
        }

        private void handleExpiry() {
            long delayNanos = clock.computeCheckDelayNanos(deadlineNanos);
            if (delayNanos > 0) {
                timer = loop.scheduleNanos(delayNanos, this::handleExpiry);
            } else {
                timeouts.remove(key);
                keyListener.accept(key);
                runner.accept(operation);
            }
        }
    }

    public GroupScheduler(EventLoop loop, SessionClock clock, Consumer<TimeoutOperation<CoordinatorRecord>> runner) {
        this.loop = loop;
        this.clock = clock;
        this.runner = runner;
    }

    /** {@code listener} gets the key of each timer that is scheduled, is cancelled or expires. */
    public void setKeyListener(Consumer<String> listener) {
        keyListener = listener;
    }

    @Override
    public void schedule(
            String key, long delay, TimeUnit unit, boolean retry, TimeoutOperation<CoordinatorRecord> operation) {
        keyListener.accept(key);
        long delayNanos = unit.toNanos(Math.max(0, delay));
        long deadlineNanos = clock.registerDeadline(delayNanos);
        Timeout timeout = timeouts.get(key);
        if (timeout != null && timeout.deadlineNanos <= deadlineNanos) {
            timeout.deadlineNanos = deadlineNanos;
            timeout.operation = operation;
        } else {
            cancel(key);
            timeouts.put(key, new Timeout(key, delayNanos, operation));
        }
    }

    @Override
    public void schedule(
            String key,
            long delay,
            TimeUnit unit,
            boolean retry,
            long retryBackoff,
            TimeoutOperation<CoordinatorRecord> operation) {
        schedule(key, delay, unit, retry, operation);
    }

    @Override
    public void scheduleIfAbsent(
            String key, long delay, TimeUnit unit, boolean retry, TimeoutOperation<CoordinatorRecord> operation) {
        if (!isScheduled(key)) {
            schedule(key, delay, unit, retry, operation);
        }
    }

    @Override
    public void cancel(String key) {
        keyListener.accept(key);
        Timeout timeout = timeouts.remove(key);
        if (timeout != null) {
            timeout.timer.cancel();
        }
    }

    @Override
    public boolean isScheduled(String key) {
        return timeouts.containsKey(key);
    }

    /** Restarts the timer {@code key}, if it is scheduled, with another delay. */
    public void restartTimer(String key, long delayMs) {
        Timeout timeout = timeouts.get(key);
        if (timeout != null) {
            schedule(key, delayMs, TimeUnit.MILLISECONDS, false, timeout.operation);
        }
    }

    public void cancelAll() {
        timeouts.values().forEach(timeout -> timeout.timer.cancel());
        timeouts.clear();
    }
}
