package io.epochlog.replication.api;

import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code BatchLimits} needs of a batch's records. The validation collects it, so that the state thread decompresses nothing.
 * It is mutable for reuse, and serves one thread at a time.
 */
public final class RecordSummary {
    private static final long NO_TIMESTAMP = -1;

    /** Bounds the memory of a summary, and the errors in a response. */
    private static final int MAX_LISTED_RECORD_COUNT = 16_384;

    private int recordCount;
    private boolean firstRecordHasKey;

    /** The records that differ from the first in having a key. Null if none does, so that uniform batches allocate nothing. */
    private @Nullable BitSet differingIndexes;

    private long minTimestampMs = Long.MAX_VALUE;
    private int maxContentBytes;

    public void clearRecords() {
        recordCount = 0;
        differingIndexes = null;
        minTimestampMs = Long.MAX_VALUE;
        maxContentBytes = 0;
    }

    public void addRecord(boolean hasKey, long timestampMs, int contentBytes) {
        if (recordCount == 0) {
            firstRecordHasKey = hasKey;
        } else if (hasKey != firstRecordHasKey) {
            differingIndexes = differingIndexes == null ? new BitSet() : differingIndexes;
            differingIndexes.set(Math.min(recordCount, MAX_LISTED_RECORD_COUNT));
        }
        recordCount++;
        minTimestampMs = timestampMs == NO_TIMESTAMP ? minTimestampMs : Math.min(minTimestampMs, timestampMs);
        maxContentBytes = Math.max(maxContentBytes, contentBytes);
    }

    /** Call when {@code source} has all its records. */
    public void copyFrom(RecordSummary source) {
        recordCount = source.recordCount;
        firstRecordHasKey = source.firstRecordHasKey;
        differingIndexes = source.differingIndexes;
        minTimestampMs = source.minTimestampMs;
        maxContentBytes = source.maxContentBytes;
    }

    public boolean hasKeylessRecord() {
        return differingIndexes != null || (recordCount > 0 && !firstRecordHasKey);
    }

    /** Returns the indexes of the records without a key if others have one. A very large batch lists none. */
    public int[] listKeylessIndexes() {
        BitSet differing = differingIndexes;
        return differing == null || recordCount > MAX_LISTED_RECORD_COUNT
                ? new int[0]
                : IntStream.range(0, recordCount)
                        .filter(index -> differing.get(index) == firstRecordHasKey)
                        .toArray();
    }

    public long getMinTimestampMs() {
        return minTimestampMs;
    }

    public int getMaxContentBytes() {
        return maxContentBytes;
    }
}
