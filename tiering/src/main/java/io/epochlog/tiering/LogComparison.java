package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.transaction.TransactionRange;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.common.LocalBlock;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.TieringException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * S18: compares the objects of one root with a local log. Two histories of a cluster can use one epoch for different records, or decide one
 * transaction differently. Confined to the state thread.
 */
final class LogComparison {
    private final ObjectChecks checks;
    private final PartitionLog log;
    private final IndexRoot root;
    private final boolean comparesOutcomes;
    private boolean different;

    /** With {@code comparesOutcomes}, the compared range must be below the log's stable offset. */
    LogComparison(ObjectChecks checks, PartitionLog log, IndexRoot root, boolean comparesOutcomes) {
        this.checks = checks;
        this.log = log;
        this.root = root;
        this.comparesOutcomes = comparesOutcomes;
    }

    /**
     * Returns {@code endOffset} if the bucket has intact copies of the log's batches from {@code offset} up to there. Otherwise it returns the
     * start of the first object or page that is lost or differs. Both the log and the root contain the range.
     */
    CompletableFuture<Long> findCommonEnd(long offset, long endOffset) {
        if (offset >= endOffset) {
            return completedFuture(endOffset);
        }
        return checks.checkObjectWithRetries(
                        root, offset, (block, batches) -> compareBlock(block, batches, offset, endOffset))
                .thenCompose(result -> result.intact() && !different
                        ? findCommonEnd(result.entry().endOffset(), endOffset)
                        : completedFuture(result.entry().startOffset()));
    }

    private CompletableFuture<Void> compareBlock(
            IndexEntry block, ByteBuffer batches, long startOffset, long endOffset) {
        long offset = Math.max(block.startOffset(), startOffset);
        if (different || offset >= Math.min(block.endOffset(), endOffset)) {
            return Futures.createCompleted();
        }
        ByteBuffer uploaded = RemoteBlock.sliceBatches(batches, offset, endOffset, Integer.MAX_VALUE);
        // The end of another history's block can be inside a local batch.
        return LocalBlock.readFrom(log, offset, log.getLogEndOffset(), uploaded.remaining())
                .thenCompose(local -> compareBatches(local, new RemoteBlock(block, batches, _ -> {}), uploaded));
    }

    private CompletableFuture<Void> compareBatches(LocalBlock local, RemoteBlock block, ByteBuffer uploaded) {
        different = !local.releaseAndCompare(uploaded);
        return different || !comparesOutcomes ? Futures.createCompleted() : compareOutcomes(block, uploaded);
    }

    private CompletableFuture<Void> compareOutcomes(RemoteBlock block, ByteBuffer batches) {
        CompletableFuture<@Nullable List<TransactionRange>> search = new CompletableFuture<>();
        log.getTransactions().findAborts(batches, search::complete);
        return search.thenAccept(localAborts -> {
            if (localAborts == null) {
                throw new TieringException(
                        "the aborted transactions below offset=" + block.entry().endOffset() + " are unreadable");
            }
            different = !identifyAborts(localAborts).equals(identifyAborts(block.listAborts(batches)));
        });
    }

    /** The offsets of the markers can differ. */
    private static Set<Map.Entry<Long, Long>> identifyAborts(List<TransactionRange> aborts) {
        return aborts.stream()
                .map(abort -> Map.entry(abort.producerId(), abort.firstOffset()))
                .collect(Collectors.toSet());
    }
}
