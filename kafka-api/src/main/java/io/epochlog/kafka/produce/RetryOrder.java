package io.epochlog.kafka.produce;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.EventLoop;
import io.epochlog.storage.ProducerBatch;
import java.util.Comparator;
import java.util.LinkedHashMap;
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

    private record PendingRetry(long errorTimeMs, ProducerBatch lastBatch, int laterResultCount) {}

    RetryOrder(EventLoop loop) {
        this.loop = loop;
    }

    boolean isEmpty() {
        return retries.isEmpty();
    }

    /** Notes the result of {@code batch}, and returns whether an earlier batch must be retried before it. */
    boolean recordResult(Key key, ProducerBatch batch, boolean retriable) {
        long nowMs = loop.getMonotonicMs();
        while (retries.size() >= MAX_ENTRY_COUNT
                || (!retries.isEmpty()
                        && nowMs - retries.firstEntry().getValue().errorTimeMs() > EXPIRY_MS)) {
            retries.pollFirstEntry();
        }
        PendingRetry retry = retries.get(key);
        if (retry != null
                && retry.laterResultCount() < MAX_REPLACED_RESULT_COUNT
                && batch.epoch() == retry.lastBatch().epoch()
                && batch.compareStart(retry.lastBatch()) > 0) {
            retries.put(key, new PendingRetry(retry.errorTimeMs(), batch, retry.laterResultCount() + 1));
            return true;
        }
        retries.remove(key);
        if (retriable) {
            retries.put(key, new PendingRetry(nowMs, batch, 0));
        }
        return false;
    }
}
