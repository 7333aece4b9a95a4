package io.epochlog.tiering;

import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.clock.MedianClock;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.GapBatches;
import io.epochlog.storage.transaction.TransactionRange;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.common.LocalBlock;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.ObjectRange;
import io.epochlog.tiering.format.TieringException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** S1: stores one range of a leader's stable batches as a data object. Confined to the state thread. */
final class DataObjectBuilder {
    private final TieringSettings settings;
    private final ArrayPool arrays;
    private final PartitionLeader leader;
    private final ObjectWriter writer;
    private final Consumer<ByteBuffer> blockVisitor;
    private final List<IndexEntry> blocks = new ArrayList<>();
    private final List<ByteBuffer> blockBatches = new ArrayList<>();

    /** Holds the blocks after the first, as far as they fit, so that a small object takes no pooled array. */
    private @Nullable ByteBuffer pooledBuffer;

    private long sizeBytes;
    private long cumulativeBytes;
    private long stampMs;

    /** {@code previous} is the entry that the object follows, if any. {@code blockVisitor} gets the batches of each block, in order. */
    DataObjectBuilder(
            TieringSettings settings,
            ArrayPool arrays,
            PartitionLeader leader,
            ObjectWriter writer,
            @Nullable IndexEntry previous,
            Consumer<ByteBuffer> blockVisitor) {
        this.blockVisitor = blockVisitor;
        this.settings = settings;
        this.arrays = arrays;
        this.leader = leader;
        this.writer = writer;
        cumulativeBytes = previous == null ? 0 : previous.cumulativeBytes();
        stampMs = previous == null ? 0 : previous.stampMs();
    }

    /** The object begins with the batch that contains {@code offset}, and ends at {@code endOffset} or once it has {@code maxBytes}. */
    CompletableFuture<IndexEntry> uploadRange(long offset, long endOffset, long maxBytes) {
        return LocalBlock.readFrom(leader.getLog(), offset, endOffset, settings.blockBytes())
                .thenCompose(this::addBlock)
                .thenCompose(nextOffset -> nextOffset < endOffset && sizeBytes < maxBytes
                        ? acquireBuffer().thenCompose(_ -> uploadRange(nextOffset, endOffset, maxBytes))
                        : writeObject());
    }

    /** Returns the aborted transactions that have records in the object. */
    List<TransactionRange> listAborts() {
        return blocks.stream().flatMap(block -> block.aborts().stream()).toList();
    }

    private CompletableFuture<IndexEntry> writeObject() {
        CompletableFuture<IndexEntry> object = writer.writeData(blocks, blockBatches);
        blockBatches.clear();
        return object.thenApply(entry -> {
                    if (pooledBuffer != null) {
                        arrays.releaseArray(pooledBuffer.array());
                    }
                    return entry;
                })
                .whenComplete((_, _) -> pooledBuffer = null);
    }

    private CompletableFuture<Void> acquireBuffer() {
        return pooledBuffer != null
                ? Futures.createCompleted()
                : arrays.acquireArray().thenAccept(array -> pooledBuffer = ByteBuffer.wrap(array));
    }

    /** Returns the end of the block. */
    private CompletableFuture<Long> addBlock(LocalBlock block) {
        long blockStampMs = block.getStampMs();
        ByteBuffer batches = block.moveTo(
                pooledBuffer != null && pooledBuffer.remaining() >= block.getSizeBytes()
                        ? pooledBuffer
                        : ByteBuffer.allocate(block.getSizeBytes()));
        long endOffset = BatchHeader.findEndOffset(batches);
        TieringException.checkCondition(
                !leader.hasEnded() && endOffset <= leader.getLog().getStableOffset(),
                "the leadership or its stable offset has changed");
        CompletableFuture<@Nullable List<TransactionRange>> search = new CompletableFuture<>();
        leader.getLog().getTransactions().findAborts(batches, search::complete);
        return search.thenApply(aborts -> {
            if (aborts == null) {
                throw new TieringException("the aborted transactions below offset=" + endOffset + " are unreadable");
            }
            blockVisitor.accept(batches);
            addEntry(batches, blockStampMs, endOffset, aborts);
            return endOffset;
        });
    }

    private void addEntry(ByteBuffer batches, long blockStampMs, long endOffset, List<TransactionRange> aborts) {
        long maxTimestampMs = Long.MIN_VALUE;
        for (int position = 0; position < batches.limit(); position += BatchHeader.getBatchSize(batches, position)) {
            if (!GapBatches.isGapBatch(batches, position)) {
                maxTimestampMs = Math.max(maxTimestampMs, BatchHeader.getMaxTimestampMs(batches, position));
                cumulativeBytes += BatchHeader.getBatchSize(batches, position);
            }
        }
        // R11: a provisional stamp proves no age, and one from a wrong clock would keep the object for too long.
        long nowMs = leader.getRetentionTimeMs();
        stampMs = Math.max(stampMs, MedianClock.isProvisional(blockStampMs) ? nowMs : Math.min(blockStampMs, nowMs));
        long startOffset = BatchHeader.getBaseOffset(batches, 0);
        String name = blocks.isEmpty()
                ? writer.formatName(startOffset, "data")
                : blocks.getFirst().range().name();
        blocks.add(new IndexEntry(
                IndexEntry.BLOCK_LEVEL,
                startOffset,
                endOffset,
                cumulativeBytes,
                stampMs,
                maxTimestampMs,
                ObjectRange.describeBytes(name, sizeBytes, batches),
                aborts));
        blockBatches.add(batches);
        sizeBytes += batches.limit();
    }
}
