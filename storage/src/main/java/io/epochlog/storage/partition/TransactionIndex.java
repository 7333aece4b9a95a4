package io.epochlog.storage.partition;

import io.epochlog.storage.api.LogTransactions;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.IndexedEvents;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.storage.transaction.TransactionEvent;
import io.epochlog.storage.transaction.TransactionRange;
import io.epochlog.storage.transaction.TransactionTable;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The {@link LogTransactions} of one log: its {@link TransactionTable}, and the index reads that go beyond it. State thread only. */
public final class TransactionIndex implements LogTransactions {
    private final StoreContext context;
    private final StoreJournal journal;
    private final LogState log;
    private long cacheScopeId;
    private long cacheGeneration;
    private @Nullable TransactionScan scan;

    public TransactionIndex(StoreContext context, StoreJournal journal, LogState log) {
        this.context = context;
        this.journal = journal;
        this.log = log;
        cacheScopeId = context.outcomeCache().createScope();
    }

    /** Implements {@link io.epochlog.storage.api.PartitionLog#getStableOffset}. */
    public long getStableOffset(TransactionTable table) {
        startScanIfNeeded(table);
        return table.getStableOffset(log.getHighWatermark());
    }

    @Override
    public boolean isComplete() {
        TransactionTable table = log.findTransactions();
        if (table == null) {
            return true;
        }
        startScanIfNeeded(table);
        return table.isComplete();
    }

    @Override
    public @Nullable TransactionRange findOpenTransaction(long producerId) {
        TransactionTable table = log.findTransactions();
        return table == null ? null : table.findOpenRange(producerId);
    }

    @Override
    public long getLastMarkerEndOffset() {
        TransactionTable table = log.findTransactions();
        return table == null ? 0 : table.getLastMarkerEndOffset();
    }

    @Override
    public boolean isTracked(long offset) {
        TransactionTable table = log.findTransactions();
        return table == null || offset >= table.getUntrackedEndOffset();
    }

    @Override
    public List<TransactionRange> listOpenTransactions() {
        TransactionTable table = log.findTransactions();
        return table == null ? List.of() : table.listOpenRanges();
    }

    @Override
    public List<TransactionRange> listCachedAborts(long offset, int sizeBytes) {
        TransactionTable table = log.findTransactions();
        if (table == null) {
            return List.of();
        }
        CachedBatches batches = log.getCachedBatches();
        long endOffset =
                batches.getBaseOffset(batches.findEndIndex(batches.findIndex(offset), Long.MAX_VALUE, sizeBytes));
        List<TransactionRange> overlapping = table.listAborts(offset, endOffset);
        return overlapping.isEmpty() ? overlapping : alignWithCachedBatches(overlapping, offset, endOffset);
    }

    /** Each producer's {@code ranges} are ascending. */
    private List<TransactionRange> alignWithCachedBatches(
            List<TransactionRange> ranges, long startOffset, long endOffset) {
        Map<Long, Deque<TransactionRange>> remainingByProducerId = ranges.stream()
                .collect(Collectors.groupingBy(TransactionRange::producerId, Collectors.toCollection(ArrayDeque::new)));
        List<TransactionRange> aborts = new ArrayList<>();
        visitCachedEvents(startOffset, event -> {
            Deque<TransactionRange> remaining = remainingByProducerId.get(event.producerId());
            if (remaining != null
                    && !remaining.isEmpty()
                    && remaining.getFirst().firstOffset() <= event.offset()) {
                long markerOffset = remaining.removeFirst().markerOffset();
                if (event.offset() < Math.min(markerOffset, endOffset)) {
                    aborts.add(event.beginRange().withMarker(markerOffset, true));
                }
            }
            return event.offset() < endOffset;
        });
        return aborts;
    }

    @Override
    public void findAborts(ByteBuffer batches, Consumer<@Nullable List<TransactionRange>> callback) {
        if (log.findTransactions() == null) {
            callback.accept(List.of());
            return;
        }
        if (cacheGeneration != log.getGeneration()) {
            cacheGeneration = log.getGeneration();
            cacheScopeId = context.outcomeCache().createScope();
        }
        new AbortSearch(this, log, callback).startSearch(batches);
    }

    @Nullable
    TransactionRange findLongTransaction(long producerId, long offset) {
        return context.outcomeCache().findTransaction(cacheScopeId, producerId, offset);
    }

    void addLongTransaction(TransactionRange range) {
        context.outcomeCache().addTransaction(cacheScopeId, range);
    }

    /** The result is null if the read fails, or if the log was truncated or has lost {@code offset} meanwhile. */
    void readEvents(long offset, int pageCount, Consumer<@Nullable IndexedEvents> callback) {
        StoredLog storedLog = log.getStoredLog();
        if (log.isDeleted() || offset < storedLog.start().offset()) {
            callback.accept(null);
            return;
        }
        long generation = log.getGeneration();
        context.readInBackground(
                log.getPartitionId(),
                ReadPriority.CONSUMER,
                reader -> IndexedEvents.readFrom(reader, log.getPartitionId(), storedLog, offset, pageCount),
                part -> callback.accept(generation == log.getGeneration() ? part : null),
                damage -> {
                    if (generation == log.getGeneration()) {
                        journal.reportDamage(log, damage);
                    }
                    callback.accept(null);
                },
                () -> callback.accept(null));
    }

    /** Passes the events of the cached batches from {@code offset} on to {@code visitor}, while that returns true. */
    void visitCachedEvents(long offset, Predicate<TransactionEvent> visitor) {
        CachedBatches batches = log.getCachedBatches();
        ByteBuffer prefix = ByteBuffer.allocate(TransactionBatches.MARKER_SIZE_BYTES);
        for (int index = batches.findIndex(offset); index < batches.getCount(); index++) {
            journal.getCache()
                    .getView()
                    .readBytes(
                            batches.getAddress(index),
                            prefix,
                            0,
                            Math.min(prefix.capacity(), batches.getSizeBytes(index)));
            if (TransactionBatches.isTransactional(prefix, 0) && !visitor.test(TransactionEvent.readFrom(prefix, 0))) {
                return;
            }
        }
    }

    private void startScanIfNeeded(TransactionTable table) {
        if (!table.isComplete() && (scan == null || scan.isFinished()) && !log.isDeleted()) {
            scan = new TransactionScan(
                    this,
                    log,
                    () -> context.loop().scheduleMs(context.settings().retryDelayMs(), () -> scan = null));
            scan.scanFrom(table.getLastAnchor().stableOffset());
        }
    }
}
