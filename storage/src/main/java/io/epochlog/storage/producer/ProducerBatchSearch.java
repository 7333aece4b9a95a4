package io.epochlog.storage.producer;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.BatchMatch;
import io.epochlog.storage.DamagedDataException;
import io.epochlog.storage.ProducerBatch;
import io.epochlog.storage.RecordFormatException;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.cache.TailCache;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.StoreContext;
import io.epochlog.storage.segment.SegmentReader;
import io.epochlog.storage.segment.StoredLog;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a producer's batches to a {@link BatchMatcher}, newest first: from the tail cache, the stored producer entry,
 * the segment indexes, and the producer state at the log start. Confined to the state thread. Each read is a separate,
 * bounded task, so a search through a long log delays no other read.
 */
public final class ProducerBatchSearch {
    private static final Logger LOG = LoggerFactory.getLogger(ProducerBatchSearch.class);

    /** How many indexed batches, of any producer, are scanned for another epoch than the producer's last. */
    private static final long MAX_OTHER_EPOCH_SCAN_COUNT = 1 << 20;

    /** Runs a task on the log's reader thread. It fails if the read fails, or the log is truncated meanwhile. */
    public interface ReadExecutor {
        <T> void readFiles(StoreContext.ReadTask<T> task, Consumer<? super T> onSuccess, Runnable onFailure);
    }

    private interface BatchVisitor {
        void visitBatch(ByteBuffer batch) throws RecordFormatException;
    }

    private interface DecodingTask<T> {
        T run(SegmentReader reader) throws DamagedDataException, RecordFormatException;
    }

    private final LogState log;
    private final PartitionId partitionId;
    private final TailCache cache;
    private final ReadExecutor reads;
    private final ByteBuffer batch;
    private final long producerId;
    private final Consumer<BatchMatch> callback;

    /** Newest first. */
    private final Deque<ProducerBatch> listedBatches = new ArrayDeque<>();

    private @Nullable BatchMatcher matcher;

    /** The producer's batches from this offset on have been listed. */
    private long listedOffset;

    private boolean entryListed;

    /** Whether older batches may belong to the received batch's epoch, which is searched to its start. */
    private boolean inReceivedEpoch;

    private boolean exhausted;
    private long scannedCount;

    public ProducerBatchSearch(
            LogState log, TailCache cache, ReadExecutor reads, ByteBuffer batch, Consumer<BatchMatch> callback) {
        this.log = log;
        this.cache = cache;
        this.reads = reads;
        this.batch = batch;
        this.callback = callback;
        partitionId = log.getPartitionId();
        producerId = BatchHeader.getProducerId(batch, 0);
        listedOffset = log.getLogEndOffset();
    }

    /** Proceeds to the next read, whose completion calls this again. */
    public void continueSearch() {
        do {
            while (!listedBatches.isEmpty() && (matcher == null || !matcher.isDecided())) {
                ProducerBatch stored = listedBatches.removeFirst();
                if (matcher == null) {
                    matcher = new BatchMatcher(batch, stored);
                }
                inReceivedEpoch &= stored.epoch() == BatchHeader.getProducerEpoch(batch, 0);
                if (!matcher.addHeader(stored)) {
                    continue;
                }
                if (stored.getEndOffset() > log.getLogStartOffset()) {
                    BatchMatcher target = matcher;
                    readBatch(stored, bytes -> target.addRecords(stored, bytes), this::continueSearch);
                    return;
                }
                if (!addDeletedBatch(matcher, stored)) {
                    return;
                }
            }
        } while (needsOlderBatches() && listCachedBatches());
        if (!needsOlderBatches()) {
            completeSearch();
        } else if (!entryListed) {
            listEntry();
        } else if (listedOffset > log.getStoredLog().start().offset()) {
            listIndexedBatches();
        } else {
            listStartEntry();
        }
    }

    private boolean needsOlderBatches() {
        return !exhausted
                && (matcher == null || matcher.needsOlderBatches())
                && (inReceivedEpoch || scannedCount < MAX_OTHER_EPOCH_SCAN_COUNT);
    }

    private boolean listCachedBatches() {
        CachedBatches batches = log.getCachedBatches();
        for (int index = batches.findIndex(listedOffset) - 1;
                index >= 0 && listedBatches.size() < IndexedRange.MAX_BATCH_COUNT;
                index--) {
            listedOffset = batches.getBaseOffset(index);
            if (batches.getProducerId(index) == producerId) {
                listedBatches.add(batches.getProducerBatch(index));
            }
        }
        return !listedBatches.isEmpty();
    }

    /** The entry locates the last five stored batches, however long ago the producer wrote them. */
    private void listEntry() {
        StoredLog storedLog = log.getStoredLog();
        runTask(reader -> new StoredProducers(reader, partitionId, storedLog).findEntry(producerId), entry -> {
            entryListed = true;
            exhausted = entry.isEmpty() || (!entry.isFull() && entry.getEpoch() == 0);
            inReceivedEpoch = entry.isFull() && entry.getEpoch() == BatchHeader.getProducerEpoch(batch, 0);
            addBatches(entry.listBatches());
            continueSearch();
        });
    }

    private void listIndexedBatches() {
        StoredLog storedLog = log.getStoredLog();
        long endOffset = listedOffset;
        runTask(
                reader -> new StoredProducers(reader, partitionId, storedLog).listBatchesBefore(producerId, endOffset),
                range -> {
                    addBatches(range.batches());
                    listedOffset = range.startOffset();
                    scannedCount += range.scannedCount();
                    continueSearch();
                });
    }

    private void listStartEntry() {
        StoredLog storedLog = log.getStoredLog();
        runTask(reader -> new StoredProducers(reader, partitionId, storedLog).findStartEntry(producerId), entry -> {
            exhausted = true;
            if (matcher != null && entry.isFull() && entry.isContinuous()) {
                matcher.markEpochStartDeleted(entry.getEpoch());
            }
            addBatches(entry.listBatches());
            continueSearch();
        });
    }

    private void addBatches(List<ProducerBatch> batchesInLogOrder) {
        for (ProducerBatch stored : batchesInLogOrder.reversed()) {
            if (stored.baseOffset() < listedOffset) {
                listedBatches.add(stored);
                listedOffset = stored.baseOffset();
            }
        }
    }

    /**
     * Only its timestamps tell a new batch from a renumbered copy of a deleted one, so a loose bound fails new batches.
     * Returns false if it has started a read.
     */
    private boolean addDeletedBatch(BatchMatcher target, ProducerBatch stored) {
        CachedBatches batches = log.getCachedBatches();
        StoredLog storedLog = log.getStoredLog();
        // Unlike the segment indexes, the cache's index has the timestamps of only the records that compaction kept.
        boolean compacted = stored.baseOffset() < log.getCompaction().point();
        if (compacted && stored.baseOffset() >= storedLog.getEndOffset()) {
            readBatch(
                    stored,
                    bytes -> target.addDeletedRecords(stored, BatchHeader.getOriginalMaxTimestampMs(bytes, 0)),
                    this::continueSearch);
            return false;
        }
        if (!compacted && stored.baseOffset() >= batches.getBaseOffset(0)) {
            target.addDeletedRecords(stored, batches.getMaxTimestampMs(batches.findIndex(stored.baseOffset())));
            return true;
        }
        if (stored.baseOffset() < storedLog.start().offset()) {
            target.addDeletedRecords(stored, storedLog.computeMaxDroppedTimestampMs());
            return true;
        }
        runTask(
                reader -> new StoredProducers(reader, partitionId, storedLog).findMaxTimestampMs(stored.baseOffset()),
                timestampMs -> {
                    target.addDeletedRecords(stored, timestampMs);
                    continueSearch();
                });
        return false;
    }

    /** Reads by the batch's last offset, because the log start can be inside it. */
    private void readBatch(ProducerBatch stored, BatchVisitor visitor, Runnable onSuccess) {
        long endOffset = stored.getEndOffset();
        ByteBuffer cached = log.readCached(cache.getView(), endOffset - 1, endOffset, 0);
        StoredLog storedLog = log.getStoredLog();
        runTask(
                reader -> {
                    ByteBuffer bytes = cached != null
                            ? cached
                            : reader.readBatches(partitionId, storedLog, endOffset - 1, endOffset, 1);
                    visitor.visitBatch(bytes.slice());
                    return stored;
                },
                _ -> onSuccess.run());
    }

    private void completeSearch() {
        BatchMatcher source = matcher;
        if (source == null) {
            callback.accept(new BatchMatch.Absent(false));
            return;
        }
        Runnable completion = () -> runTask(_ -> source.computeMatch(), callback);
        ProducerBatch successor = source.findSuccessor();
        if (successor != null && successor.getEndOffset() > log.getLogStartOffset()) {
            readBatch(successor, source::addSuccessor, completion);
        } else {
            completion.run();
        }
    }

    private <T> void runTask(DecodingTask<T> task, Consumer<T> onSuccess) {
        Runnable onFailure = () -> callback.accept(new BatchMatch.Unreadable());
        reads.<Optional<T>>readFiles(
                reader -> {
                    try {
                        return Optional.of(task.run(reader));
                    } catch (RecordFormatException e) {
                        LOG.warn("Cannot decode a batch of partition={}: {}", partitionId, e.getMessage());
                        return Optional.empty();
                    }
                },
                result -> result.ifPresentOrElse(onSuccess, onFailure),
                onFailure);
    }
}
