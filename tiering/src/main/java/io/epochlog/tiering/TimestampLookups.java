package io.epochlog.tiering;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.storage.common.TimestampLookup;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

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

    /** Concurrent clients look up different times, and the retry of each needs its own search. */
    private static final int MAX_SEARCH_COUNT = 32;

    private final TieringContext context;
    private final PartitionObjects objects;

    /** Least recently used first. */
    private final SequencedMap<Query, Search> searches = new LinkedHashMap<>();

    /** A lookup among the records from {@code startOffset} to {@code localStartOffset}, and the later ones, which gave {@code localResult}. */
    record Query(long timestampMs, long startOffset, long localStartOffset, TimestampLookup localResult) {}

    private record Search(long startMs, CompletableFuture<TimestampLookup> result) {}

    TimestampLookups(TieringContext context, PartitionObjects objects) {
        this.context = context;
        this.objects = objects;
    }

    /** The result is {@link TimestampLookup.Interrupted} after a timeout. */
    CompletableFuture<TimestampLookup> findRecord(RemotePointer pointer, Query query, long maxValidTimestampMs) {
        long nowMs = context.loop.getMonotonicMs();
        searches.values()
                .removeIf(earlier ->
                        earlier.result().isCompletedExceptionally() || nowMs - earlier.startMs() > MAX_SEARCH_AGE_MS);
        Search search = searches.get(query);
        if (search == null) {
            search = new Search(nowMs, startSearch(pointer, query, maxValidTimestampMs));
        }
        searches.putLast(query, search);
        if (searches.size() > MAX_SEARCH_COUNT) {
            searches.pollFirstEntry();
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
