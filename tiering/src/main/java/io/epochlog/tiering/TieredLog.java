package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.replication.api.LoadDemand;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.storage.common.Search;
import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.storage.producer.TimestampEvidence;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.storage.transaction.TransactionRange;
import io.epochlog.tiering.format.IndexEntry;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The {@link RemoteLog} of one leadership. It only reads; {@link Uploader} and {@link LogMaintenance} change the bucket. */
final class TieredLog implements RemoteLog {
    private static final int MAX_PREFETCH_BLOCK_COUNT = 8;
    private static final long LOOKUP_TIMEOUT_MS = 3_000;

    private final TieringContext context;
    private final PartitionLeader leader;
    private final PartitionObjects objects;
    private final BlockLocations locations;
    private final BlockReader reader;
    private final TimestampLookups lookups;

    /** Only a forced election or a restore leaves such transactions, so none is added during a leadership. */
    private final Map<TransactionRange, CompletableFuture<Boolean>> recordSearches = new HashMap<>();

    private RemotePointer pointer = RemotePointer.NONE;
    private long pointerImageIndex = -1;
    private boolean deletionStable;
    private boolean retentionSearchRunning;

    TieredLog(TieringContext context, PartitionLeader leader, PartitionObjects objects, BlockReader reader) {
        this.reader = reader;
        this.context = context;
        this.leader = leader;
        this.objects = objects;
        locations = new BlockLocations(objects);
        lookups = new TimestampLookups(context, objects);
        // A local start above the deleted offset does not show that this replica has applied, and so awaited, the
        // deletion (R16).
        deletionStable = leader.getDeletedOffset() == 0 || getPointer().isEmpty();
        if (!deletionStable) {
            context.controller.awaitStableLogStarts(() -> deletionStable = true);
        }
    }

    @Override
    public RemotePointer getPointer() {
        MetadataImage image = context.controller.getImage();
        if (image.getIndex() != pointerImageIndex) {
            pointerImageIndex = image.getIndex();
            pointer = image.getRemote().getPointer(leader.getPartitionId());
        }
        return pointer;
    }

    @Override
    public boolean isLogStartKnown() {
        return deletionStable && coversOffsetsBelow(leader.getLog().getLogStartOffset());
    }

    @Override
    public CompletableFuture<Block> loadBlock(long offset, LoadDemand demand) {
        CompletableFuture<Block> block = findBlock(offset)
                .thenCompose(entry -> objects.loadBatches(entry, demand)
                        .thenApply(batches ->
                                new RemoteBlock(entry, batches, reachedEnd -> handleRead(entry, reachedEnd, demand))));
        if (block.isDone() && !block.isCompletedExceptionally()) {
            return block;
        }
        context.handleResult(block, "read partition=" + leader.getPartitionId() + " at offset=" + offset, _ -> {});
        return block;
    }

    @Override
    public int findCachedBlockBytes(long offset) {
        IndexEntry block = locations.findCachedBlock(offset);
        return block == null ? 0 : block.range().length();
    }

    @Override
    public long getCacheBytes() {
        return context.settings.cacheBytes();
    }

    /** S19: a limited pointer only serves dropped records. */
    @Override
    public @Nullable Block pollUploadedCopy(long offset) {
        return getPointer().containsOffset(offset) && !getPointer().isLimited()
                ? loadBlock(offset, ObjectCache.PERMANENT_DEMAND)
                        .exceptionally(_ -> null)
                        .getNow(null)
                : null;
    }

    @Override
    public void extendLookup(
            long timestampMs, long localStartOffset, TimestampLookup localResult, Consumer<TimestampLookup> callback) {
        TimestampLookup interrupted = new TimestampLookup.Interrupted();
        long startOffset = Math.max(leader.getDeletedOffset(), leader.getVisibleStartOffset());
        if (localResult instanceof TimestampLookup.Interrupted
                || !deletionStable
                || !coversOffsetsBelow(localStartOffset)) {
            callback.accept(interrupted);
        } else if (localStartOffset <= startOffset
                || isAboveDroppedTimestamps(timestampMs, localStartOffset, localResult)) {
            callback.accept(localResult);
        } else {
            long maxValidMs =
                    timestampMs <= leader.getMaxValidTimestampMs() ? leader.getMaxValidTimestampMs() : Long.MAX_VALUE;
            context.handleResult(
                    lookups.findRecord(
                            getPointer(),
                            new TimestampLookups.Query(timestampMs, startOffset, localStartOffset, localResult),
                            maxValidMs),
                    "search partition=" + leader.getPartitionId() + " for timestampMs=" + timestampMs,
                    result -> callback.accept(
                            result == null
                                            || (result instanceof TimestampLookup.Found found
                                                    && found.offset()
                                                            < Math.max(
                                                                    leader.getDeletedOffset(),
                                                                    leader.getVisibleStartOffset()))
                                    ? interrupted
                                    : result));
        }
    }

    private boolean isAboveDroppedTimestamps(long timestampMs, long localStartOffset, TimestampLookup localResult) {
        long minTimestampMs =
                timestampMs == TimestampLookup.MAX_TIMESTAMP && localResult instanceof TimestampLookup.Found largest
                        ? largest.timestampMs()
                        : timestampMs;
        return getPointer().findMaxTimestampMsBelow(localStartOffset) < minTimestampMs;
    }

    /** Only the local log knows whether the transaction of a stored batch is still open. */
    @Override
    public void extendMatch(
            ByteBuffer batch, RetryBehavior retryBehavior, BatchMatch localMatch, Consumer<BatchMatch> callback) {
        long startOffset = leader.getDeletedOffset();
        long localStartOffset = leader.getLog().getLogStartOffset();
        if (!(localMatch instanceof BatchMatch.Conflict(boolean sequenceReused))
                || sequenceReused
                || TransactionBatches.isTransactional(batch, 0)
                || localStartOffset <= startOffset) {
            callback.accept(localMatch);
            return;
        }
        boolean mayHaveNewTimestamps = BatchHeader.getProducerEpoch(batch, 0) == 0
                && !retryBehavior.ordered()
                && retryBehavior.timestampEvidence() == TimestampEvidence.NONE;
        BatchMatch unreadable = new BatchMatch.Unreadable();
        CompletableFuture<BatchMatch> match = objects.loadRoot(getPointer())
                .thenCompose(root -> new RemoteTimestampSearch(context, objects, startOffset, localStartOffset)
                        .findCopy(root.entries(), batch, mayHaveNewTimestamps))
                .thenApply(copy -> copy.<BatchMatch>map(found -> new BatchMatch.Stored(
                                found.offset(), found.offset() + BatchHeader.getOffsetCount(batch, 0)))
                        .orElse(localMatch));
        context.handleResult(
                match.applyToEither(context.awaitDelay(LOOKUP_TIMEOUT_MS).thenApply(_ -> unreadable), result -> result),
                "search partition=" + leader.getPartitionId() + " for the original of a retry",
                result -> context.loop.execute(() -> callback.accept(result == null ? unreadable : result)));
    }

    @Override
    public @Nullable Boolean pollUploadedRecord(TransactionRange open) {
        CompletableFuture<Boolean> search = recordSearches.get(open);
        if (search == null || search.isCompletedExceptionally()) {
            RemotePointer searchedPointer = getPointer();
            search = objects.loadRoot(searchedPointer)
                    .thenCompose(root -> new TransactionScan(
                                    new ObjectChecks(context, objects, reader),
                                    root,
                                    producerId -> producerId == open.producerId())
                            .findRecord(searchedPointer.startOffset()));
            recordSearches.put(open, search);
            context.handleResult(
                    search,
                    "search partition=" + leader.getPartitionId() + " for the transaction of producerId="
                            + open.producerId(),
                    _ -> {});
        }
        return search.state() == Future.State.SUCCESS ? search.resultNow() : null;
    }

    @Override
    public long findRetentionOffset(long maxStampMs, long retentionBytes) {
        if (retentionSearchRunning
                || getPointer().isEmpty()
                || getPointer().isLimited()
                || leader.getLog().getLogStartOffset() <= leader.getDeletedOffset()) {
            return 0;
        }
        CompletableFuture<Long> offset = loadRetentionOffset(maxStampMs, retentionBytes);
        // A search that has to load pages only fills the cache for the next call.
        retentionSearchRunning = true;
        context.handleResult(
                offset,
                "apply the retention of partition=" + leader.getPartitionId(),
                _ -> retentionSearchRunning = false);
        return offset.exceptionally(_ -> 0L).getNow(0L);
    }

    @Override
    public void searchRetentionOffset(long maxStampMs, long retentionBytes, LongConsumer callback) {
        if (getPointer().isEmpty() || getPointer().isLimited()) {
            callback.accept(-1);
            return;
        }
        context.handleResult(
                loadRetentionOffset(maxStampMs, retentionBytes)
                        .applyToEither(context.awaitDelay(LOOKUP_TIMEOUT_MS).thenApply(_ -> -1L), offset -> offset),
                "preview the retention of partition=" + leader.getPartitionId(),
                offset -> callback.accept(offset == null ? -1 : offset));
    }

    private CompletableFuture<Long> loadRetentionOffset(long maxStampMs, long retentionBytes) {
        return objects.loadRoot(getPointer()).thenCompose(root -> {
            long endBytes = root.entries().getLast().cumulativeBytes();
            return findDueEnd(
                    root.entries(),
                    entry -> entry.stampMs() <= maxStampMs
                            || (retentionBytes >= 0 && endBytes - entry.cumulativeBytes() >= retentionBytes),
                    0);
        });
    }

    /** Returns whether every record below {@code offset} is deleted or in the bucket. */
    private boolean coversOffsetsBelow(long offset) {
        long deletedOffset = leader.getDeletedOffset();
        return offset <= deletedOffset
                || (getPointer().containsOffset(deletedOffset)
                        && offset <= getPointer().endOffset());
    }

    private CompletableFuture<Long> findDueEnd(
            List<IndexEntry> entries, Predicate<IndexEntry> isDue, long earlierEndOffset) {
        int dueCount = Search.countPrefix(entries.size(), index -> isDue.test(entries.get(index)));
        long endOffset =
                dueCount == 0 ? earlierEndOffset : entries.get(dueCount - 1).endOffset();
        return dueCount == entries.size() || entries.get(dueCount).level() == IndexEntry.OBJECT_LEVEL
                ? completedFuture(endOffset)
                : objects.loadChildren(entries.get(dueCount))
                        .thenCompose(children -> findDueEnd(children, isDue, endOffset));
    }

    private CompletableFuture<IndexEntry> findBlock(long offset) {
        return locations.findBlock(getPointer(), offset);
    }

    private void handleRead(IndexEntry block, boolean reachedEnd, LoadDemand demand) {
        if (reachedEnd) {
            context.blocks.markConsumed(objects.createKey(block.range()));
        }
        prefetchBlocks(block.endOffset(), Math.min(MAX_PREFETCH_BLOCK_COUNT, demand.getPrefetchBlockCount()), demand);
    }

    /** S14: the blocks load in parallel. */
    private void prefetchBlocks(long offset, int blockCount, LoadDemand demand) {
        if (blockCount > 0 && !demand.hasEnded() && offset < leader.getLog().getLogStartOffset()) {
            String action = "prefetch from partition=" + leader.getPartitionId();
            context.handleResult(findBlock(offset), action, block -> {
                if (block != null && context.blocks.mayPrefetch(objects.createKey(block.range()))) {
                    context.handleResult(objects.loadBatches(block, demand), action, _ -> {});
                    prefetchBlocks(block.endOffset(), blockCount - 1, demand);
                }
            });
        }
    }
}
