package io.epochlog.bench.client.light;

import io.epochlog.bench.workload.RecordCodec;
import io.epochlog.bench.workload.RecordIdentity;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.jspecify.annotations.Nullable;

/** The records of one batch. Its first send seals it, and every retry sends the same bytes. Owned by the event loop. */
final class ProducerBatch {
    private static final int KEY_SIZE = RecordCodec.encodeKey(0).length;
    /** The Java client reserves this much per record when it sizes a batch's buffer. */
    private static final int MAX_RECORD_OVERHEAD = 24;

    private final List<RecordIdentity> records = new ArrayList<>(2);
    private final long creationTimeUs = ClientNetwork.getTimeUs();
    private final long baseTimestampMs = System.currentTimeMillis();
    private final int capacity;
    private int size = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    private @Nullable MemoryRecords encoded;
    private boolean isInFlight;
    private int attemptCount;
    private int attemptLeaderEpoch;
    private long retryTimeUs;

    ProducerBatch(RecordIdentity first, int batchSize) {
        capacity = Math.max(batchSize, size + KEY_SIZE + first.valueSize() + MAX_RECORD_OVERHEAD);
        tryAppend(first);
    }

    boolean tryAppend(RecordIdentity identity) {
        long timestampDeltaMs = records.isEmpty() ? 0 : computeTimestampDeltaMs(identity);
        int recordSize = DefaultRecord.sizeInBytes(
                records.size(), timestampDeltaMs, KEY_SIZE, identity.valueSize(), Record.EMPTY_HEADERS);
        if (encoded != null || size + recordSize > capacity) {
            return false;
        }
        records.add(identity);
        size += recordSize;
        return true;
    }

    List<RecordIdentity> getRecords() {
        return records;
    }

    /** The size before compression. */
    int getSize() {
        return size;
    }

    /** The share of {@code buffer.memory} that the batch occupies. */
    int getCapacity() {
        return capacity;
    }

    boolean isInFlight() {
        return isInFlight;
    }

    int getAttemptCount() {
        return attemptCount;
    }

    /**
     * Returns when the batch makes its broker ready. The Java client compares whole milliseconds, so its linger ends
     * between this time and a millisecond later. A retry skips its backoff once the leader has changed.
     */
    long getReadyTimeUs(long lingerUs, int leaderEpoch) {
        if (attemptCount == 0) {
            return creationTimeUs - creationTimeUs % 1000 + lingerUs;
        }
        return leaderEpoch > attemptLeaderEpoch ? 0 : retryTimeUs;
    }

    /** Seals the batch, which fixes its sequence numbers. */
    void encode(RecordCodec codec, Compression compression, InitProducerIdResponseData producer, int baseSequence) {
        MemoryRecordsBuilder builder = MemoryRecords.builder(
                ByteBuffer.allocate(size),
                compression,
                0,
                producer.producerId(),
                producer.producerEpoch(),
                baseSequence,
                false);
        for (RecordIdentity identity : records) {
            builder.append(
                    baseTimestampMs + computeTimestampDeltaMs(identity),
                    RecordCodec.encodeKey(identity.keyIndex()),
                    codec.encodeValue(identity));
        }
        encoded = builder.build();
    }

    MemoryRecords startAttempt(int leaderEpoch) {
        isInFlight = true;
        attemptCount++;
        attemptLeaderEpoch = leaderEpoch;
        return Objects.requireNonNull(encoded);
    }

    void scheduleRetry(long timeUs) {
        isInFlight = false;
        retryTimeUs = timeUs;
    }

    private long computeTimestampDeltaMs(RecordIdentity identity) {
        return (identity.intendedTimeUs() - records.getFirst().intendedTimeUs()) / 1000;
    }
}
