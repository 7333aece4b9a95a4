package io.epochlog.groups;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Timer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;

/**
 * The timers and deferred tasks of one Kafka shard, all run on the group thread and confined to it. Failed operations are
 * not retried here: a failure reloads the shard, which schedules its timers again.
 */
final class ShardScheduler implements CoordinatorTimer<CoordinatorRecord>, CoordinatorExecutor<CoordinatorRecord> {
    private final EventLoop loop;
    private final Consumer<TimeoutOperation<CoordinatorRecord>> runner;
    private final Map<String, Timeout> timeouts = new HashMap<>();

    /** Every heartbeat postpones a timeout. That only changes the deadline; the loop's timer is renewed when it fires. */
    private final class Timeout {
        private final String key;
        private long deadlineNanos;
        private TimeoutOperation<CoordinatorRecord> operation;
        private Timer timer;

        private Timeout(String key, long delayNanos, TimeoutOperation<CoordinatorRecord> operation) {
            this.key = key;
            this.deadlineNanos = loop.getMonotonicNanos() + delayNanos;
            this.operation = operation;
            this.timer = loop.scheduleNanos(delayNanos, this::handleExpiry);
        }

        private void handleExpiry() {
            long remainingNanos = deadlineNanos - loop.getMonotonicNanos();
            if (remainingNanos > 0) {
                timer = loop.scheduleNanos(remainingNanos, this::handleExpiry);
            } else {
                timeouts.remove(key);
                runner.accept(operation);
            }
        }
    }

    ShardScheduler(EventLoop loop, Consumer<TimeoutOperation<CoordinatorRecord>> runner) {
        this.loop = loop;
        this.runner = runner;
    }

    @Override
    public void schedule(
            String key, long delay, TimeUnit unit, boolean retry, TimeoutOperation<CoordinatorRecord> operation) {
        long delayNanos = unit.toNanos(Math.max(0, delay));
        long deadlineNanos = loop.getMonotonicNanos() + delayNanos;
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
    public <R> boolean schedule(String key, TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
        if (isScheduled(key)) {
            return false;
        }
        schedule(key, 0, TimeUnit.MILLISECONDS, false, () -> {
            R result;
            try {
                result = task.run();
            } catch (Throwable exception) {
                return operation.onComplete(null, exception);
            }
            return operation.onComplete(result, null);
        });
        return true;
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
        Timeout timeout = timeouts.remove(key);
        if (timeout != null) {
            timeout.timer.cancel();
        }
    }

    @Override
    public boolean isScheduled(String key) {
        return timeouts.containsKey(key);
    }

    void cancelAll() {
        timeouts.values().forEach(timeout -> timeout.timer.cancel());
        timeouts.clear();
    }
}
