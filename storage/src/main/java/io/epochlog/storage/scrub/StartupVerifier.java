package io.epochlog.storage.scrub;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.segment.Segment;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits the checks of the logs that had files at start-up. Each gets a check of its newest files and of its
 * {@link VerificationMarker changed} segments and extents, and at most one full check: if one of those fails, if the directory is a {@link
 * CopyMarker copy}, or on request. Confined to the state thread.
 */
public final class StartupVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(StartupVerifier.class);

    private static final long ALL_CHECKS_TIMEOUT_MS = 500;

    /** Lets the other replicas of one metadata change request their checks. */
    private static final long ALL_CHECKS_DELAY_MS = 10;

    /**
     * A change of a segment's inode can also be a chown, on every broker. So after this time its check continues in the
     * background if the partition refuses writes without this replica.
     */
    private static final long CHANGED_SEGMENTS_TIMEOUT_MS = 1_000;

    private static final long REQUIRED_POLL_INTERVAL_MS = 250;

    private final StoreContext context;
    private final StoreJournal journal;
    private final Map<PartitionId, Progress> progressByPartition = new HashMap<>();
    private final VerificationQueue queue;
    private final ChangedExtentSearch extentSearch;
    private @Nullable Scrubber scrubber;
    private boolean started;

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

    public StartupVerifier(
            StoreContext context,
            StoreJournal journal,
            VerificationQueue queue,
            VerificationMarker.VerifiedTimes verifiedTimes)
            throws IOException {
        this.context = context;
        this.journal = journal;
        this.queue = queue;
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
                    submitCheck(log, progress, VerificationPriority.STARTUP, this::checkNewestFiles);
                    submitCheck(
                            log,
                            progress,
                            VerificationPriority.STARTUP,
                            check -> findChangedSegments(check, progress, verifiedTimes.segmentTimeMs()));
                }
            }
        }
    }

    /** The markers stay until {@code scrubber} has saved all reported damage. */
    public void setScrubber(Scrubber scrubber) {
        this.scrubber = scrubber;
    }

    public void startDueChecks() {
        if (!started) {
            started = true;
            queue.enableBlockingChecks();
            renewMarkerAfterChecks();
        }
    }

    /**
     * Checks that each segment has its whole file and its extents, one log at a time. The scrub would take up to two weeks to notice
     * a directory that was restored or copied incompletely.
     */
    public void scheduleMissingFileChecks() {
        List<LogState> logs = List.copyOf(journal.getState().getLogs());
        context.loop()
                .scheduleMs(
                        context.settings().checkpointDelayMs(),
                        () -> logs.forEach(log -> queue.submitCheck(
                                log, VerificationPriority.MISSING_FILES, this::findMissingFiles, () -> {})));
    }

    public void requestFullCheck(LogState log) {
        Progress progress = progressByPartition.get(log.getPartitionId());
        if (progress != null && !progress.fullCheckRequested) {
            progress.fullCheckRequested = true;
            submitCheck(log, progress, VerificationPriority.FULL_CHECK, check -> new FullCheck(check).verifyFiles());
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
            return;
        }
        Progress waiter = new Progress();
        waiter.callback = callback;
        context.loop().scheduleMs(ALL_CHECKS_TIMEOUT_MS, waiter::runCallback);
        context.loop()
                .scheduleMs(
                        ALL_CHECKS_DELAY_MS,
                        () -> queue.awaitIdle(
                                Set.of(VerificationPriority.STARTUP, VerificationPriority.FULL_CHECK),
                                waiter::runCallback));
    }

    private void submitCheck(
            LogState log, Progress progress, VerificationPriority priority, Consumer<LogCheck> firstStep) {
        progress.pendingCheckCount++;
        queue.submitCheck(log, priority, firstStep, () -> {
            if (--progress.pendingCheckCount == 0) {
                progress.runCallback();
            }
        });
    }

    private void checkNewestFiles(LogCheck check) {
        check.inspectLog(LogInspector::verifyNewestFiles, _ -> check.completeCheck(), () -> escalateCheck(check));
    }

    /** Leaves the damage to a full check, which reports it. */
    private void escalateCheck(LogCheck check) {
        requestFullCheck(check.log());
        check.completeCheck();
    }

    private void findChangedSegments(LogCheck check, Progress progress, long manifestTimeMs) {
        List<Segment> allSegments = check.log().getStoredLog().segments();
        Consumer<List<Segment>> completion = segments -> {
            requestSegmentCheck(check.log(), progress, segments);
            check.completeCheck();
        };
        check.inspectLog(
                inspector -> inspector.listChangedSegments(manifestTimeMs),
                completion,
                () -> completion.accept(allSegments));
    }

    private void checkChangedFiles(LogCheck check, List<Segment> segments, NavigableSet<Long> extentIds) {
        if (check.log().isDeleted() || (segments.isEmpty() && extentIds.isEmpty())) {
            check.completeCheck();
            return;
        }
        check.inspectLog(
                inspector -> inspector.listChangedRanges(segments, extentIds),
                ranges -> check.verifyRanges(ranges, (_, _) -> escalateCheck(check), check::completeCheck),
                () -> escalateCheck(check));
    }

    private void findMissingFiles(LogCheck check) {
        LogState log = check.log();
        long generation = log.getGeneration();
        if (!log.hasStoredSegments()) {
            check.completeCheck();
            return;
        }
        check.inspectLog(
                LogInspector::listIncompleteSegments,
                findings -> {
                    for (LogInspector.IncompleteSegment finding : findings) {
                        Segment segment = finding.segment();
                        if (!finding.missing()) {
                            requestFullCheck(log);
                        } else if (generation == log.getGeneration()) {
                            check.reportDamage(new DamagedDataException(
                                            "path=" + segment.getPath(log.getPartitionId()) + " is missing")
                                    .locateIn(segment.getOffsetRange(), 0, Long.MAX_VALUE));
                        }
                    }
                    check.completeCheck();
                },
                check::completeCheck);
    }

    /** The markers stay until all checks are complete and their findings are durable, so that an earlier crash repeats them. */
    private void renewMarkerAfterChecks() {
        queue.awaitIdle(
                Set.of(
                        VerificationPriority.STARTUP,
                        VerificationPriority.CHANGED_FILES,
                        VerificationPriority.FULL_CHECK),
                () -> {
                    if (scrubber == null || scrubber.isStateSaved()) {
                        context.threads().getMaintenanceThread().execute(this::renewMarker);
                    } else {
                        scrubber.awaitSavedState(this::renewMarkerAfterChecks);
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
            submitCheck(
                    log,
                    progress,
                    VerificationPriority.CHANGED_FILES,
                    check -> extentSearch.awaitResult(extentIds -> checkChangedFiles(check, segments, extentIds)));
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
}
