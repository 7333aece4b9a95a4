package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * R11: a log's state as of its log start. The constructor runs on the state thread, and {@link #createSnapshot} on a
 * reader thread.
 */
final class SnapshotCapture {
    private final PartitionId partitionId;
    private final long logStartOffset;
    private final List<EpochEntry> history;
    private final StoredLog storedLog;
    private final CachedBatches cachedBatches;

    SnapshotCapture(LogState log) {
        this(log, log.getLogStartOffset());
    }

    /** Captures the state as of another replica's log start, from the start of the first segment to the high watermark. */
    SnapshotCapture(LogState log, long logStartOffset) {
        partitionId = log.getPartitionId();
        this.logStartOffset = logStartOffset;
        history = List.copyOf(log.getHistory().getEntries());
        storedLog = log.getStoredLog();
        cachedBatches = log.getCachedBatches().copyFrom(storedLog.getEndOffset());
    }

    LogSnapshot createSnapshot(SegmentReader reader) throws DamagedDataException {
        return createSnapshotFrom(reader, storedLog);
    }

    /** Like {@link #createSnapshot}, with the stored producer state taken from {@code producerSource}. */
    LogSnapshot createSnapshotFrom(SegmentReader reader, StoredLog producerSource) throws DamagedDataException {
        long offset;
        Map<Long, ProducerEntry> overlay = new HashMap<>();
        if (logStartOffset < storedLog.getEndOffset()) {
            offset = BatchHeader.getBaseOffset(
                    reader.readBatches(partitionId, storedLog, logStartOffset, logStartOffset + 1, 0), 0);
        } else {
            int endIndex = cachedBatches.findIndex(logStartOffset);
            offset = cachedBatches.getBaseOffset(endIndex);
            for (int index = 0; index < endIndex; index++) {
                if (cachedBatches.getProducerId(index) >= 0) {
                    cachedBatches.addToEntry(
                            index, overlay.computeIfAbsent(cachedBatches.getProducerId(index), ProducerEntry::new));
                }
            }
        }
        return new LogSnapshot(
                offset,
                history.stream().filter(entry -> entry.startOffset() < offset).toList(),
                new StoredProducers(reader, partitionId, producerSource).encodeState(offset, overlay.values()));
    }
}
