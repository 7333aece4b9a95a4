package io.epochlog.kafka.fetch;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.MemoryAccount;
import io.epochlog.runtime.Prefetchable;
import io.epochlog.runtime.Timer;
import io.epochlog.storage.api.PartitionLog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the committed records of one connection's Fetch responses, up to a size but at least one batch. It starts at
 * the first partition that the previous response had no space for, so that none starves. Confined to the state thread.
 *
 * <p>A request waits for disk reads only until its deadline, and leaves them to the next. If a client's timeout ended the wait
 * instead, a long queue would serve only clients that are about to disconnect and join its end again.
 */
final class RecordSelector implements Prefetchable {
    /** The result of {@link #selectRecords} when it waits for disk reads. */
    static final int READING = -1;

    static final long NO_DEADLINE = Long.MAX_VALUE;

    /** How long completed reads keep their memory without a request. */
    private static final long IDLE_TIMEOUT_MS = 2_000;

    private final EventLoop loop;

    private final MemoryAccount diskReads;
    private final ReplayThrottle throttle;
    private final Runnable onWaitEnd;
    private @Nullable FetchCursor resumeCursor;
    private @Nullable FetchCursor previousResumeCursor;
    private @Nullable ColdReader coldReader;

    /** The deadline of the waiting request, or else the idle timeout. */
    private @Nullable Timer timer;

    private boolean waiting;

    /** Whether {@link #coldReader} was started for an earlier request. */
    private boolean readerInherited;

    RecordSelector(EventLoop loop, MemoryAccount diskReads, ReplayThrottle throttle, Runnable onWaitEnd) {
        this.loop = loop;
        this.diskReads = diskReads;
        this.throttle = throttle;
        this.onWaitEnd = onWaitEnd;
    }

    /**
     * Returns the size of the records that {@code cursors} now stand for, which must be written before the log changes.
     * After {@link #READING}, the caller repeats the call once {@code onWaitEnd} has run, which is by {@code deadlineMs}.
     */
    long selectRecords(List<FetchCursor> cursors, int maxBytes, long deadlineMs) {
        if (coldReader != null && coldReader.isCompleted() && !coldReader.deliverResults(cursors) && readerInherited) {
            releaseDiskReads();
        }
        boolean readsCompleted = coldReader != null && coldReader.isCompleted();
        boolean hasUncachedRecords = false;
        boolean remoteRecordsOmitted = false;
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
            if (log == null && !(cursor.isFiltered() && cursor.getRecordBytes() == 0 && cursor.isReadReady())) {
                if (cursor.getRecordBytes() == 0 && cursor.pollRemoteRecords()) {
                    // A read to the end of a block releases it for eviction, so none is made for a full response.
                    if (!remoteRecordsOmitted) {
                        cursor.selectRemoteRecords(freeBytes);
                    }
                    if (totalBytes > 0 && cursor.getRecordBytes() > freeBytes) {
                        remoteRecordsOmitted = true;
                        cursor.clearRecords();
                        firstOmitted = firstOmitted == null ? cursor : firstOmitted;
                    }
                    totalBytes += cursor.getRecordBytes();
                }
                continue;
            }
            int sizeBytes = cursor.measureCachedRecords(Math.min(cursor.getMaxBytes(), freeBytes));
            hasUncachedRecords |= sizeBytes < 0;
            if (sizeBytes < 0
                    && !readsCompleted
                    && freeBytes > maxBytes / 2
                    && (coldReader == null || loop.getMonotonicMs() < deadlineMs)) {
                awaitDiskReads(cursors, startIndex, freeBytes, deadlineMs);
                return READING;
            }
            if (log != null && sizeBytes > 0 && (totalBytes == 0 || sizeBytes <= freeBytes)) {
                cursor.selectCachedRecords(log, sizeBytes);
                totalBytes += cursor.getRecordBytes();
            } else if (firstOmitted == null) {
                firstOmitted = cursor;
            }
        }
        previousResumeCursor = resumeCursor;
        resumeCursor = firstOmitted;
        if (readsCompleted || !hasUncachedRecords) {
            releaseDiskReads();
        }
        readerInherited = coldReader != null;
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
            cancelTimer();
            waiting = false;
            readerInherited = false;
            coldReader.closeReader();
            coldReader = null;
        }
    }

    /** Cached records are selected again afterwards, because the cache can evict them meanwhile. */
    private void awaitDiskReads(List<FetchCursor> cursors, int startIndex, int freeBytes, long deadlineMs) {
        cursors.forEach(FetchCursor::clearRecords);
        waiting = true;
        if (deadlineMs != NO_DEADLINE) {
            timer = loop.scheduleMs(Math.max(0, deadlineMs - loop.getMonotonicMs()), this::endWait);
        }
        if (coldReader == null) {
            startDiskReads(cursors, startIndex, freeBytes);
        }
    }

    private void endWait() {
        cancelTimer();
        waiting = false;
        onWaitEnd.run();
    }

    private void handleReadCompletion() {
        if (waiting) {
            endWait();
        } else {
            timer = loop.scheduleMs(IDLE_TIMEOUT_MS, this::releaseDiskReads);
        }
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void startDiskReads(List<FetchCursor> cursors, int startIndex, int freeBytes) {
        List<FetchCursor> uncachedCursors = new ArrayList<>();
        for (int count = 0; count < cursors.size(); count++) {
            FetchCursor cursor = getWrapped(cursors, startIndex + count);
            if (cursor.isReadReady() && cursor.measureCachedRecords(1) < 0) {
                uncachedCursors.add(cursor);
            }
        }
        coldReader = new ColdReader(loop, diskReads, throttle, uncachedCursors, freeBytes, this::handleReadCompletion);
        coldReader.startReads();
    }

    private static FetchCursor getWrapped(List<FetchCursor> cursors, int index) {
        return cursors.get(index < cursors.size() ? index : index - cursors.size());
    }
}
