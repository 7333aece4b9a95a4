package io.epochlog.replication.api;

/**
 * What {@code BatchLimits} needs of a batch's records. The validation collects it, so that the state thread decompresses nothing.
 * It is mutable for reuse, and serves one thread at a time.
 */
public final class RecordSummary {
    private static final long NO_TIMESTAMP = -1;

    private boolean hasKeylessRecord;
    private long minTimestampMs = Long.MAX_VALUE;
    private int maxContentBytes;

    public void clearRecords() {
        hasKeylessRecord = false;
        minTimestampMs = Long.MAX_VALUE;
        maxContentBytes = 0;
    }

    public void addRecord(boolean hasKey, long timestampMs, int contentBytes) {
        hasKeylessRecord |= !hasKey;
        minTimestampMs = timestampMs == NO_TIMESTAMP ? minTimestampMs : Math.min(minTimestampMs, timestampMs);
        maxContentBytes = Math.max(maxContentBytes, contentBytes);
    }

    public void copyFrom(RecordSummary source) {
        hasKeylessRecord = source.hasKeylessRecord;
        minTimestampMs = source.minTimestampMs;
        maxContentBytes = source.maxContentBytes;
    }

    public boolean hasKeylessRecord() {
        return hasKeylessRecord;
    }

    public long getMinTimestampMs() {
        return minTimestampMs;
    }

    public int getMaxContentBytes() {
        return maxContentBytes;
    }
}
