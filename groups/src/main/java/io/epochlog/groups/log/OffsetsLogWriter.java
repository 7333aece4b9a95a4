package io.epochlog.groups.log;

import io.epochlog.groups.api.GroupSettings;
import io.epochlog.groups.common.GroupMetrics;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.OffsetStore;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.PacedTask;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.jspecify.annotations.Nullable;

/**
 * Group commit and compaction of one offsets partition. Confined to the group thread.
 *
 * <p>At most one write is in flight, so the log never holds a write without all earlier ones. Compaction copies the live
 * records in steps that share writes with new records, and advances the log start to its first write once its last write
 * is committed. A crash at any point leaves only redundant copies.
 */
public final class OffsetsLogWriter {
    /** R15: a write exceeds this many batches by the records of at most one request. */
    private static final int MAX_PAYLOAD_BATCH_COUNT = 8;

    private final EventLoop loop;
    private final GroupSettings settings;
    private final GroupMetrics metrics;
    private final CoordinatorPartitionLog log;
    private final LiveRecords liveRecords;
    private final OffsetStore offsets;
    private final CoordinatorPartitionTables tables;
    private final OffsetsLogContext context;
    private final Set<LiveRecords.Entry> modifiedEntries = new LinkedHashSet<>();
    private final Deque<Runnable> deferredOperations = new ArrayDeque<>();
    private final PacedTask writeTask;
    private ByteArrayOutputStream nextPayload = new ByteArrayOutputStream();
    private List<Runnable> nextWriteActions = new ArrayList<>();
    private @Nullable List<Runnable> inFlightActions;
    private @Nullable Compaction compaction;
    private long logSizeBytes;
    private long compactedSizeBytes;
    private boolean writeRequested;
    private boolean closed;

    private static final class Compaction {
        private final Iterator<Runnable> remainingEntries;
        private final OffsetStore.Cursor remainingOffsets;
        private final long obsoleteSizeBytes;
        private long startOffset = Long.MAX_VALUE;
        private long copiedBytes;

        private Compaction(
                Iterator<Runnable> remainingEntries, OffsetStore.Cursor remainingOffsets, long obsoleteSizeBytes) {
            this.remainingOffsets = remainingOffsets;
            this.remainingEntries = remainingEntries;
            this.obsoleteSizeBytes = obsoleteSizeBytes;
        }
    }

    public OffsetsLogWriter(
            OffsetsLogContext context,
            CoordinatorPartitionLog log,
            LiveRecords liveRecords,
            OffsetStore offsets,
            CoordinatorPartitionTables tables,
            long logSizeBytes) {
        this.tables = tables;
        this.context = context;
        this.offsets = offsets;
        this.loop = context.getLoop();
        this.settings = context.getSettings();
        this.metrics = context.getMetrics();
        this.log = log;
        this.liveRecords = liveRecords;
        this.logSizeBytes = logSizeBytes;
        this.writeTask = new PacedTask(loop, 0, this::startWrite);
        tables.listTables().forEach(table -> table.setChangeListener(this::requestWrite));
    }

    /** Runs a request's {@code operation} after all earlier ones, once the next write has space. */
    public void submitOperation(Runnable operation) {
        deferredOperations.add(operation);
        runDeferredOperations();
    }

    /** Runs {@code operations}, which were submitted before, ahead of those that still wait. */
    public void resubmitOperations(List<Runnable> operations) {
        operations.reversed().forEach(deferredOperations::addFirst);
        runDeferredOperations();
    }

    /** Starts a write even if it has no records. */
    public void requestWrite() {
        writeRequested = true;
        writeTask.requestRun();
    }

    /**
     * Adds records to the next write, or none if one cannot be encoded. Records that one task of the loop adds are committed
     * atomically.
     */
    public void addRecords(List<CoordinatorRecord> records) {
        ByteArrayOutputStream encoded = new ByteArrayOutputStream();
        int[] sizes = records.stream()
                .mapToInt(record -> OffsetsLogFormat.encodeRecord(record, encoded))
                .toArray();
        for (int index = 0; index < sizes.length; index++) {
            liveRecords.applyRecord(records.get(index), sizes[index]);
        }
        nextPayload.writeBytes(encoded.toByteArray());
        writeTask.requestRun();
    }

    public void addOffsetChange(OffsetChange change) {
        encodeOffsets(change);
        offsets.applyChange(change);
        writeTask.requestRun();
    }

    /** Below feature version 4, the log holds only whole group records. */
    public void addMemberChange(ClassicMemberChange change) {
        liveRecords.applyMemberChange(change);
        if (context.getTopics().getFeatureVersion() >= FeatureVersion.V4) {
            change.encodeRecord(nextPayload);
            writeTask.requestRun();
        } else {
            rewriteEntry(Objects.requireNonNull(liveRecords.findClassicEntry(change.groupId())));
        }
    }

    /** Logs a live record that was modified in place, once per write however often it changes. */
    public void rewriteEntry(LiveRecords.Entry entry) {
        modifiedEntries.add(entry);
        writeTask.requestRun();
    }

    /** Runs {@code action} once every record added so far is committed, and never if the writer is closed before. */
    public void runAfterCommit(Runnable action) {
        if (closed) {
            return;
        }
        if (hasUnwrittenRecords()) {
            nextWriteActions.add(action);
        } else if (inFlightActions != null) {
            inFlightActions.add(action);
        } else {
            action.run();
        }
    }

    public void close() {
        closed = true;
    }

    private void runDeferredOperations() {
        while (!closed
                && !deferredOperations.isEmpty()
                && nextPayload.size() < (long) MAX_PAYLOAD_BATCH_COUNT * settings.maxBatchBytes()) {
            deferredOperations.remove().run();
        }
    }

    private boolean hasUnwrittenRecords() {
        return writeRequested || nextPayload.size() > 0 || !modifiedEntries.isEmpty();
    }

    private void encodeOffsets(OffsetChange change) {
        if (!change.offsets().isEmpty()) {
            OffsetRecords.encodeChange(
                    change, context.getTopics().getFeatureVersion(), loop.getWallClockMs(), nextPayload);
        }
    }

    private void encodeFields(byte[] key, byte @Nullable [] value) {
        OffsetsLogFormat.encodeFields(key, value, nextPayload);
    }

    private List<Runnable> listCopyTasks() {
        List<Runnable> tasks = new ArrayList<>();
        liveRecords.listEntries().forEach(entry -> tasks.add(() -> encodeIfLive(entry)));
        tables.listTables().forEach(table -> tasks.addAll(table.listCopyTasks(this::encodeFields)));
        return tasks;
    }

    private void encodeIfLive(LiveRecords.Entry entry) {
        if (!entry.isSuperseded()) {
            OffsetsLogFormat.encodeRecord(entry.getRecord(), nextPayload);
        }
    }

    /** The size of the last copy counts too, so that a low estimate cannot make compactions follow each other. */
    private boolean isCompactionDue() {
        long liveBytes = liveRecords.getSizeBytes()
                + tables.getHeapBytes()
                + OffsetRecords.estimateLogBytes(offsets, context.getTopics().getFeatureVersion());
        return logSizeBytes >= settings.compactionMinBytes() + 2 * Math.max(liveBytes, compactedSizeBytes);
    }

    private void startWrite() {
        if (closed || inFlightActions != null || (!hasUnwrittenRecords() && compaction == null)) {
            return;
        }
        modifiedEntries.forEach(this::encodeIfLive);
        modifiedEntries.clear();
        tables.listTables()
                .forEach(table -> table.writeChanges(context.getTopics().getFeatureVersion(), this::encodeFields));
        writeRequested = false;
        if (compaction == null && isCompactionDue()) {
            compaction = new Compaction(listCopyTasks().iterator(), offsets.createCursor(), logSizeBytes);
        }
        if (compaction != null) {
            copyLiveRecords(compaction);
        }
        List<ByteBuffer> batches = OffsetsLogFormat.encodeBatches(
                nextPayload.toByteArray(), settings.maxBatchBytes(), loop.getWallClockMs());
        batches.forEach(batch -> logSizeBytes += batch.remaining());
        List<Runnable> actions = nextWriteActions;
        inFlightActions = actions;
        nextWriteActions = new ArrayList<>();
        nextPayload = new ByteArrayOutputStream();
        log.appendBatches(batches, baseOffset -> finishWrite(baseOffset, actions));
        runDeferredOperations();
    }

    /**
     * Copies at least as many bytes as the write has new ones, so that compaction outpaces any load. A superseded entry is
     * skipped: its successor is in a write of this compaction.
     */
    private void copyLiveRecords(Compaction running) {
        int newBytes = nextPayload.size();
        long targetSizeBytes = Math.max(settings.maxBatchBytes() / 2, 2L * newBytes);
        while (running.remainingEntries.hasNext() && nextPayload.size() <= targetSizeBytes) {
            running.remainingEntries.next().run();
        }
        while (running.remainingOffsets.hasNextBlock() && nextPayload.size() <= targetSizeBytes) {
            encodeOffsets(running.remainingOffsets.readNextBlock());
        }
        running.copiedBytes += nextPayload.size() - newBytes;
    }

    private void finishWrite(long baseOffset, List<Runnable> actions) {
        if (closed) {
            return;
        }
        inFlightActions = null;
        actions.forEach(Runnable::run);
        if (compaction != null) {
            compaction.startOffset = Math.min(compaction.startOffset, baseOffset);
            if (!compaction.remainingEntries.hasNext() && !compaction.remainingOffsets.hasNextBlock()) {
                compactedSizeBytes = compaction.copiedBytes;
                // Deletion evidence: every live record now has a committed copy at or after this offset.
                log.advanceLogStart(compaction.startOffset);
                logSizeBytes -= compaction.obsoleteSizeBytes;
                compaction = null;
                metrics.compactions().increment();
            }
        }
        startWrite();
    }
}
