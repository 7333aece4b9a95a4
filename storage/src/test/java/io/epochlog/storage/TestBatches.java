package io.epochlog.storage;

import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Builds record batches with Kafka's encoder. */
public final class TestBatches {
    public static final long APPEND_TIME_MS = 1_800_000_000_000L;

    private TestBatches() {}

    /** The producer fields of a batch. */
    public record Sequence(long producerId, int producerEpoch, int firstSequence) {
        public static final Sequence NONE = new Sequence(-1, -1, -1);
    }

    /** Returns a batch with one record for each timestamp, whose values depend on offset and epoch. */
    public static ByteBuffer createBatch(
            long baseOffset,
            int leaderEpoch,
            Sequence sequence,
            int valueBytes,
            Compression compression,
            long... timestampsMs) {
        Random random = new Random(baseOffset * 1_000 + leaderEpoch);
        SimpleRecord[] records = new SimpleRecord[timestampsMs.length];
        for (int index = 0; index < records.length; index++) {
            byte[] value = new byte[valueBytes];
            random.nextBytes(value);
            records[index] = new SimpleRecord(timestampsMs[index], value);
        }
        return MemoryRecords.withIdempotentRecords(
                        baseOffset,
                        compression,
                        sequence.producerId(),
                        (short) sequence.producerEpoch(),
                        sequence.firstSequence(),
                        leaderEpoch,
                        records)
                .buffer();
    }

    /** Appends one uncompressed batch and returns it. */
    public static ByteBuffer appendBatch(PartitionLog log, Sequence sequence, int recordCount, int valueBytes) {
        ByteBuffer batch = createBatch(
                log.getLogEndOffset(),
                log.getEndPosition().epoch(),
                sequence,
                valueBytes,
                Compression.NONE,
                new long[recordCount]);
        log.append(batch, APPEND_TIME_MS);
        return batch;
    }

    public static List<ByteBuffer> splitBatches(ByteBuffer batches) {
        List<ByteBuffer> result = new ArrayList<>();
        for (int position = batches.position();
                position < batches.limit();
                position += result.getLast().limit()) {
            result.add(batches.slice(position, BatchHeader.getBatchSize(batches, position)));
        }
        return result;
    }
}
