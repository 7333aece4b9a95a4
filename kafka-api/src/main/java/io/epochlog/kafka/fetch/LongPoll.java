package io.epochlog.kafka.fetch;

import io.epochlog.kafka.common.DeadlineQueue;
import io.epochlog.kafka.session.ConsumerState;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.Session;
import io.epochlog.replication.LeaderListener;
import io.epochlog.replication.PartitionLeader;
import io.epochlog.runtime.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The wait of a Fetch request, within its maximum wait: first for {@code minBytes}, and then, if the consumer is paced,
 * for further records until the first has spent the pacing interval on this broker. Confined to the state thread.
 */
final class LongPoll implements Runnable {

    private static final long EXPIRY_STEP_MS = 16;
    private static final long MIN_ROUNDED_WAIT_MS = 100;

    private enum Phase {
        LISTENING,
        PACING,
        ENDING
    }

    private final DeadlineQueue deadlines;
    private final Exchange exchange;
    private final List<PartitionFetch> partitions;
    private final int minBytes;
    private final Runnable onEnd;
    private final List<PartitionListener> listeners = new ArrayList<>();
    private Phase phase = Phase.LISTENING;
    private long pacingIntervalMs;
    private @Nullable Timer timer;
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

    void startWaiting(long nowMs, long maxWaitMs) {
        Session session = exchange.getSession();
        if (maxWaitMs <= 0
                || minBytes <= 0
                || session.isClosed()
                || session.isLongPollBlockingRequests()
                || hasFinalResult()) {
            onEnd.run();
            return;
        }
        expiryMs = maxWaitMs < MIN_ROUNDED_WAIT_MS
                ? nowMs + maxWaitMs
                : DeadlineQueue.roundDown(nowMs + maxWaitMs, EXPIRY_STEP_MS);
        exchange.setWakeUpTask(this::endSoon);
        ConsumerState consumer = session.getConsumerState();
        pacingIntervalMs = consumer.getPacingIntervalMs();
        for (PartitionFetch partition : partitions) {
            readableBytes += partition.countReadableBytes(minBytes);
            if (readableBytes >= minBytes) {
                // These records were committed after the previous response, possibly right after it.
                long endMs = computePacingEndMs(
                        consumer.getResponseMs(), Objects.requireNonNull(partition.findServingLeader()));
                if (endMs > nowMs) {
                    scheduleEnd(Phase.PACING, endMs);
                } else {
                    run();
                }
                return;
            }
        }
        for (PartitionFetch partition : partitions) {
            PartitionListener listener =
                    new PartitionListener(partition, Objects.requireNonNull(partition.findServingLeader()));
            listener.leader.addListener(listener);
            listeners.add(listener);
        }
        scheduleEnd(Phase.LISTENING, expiryMs);
    }

    /** Ends the wait. */
    @Override
    public void run() {
        phase = Phase.ENDING;
        for (PartitionListener listener : listeners) {
            listener.leader.removeListener(listener);
        }
        onEnd.run();
    }

    private long computePacingEndMs(long commitMs, PartitionLeader leader) {
        return Math.min(
                DeadlineQueue.roundDown(
                        commitMs - leader.getCommitLatencyMs() + pacingIntervalMs, DeadlineQueue.PACING_STEP_MS),
                expiryMs);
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
            scheduleEnd(Phase.ENDING, DeadlineQueue.IMMEDIATELY);
        }
    }

    private void scheduleEnd(Phase nextPhase, long endMs) {
        phase = nextPhase;
        if (timer != null) {
            timer.cancel();
        }
        timer = deadlines.scheduleTask(endMs, this);
    }

    /** Keeps {@code readableBytes} current in constant time per commit. */
    private final class PartitionListener implements LeaderListener {
        private final PartitionFetch partition;
        private final PartitionLeader leader;
        private long countedBytes;

        PartitionListener(PartitionFetch partition, PartitionLeader leader) {
            this.partition = partition;
            this.leader = leader;
            countedBytes = partition.countReadableBytes(minBytes);
        }

        @Override
        public void handleCommit(PartitionLeader committedLeader) {
            if (phase != Phase.LISTENING) {
                return;
            }
            long newBytes = partition.countReadableBytes(minBytes);
            readableBytes += newBytes - countedBytes;
            countedBytes = newBytes;
            if (readableBytes >= minBytes) {
                long nowMs = deadlines.getNowMs();
                long endMs = computePacingEndMs(nowMs, leader);
                scheduleEnd(Phase.PACING, endMs > nowMs ? endMs : DeadlineQueue.IMMEDIATELY);
            }
        }

        @Override
        public void handleInterruption(PartitionLeader interruptedLeader) {
            endSoon();
        }
    }
}
