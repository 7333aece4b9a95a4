package io.epochlog.kafka.fetch;

import io.epochlog.replication.api.LoadDemand;
import io.epochlog.replication.api.RemoteLog;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * S14: one cursor's reads below the local start. No response waits for the bucket: until a block is in memory, its partition has no records, as
 * if they were not committed yet. The load continues between requests. Confined to the state thread.
 */
final class RemoteReader {
    private static final long NONE = -1;

    private final RemoteLog log;
    private final Runnable onCompletion;
    private final LoadDemand demand = new LoadDemand();
    private long loadingOffset = NONE;
    private long failedOffset = NONE;

    RemoteReader(RemoteLog log, Runnable onCompletion) {
        this.log = log;
        this.onCompletion = onCompletion;
    }

    /** Returns whether {@link #takeBlock} has a result. Otherwise {@code onCompletion} runs once it may have. */
    boolean pollBlock(long offset) {
        if (offset == failedOffset || offset == loadingOffset) {
            return offset == failedOffset;
        }
        cancelLoad();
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
    }

    private void cancelLoad() {
        loadingOffset = NONE;
        failedOffset = NONE;
    }
}
