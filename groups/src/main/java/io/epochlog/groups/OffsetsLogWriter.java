package io.epochlog.groups;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.PacedTask;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.jspecify.annotations.Nullable;

/**
 * Group commit and compaction of one offsets partition. Confined to the group thread.
 *
 * <p>At most one write is in flight, so the log never holds a write without all earlier ones. Compaction copies the live
 * records in steps that share writes with new records, and advances the log start to its first write once its last write
 * is committed. A crash at any point leaves only redundant copies.
 */
final class OffsetsLogWriter {
    private final EventLoop loop;
    private final GroupSettings settings;
    private final GroupMetrics metrics;
    private final ShardLog log;
    private final LiveRecords liveRecords;
    private final PacedTask writeTask;
    private ByteArrayOutputStream nextPayload = new ByteArrayOutputStream();
    private List<Runnable> nextWriteActions = new ArrayList<>();
    private @Nullable List<Runnable> inFlightActions;
    private @Nullable Compaction compaction;
    private long logSizeBytes;
    private boolean closed;

    private static final class Compaction {
        private final Iterator<LiveRecords.Entry> remainingEntries;
        private final long obsoleteSizeBytes;
        private long startOffset = Long.MAX_VALUE;

        private Compaction(Iterator<LiveRecords.Entry> remainingEntries, long obsoleteSizeBytes) {
            this.remainingEntries = remainingEntries;
            this.obsoleteSizeBytes = obsoleteSizeBytes;
        }
    }

    OffsetsLogWriter(GroupThread thread, ShardLog log, LiveRecords liveRecords, long logSizeBytes) {
        this.loop = thread.getLoop();
        this.settings = thread.getSettings();
        this.metrics = thread.getMetrics();
        this.log = log;
        this.liveRecords = liveRecords;
        this.logSizeBytes = logSizeBytes;
        this.writeTask = new PacedTask(loop, 0, this::startWrite);
    }

    /** Adds a record to the next write. Records that one task of the loop adds are committed atomically. */
    void addRecord(CoordinatorRecord record) {
        liveRecords.applyRecord(record, OffsetsLogFormat.encodeRecord(record, nextPayload));
        writeTask.requestRun();
    }

    /** Runs {@code action} once every record added so far is committed, and never if the writer is closed before. */
    void runAfterCommit(Runnable action) {
        if (closed) {
            return;
        }
        if (nextPayload.size() > 0) {
            nextWriteActions.add(action);
        } else if (inFlightActions != null) {
            inFlightActions.add(action);
        } else {
            action.run();
        }
    }

    void close() {
        closed = true;
    }

    private void startWrite() {
        if (closed || inFlightActions != null || (nextPayload.size() == 0 && compaction == null)) {
            return;
        }
        if (compaction == null && logSizeBytes >= settings.compactionMinBytes() + 2 * liveRecords.getSizeBytes()) {
            compaction = new Compaction(liveRecords.listEntries().iterator(), logSizeBytes);
        }
        if (compaction != null) {
            copyLiveRecords(compaction.remainingEntries);
        }
        List<ByteBuffer> batches = OffsetsLogFormat.encodeBatches(
                nextPayload.toByteArray(), settings.maxBatchBytes(), loop.getWallClockMs());
        batches.forEach(batch -> logSizeBytes += batch.remaining());
        List<Runnable> actions = nextWriteActions;
        inFlightActions = actions;
        nextWriteActions = new ArrayList<>();
        nextPayload = new ByteArrayOutputStream();
        log.appendBatches(batches, baseOffset -> finishWrite(baseOffset, actions));
    }

    /**
     * Copies at least as many bytes as the write has new ones, so that compaction outpaces any load. A superseded entry is
     * skipped: its successor is in a write of this compaction.
     */
    private void copyLiveRecords(Iterator<LiveRecords.Entry> entries) {
        long targetSizeBytes = Math.max(settings.maxBatchBytes() / 2, 2L * nextPayload.size());
        while (entries.hasNext() && nextPayload.size() <= targetSizeBytes) {
            LiveRecords.Entry entry = entries.next();
            if (!entry.isSuperseded()) {
                OffsetsLogFormat.encodeRecord(entry.getRecord(), nextPayload);
            }
        }
    }

    private void finishWrite(long baseOffset, List<Runnable> actions) {
        if (closed) {
            return;
        }
        inFlightActions = null;
        actions.forEach(Runnable::run);
        if (compaction != null) {
            compaction.startOffset = Math.min(compaction.startOffset, baseOffset);
            if (!compaction.remainingEntries.hasNext()) {
                log.advanceLogStart(compaction.startOffset);
                logSizeBytes -= compaction.obsoleteSizeBytes;
                compaction = null;
                metrics.compactions().increment();
            }
        }
        startWrite();
    }
}
