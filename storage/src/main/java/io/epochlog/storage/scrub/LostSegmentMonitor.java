package io.epochlog.storage.scrub;

import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.repair.RepairScheduler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/**
 * Finds logs whose files were deleted, and has them repaired. The scrub would take up to two weeks, during which the replica
 * counts as in sync. This submits a short check of a few logs at a time. Confined to the state thread.
 */
public final class LostSegmentMonitor {
    private static final int LOGS_PER_CHECK = 2;
    private static final Set<VerificationPriority> PRIORITIES = Set.of(VerificationPriority.LOST_FILES);

    private final StoreJournal journal;
    private final RepairScheduler repairs;
    private final VerificationQueue queue;
    private final Deque<LogState> remainingLogs = new ArrayDeque<>();
    private boolean allLogsDue;

    public LostSegmentMonitor(StoreJournal journal, RepairScheduler repairs, VerificationQueue queue) {
        this.journal = journal;
        this.repairs = repairs;
        this.queue = queue;
    }

    public void startCheck() {
        if (!queue.isIdle(PRIORITIES)) {
            return;
        }
        for (int count = 0; count < LOGS_PER_CHECK; count++) {
            if (remainingLogs.isEmpty()) {
                remainingLogs.addAll(journal.getState().getLogs());
            }
            if (!remainingLogs.isEmpty()) {
                submitCheck(remainingLogs.removeFirst());
            }
        }
    }

    private void submitCheck(LogState log) {
        if (log.hasStoredSegments()) {
            queue.submitCheck(log, VerificationPriority.LOST_FILES, this::findLosses, () -> {});
        }
    }

    private void findLosses(LogCheck check) {
        LogState log = check.log();
        long generation = log.getGeneration();
        if (!log.hasStoredSegments()) {
            check.completeCheck();
            return;
        }
        // An extent that no repair can restore must not mark the intact part of its segment again and again.
        boolean checksExtents = journal.isRangeRepairEnabled() && !repairs.hasDamage(log);
        check.inspectLog(
                inspector -> inspector.listLosses(checksExtents),
                losses -> {
                    if (generation == log.getGeneration()) {
                        reportLosses(log, losses);
                    }
                    check.completeCheck();
                },
                check::completeCheck);
    }

    private void reportLosses(LogState log, List<DamagedDataException> losses) {
        for (DamagedDataException loss : losses) {
            OffsetRange range = loss.getRange();
            if (range != null
                    && !allLogsDue
                    && !repairs.isMarked(log, range.startOffset())
                    && !journal.getState().isDamaged(log.getPartitionId())) {
                // Whatever deleted these files has probably deleted those of other logs too.
                allLogsDue = true;
                queue.awaitIdle(PRIORITIES, this::checkAllLogs);
            }
            journal.reportDamage(log, loss);
        }
    }

    private void checkAllLogs() {
        allLogsDue = false;
        List.copyOf(journal.getState().getLogs()).forEach(this::submitCheck);
    }
}
