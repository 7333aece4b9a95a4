package io.epochlog.storage.log;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.EventLoop;
import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.cache.TailCache;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.BatchMatcher;
import io.epochlog.storage.producer.DroppedTimestamps;
import io.epochlog.storage.producer.GapEvidence;
import io.epochlog.storage.producer.ProducerBatch;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.storage.producer.TimestampEvidence;
import io.epochlog.storage.reader.IndexedRange;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.reader.SegmentSalvage;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.reader.StoredProducers;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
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

    /** Runs a task on the log's reader thread. It fails if the read fails, or the log is truncated meanwhile. */
    public interface ReadExecutor {
        <T> void readFiles(StoreContext.ReadTask<T> task, Consumer<? super T> onSuccess, Runnable onFailure);
    }

    private interface MatcherUpdate {
        void updateMatcher(SegmentReader reader) throws DamagedDataException, RecordFormatException;
    }

    private interface DecodingTask<T> {
        T run(SegmentReader reader) throws DamagedDataException, RecordFormatException;
    }

    private final LogState log;
    private final PartitionId partitionId;
    private final TailCache cache;
    private final ReadExecutor reads;
    private final @Nullable DroppedTimestamps producerLoss;
    private final boolean lossRecent;
    private final boolean canRepairEvidence;
    private final AnswerEvidence answerEvidence;
    private final RetryBehavior retryBehavior;
    private final GapEvidence gapEvidence;
    private final ByteBuffer batch;
    private final long producerId;
    private final Consumer<BatchMatch> callback;

    /** Newest first. */
    private final Deque<ProducerBatch> listedBatches = new ArrayDeque<>();

    private @Nullable BatchMatcher matcher;

    /** The producer's batches from this offset on have been listed. */
    private long listedOffset;

    private boolean entryListed;

    /** The {@code listedOffset} below which the timestamps were last checked. */
    private long timestampCheckOffset = -1;

    /** The lowest timestamp in the received batch, once that is decoded. */
    private @Nullable Long minTimestampMs;

    private boolean exhausted;

    /** An upper bound for the deleted batches that no entry lists, or {@link Long#MIN_VALUE} if there are none. */
    private long unlistedMaxTimestampMs = Long.MIN_VALUE;

    public ProducerBatchSearch(
            LogState log,
            TailCache cache,
            ReadExecutor reads,
            EventLoop loop,
            boolean canRepairEvidence,
            RetryBehavior retryBehavior,
            GapEvidence gapEvidence,
            ByteBuffer batch,
            Consumer<BatchMatch> callback) {
        producerLoss = log.getStoredLog().findProducerLoss(loop);
        lossRecent = producerLoss != null && loop.getWallClockMs() < producerLoss.firstBatchExpiryMs();
        this.canRepairEvidence = canRepairEvidence;
        answerEvidence = new AnswerEvidence(log, retryBehavior);
        this.log = log;
        this.cache = cache;
        this.retryBehavior = retryBehavior;
        this.gapEvidence = gapEvidence;
        this.reads = reads;
        this.batch = batch;
        long startOffset = log.getStoredLog().start().offset();
        long point = log.getCompaction().point();
        // A batch that is dropped between two reads is neither compared nor covered by the evidence for deleted ones.
        this.callback = match -> callback.accept(
                match instanceof BatchMatch.Conflict
                                && (log.getStoredLog().start().offset() != startOffset
                                        || log.getCompaction().point() != point)
                        ? new BatchMatch.Unreadable()
                        : match);
        partitionId = log.getPartitionId();
        producerId = BatchHeader.getProducerId(batch, 0);
        listedOffset = log.getLogEndOffset();
    }

    /** Proceeds to the next read, whose completion calls this again. */
    public void continueSearch() {
        if (minTimestampMs == null) {
            runTask(_ -> findMinTimestampMs(), timestampMs -> {
                minTimestampMs = timestampMs;
                continueSearch();
            });
            return;
        }
        do {
            while (!listedBatches.isEmpty() && (matcher == null || !matcher.isDecided())) {
                ProducerBatch stored = listedBatches.removeFirst();
                if (matcher == null) {
                    matcher = new BatchMatcher(
                            batch,
                            minTimestampMs,
                            retryBehavior,
                            gapEvidence,
                            stored,
                            log.getCompaction().point());
                }
                if (answerEvidence.addBatch(stored)) {
                    matcher.markDeletedBatchesAnswered(Math.min(stored.baseOffset(), log.getLogStartOffset()));
                }
                if (matcher.addHeader(stored, log.getHistory().findEpochAt(stored.baseOffset()))
                        && matcher.needsRecords(stored, findKnownTimestampBound(stored))) {
                    compareBatch(matcher, stored);
                    return;
                }
            }
        } while (needsOlderBatches() && listCachedBatches());
        if (!needsOlderBatches()) {
            completeSearch();
        } else if (!entryListed) {
            listEntry();
        } else if (listedOffset <= log.getStoredLog().start().offset()) {
            listStartEntry();
        } else if (matcher != null && matcher.needsOnlyEqualTimestamps() && timestampCheckOffset != listedOffset) {
            checkOlderTimestamps(minTimestampMs);
        } else {
            listIndexedBatches();
        }
    }

    private long findMinTimestampMs() throws RecordFormatException {
        long timestampMs = Long.MAX_VALUE;
        try (RecordCursor cursor = new RecordCursor(batch)) {
            while (cursor.hasRemaining()) {
                cursor.skipRecords(1);
                timestampMs = Math.min(timestampMs, cursor.getTimestampMs());
            }
        }
        return timestampMs;
    }

    /** Ends the search if all unlisted records, of any producer, are older than {@code timestampMs}. */
    private void checkOlderTimestamps(long timestampMs) {
        StoredLog storedLog = log.getStoredLog();
        long endOffset = listedOffset;
        timestampCheckOffset = endOffset;
        runTask(
                reader -> new StoredProducers(reader, partitionId, storedLog).findMaxTimestampMsBelow(endOffset),
                maxTimestampMs -> {
                    exhausted = Math.max(maxTimestampMs, findMaxTimestampMsBelow(storedLog, 0)) < timestampMs;
                    continueSearch();
                });
    }

    private boolean needsOlderBatches() {
        return !exhausted && (matcher == null || matcher.needsOlderBatches());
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
                    continueSearch();
                });
    }

    private void listStartEntry() {
        StoredLog storedLog = log.getStoredLog();
        runTask(reader -> new StoredProducers(reader, partitionId, storedLog).findStartEntry(producerId), entry -> {
            exhausted = true;
            DroppedTimestamps timestamps = storedLog.computeTimestampsBelow(0);
            unlistedMaxTimestampMs = entry.isEmpty() && timestamps != null
                    ? timestamps.lostProducersMaxMs()
                    : findMaxTimestampMsBelow(storedLog, 0);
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

    /** Returns an upper bound for the dropped segments and those that start below {@code offset}. */
    private long findMaxTimestampMsBelow(StoredLog storedLog, long offset) {
        DroppedTimestamps timestamps = storedLog.computeTimestampsBelow(offset);
        DroppedTimestamps dropped = storedLog.computeTimestampsBelow(0);
        return timestamps == null || dropped == null
                ? Long.MAX_VALUE
                : Math.max(timestamps.maxMs(), dropped.computeMaxMs(log.getMaxTimestampAheadMs()));
    }

    /** Returns an upper bound of the timestamps of {@code stored} that takes no read. */
    private long findKnownTimestampBound(ProducerBatch stored) {
        CachedBatches batches = log.getCachedBatches();
        return stored.baseOffset() >= batches.getBaseOffset(0)
                ? batches.getMaxTimestampMs(batches.findIndex(stored.baseOffset()))
                : findMaxTimestampMsBelow(log.getStoredLog(), stored.getEndOffset());
    }

    /** A batch below the log start is still compared in full while it is in the cache or a segment. */
    private void compareBatch(BatchMatcher target, ProducerBatch stored) {
        StoredLog storedLog = log.getStoredLog();
        long maxTimestampMs = findKnownTimestampBound(stored);
        if (stored.baseOffset() < storedLog.start().offset()
                && log.getCachedBatches().measureBatches(cache.getView(), stored.baseOffset(), stored.getEndOffset(), 0)
                        < 0) {
            runUpdate(
                    reader -> {
                        ProducerEntry entry =
                                new StoredProducers(reader, partitionId, storedLog).findStartEntry(producerId);
                        target.addDeletedRecords(stored, entry.findDigest(stored.baseOffset()), maxTimestampMs);
                    },
                    this::continueSearch);
            return;
        }
        boolean expired = stored.getEndOffset() <= log.getLogStartOffset();
        boolean indexedInCache = stored.baseOffset() >= log.getCachedBatches().getBaseOffset(0);
        DecodingTask<ByteBuffer> read = prepareRead(stored);
        runUpdate(
                reader -> {
                    try {
                        StoredProducers producers = new StoredProducers(reader, partitionId, storedLog);
                        if (indexedInCache
                                || target.needsRecords(stored, producers.findMaxTimestampMs(stored.baseOffset()))) {
                            target.addRecords(stored, read.run(reader));
                        }
                    } catch (DamagedDataException e) {
                        if (!expired) {
                            throw e;
                        }
                        // No repair restores an expired batch, but one can fetch its digest.
                        BatchCopy salvaged =
                                SegmentSalvage.findProducerBatch(reader, partitionId, storedLog, producerId, stored);
                        if (salvaged != null
                                && (salvaged.evidence() != BatchCopy.Evidence.CORRECTED
                                        || BatchHeader.hasSameContent(salvaged.bytes(), batch))) {
                            target.addRecords(stored, salvaged.bytes());
                        } else if (canRepairEvidence) {
                            throw e;
                        } else {
                            target.addDeletedRecords(stored, null, maxTimestampMs);
                        }
                    }
                },
                this::continueSearch);
    }

    /** Copies a cached batch at once, because only the state thread can read the cache. */
    private DecodingTask<ByteBuffer> prepareRead(ProducerBatch stored) {
        ByteBuffer cached = log.readCached(cache.getView(), stored.baseOffset(), stored.getEndOffset(), 0);
        StoredLog storedLog = log.getStoredLog();
        return reader -> cached != null
                ? cached
                : reader.readBatches(partitionId, storedLog, stored.baseOffset(), stored.getEndOffset(), 1)
                        .slice();
    }

    private void runUpdate(MatcherUpdate update, Runnable onSuccess) {
        runTask(
                reader -> {
                    update.updateMatcher(reader);
                    return update;
                },
                _ -> onSuccess.run());
    }

    private boolean mayRepeatLostBatch() {
        // KafkaJS's retry of its first batch equals a new producer's batch, so those fail only soon after the loss.
        boolean mayBeRebuiltFirstBatch =
                lossRecent && !retryBehavior.ordered() && retryBehavior.timestampEvidence() == TimestampEvidence.NONE;
        // An unknown producer with a nonzero sequence has written before. In epoch 0 its retry can have new timestamps.
        boolean mayHaveNewTimestamps = matcher == null
                && BatchHeader.getProducerEpoch(batch, 0) == 0
                && (BatchHeader.getFirstSequence(batch, 0) != 0 || mayBeRebuiltFirstBatch);
        return producerLoss != null
                && (mayHaveNewTimestamps
                        || Objects.requireNonNull(minTimestampMs) <= producerLoss.lostProducersMaxMs());
    }

    private void completeSearch() {
        BatchMatcher source = matcher;
        if (source == null) {
            callback.accept(mayRepeatLostBatch() ? new BatchMatch.Conflict(false) : new BatchMatch.Absent(false));
            return;
        }
        if (mayRepeatLostBatch()) {
            source.addLostBatches(log.getStoredLog().start().offset());
        }
        if (unlistedMaxTimestampMs > Long.MIN_VALUE) {
            source.addUnlistedBatches(unlistedMaxTimestampMs);
        }
        Runnable completion = () -> runTask(_ -> source.computeMatch(), callback);
        ProducerBatch successor = source.findSuccessor();
        if (successor != null && successor.getEndOffset() > log.getLogStartOffset()) {
            DecodingTask<ByteBuffer> read = prepareRead(successor);
            runUpdate(reader -> source.addSuccessor(read.run(reader)), completion);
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
