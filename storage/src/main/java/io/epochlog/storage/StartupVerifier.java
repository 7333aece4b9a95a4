package io.epochlog.storage;

import java.util.function.BooleanSupplier;
import io.epochlog.metadata.PartitionId;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Schedules the {@link LogFileCheck}s of the logs that had files at start-up. Each gets a check of its newest and its
 * {@link VerificationMarker changed} files, and at most one full check: if that fails, if the directory is a {@link CopyMarker copy},
 * or on request. Confined to the state thread.
 */
final class StartupVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(StartupVerifier.class);
    private static final int MAX_NEWEST_FILE_CHECK_COUNT = 16;
    private static final int MAX_FULL_CHECK_COUNT = 2;
    private static final long ALL_CHECKS_TIMEOUT_MS = 500;
    private static final long POLL_INTERVAL_MS = 10;

    private final StoreContext context;
    private final StoreJournal journal;
    private final Map<PartitionId, Progress> progressByPartition = new HashMap<>();
    private final CheckQueue newestFileChecks = new CheckQueue(MAX_NEWEST_FILE_CHECK_COUNT, this::checkNewestFiles);
    private final CheckQueue fullChecks = new CheckQueue(MAX_FULL_CHECK_COUNT, this::checkAllFiles);

    private final boolean copied;
    private final long manifestTimeMs;
    private BooleanSupplier findingsSaved = () -> true;
    private boolean started;
    private boolean renewalScheduled;

    private static final class Progress {
        int pendingCheckCount;
        boolean fullCheckRequested;

        @Nullable
        Runnable callback;
    }

    StartupVerifier(StoreContext context, StoreJournal journal, long manifestTimeMs) throws IOException {
        this.manifestTimeMs = manifestTimeMs;
        this.context = context;
        this.journal = journal;
        copied = !CopyMarker.listCopiedMarkers(context.disk()).isEmpty();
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
                    newestFileChecks.addCheck(log, progress);
                }
            }
        }
    }

    /** {@code condition} states whether all reported damage is in the {@link ScrubStateFile}. */
    void setFindingsSavedCondition(BooleanSupplier condition) {
        findingsSaved = condition;
    }

    void startDueChecks() {
        started = true;
        newestFileChecks.startDueChecks();
        fullChecks.startDueChecks();
        if (!renewalScheduled) {
            renewalScheduled = true;
            renewMarkerAfterChecks();
        }
    }

    /** The markers stay until all checks are complete and their findings are durable, so that an earlier crash repeats them. */
    private void renewMarkerAfterChecks() {
        if (newestFileChecks.runningCount + fullChecks.runningCount > 0 || !findingsSaved.getAsBoolean()) {
            context.loop().scheduleMs(POLL_INTERVAL_MS, this::renewMarkerAfterChecks);
        } else {
            context.threads().getMaintenanceThread().execute(this::renewMarker);
        }
    }

    void requestFullCheck(LogState log) {
        Progress progress = progressByPartition.get(log.getPartitionId());
        if (progress != null && !progress.fullCheckRequested) {
            progress.fullCheckRequested = true;
            fullChecks.addCheck(log, progress);
            fullChecks.startDueChecks();
        }
    }

    /** Runs {@code callback}, possibly inside the call, once no check of the log is pending. A later call replaces it. */
    void awaitChecks(LogState log, Runnable callback) {
        Progress progress = progressByPartition.get(log.getPartitionId());
        if (progress == null || progress.pendingCheckCount == 0) {
            callback.run();
        } else {
            progress.callback = callback;
            startDueChecks();
        }
    }

    /**
     * Runs {@code callback}, possibly inside the call, once no log's check is running, or after a timeout. A restarted rebuild
     * thus continues its partly copied logs before it begins empty ones.
     */
    void awaitAllChecks(Runnable callback) {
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

    private void checkNewestFiles(LogState log, Runnable onComplete) {
        new LogFileCheck(context, journal, log, onComplete).checkNewestFiles(manifestTimeMs, () -> requestFullCheck(log));
    }

    private void checkAllFiles(LogState log, Runnable onComplete) {
        new LogFileCheck(context, journal, log, onComplete).checkAllFiles();
    }

    private final class CheckQueue {
        private final int maxRunningCount;
        private final BiConsumer<LogState, Runnable> check;
        private final Deque<Runnable> waitingChecks = new ArrayDeque<>();
        private int runningCount;

        CheckQueue(int maxRunningCount, BiConsumer<LogState, Runnable> check) {
            this.maxRunningCount = maxRunningCount;
            this.check = check;
        }

        void addCheck(LogState log, Progress progress) {
            progress.pendingCheckCount++;
            waitingChecks.add(() -> check.accept(log, () -> context.loop().execute(() -> completeCheck(progress))));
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
            Runnable callback = progress.callback;
            if (--progress.pendingCheckCount == 0 && callback != null) {
                progress.callback = null;
                callback.run();
            }
        }
    }
}
