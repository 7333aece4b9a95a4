package io.epochlog.tiering;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.storage.common.TimestampLookup;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * S13: one leadership's lookups by timestamp among dropped records. A request for many partitions queues their reads, so a lookup waits while
 * the bucket answers other reads. Some clients repeat all partitions if one fails, so the retry of a lookup joins its search or takes its result.
 * Confined to the state thread.
 */
final class TimestampLookups {
    /** A lookup fails once the bucket has answered no read of the shard for this long. */
    private static final long IDLE_TIMEOUT_MS = 3_000;

    /** Below the request timeout of Java clients, which is 30 s. */
    private static final long MAX_WAIT_MS = 20_000;

    /** A result ages only because the timestamps of records from the future become valid. */
    private static final long MAX_SEARCH_AGE_MS = 120_000;

    private final TieringContext context;
    private final PartitionObjects objects;
    private @Nullable Search lastSearch;

    /** A lookup among the records from {@code startOffset} to {@code localStartOffset}, and the later ones, which gave {@code localResult}. */
    record Query(long timestampMs, long startOffset, long localStartOffset, TimestampLookup localResult) {}

    private record Search(Query query, long startMs, CompletableFuture<TimestampLookup> result) {}

    TimestampLookups(TieringContext context, PartitionObjects objects) {
        this.context = context;
        this.objects = objects;
    }

    /** The result is {@link TimestampLookup.Interrupted} after a timeout. */
    CompletableFuture<TimestampLookup> findRecord(RemotePointer pointer, Query query, long maxValidTimestampMs) {
        long nowMs = context.loop.getMonotonicMs();
        Search search = lastSearch;
        if (search == null
                || !search.query().equals(query)
                || search.result().isCompletedExceptionally()
                || nowMs - search.startMs() > MAX_SEARCH_AGE_MS) {
            search = new Search(query, nowMs, startSearch(pointer, query, maxValidTimestampMs));
            lastSearch = search;
        }
        CompletableFuture<TimestampLookup> result = search.result().copy();
        scheduleTimeout(result, IDLE_TIMEOUT_MS, nowMs + MAX_WAIT_MS);
        return result;
    }

    private CompletableFuture<TimestampLookup> startSearch(
            RemotePointer pointer, Query query, long maxValidTimestampMs) {
        RemoteTimestampSearch search =
                new RemoteTimestampSearch(context, objects, query.startOffset(), query.localStartOffset());
        return objects.loadRoot(pointer)
                .thenCompose(root -> query.timestampMs() == TimestampLookup.MAX_TIMESTAMP
                        ? search.findLargest(root.entries(), query.localResult())
                        : search.findFirst(
                                root.entries(), query.timestampMs(), maxValidTimestampMs, query.localResult()));
    }

    private void scheduleTimeout(CompletableFuture<TimestampLookup> result, long delayMs, long deadlineMs) {
        context.loop.scheduleMs(delayMs, () -> {
            long expiryMs = Math.min(deadlineMs, context.lastReadMs + IDLE_TIMEOUT_MS);
            long nowMs = context.loop.getMonotonicMs();
            if (expiryMs <= nowMs) {
                result.complete(new TimestampLookup.Interrupted());
            } else if (!result.isDone()) {
                scheduleTimeout(result, expiryMs - nowMs, deadlineMs);
            }
        });
    }
}
