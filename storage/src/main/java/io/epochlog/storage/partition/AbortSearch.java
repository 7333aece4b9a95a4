package io.epochlog.storage.partition;

import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.IndexedEvents;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.storage.transaction.TransactionEvent;
import io.epochlog.storage.transaction.TransactionRange;
import io.epochlog.storage.transaction.TransactionTable;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds how the transactions in some stable batches ended. It follows the log from their end, through the segment indexes and
 * then the {@link TransactionTable}, until each has met its marker. Confined to the state thread.
 */
final class AbortSearch {
    /** The outcome of a transaction that spans this many reads is remembered, so that a replay searches for it only once. */
    private static final int LONG_READ_COUNT = 2;

    private final TransactionIndex index;
    private final LogState log;
    private final Consumer<@Nullable List<TransactionRange>> callback;
    private final Map<Long, Sighting> openByProducerId = new HashMap<>();
    private final Map<Long, TransactionRange> abortsByFirstOffset = new TreeMap<>();
    private int undecidedCount;
    private int readCount;
    private long startOffset;

    /** {@code readCount} is 0 for a transaction in the searched batches. */
    private record Sighting(TransactionRange range, int readCount) {}

    AbortSearch(TransactionIndex index, LogState log, Consumer<@Nullable List<TransactionRange>> callback) {
        this.index = index;
        this.log = log;
        this.callback = callback;
    }

    void startSearch(ByteBuffer batches) {
        startOffset = BatchHeader.getBaseOffset(batches, batches.position());
        for (int position = batches.position();
                position < batches.limit();
                position += BatchHeader.getBatchSize(batches, position)) {
            if (TransactionBatches.isTransactional(batches, position)) {
                applyEvent(TransactionEvent.readFrom(batches, position));
            }
        }
        for (Sighting open : List.copyOf(openByProducerId.values())) {
            TransactionRange known = index.findLongTransaction(
                    open.range().producerId(), open.range().firstOffset());
            if (known != null) {
                applyOutcome(known);
            }
        }
        continueSearch(BatchHeader.findEndOffset(batches));
    }

    private void continueSearch(long offset) {
        boolean compacted = startOffset < log.getCompaction().point();
        if (undecidedCount == 0) {
            callback.accept(List.copyOf(abortsByFirstOffset.values()));
        } else if (openByProducerId.values().stream()
                .anyMatch(
                        open -> open.range().firstOffset() < log.getCompaction().horizon())) {
            // T21: the batches were compacted after they were read, and the producer's next marker may be a later
            // transaction's.
            callback.accept(null);
        } else if (compacted && offset >= log.getStoredLog().getEndOffset()) {
            // A repair can bring back a transaction's batches that had left the leader's log when this replica fetched
            // its marker.
            readCount++;
            index.visitCachedEvents(offset, event -> {
                applyEvent(event);
                return undecidedCount > 0;
            });
            callback.accept(undecidedCount == 0 ? List.copyOf(abortsByFirstOffset.values()) : null);
        } else if (!compacted && offset >= log.getCachedBatches().getBaseOffset(0)) {
            Objects.requireNonNull(log.findTransactions())
                    .listAborts(offset, offset)
                    .forEach(this::applyOutcome);
            callback.accept(List.copyOf(abortsByFirstOffset.values()));
        } else {
            readCount++;
            index.readEvents(offset, readCount == 1 ? 2 : IndexedEvents.MAX_PAGE_COUNT, part -> {
                if (part == null) {
                    callback.accept(null);
                } else {
                    part.events().forEach(this::applyEvent);
                    continueSearch(part.endOffset());
                }
            });
        }
    }

    private void applyEvent(TransactionEvent event) {
        Sighting open = openByProducerId.get(event.producerId());
        if (open == null && !event.isMarker()) {
            openByProducerId.put(event.producerId(), new Sighting(event.beginRange(), readCount));
            undecidedCount += readCount == 0 ? 1 : 0;
        } else if (open != null && event.isMarker()) {
            TransactionRange ended = event.endRange(open.range());
            if (readCount - open.readCount() >= LONG_READ_COUNT) {
                index.addLongTransaction(ended);
            }
            applyOutcome(ended);
        }
    }

    private void applyOutcome(TransactionRange ended) {
        Sighting open = openByProducerId.get(ended.producerId());
        if (open == null || !ended.containsOffset(open.range().firstOffset())) {
            return;
        }
        openByProducerId.remove(ended.producerId());
        if (open.readCount() == 0) {
            undecidedCount--;
            if (ended.aborted()) {
                abortsByFirstOffset.put(
                        open.range().firstOffset(), open.range().withMarker(ended.markerOffset(), true));
            }
        }
    }
}
