package io.epochlog.groups;

import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.testkit.Simulation;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The replicated log of the offsets partition, which outlives its leaders. Each batch has one offset. */
public final class InMemoryLog {
    private final Simulation simulation;
    private final NavigableMap<Long, ByteBuffer> batches = new TreeMap<>();
    public long startOffset;
    public long endOffset;
    long highWatermark;
    long committedOffset;
    public int largestBatchBytes;
    public int contentHash;
    boolean readsFail;

    InMemoryLog(Simulation simulation) {
        this.simulation = simulation;
    }

    long appendBatch(ByteBuffer batch) {
        BatchHeader.assignPosition(batch, batch.position(), endOffset, 0);
        largestBatchBytes = Math.max(largestBatchBytes, batch.remaining());
        contentHash = 31 * contentHash + batch.hashCode();
        batches.put(endOffset, batch);
        return endOffset++;
    }

    public void dropUncommittedBatches() {
        batches.tailMap(committedOffset, true).clear();
        endOffset = committedOffset;
    }

    /** Keeps the batches, so that a test can load from an earlier start, as a follower that missed this call would. */
    public void advanceStart(long offset) {
        startOffset = Math.max(startOffset, offset);
    }

    public void discardBatchesBelowStart() {
        batches.headMap(startOffset, false).clear();
    }

    public long getSizeBytes() {
        return batches.tailMap(startOffset, true).values().stream()
                .mapToLong(ByteBuffer::remaining)
                .sum();
    }

    public long getLogStartOffset() {
        return startOffset;
    }

    public long getHighWatermark() {
        return highWatermark;
    }

    public void read(
            long offset, long readEndOffset, int maxBytes, ReadPriority priority, Consumer<ReadResult> callback) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        for (ByteBuffer batch : batches.subMap(offset, readEndOffset).values()) {
            if (readsFail || (bytes.size() > 0 && bytes.size() + batch.remaining() > maxBytes)) {
                break;
            }
            bytes.write(batch.array(), batch.arrayOffset() + batch.position(), batch.remaining());
        }
        simulation.scheduleNanos(
                100_000,
                () -> callback.accept(
                        bytes.size() == 0
                                ? ReadResult.Failure.DAMAGED
                                : new ReadResult.Batches(ByteBuffer.wrap(bytes.toByteArray()), List.of())));
    }
}
