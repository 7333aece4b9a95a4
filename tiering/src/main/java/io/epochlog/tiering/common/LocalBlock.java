package io.epochlog.tiering.common;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.tiering.format.TieringException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Consecutive batches of a local log, in the buffers of their reads. {@link #moveTo} or {@link #releaseAndCompare} releases those. */
public final class LocalBlock {
    private final PartitionLog log;
    private final long endOffset;
    private final int maxBytes;
    private final List<ReadResult.Batches> reads = new ArrayList<>();
    private int sizeBytes;

    private LocalBlock(PartitionLog log, long endOffset, int maxBytes) {
        this.log = log;
        this.endOffset = endOffset;
        this.maxBytes = maxBytes;
    }

    /** Reads from the batch that contains {@code offset} up to {@code endOffset} or {@code maxBytes}, but at least one batch. */
    public static CompletableFuture<LocalBlock> readFrom(PartitionLog log, long offset, long endOffset, int maxBytes) {
        return new LocalBlock(log, endOffset, maxBytes).readNext(offset);
    }

    public int getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the leader's stamp on the last batch. */
    public long getStampMs() {
        return reads.getLast().appendTimes().getLast().timeMs();
    }

    /** Appends the batches to {@code target}, and returns that part of it. */
    public ByteBuffer moveTo(ByteBuffer target) {
        ByteBuffer batches = target.slice(target.position(), sizeBytes);
        for (ReadResult.Batches read : reads) {
            target.put(read.batches().duplicate());
            read.releaseBuffer();
        }
        return batches;
    }

    /** Returns whether the batches equal {@code expected}, which fill their buffer. */
    public boolean releaseAndCompare(ByteBuffer expected) {
        boolean equal = expected.limit() == sizeBytes;
        int position = 0;
        for (ReadResult.Batches read : reads) {
            int length = read.batches().remaining();
            equal = equal && read.batches().equals(expected.slice(position, length));
            position += length;
            read.releaseBuffer();
        }
        return equal;
    }

    private CompletableFuture<LocalBlock> readNext(long offset) {
        if (offset < log.getLogStartOffset() || endOffset > log.getLogEndOffset()) {
            return failedFuture(new TieringException(
                    "the local log does not hold offset=" + offset + " to endOffset=" + endOffset));
        }
        CompletableFuture<ReadResult> read = new CompletableFuture<>();
        log.read(offset, endOffset, maxBytes - sizeBytes, ReadPriority.REBUILD, read::complete);
        return read.thenCompose(result -> {
            if (!(result instanceof ReadResult.Batches part)) {
                throw new TieringException("the local read at offset=" + offset + " ended with result=" + result);
            }
            if (sizeBytes > 0 && part.batches().remaining() > maxBytes - sizeBytes) {
                part.releaseBuffer();
                return completedFuture(this);
            }
            reads.add(part);
            sizeBytes += part.batches().remaining();
            long nextOffset = BatchHeader.findEndOffset(part.batches());
            return nextOffset < endOffset && sizeBytes < maxBytes ? readNext(nextOffset) : completedFuture(this);
        });
    }
}
