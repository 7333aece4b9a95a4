package io.epochlog.storage;

import java.util.List;

/**
 * One replica's answer to a {@link RangeRequest}.
 *
 * @param inLog whether the replica's log includes the first offset with the requested epoch, readable or not
 * @param examinedEndOffset the replica has no other intact batch below this offset; it is above the start of the range
 * @param batches ascending, with gaps where the replica is damaged
 * @param compaction the replica's state when it began to read {@code batches}
 */
public record RangeCopy(boolean inLog, long examinedEndOffset, List<BatchCopy> batches, CompactionState compaction) {
    public RangeCopy(boolean inLog, long examinedEndOffset, List<BatchCopy> batches) {
        this(inLog, examinedEndOffset, batches, CompactionState.NONE);
    }
}
