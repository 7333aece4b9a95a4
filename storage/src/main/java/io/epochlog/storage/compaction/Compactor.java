package io.epochlog.storage.compaction;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.Timer;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.checkpoint.DiskSpaceMonitor;
import io.epochlog.storage.checkpoint.FileIdAllocator;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.QuarantineSpace;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.repair.RepairScheduler;
import io.epochlog.storage.scrub.StartupVerifier;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the passes that are due, in turn and one at a time, which bounds their memory. Confined to the state thread. */
public final class Compactor {
    /** Bounds the work of one task while many logs wait. */
    private static final int MAX_LOGS_PER_REVIEW = 256;

    /** A pass that waits for a checkpoint keeps the description of its new segments. */
    private static final int MAX_UNCOMMITTED_PASSES = 1_024;

    private final StoreContext context;
    private final StoreJournal journal;
    private final FileIdAllocator fileIds;
    private final DiskSpaceMonitor diskSpace;
    private final QuarantineSpace quarantineSpace;
    private final RepairScheduler repairs;
    private final StartupVerifier verifier;
    private final Function<PartitionId, PartitionLog> logLookup;
    private final SequencedSet<LogState> waitingLogs = new LinkedHashSet<>();

    /** The logs whose pass is running, waits for a checkpoint, or has just failed. */
    private final Set<LogState> busyLogs = new HashSet<>();

    private int uncommittedPassCount;
    private boolean working;
    private @Nullable Timer timer;

    public Compactor(
            StoreContext context,
            StoreJournal journal,
            FileIdAllocator fileIds,
            DiskSpaceMonitor diskSpace,
            QuarantineSpace quarantineSpace,
            RepairScheduler repairs,
            StartupVerifier verifier,
            Function<PartitionId, PartitionLog> logLookup) {
        this.verifier = verifier;
        this.logLookup = logLookup;
        this.context = context;
        this.journal = journal;
        this.fileIds = fileIds;
        this.diskSpace = diskSpace;
        this.quarantineSpace = quarantineSpace;
        this.repairs = repairs;
    }

    /** Call at start-up, and after each change of the log's compaction state. */
    public void reviewLog(LogState log) {
        if (log.getCompaction().isPassDue() && !busyLogs.contains(log) && waitingLogs.add(log)) {
            scheduleReview(0);
        }
    }

    public int countPendingLogs() {
        return waitingLogs.size() + busyLogs.size();
    }

    private void scheduleReview(long delayMs) {
        if (timer != null) {
            timer.cancel();
        }
        timer = context.loop().scheduleMs(delayMs, this::startNextPass);
    }

    private void startNextPass() {
        for (int count = Math.min(waitingLogs.size(), MAX_LOGS_PER_REVIEW);
                count > 0 && !working && uncommittedPassCount < MAX_UNCOMMITTED_PASSES;
                count--) {
            LogState log = waitingLogs.removeFirst();
            if (!log.isDeleted() && log.getCompaction().isPassDue() && !tryStartPass(log)) {
                waitingLogs.add(log);
            }
        }
        if (!working && !waitingLogs.isEmpty()) {
            scheduleReview(context.settings().retryDelayMs());
        }
    }

    private boolean tryStartPass(LogState log) {
        PartitionLog partitionLog = logLookup.apply(log.getPartitionId());
        long point = log.getCompaction().point();
        if (diskSpace.isDiskFull()
                || !verifier.pollVerification(log)
                || partitionLog.getStableOffset() < point
                || repairs.hasDamageBelow(log, point)) {
            return false;
        }
        if (log.getStoredLog().getEndOffset() < point) {
            journal.getCheckpointer().requestCleanup();
            return false;
        }
        working = true;
        if (++uncommittedPassCount == MAX_UNCOMMITTED_PASSES) {
            journal.getCheckpointer().requestCheckpoint(() -> scheduleReview(0));
        }
        busyLogs.add(log);
        new CompactionPass(
                        context,
                        journal,
                        fileIds,
                        quarantineSpace,
                        log,
                        partitionLog.getTransactions(),
                        new CompactionPass.Listener() {
                            @Override
                            public void handleWorkEnd() {
                                working = false;
                                scheduleReview(0);
                            }

                            @Override
                            public void handlePassEnd(long delayMs) {
                                uncommittedPassCount--;
                                context.loop().scheduleMs(delayMs, () -> {
                                    busyLogs.remove(log);
                                    reviewLog(log);
                                });
                            }
                        })
                .start();
        return true;
    }
}
