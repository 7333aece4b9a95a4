package io.epochlog.kafka.fetch;

import io.epochlog.replication.api.LoadDemand;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.storage.common.ReadResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * S14: one cursor's reads below the local start. No response waits for the bucket: until a block is in memory, its partition has no records, as
 * if they were not committed yet. The load continues between requests. Confined to the state thread.
 */
final class RemoteReader {
    static final long NONE = -1;

    /** After this many requests without a load, a reader leaves its space in the window to others, so that none waits without a bound. */
    private static final int MAX_HOLDING_REQUEST_COUNT = 256;

    private final RemoteLog log;
    private final RemoteWindow window;
    private final LongSupplier remoteOffset;
    private final Runnable onCompletion;
    private final LoadDemand demand = new LoadDemand();
    private long loadingOffset = NONE;
    private long failedOffset = NONE;
    private int blockBytes;
    private int holdingRequestCount;

    /** Whether it may read or load its block during the current request. */
    private boolean admitted;

    /** {@code remoteOffset} supplies the cursor's offset if only the bucket has its records, and {@link #NONE} otherwise. */
    RemoteReader(RemoteLog log, RemoteWindow window, LongSupplier remoteOffset, Runnable onCompletion) {
        this.log = log;
        this.window = window;
        this.remoteOffset = remoteOffset;
        this.onCompletion = onCompletion;
        window.addReader(this);
    }

    /** Returns the records at {@code offset} of {@code block}, or a failure if that is null. */
    static CompletedRead readRecords(
            RemoteLog.@Nullable Block block, long offset, long endOffset, int maxBytes, boolean readCommitted) {
        if (block == null) {
            return CompletedRead.FAILED;
        }
        ByteBuffer batches = block.readBatches(offset, endOffset, maxBytes);
        return new CompletedRead(
                new ReadResult.Batches(batches, List.of()), readCommitted ? block.listAborts(batches) : List.of());
    }

    /** Returns whether this request needs a block. The reader stays admitted only if that block is cached or loading. */
    boolean startRequest() {
        long offset = remoteOffset.getAsLong();
        blockBytes = offset == NONE ? 0 : log.findCachedBlockBytes(offset);
        boolean loading = offset != NONE && offset == loadingOffset;
        admitted = loading || blockBytes > 0;
        holdingRequestCount = loading ? 0 : Math.min(holdingRequestCount + 1, MAX_HOLDING_REQUEST_COUNT);
        return offset != NONE;
    }

    /** Returns the size of the block as of {@link #startRequest}, or 0 if it was not cached. */
    int getBlockBytes() {
        return blockBytes;
    }

    long getCacheBytes() {
        return log.getCacheBytes();
    }

    boolean isAdmitted() {
        return admitted;
    }

    /** Returns whether its block counts against the window. */
    boolean holdsBlock() {
        return admitted && holdingRequestCount < MAX_HOLDING_REQUEST_COUNT;
    }

    void markAdmitted() {
        admitted = true;
        holdingRequestCount = 0;
    }

    void setPrefetchBlockCount(int blockCount) {
        demand.setPrefetchBlockCount(blockCount);
    }

    /** Returns whether {@link #takeBlock} has a result. Otherwise {@code onCompletion} runs once it may have, or a later request admits it. */
    boolean pollBlock(long offset) {
        if (offset == failedOffset || offset == loadingOffset) {
            return offset == failedOffset;
        }
        cancelLoad();
        if (!tryAdmit(offset)) {
            return false;
        }
        CompletableFuture<RemoteLog.Block> block = log.loadBlock(offset, demand);
        if (block.isDone()) {
            return true;
        }
        loadingOffset = offset;
        var _ = block.whenComplete((_, failure) -> {
            if (loadingOffset == offset) {
                loadingOffset = NONE;
                failedOffset = failure == null ? NONE : offset;
                onCompletion.run();
            }
        });
        return false;
    }

    /** Follows a successful {@link #pollBlock}. Returns null if the load has failed; the next one begins anew. */
    RemoteLog.@Nullable Block takeBlock(long offset) {
        boolean failed = offset == failedOffset;
        failedOffset = NONE;
        return failed
                ? null
                : log.loadBlock(offset, demand).exceptionally(_ -> null).getNow(null);
    }

    /** Releases the queued loads and the unread blocks that no other reader needs. */
    void closeReader() {
        cancelLoad();
        demand.endDemand();
        window.removeReader(this);
    }

    private boolean tryAdmit(long offset) {
        if (!admitted && log.findCachedBlockBytes(offset) > 0) {
            admitted = true;
            window.addCachedBlock();
        } else if (!admitted) {
            window.admitIfFree(this);
        }
        return admitted;
    }

    private void cancelLoad() {
        loadingOffset = NONE;
        failedOffset = NONE;
    }
}
