package io.epochlog.kafka.produce;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.EventLoop;
import io.epochlog.storage.producer.ProducerBatch;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Extends a retriable error to the batches that were in flight behind it. When a later batch succeeds, librdkafka reports the
 * earlier one as delivered without an offset; when it fails, clients renumber the earlier one. Confined to the state thread.
 */
final class RetryOrder {
    /** A client has five batches in flight. The limit also ends the errors for one that never retries. */
    private static final int MAX_REPLACED_RESULT_COUNT = 4;

    private static final int MAX_ENTRY_COUNT = 65_536;

    /** The clients' default request timeout. */
    private static final long EXPIRY_MS = 30_000;

    private final EventLoop loop;

    /** Oldest first. */
    private final SequencedMap<Key, PendingRetry> retries = new LinkedHashMap<>();

    private long nextArrivalIndex;

    /** Comparable, which keeps the map fast when a client chooses colliding producer IDs. */
    record Key(long connectionId, PartitionId partitionId, long producerId) implements Comparable<Key> {
        private static final Comparator<Key> ORDER = Comparator.comparingLong(Key::producerId)
                .thenComparingLong(Key::connectionId)
                .thenComparingInt(key -> key.partitionId().index())
                .thenComparing(key -> key.partitionId().topicId());

        @Override
        public int compareTo(Key other) {
            return ORDER.compare(this, other);
        }
    }

    record Attempt(long arrivalIndex, ProducerBatch batch) {}

    /** The failed batches from {@code firstArrivalIndex} to {@code lastAttempt}. */
    private record PendingRetry(long errorTimeMs, long firstArrivalIndex, Attempt lastAttempt, int laterResultCount) {}

    RetryOrder(EventLoop loop) {
        this.loop = loop;
    }

    boolean isEmpty() {
        return retries.isEmpty();
    }

    /** Returns a number above those of all batches that arrived earlier. */
    long allocateArrivalIndex() {
        return nextArrivalIndex++;
    }

    /** Removes the entries of a connection, and returns the task that adds them to {@code target} on its thread. */
    Runnable exportConnection(long connectionId, RetryOrder target) {
        Map<Key, PendingRetry> moved = new LinkedHashMap<>();
        retries.forEach((key, retry) -> {
            if (key.connectionId() == connectionId) {
                moved.put(key, retry);
            }
        });
        moved.keySet().forEach(retries::remove);
        long minArrivalIndex = nextArrivalIndex;
        return () -> {
            target.retries.putAll(moved);
            target.nextArrivalIndex = Math.max(target.nextArrivalIndex, minArrivalIndex);
        };
    }

    /**
     * Notes the result of {@code attempt}, and returns whether an earlier batch must be retried before it.
     *
     * @param retryGuaranteed whether the client is known to retry, so that its errors need no limit. A limit can end within its
     *     batches in flight, because it may have retried the first failed batch at another broker.
     */
    boolean recordResult(Key key, Attempt attempt, boolean retriable, boolean retryGuaranteed) {
        long nowMs = loop.getMonotonicMs();
        while (retries.size() >= MAX_ENTRY_COUNT
                || (!retries.isEmpty()
                        && nowMs - retries.firstEntry().getValue().errorTimeMs() > EXPIRY_MS)) {
            retries.pollFirstEntry();
        }
        PendingRetry retry = retries.get(key);
        long arrivalIndex = attempt.arrivalIndex();
        // A later batch was refused while this one waited for its commit, and is still to be retried.
        if (retry != null && arrivalIndex < retry.lastAttempt().arrivalIndex()) {
            if (retriable && arrivalIndex < retry.firstArrivalIndex()) {
                retries.put(
                        key,
                        new PendingRetry(
                                retry.errorTimeMs(), arrivalIndex, retry.lastAttempt(), retry.laterResultCount()));
            }
            return arrivalIndex > retry.firstArrivalIndex();
        }
        if (retry != null
                && (retryGuaranteed || retry.laterResultCount() < MAX_REPLACED_RESULT_COUNT)
                && isSuccessor(attempt.batch(), retry.lastAttempt().batch(), retriable)) {
            retries.putLast(
                    key, new PendingRetry(nowMs, retry.firstArrivalIndex(), attempt, retry.laterResultCount() + 1));
            return true;
        }
        retries.remove(key);
        if (retriable) {
            retries.put(key, new PendingRetry(nowMs, arrivalIndex, attempt, 0));
        }
        return false;
    }

    /**
     * After a gap in a connection's sequences, the client has continued at another broker or given up a batch. Only a {@code
     * retriable} result can precede those of the batches in the gap.
     */
    private static boolean isSuccessor(ProducerBatch batch, ProducerBatch previous, boolean retriable) {
        int sequenceDistance = previous.getIndex(batch.firstSequence());
        return batch.epoch() == previous.epoch()
                && sequenceDistance > 0
                && (retriable || sequenceDistance <= previous.recordCount());
    }
}
