package io.epochlog.storage.log;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.cache.CacheView;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.RetentionMark;
import io.epochlog.storage.common.Search;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.producer.DroppedTimestamps;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.reader.BatchDigestReader;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.reader.StoredProducers;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.snapshot.ProducerCursor;
import io.epochlog.storage.snapshot.ProducerMergeCursor;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.storage.snapshot.ProducerRunWriter;
import io.epochlog.storage.transaction.OpenTransactions;
import io.epochlog.storage.transaction.TransactionImage;
import io.epochlog.storage.transaction.TransactionTable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * R11: a log's state as of its log start. The constructor runs on the state thread, and {@link #createSnapshot} in a
 * task of {@code ProducerFiles}.
 */
public final class SnapshotCapture {
    private static final int MAX_COPIED_BYTES = 64 << 20;

    private final PartitionId partitionId;
    private final long logStartOffset;
    private final List<EpochEntry> history;
    private final StoredLog storedLog;
    private final CachedBatches cachedBatches;
    private final @Nullable TransactionImage transactions;
    private final List<ByteBuffer> unflushedBatches = new ArrayList<>();
    private boolean evidenceDamaged;

    public SnapshotCapture(LogState log) {
        this(log, log.getLogStartOffset());
    }

    /** Captures the state as of another replica's log start, from the start of the first segment to the high watermark. */
    public SnapshotCapture(LogState log, long logStartOffset) {
        partitionId = log.getPartitionId();
        this.logStartOffset = logStartOffset;
        history = log.getHistory().getEntries();
        storedLog = log.getStoredLog();
        cachedBatches = log.getCachedBatches().copyFrom(storedLog.getEndOffset());
        TransactionTable table = log.findTransactions();
        transactions = table == null ? null : table.copyImage();
    }

    /** Copies each producer's last deleted batches that only the cache holds, for their digests. Runs on the state thread. */
    public void copyUnflushedBatches(LogState log, CacheView view) {
        int endIndex = cachedBatches.findIndex(logStartOffset);
        long endBytes = cachedBatches.getCumulativeBytes(endIndex);
        int firstIndex = Search.countPrefix(
                endIndex, index -> endBytes - cachedBatches.getCumulativeBytes(index) > MAX_COPIED_BYTES);
        Map<Long, Integer> batchCountsByProducerId = new HashMap<>();
        for (int index = endIndex - 1; index >= firstIndex; index--) {
            long producerId = cachedBatches.getProducerId(index);
            if (producerId >= 0
                    && batchCountsByProducerId.merge(producerId, 1, Integer::sum) <= ProducerEntry.MAX_BATCH_COUNT) {
                ByteBuffer batch = log.readCached(
                        view,
                        cachedBatches.getBaseOffset(index),
                        cachedBatches.getBaseOffset(index + 1),
                        MAX_COPIED_BYTES);
                if (batch != null) {
                    unflushedBatches.add(batch);
                }
            }
        }
    }

    public LogSnapshot createSnapshot(SegmentReader reader, ProducerRunWriter writer)
            throws IOException, DamagedDataException {
        return createSnapshotFrom(reader, writer, storedLog);
    }

    /** Like {@link #createSnapshot}, with the stored producer state taken from {@code producerSource}. */
    public LogSnapshot createSnapshotFrom(SegmentReader reader, ProducerRunWriter writer, StoredLog producerSource)
            throws IOException, DamagedDataException {
        long offset = findBaseOffset(reader);
        Map<Long, ProducerEntry> overlay = new HashMap<>();
        int endIndex = cachedBatches.findIndex(offset);
        for (int index = 0; index < endIndex; index++) {
            if (cachedBatches.getProducerId(index) >= 0) {
                cachedBatches.addToEntry(
                        index, overlay.computeIfAbsent(cachedBatches.getProducerId(index), ProducerEntry::new));
            }
        }
        BatchDigestReader digests = new BatchDigestReader(reader, partitionId, producerSource, _ -> {});
        unflushedBatches.forEach(batch -> digests.addCachedDigests(overlay, batch));
        return buildSnapshot(
                reader,
                offset,
                openStoredProducers(reader, producerSource).exportState(offset, overlay.values(), writer));
    }

    /**
     * Derives the snapshot from one of a {@code later} offset of the same log. It lacks the producers' batches that those in
     * between have displaced, and which applying them displaces again.
     */
    public LogSnapshot rewindSnapshot(SegmentReader reader, ProducerRunWriter writer, LogSnapshot later)
            throws IOException, DamagedDataException {
        return rewindSnapshotTo(reader, writer, later, findBaseOffset(reader));
    }

    /** Keeps each producer's batches below {@code offset} that are among its last five, which are all that it can retry. */
    public LogSnapshot createSnapshotBelowStart(SegmentReader reader, ProducerRunWriter writer, long offset)
            throws IOException, DamagedDataException {
        return rewindSnapshotTo(reader, writer, createSnapshot(reader, writer), offset);
    }

    private LogSnapshot rewindSnapshotTo(SegmentReader reader, ProducerRunWriter writer, LogSnapshot later, long offset)
            throws IOException, DamagedDataException {
        ProducerCursor laterEntries = new ProducerMergeCursor(
                reader.getDisk(), partitionId, later.toProducerSnapshot().listRuns(), List.of());
        ProducerCursor entries = () -> {
            for (ProducerEntry entry = laterEntries.readEntry(); entry != null; entry = laterEntries.readEntry()) {
                entry.removeBatchesFrom(offset);
                if (!entry.isEmpty()) {
                    return entry;
                }
            }
            return null;
        };
        return buildSnapshot(reader, offset, writer.writeTransferableRun(entries, offset))
                .markEntriesOmitted();
    }

    /** See {@link io.epochlog.storage.api.SnapshotCopy#evidenceDamaged}. Call after the task has ended. */
    public boolean isEvidenceDamaged() {
        return evidenceDamaged;
    }

    private StoredProducers openStoredProducers(SegmentReader reader, StoredLog source) {
        return new StoredProducers(reader, partitionId, source).withEvidenceDamageListener(_ -> evidenceDamaged = true);
    }

    private long findBaseOffset(SegmentReader reader) throws DamagedDataException {
        return logStartOffset < storedLog.getEndOffset()
                ? BatchHeader.getBaseOffset(
                        reader.readBatches(partitionId, storedLog, logStartOffset, logStartOffset + 1, 0), 0)
                : cachedBatches.getBaseOffset(cachedBatches.findIndex(logStartOffset));
    }

    private LogSnapshot buildSnapshot(SegmentReader reader, long offset, ProducerRun producers) {
        StoredProducers stored = openStoredProducers(reader, storedLog);
        // The batches from offset on can be uncommitted, and their retries must stay above the bound.
        ToLongFunction<Segment> timestampBound = segment -> stored.findTimestampBound(
                segment.endOffset() > offset ? segment.truncateTo(new RetentionMark(offset, 0, 0)) : segment);
        return createEmptySnapshot(offset, timestampBound).withProducers(producers);
    }

    public LogSnapshot createSnapshotWithoutProducers(long offset) {
        return createEmptySnapshot(offset, Segment::maxTimestampMs);
    }

    private LogSnapshot createEmptySnapshot(long offset, ToLongFunction<Segment> timestampBound) {
        DroppedTimestamps timestamps = storedLog.computeTimestampsBelow(offset, timestampBound);
        for (int index = cachedBatches.findIndex(offset) - 1; index >= 0 && timestamps != null; index--) {
            timestamps = timestamps.addTimestamp(cachedBatches.getMaxTimestampMs(index));
        }
        return new LogSnapshot(
                offset,
                history.stream().filter(entry -> entry.startOffset() < offset).toList(),
                LogSnapshot.EMPTY.producerState(),
                null,
                timestamps,
                transactions == null ? null : OpenTransactions.selectAt(transactions, offset));
    }
}
