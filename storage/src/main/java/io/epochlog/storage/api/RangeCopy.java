package io.epochlog.storage.api;

import io.epochlog.runtime.codec.Since;
import io.epochlog.storage.common.CompactionState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's answer to a {@link RangeRequest}.
 *
 * @param inLog false only if the replica has evidence that its log does not include the first offset with the requested epoch
 * @param examinedEndOffset the replica has no other intact batch below this offset; it is above the start of the range
 * @param batches ascending, with gaps where the replica is damaged
 * @param deletedEndOffset the batch boundary below which the replica has deleted the requested batches as committed, or 0
 * @param compaction the replica's state when it began to read {@code batches}; null on a connection below version 4
 */
public record RangeCopy(
        boolean inLog,
        long examinedEndOffset,
        List<BatchCopy> batches,
        @Since(3) long deletedEndOffset,
        @Since(4) @Nullable CompactionState compaction) {
    public RangeCopy(boolean inLog, long examinedEndOffset, List<BatchCopy> batches) {
        this(inLog, examinedEndOffset, batches, 0, null);
    }

    public CompactionState getCompaction() {
        return compaction == null ? CompactionState.NONE : compaction;
    }
}
