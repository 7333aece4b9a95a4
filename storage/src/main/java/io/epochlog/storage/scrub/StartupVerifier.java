package io.epochlog.storage.scrub;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.segment.Segment;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules the {@link LogFileCheck}s of the logs that had files at start-up. Each gets a check of its newest files and of its
 * {@link VerificationMarker changed} segments and extents, and at most one full check: if one of those fails, if the directory is a {@link
 * CopyMarker copy}, or on request. Confined to the state thread.
 */
public final class StartupVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(StartupVerifier.class);
    private static final int MAX_NEWEST_FILE_CHECK_COUNT = 16;
    private static final int MAX_FULL_CHECK_COUNT = 2;
    private static final long ALL_CHECKS_TIMEOUT_MS = 500;
    private static final long POLL_INTERVAL_MS = 10;

    /**
     * A change of a segment's inode can also be a chown, on every broker. So after this time its check continues in the
     * background if the partition refuses writes without this replica.
     */
    private static final long CHANGED_SEGMENTS_TIMEOUT_MS = 1_000;

    private static final long REQUIRED_POLL_INTERVAL_MS = 250;

    private final StoreContext context;
    private final StoreJournal journal;
    private final Map<PartitionId, Progress> progressByPartition = new HashMap<>();
    private final CheckQueue newestFileChecks = new CheckQueue(MAX_NEWEST_FILE_CHECK_COUNT);
    private final CheckQueue changedSegmentChecks = new CheckQueue(MAX_FULL_CHECK_COUNT);
    private final CheckQueue fullChecks = new CheckQueue(MAX_FULL_CHECK_COUNT);

    private final ChangedExtentSearch extentSearch;
    private BooleanSupplier findingsSaved = () -> true;
    private boolean started;
    private boolean renewalScheduled;

    private static final class Progress {
        int pendingCheckCount;
        boolean fullCheckRequested;

        BooleanSupplier required = () -> false;

        @Nullable
        Runnable callback;

        void runCallback() {
            Runnable dueCallback = callback;
            callback = null;
            if (dueCallback != null) {
                dueCallback.run();
            }
        }
    }

    public StartupVerifier(StoreContext context, StoreJournal journal, VerificationMarker.VerifiedTimes verifiedTimes)
            throws IOException {
        this.context = context;
        this.journal = journal;
        extentSearch = new ChangedExtentSearch(context, journal.getState(), verifiedTimes.extentTimeMs());
        extentSearch.awaitResult(_ -> journal.getCheckpointer().enableCleanup());
        List<String> walNames = context.disk().listDirectory(DataDirectory.WAL);
        boolean copied = !CopyMarker.listCopiedMarkers(context.disk(), walNames).isEmpty();
        if (copied) {
            LOG.warn("The data directory is a copy; each replica is read in full before it joins its ISR");
        }
        for (LogState log : journal.getState().getLogs()) {
            // Without range repair, StoreLoader has checked the files, none of which is preallocated.
            if (journal.isRangeRepairEnabled() && log.getStoredLog().hasProducerState()) {
                Progress progress = new Progress();
                progressByPartition.put(log.getPartitionId(), progress);
                if (copied) {
                    requestFullCheck(log);
                } else {
                    newestFileChecks.addCheck(
                            log, progress, check -> check.checkNewestFiles(() -> requestFullCheck(log)));
                    newestFileChecks.addCheck(
                            log,
                            progress,
                            check -> check.findChangedSegments(
                                    verifiedTimes.segmentTimeMs(),
                                    segments -> requestSegmentCheck(log, progress, segments)));
                }
            }
        }
    }

    /** {@code condition} states whether all reported damage is in the {@link ScrubStateFile}. */
    public void setFindingsSavedCondition(BooleanSupplier condition) {
        findingsSaved = condition;
    }

    public void startDueChecks() {
        started = true;
        newestFileChecks.startDueChecks();
        changedSegmentChecks.startDueChecks();
        fullChecks.startDueChecks();
        if (!renewalScheduled) {
            renewalScheduled = true;
            renewMarkerAfterChecks();
        }
    }

    /** The markers stay until all checks are complete and their findings are durable, so that an earlier crash repeats them. */
    private void renewMarkerAfterChecks() {
        if (newestFileChecks.runningCount + changedSegmentChecks.runningCount + fullChecks.runningCount > 0
                || !findingsSaved.getAsBoolean()) {
            context.loop().scheduleMs(POLL_INTERVAL_MS, this::renewMarkerAfterChecks);
        } else {
            context.threads().getMaintenanceThread().execute(this::renewMarker);
        }
    }

    public void requestFullCheck(LogState log) {
        Progress progress = progressByPartition.get(log.getPartitionId());
        if (progress != null && !progress.fullCheckRequested) {
            progress.fullCheckRequested = true;
            fullChecks.addCheck(log, progress, LogFileCheck::checkAllFiles);
            fullChecks.startDueChecks();
        }
    }

    /** Returns whether no check of the log is pending, and otherwise starts the due ones. */
    public boolean pollVerification(LogState log) {
        Progress progress = progressByPartition.get(log.getPartitionId());
        if (progress == null || progress.pendingCheckCount == 0) {
            return true;
        }
        startDueChecks();
        return false;
    }

    /**
     * Runs {@code callback}, possibly inside the call, once no check of the log is pending. A later call replaces it.
     *
     * @param required whether the partition refuses writes without this replica
     */
    public void awaitChecks(LogState log, BooleanSupplier required, Runnable callback) {
        Progress progress = progressByPartition.get(log.getPartitionId());
        if (progress == null || progress.pendingCheckCount == 0) {
            callback.run();
        } else {
            progress.callback = callback;
            progress.required = required;
            startDueChecks();
        }
    }

    /**
     * Runs {@code callback}, possibly inside the call, once no log's check is running, or after a timeout. A restarted rebuild
     * thus continues its partly copied logs before it begins empty ones.
     */
    public void awaitAllChecks(Runnable callback) {
        if (progressByPartition.isEmpty()) {
            callback.run();
        } else {
            pollChecks(context.loop().getMonotonicMs() + ALL_CHECKS_TIMEOUT_MS, callback);
        }
    }

    private void pollChecks(long deadlineMs, Runnable callback) {
        context.loop().scheduleMs(POLL_INTERVAL_MS, () -> {
            if (newestFileChecks.runningCount + fullChecks.runningCount > 0
                    && context.loop().getMonotonicMs() < deadlineMs) {
                pollChecks(deadlineMs, callback);
            } else {
                callback.run();
            }
        });
    }

    private void renewMarker() {
        try {
            VerificationMarker.deleteMarkers(context.disk());
            CopyMarker.renewMarker(context.disk());
        } catch (IOException e) {
            LOG.warn("Cannot create the copy marker; the next start retries: {}", e.toString());
        }
    }

    private void requestSegmentCheck(LogState log, Progress progress, List<Segment> segments) {
        boolean checksExtents = extentSearch.mayFindChanges()
                && log.getStoredLog().segments().stream().anyMatch(Segment::hasExtents);
        if ((checksExtents || !segments.isEmpty()) && !progress.fullCheckRequested) {
            changedSegmentChecks.addCheck(
                    log,
                    progress,
                    check -> extentSearch.awaitResult(
                            extentIds -> check.checkChangedFiles(segments, extentIds, () -> requestFullCheck(log))));
            context.loop().scheduleMs(CHANGED_SEGMENTS_TIMEOUT_MS, () -> releaseIfRequired(progress));
        }
    }

    private void releaseIfRequired(Progress progress) {
        if (progress.pendingCheckCount == 0 || progress.fullCheckRequested) {
            return;
        }
        if (progress.pendingCheckCount == 1 && progress.required.getAsBoolean()) {
            progress.runCallback();
        }
        context.loop().scheduleMs(REQUIRED_POLL_INTERVAL_MS, () -> releaseIfRequired(progress));
    }

    private final class CheckQueue {
        private final int maxRunningCount;
        private final Deque<Runnable> waitingChecks = new ArrayDeque<>();
        private int runningCount;

        CheckQueue(int maxRunningCount) {
            this.maxRunningCount = maxRunningCount;
        }

        void addCheck(LogState log, Progress progress, Consumer<LogFileCheck> check) {
            progress.pendingCheckCount++;
            waitingChecks.add(() -> check.accept(new LogFileCheck(
                    context, journal, log, () -> context.loop().execute(() -> completeCheck(progress)))));
        }

        void startDueChecks() {
            while (started && runningCount < maxRunningCount && !waitingChecks.isEmpty()) {
                runningCount++;
                waitingChecks.removeFirst().run();
            }
        }

        private void completeCheck(Progress progress) {
            runningCount--;
            StartupVerifier.this.startDueChecks();
            if (--progress.pendingCheckCount == 0) {
                progress.runCallback();
            }
        }
    }
}
