package io.epochlog.kafka.fetch;

import io.epochlog.runtime.MemoryAccount;
import io.epochlog.runtime.Prefetchable;
import io.epochlog.storage.api.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the committed records of one connection's Fetch responses, up to a size but at least one batch. It starts at
 * the first partition that the previous response had no space for, so that none starves. Confined to the state thread.
 */
final class RecordSelector implements Prefetchable {
    /** The result of {@link #selectRecords} when it has started disk reads. */
    static final int READING = -1;

    private final MemoryAccount diskReads;
    private final ReplayThrottle throttle;
    private final Runnable onReadCompletion;
    private @Nullable FetchCursor resumeCursor;
    private @Nullable FetchCursor previousResumeCursor;
    private @Nullable ColdReader coldReader;

    RecordSelector(MemoryAccount diskReads, ReplayThrottle throttle, Runnable onReadCompletion) {
        this.diskReads = diskReads;
        this.throttle = throttle;
        this.onReadCompletion = onReadCompletion;
    }

    /**
     * Returns the size of the records that {@code cursors} now stand for, which must be written before the log changes.
     * After {@link #READING}, the caller repeats the call once {@code onReadCompletion} has run.
     */
    long selectRecords(List<FetchCursor> cursors, int maxBytes) {
        long totalBytes = 0;
        int startIndex = resumeCursor == null ? 0 : Math.max(0, cursors.indexOf(resumeCursor));
        FetchCursor firstOmitted = null;
        for (int count = 0; count < cursors.size(); count++) {
            FetchCursor cursor = getWrapped(cursors, startIndex + count);
            int freeBytes = (int) Math.max(0, maxBytes - totalBytes);
            if (totalBytes > 0 && cursor.getRecordBytes() > freeBytes) {
                // Records from the disk must not displace those of an earlier cursor.
                cursor.clearRecords();
            }
            totalBytes += cursor.getRecordBytes();
            PartitionLog log = cursor.getRecordBytes() > 0 ? null : cursor.findReadableLog();
            if (log == null) {
                continue;
            }
            int sizeBytes = log.measureCached(
                    cursor.getOffset(), cursor.getEndOffset(log), Math.min(cursor.getMaxBytes(), freeBytes));
            if (sizeBytes < 0 && coldReader == null && freeBytes > maxBytes / 2) {
                startDiskReads(cursors, startIndex, freeBytes);
                return READING;
            }
            if (sizeBytes > 0 && (totalBytes == 0 || sizeBytes <= freeBytes)) {
                cursor.selectCachedRecords(log, sizeBytes);
                totalBytes += cursor.getRecordBytes();
            } else if (firstOmitted == null) {
                firstOmitted = cursor;
            }
        }
        previousResumeCursor = resumeCursor;
        resumeCursor = firstOmitted;
        releaseDiskReads();
        return totalBytes;
    }

    /** Undoes the selection that has just completed. */
    void discardSelection(List<FetchCursor> cursors) {
        cursors.forEach(FetchCursor::clearRecords);
        resumeCursor = previousResumeCursor;
    }

    @Override
    public int prefetchState() {
        return coldReader == null ? 0 : 1;
    }

    void releaseDiskReads() {
        if (coldReader != null) {
            coldReader.closeReader();
            coldReader = null;
        }
    }

    /** Cached records are selected again afterwards, because the cache can evict them meanwhile. */
    private void startDiskReads(List<FetchCursor> cursors, int startIndex, int freeBytes) {
        List<FetchCursor> uncachedCursors = new ArrayList<>();
        for (int count = 0; count < cursors.size(); count++) {
            FetchCursor cursor = getWrapped(cursors, startIndex + count);
            cursor.clearRecords();
            PartitionLog log = cursor.findReadableLog();
            if (log != null && log.measureCached(cursor.getOffset(), cursor.getEndOffset(log), 1) < 0) {
                uncachedCursors.add(cursor);
            }
        }
        coldReader = new ColdReader(diskReads, throttle, uncachedCursors, freeBytes, onReadCompletion);
        coldReader.startReads();
    }

    private static FetchCursor getWrapped(List<FetchCursor> cursors, int index) {
        return cursors.get(index < cursors.size() ? index : index - cursors.size());
    }
}
