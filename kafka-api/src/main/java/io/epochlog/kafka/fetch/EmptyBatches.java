package io.epochlog.kafka.fetch;

import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;

/** Shortens the runs of batches without records that compaction leaves. kafka-go parses what follows a second one as a record, and panics. */
final class EmptyBatches {
    private EmptyBatches() {}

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
