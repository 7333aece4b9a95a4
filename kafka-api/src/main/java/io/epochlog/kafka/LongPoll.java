package io.epochlog.kafka;

import io.epochlog.replication.LeaderListener;
import io.epochlog.replication.PartitionLeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The wait of a Fetch request: first for its pacing interval, then for {@code minBytes}, both within its maximum wait. It
 * listens to partitions only in the second phase, which a busy consumer seldom reaches. Confined to the state thread.
 */
final class LongPoll implements Runnable {
    /** Deadlines are rounded to these steps, so that many requests share a wake-up. */
    private static final long PACING_STEP_MS = 2;

    private static final long EXPIRY_STEP_MS = 16;
    private static final long MIN_ROUNDED_WAIT_MS = 100;

    private enum Phase {
        PACING,
        LISTENING,
        ENDING
    }

    private final DeadlineQueue deadlines;
    private final Exchange exchange;
    private final List<PartitionFetch> partitions;
    private final int minBytes;
    private final Runnable onEnd;
    private final List<PartitionListener> listeners = new ArrayList<>();
    private Phase phase = Phase.PACING;
    private @Nullable Set<Runnable> deadlineBucket;
    private long expiryMs;
    private long readableBytes;

    LongPoll(
            DeadlineQueue deadlines, Exchange exchange, List<PartitionFetch> partitions, int minBytes, Runnable onEnd) {
        this.deadlines = deadlines;
        this.exchange = exchange;
        this.partitions = partitions;
        this.minBytes = minBytes;
        this.onEnd = onEnd;
    }

    void startWaiting(long nowMs, long earliestResponseMs, long maxWaitMs) {
        Session session = exchange.getSession();
        if (maxWaitMs <= 0
                || minBytes <= 0
                || session.isClosed()
                || session.isLongPollBlockingRequests()
                || hasFinalResult()) {
            onEnd.run();
            return;
        }
        expiryMs = maxWaitMs < MIN_ROUNDED_WAIT_MS ? nowMs + maxWaitMs : roundDown(nowMs + maxWaitMs, EXPIRY_STEP_MS);
        exchange.setWakeUpTask(this::endSoon);
        long pacingEndMs = Math.min(roundDown(earliestResponseMs, PACING_STEP_MS), expiryMs);
        if (pacingEndMs > nowMs) {
            deadlineBucket = deadlines.scheduleTask(pacingEndMs, this);
        } else {
            endOrListen();
        }
    }

    /** Handles the deadline of the current phase. */
    @Override
    public void run() {
        if (phase == Phase.PACING) {
            endOrListen();
        } else {
            endNow();
        }
    }

    private void endOrListen() {
        for (PartitionFetch partition : partitions) {
            readableBytes += partition.estimateReadableBytes();
            if (readableBytes >= minBytes || partition.findServingLeader() == null) {
                endNow();
                return;
            }
        }
        phase = Phase.LISTENING;
        for (PartitionFetch partition : partitions) {
            PartitionListener listener =
                    new PartitionListener(partition, Objects.requireNonNull(partition.findServingLeader()));
            listener.leader.addListener(listener);
            listeners.add(listener);
        }
        deadlineBucket = deadlines.scheduleTask(expiryMs, this);
    }

    private boolean hasFinalResult() {
        for (PartitionFetch partition : partitions) {
            if (partition.findServingLeader() == null) {
                return true;
            }
        }
        return false;
    }

    /** Ends after the loop's current task, which may commit records of further partitions. */
    private void endSoon() {
        if (phase != Phase.ENDING) {
            phase = Phase.ENDING;
            Objects.requireNonNull(deadlineBucket).remove(this);
            deadlineBucket = deadlines.scheduleTask(DeadlineQueue.IMMEDIATELY, this);
        }
    }

    private void endNow() {
        phase = Phase.ENDING;
        for (PartitionListener listener : listeners) {
            listener.leader.removeListener(listener);
        }
        onEnd.run();
    }

    private static long roundDown(long timeMs, long stepMs) {
        return timeMs - timeMs % stepMs;
    }

    /** Keeps {@code readableBytes} current in constant time per commit. */
    private final class PartitionListener implements LeaderListener {
        private final PartitionFetch partition;
        private final PartitionLeader leader;
        private long countedBytes;

        PartitionListener(PartitionFetch partition, PartitionLeader leader) {
            this.partition = partition;
            this.leader = leader;
            countedBytes = partition.estimateReadableBytes();
        }

        @Override
        public void handleCommit(PartitionLeader committedLeader) {
            long newBytes = partition.estimateReadableBytes();
            readableBytes += newBytes - countedBytes;
            countedBytes = newBytes;
            if (readableBytes >= minBytes) {
                endSoon();
            }
        }

        @Override
        public void handleInterruption(PartitionLeader interruptedLeader) {
            endSoon();
        }
    }
}
