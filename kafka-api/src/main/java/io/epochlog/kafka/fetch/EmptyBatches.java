package io.epochlog.kafka.fetch;

import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;

/** Shortens the runs of batches without records that compaction leaves. kafka-go parses what follows a second one as a record, and panics. */
final class EmptyBatches {
    /** kafka-go sends no software name, so the highest Fetch version of its {@code Reader} selects the responses. */
    private static final short LAST_REWINDING_VERSION = 10;

    private EmptyBatches() {}

    /**
     * Returns {@code batches}, or a copy that ends with a truncated batch if it is a single one without records. kafka-go would continue
     * at offset 1 after that, but keeps its position after a truncated batch. Other clients pass the first and ignore the second.
     */
    static ByteBuffer preventRewind(ByteBuffer batches, short fetchVersion) {
        if (fetchVersion > LAST_REWINDING_VERSION
                || batches.remaining() != BatchHeader.SIZE_BYTES
                || BatchHeader.getRecordCount(batches, batches.position()) > 0) {
            return batches;
        }
        // A copy of the header announces one record of one byte, which is omitted.
        ByteBuffer truncated = ByteBuffer.allocate(BatchHeader.SIZE_BYTES + 1)
                .put(batches.duplicate())
                .clear();
        BatchHeader.describeRecords(truncated, 0, 0, 0, 1);
        return ByteBuffer.allocate(2 * BatchHeader.SIZE_BYTES)
                .put(batches.duplicate())
                .put(truncated.slice(0, BatchHeader.SIZE_BYTES))
                .flip();
    }

    /** Returns {@code batches}, or a copy with only the last batch of each run, which moves a consumer past all of them. */
    static ByteBuffer omitRedundantBatches(ByteBuffer batches) {
        int position = batches.position();
        while (position < batches.limit() && !isRedundant(batches, position)) {
            position += BatchHeader.getBatchSize(batches, position);
        }
        if (position == batches.limit()) {
            return batches;
        }
        ByteBuffer output = ByteBuffer.allocate(batches.remaining());
        output.put(batches.slice(batches.position(), position - batches.position()));
        for (; position < batches.limit(); position += BatchHeader.getBatchSize(batches, position)) {
            if (!isRedundant(batches, position)) {
                output.put(batches.slice(position, BatchHeader.getBatchSize(batches, position)));
            }
        }
        return output.flip();
    }

    private static boolean isRedundant(ByteBuffer batches, int position) {
        int nextPosition = position + BatchHeader.getBatchSize(batches, position);
        return BatchHeader.getRecordCount(batches, position) == 0
                && nextPosition < batches.limit()
                && BatchHeader.getRecordCount(batches, nextPosition) == 0;
    }
}
