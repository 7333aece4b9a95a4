package io.epochlog.storage.partition;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.executor.PendingRead;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.ProducerBatchSearch;
import io.epochlog.storage.log.TimestampSearch;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.GapEvidence;
import io.epochlog.storage.producer.RetryBehavior;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RecordFormatException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The reads of one {@link PartitionLog} that may need files, and therefore complete later. Confined to the state thread. */
final class BackgroundReads {
    private static final Logger LOG = LoggerFactory.getLogger(BackgroundReads.class);

    private final StoreContext context;
    private final StoreJournal journal;
    private final PartitionContext shared;
    private final LogState log;
    private final PartitionId partitionId;

    BackgroundReads(PartitionContext shared, LogState log) {
        this.shared = shared;
        context = shared.store();
        journal = shared.journal();
        this.log = log;
        partitionId = log.getPartitionId();
    }

    void readBatches(long offset, long endOffset, int maxBytes, ReadPriority priority, Consumer<ReadResult> callback) {
        ByteBuffer cached = log.readCached(journal.getCache().getView(), offset, endOffset, maxBytes);
        startRead(cached, offset, endOffset, maxBytes, priority, callback);
    }

    void readStoredBatches(
            long offset, long endOffset, int maxBytes, ReadPriority priority, Consumer<ReadResult> callback) {
        ByteBuffer cached = offset < log.getStoredLog().getEndOffset()
                ? null
                : log.readCached(journal.getCache().getView(), offset, endOffset, maxBytes);
        Consumer<ReadResult> completion = cached == null
                ? callback
                : result -> shared.walVerifier()
                        .verifyFrames(partitionId, failure -> callback.accept(failure == null ? result : failure));
        startRead(cached, offset, endOffset, maxBytes, priority, completion);
    }

    private void startRead(
            @Nullable ByteBuffer cached,
            long offset,
            long endOffset,
            int maxBytes,
            ReadPriority priority,
            Consumer<ReadResult> callback) {
        long generation = log.getGeneration();
        Consumer<ReadResult> completion = result -> callback.accept(validateResult(result, offset, generation));
        if (cached != null || log.isDeleted()) {
            ReadResult result = cached == null
                    ? ReadResult.Failure.DELETED
                    : new ReadResult.Batches(
                            cached, log.getCachedBatches().listAppendTimes(offset, BatchHeader.findEndOffset(cached)));
            context.loop().execute(() -> completion.accept(result));
            return;
        }
        if (shared.repairs().isMarked(log, offset)) {
            context.loop().execute(() -> completion.accept(ReadResult.Failure.DAMAGED));
            return;
        }
        if (PendingRead.isDiskStalled(context)) {
            context.loop().execute(() -> completion.accept(ReadResult.Failure.TRANSIENT));
            return;
        }
        PendingRead<ReadResult> read = new PendingRead<>(context, ReadResult.Failure.TRANSIENT, completion);
        context.metrics().segmentReads.increment();
        StoredLog storedLog = log.getStoredLog();
        context.readInBackground(
                partitionId,
                priority,
                reader -> reader.readStampedBatches(partitionId, storedLog, offset, endOffset, maxBytes),
                read::completeRead,
                damage -> {
                    if (generation == log.getGeneration()) {
                        journal.reportDamage(log, damage);
                    }
                    read.completeRead(ReadResult.Failure.DAMAGED);
                },
                () -> read.completeRead(ReadResult.Failure.TRANSIENT));
    }

    void findOffsetByTimestamp(
            long timestampMs, long maxValidTimestampMs, long minOffset, Consumer<TimestampLookup> callback) {
        TimestampLookup interrupted = new TimestampLookup.Interrupted();
        if (log.isDeleted() || PendingRead.isDiskStalled(context)) {
            context.loop().execute(() -> callback.accept(interrupted));
            return;
        }
        PendingRead<TimestampLookup> read = new PendingRead<>(context, interrupted, callback);
        TimestampSearch search =
                new TimestampSearch(log, journal.getCache().getView(), timestampMs, maxValidTimestampMs, minOffset);
        readFiles(
                reader -> {
                    try {
                        return search.findRecord(reader);
                    } catch (RecordFormatException e) {
                        LOG.warn("Cannot decode a batch of partition={}: {}", partitionId, e.toString());
                        return interrupted;
                    }
                },
                result -> read.completeRead(
                        result instanceof TimestampLookup.Found found && found.offset() < log.getLogStartOffset()
                                ? interrupted
                                : result),
                () -> read.completeRead(interrupted));
    }

    void matchBatch(
            ByteBuffer batch, RetryBehavior retryBehavior, GapEvidence gapEvidence, Consumer<BatchMatch> callback) {
        if (log.isDeleted()) {
            context.loop().execute(() -> callback.accept(new BatchMatch.Unreadable()));
        } else {
            new ProducerBatchSearch(
                            log,
                            journal.getCache(),
                            this::readFiles,
                            context.loop(),
                            shared.repairs().canRepairEvidence(),
                            retryBehavior,
                            gapEvidence,
                            batch,
                            callback)
                    .continueSearch();
        }
    }

    /** Replaces the result of a read that began in {@code generation} if its batches may have left the log since. */
    private ReadResult validateResult(ReadResult result, long offset, long generation) {
        if (log.isDeleted() || offset < log.getLogStartOffset()) {
            return ReadResult.Failure.DELETED;
        }
        return generation == log.getGeneration() ? result : ReadResult.Failure.TRUNCATED;
    }

    private <T> void readFiles(StoreContext.ReadTask<T> task, Consumer<? super T> onSuccess, Runnable onFailure) {
        if (log.isDeleted()) {
            context.loop().execute(onFailure);
            return;
        }
        context.readInBackground(
                partitionId,
                ReadPriority.CONSUMER,
                task,
                discardIfStale(onSuccess, onFailure),
                discardIfStale(
                        damage -> {
                            journal.reportDamage(log, damage);
                            onFailure.run();
                        },
                        onFailure),
                onFailure);
    }

    /** R1: returns a completion that runs {@code onStale} instead if the log is truncated or deleted meanwhile. */
    private <T> Consumer<T> discardIfStale(Consumer<? super T> onCurrent, Runnable onStale) {
        long generation = log.getGeneration();
        return result -> {
            if (generation == log.getGeneration() && !log.isDeleted()) {
                onCurrent.accept(result);
            } else {
                onStale.run();
            }
        };
    }
}
