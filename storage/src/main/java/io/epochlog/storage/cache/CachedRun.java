package io.epochlog.storage.cache;

/** Consecutive batches in the tail cache that have one append time. Mutable, so that a caller can reuse it. */
public final class CachedRun {
    private long baseOffset;
    private long endOffset;
    private int sizeBytes;
    private long appendTimeMs;

    public long getBaseOffset() {
        return baseOffset;
    }

    public long getEndOffset() {
        return endOffset;
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    public long getAppendTimeMs() {
        return appendTimeMs;
    }

    public void setRange(CachedBatches batches, int firstIndex, int endIndex) {
        baseOffset = batches.getBaseOffset(firstIndex);
        endOffset = batches.getBaseOffset(endIndex);
        sizeBytes = (int) (batches.getCumulativeBytes(endIndex) - batches.getCumulativeBytes(firstIndex));
        appendTimeMs = batches.getAppendTimeMs(firstIndex);
    }
}
