package io.epochlog.tiering;

import io.epochlog.metadata.RemotePointer.TimestampBound;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.format.IndexEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * S13: one computation of a new pointer's timestamp bounds. They are at the local start, and 1, 2, 4, 8 and 16 objects later, because drops raise the
 * local start without a commit. Confined to the state thread.
 */
final class TimestampBounds {
    private static final int MAX_OBJECT_COUNT = 16;

    private final PartitionObjects objects;
    private final long localStartOffset;

    /** The bound at the local start, followed by those of the later objects. */
    private final List<TimestampBound> bounds = new ArrayList<>();

    TimestampBounds(PartitionObjects objects, long localStartOffset) {
        this.objects = objects;
        this.localStartOffset = localStartOffset;
        bounds.add(new TimestampBound(0, Long.MIN_VALUE));
    }

    /** Does not fail: an unreadable page only makes the bounds less precise. */
    CompletableFuture<List<TimestampBound>> computeBounds(List<IndexEntry> rootEntries) {
        return visitEntries(rootEntries)
                .thenApply(_ -> IntStream.range(0, bounds.size())
                        .filter(index -> Integer.bitCount(index) <= 1)
                        .mapToObj(bounds::get)
                        .toList());
    }

    private CompletableFuture<Void> visitEntries(List<IndexEntry> entries) {
        return Futures.runInOrder(entries, entry -> {
            if (bounds.size() > MAX_OBJECT_COUNT) {
                return Futures.createCompleted();
            }
            return entry.level() == IndexEntry.OBJECT_LEVEL || entry.endOffset() <= localStartOffset
                    ? addBound(entry)
                    : objects.loadChildren(entry)
                            .thenCompose(this::visitEntries)
                            .exceptionallyCompose(_ -> addBound(entry));
        });
    }

    private CompletableFuture<Void> addBound(IndexEntry entry) {
        TimestampBound bound = new TimestampBound(
                entry.endOffset(), Math.max(bounds.getLast().maxTimestampMs(), entry.maxTimestampMs()));
        if (entry.endOffset() <= localStartOffset) {
            bounds.clear();
        }
        bounds.add(bound);
        return Futures.createCompleted();
    }
}
