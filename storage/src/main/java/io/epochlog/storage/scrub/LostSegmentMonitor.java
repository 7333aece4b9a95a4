package io.epochlog.storage.scrub;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.SegmentInspector;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.reader.StoredProducers;
import io.epochlog.storage.repair.RepairScheduler;
import io.epochlog.storage.segment.Segment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Finds logs whose files were deleted, and has them repaired. The scrub would take up to two weeks, during which the replica
 * counts as in sync. This reads one block of the first and of the last segment of a few logs at a time. Confined to the
 * state thread.
 */
public final class LostSegmentMonitor {
    private static final int LOGS_PER_CHECK = 2;

    private final StoreContext context;
    private final StoreJournal journal;
    private final RepairScheduler repairs;
    private final Deque<LogState> remainingLogs = new ArrayDeque<>();

    /** The logs that the running check has yet to visit. */
    private int pendingLogCount;

    public LostSegmentMonitor(StoreContext context, StoreJournal journal, RepairScheduler repairs) {
        this.context = context;
        this.journal = journal;
        this.repairs = repairs;
    }

    public void startCheck() {
        if (pendingLogCount == 0) {
            pendingLogCount = LOGS_PER_CHECK;
            checkNextLog();
        }
    }

    private void checkNextLog() {
        for (; pendingLogCount > 0; pendingLogCount--) {
            if (remainingLogs.isEmpty()) {
                remainingLogs.addAll(journal.getState().getLogs());
            }
            LogState log = remainingLogs.poll();
            if (log != null
                    && !log.isDeleted()
                    && !log.getStoredLog().segments().isEmpty()) {
                checkLog(log);
                return;
            }
        }
    }

    private void checkLog(LogState log) {
        long generation = log.getGeneration();
        StoredLog storedLog = log.getStoredLog();
        // An extent that no repair can restore must not mark the intact part of its segment again and again.
        boolean checksExtents = journal.isRangeRepairEnabled() && !repairs.hasDamage(log);
        context.readInBackground(
                log.getPartitionId(),
                ReadPriority.SCRUB,
                reader -> listLosses(reader, log.getPartitionId(), storedLog, checksExtents),
                losses -> {
                    if (generation == log.getGeneration()) {
                        reportLosses(log, losses);
                    }
                    completeLog();
                },
                _ -> completeLog(),
                this::completeLog);
    }

    private void completeLog() {
        pendingLogCount--;
        checkNextLog();
    }

    private void reportLosses(LogState log, List<DamagedDataException> losses) {
        for (DamagedDataException loss : losses) {
            OffsetRange range = loss.getRange();
            if (range != null
                    && !repairs.isMarked(log, range.startOffset())
                    && !journal.getState().isDamaged(log.getPartitionId())) {
                // Whatever deleted these files has probably deleted those of other logs too.
                pendingLogCount = journal.getState().getLogs().size();
            }
            journal.reportDamage(log, loss);
        }
    }

    private static List<DamagedDataException> listLosses(
            SegmentReader reader, PartitionId partitionId, StoredLog log, boolean checksExtents) {
        List<DamagedDataException> losses = new ArrayList<>();
        if (!isLost(reader, partitionId, log, log.segments().getFirst(), checksExtents)
                && !isLost(reader, partitionId, log, log.segments().getLast(), checksExtents)) {
            return losses;
        }
        for (Segment segment : log.segments()) {
            if (isLost(reader, partitionId, log, segment, checksExtents)) {
                losses.add(
                        new DamagedDataException("path=" + segment.getPath(partitionId) + " or an extent was deleted")
                                .locateIn(segment.getOffsetRange(), segment.baseOffset(), segment.endOffset()));
            }
        }
        try {
            StoredProducers producers = new StoredProducers(reader, partitionId, log);
            producers.verifySnapshot(log.startProducers());
            producers.verifySnapshot(log.recentProducers());
        } catch (DamagedDataException e) {
            losses.add(e);
        }
        return losses;
    }

    /** A flush creates a deleted segment again, with a hole where its earlier chunks were. */
    private static boolean isLost(
            SegmentReader reader, PartitionId partitionId, StoredLog log, Segment segment, boolean checksExtents) {
        SegmentInspector inspector = new SegmentInspector(reader, partitionId, segment, log.batchEpochs());
        if (checksExtents && !inspector.hasOuterExtents()) {
            return true;
        }
        try {
            ByteBuffer block = reader.getChunkReader().readRange(segment.getPath(partitionId), 0, Disk.BLOCK_SIZE);
            if (block.limit() == Disk.BLOCK_SIZE && block.getLong(0) != 0) {
                return false;
            }
        } catch (DamagedDataException _) {
            // The read below decides.
        }
        // After a repair the segment can be an intact slice of a file whose start is damaged.
        try {
            inspector.verifyChunks(segment.baseOffset());
            return false;
        } catch (DamagedDataException _) {
            return true;
        }
    }
}
