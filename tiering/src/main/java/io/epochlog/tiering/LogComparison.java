package io.epochlog.tiering;

import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.TieringException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** Compares uploaded batches with those of a local log. Confined to the state thread. */
record LogComparison(PartitionObjects objects, PartitionLog log) {
    /** Compares the {@code batches} of {@code block} below {@code endOffset}. Those below the log start have expired, and are skipped. */
    CompletableFuture<Void> compareBlock(IndexEntry block, ByteBuffer batches, long endOffset) {
        long offset = Math.max(block.startOffset(), log.getLogStartOffset());
        if (offset >= endOffset) {
            return Futures.createCompleted();
        }
        ByteBuffer uploaded = RemoteBlock.sliceBatches(batches, offset, endOffset, Integer.MAX_VALUE);
        return LocalBlock.readFrom(log, offset, endOffset, uploaded.remaining())
                .thenAccept(local -> TieringException.checkCondition(
                        local.releaseAndCompare(uploaded),
                        "the uploaded batches from offset=" + offset + " differ from the local ones"));
    }

    /**
     * S18: two copies of a cluster can use one epoch for different records. Fails if the log and {@code root} have the same epoch at their last
     * common offset, which replication takes as proof of a common prefix, and yet differ from {@code knownEndOffset} on.
     */
    CompletableFuture<Void> checkCommonPrefix(IndexRoot root, long knownEndOffset) {
        long startOffset = Math.max(knownEndOffset, Math.max(root.startOffset(), log.getLogStartOffset()));
        long endOffset = Math.min(root.endOffset(), log.getLogEndOffset());
        if (startOffset >= endOffset) {
            return Futures.createCompleted();
        }
        int localEpoch = log.getEpochHistory().findEpochAt(endOffset - 1);
        return objects.findEntry(root.entries(), endOffset - 1, IndexEntry.BLOCK_LEVEL)
                .thenCompose(objects::loadBatches)
                .thenCompose(batches -> {
                    ByteBuffer lastBatch = RemoteBlock.sliceBatches(batches, endOffset - 1, endOffset, 0);
                    return BatchHeader.getLeaderEpoch(lastBatch, 0) == localEpoch
                            ? compareRange(root, startOffset, endOffset)
                            : Futures.createCompleted();
                });
    }

    private CompletableFuture<Void> compareRange(IndexRoot root, long offset, long endOffset) {
        return offset >= endOffset
                ? Futures.createCompleted()
                : objects.findEntry(root.entries(), offset, IndexEntry.BLOCK_LEVEL)
                        .thenCompose(block -> objects.readRange(block.range())
                                .thenCompose(
                                        batches -> compareBlock(block, batches, Math.min(endOffset, block.endOffset())))
                                .thenCompose(_ -> compareRange(root, block.endOffset(), endOffset)));
    }
}
