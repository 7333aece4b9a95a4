package io.epochlog.replication.api;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.storage.transaction.TransactionRange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One leadership's view of its partition's records in the bucket. The local log's start is then only the <i>local start</i>, and the records from
 * {@link PartitionLeader#getLogStartOffset} up to there are read here. Confined to the state thread, on which its futures complete. A
 * failure never permits the caller to skip an offset (S12).
 */
public interface RemoteLog {
    RemotePointer getPointer();

    /** Returns false while the metadata does not show what became of all records below the local start. No client may see the log start then. */
    boolean isLogStartKnown();

    /** Loads the batches around {@code offset}. The result is complete at once if they are in memory. Callers do not retain it. */
    CompletableFuture<Block> loadBlock(long offset, LoadDemand demand);

    /** Returns the size of the block around {@code offset} if it is loaded or loading, and 0 otherwise. */
    int findCachedBlockBytes(long offset);

    /** Returns the capacity of the cache of blocks, which the logs of a shard share. */
    long getCacheBytes();

    /** Returns the block around a local {@code offset} if it is in memory. Otherwise it returns null, and loads the block if it is uploaded. */
    @Nullable
    Block pollUploadedCopy(long offset);

    /**
     * Extends the result of a {@link PartitionLog#findOffsetByTimestamp} that began at {@code localStartOffset} to the earlier records. The
     * callback runs within 20 s, and within a few seconds while the bucket does not answer; possibly inside the call.
     */
    void extendLookup(
            long timestampMs, long localStartOffset, TimestampLookup localResult, Consumer<TimestampLookup> callback);

    /**
     * S13: searches the dropped batches for a copy of {@code batch}, for which the local log gave {@code localMatch}. The callback gets that result
     * if there is none. It runs within a few seconds, possibly inside the call.
     */
    void extendMatch(
            ByteBuffer batch, RetryBehavior retryBehavior, BatchMatch localMatch, Consumer<BatchMatch> callback);

    /**
     * S17: returns whether the pointer holds a record of {@code open}, which began below the pointer's start. The first call starts a search,
     * and the result is null until that has succeeded.
     */
    @Nullable
    Boolean pollUploadedRecord(TransactionRange open);

    /** S8: returns the end of the last object that has no stamp above {@code maxStampMs}, or that {@code retentionBytes} follow; 0 if unknown. */
    long findRetentionOffset(long maxStampMs, long retentionBytes);

    /** Like {@link #findRetentionOffset}, but loads the index. {@code callback} runs within a few seconds, and gets -1 if the result is unknown. */
    void searchRetentionOffset(long maxStampMs, long retentionBytes, LongConsumer callback);

    /** Consecutive batches in memory. */
    interface Block {
        /** Returns whole batches, from the one that contains {@code offset} up to {@code endOffset} or {@code maxBytes}, but at least one. */
        ByteBuffer readBatches(long offset, long endOffset, int maxBytes);

        /** Like {@link LogTransactions#findAborts}, for a result of {@link #readBatches}. */
        List<TransactionRange> listAborts(ByteBuffer batches);
    }
}
