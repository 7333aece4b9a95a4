package io.epochlog.storage.scrub;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.Metrics;
import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.common.ScrubSettings;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.SegmentInspector;
import io.epochlog.storage.repair.RepairScheduler;
import io.epochlog.storage.repair.ScrubState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R14: reads every segment and producer snapshot once per interval, so that damage is repaired before a second copy fails.
 * It submits one log at a time, and paces its reads. Confined to the state thread.
 */
public final class Scrubber {
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    /** A pass is paced to take this part of the interval, which leaves room for downtime and new data. */
    private static final double PACED_INTERVAL_SHARE = 0.9;

    /** A small store is read at this rate, which no client notices, instead of over two weeks. */
    private static final double MIN_BYTES_PER_MS = 1_000;

    private static final long POLL_INTERVAL_MS = 1_000;
    private static final long SAVE_INTERVAL_MS = 30_000;

    private final StoreContext context;
    private final StoreJournal journal;
    private final RepairScheduler repairs;
    private final VerificationQueue queue;
    private final ScrubSettings settings;
    private final ScrubStateFile file;
    private final Metrics.Counter scrubbedBytes;
    private final Metrics.Counter passes;
    private final Deque<PartitionId> remainingPartitionIds = new ArrayDeque<>();
    private ScrubState.@Nullable Cursor cursor;
    private long passStartMs;
    private long lastPassEndMs;
    private long passBytes;
    private long storeBytes;

    // On the monotonic clock.
    private long nextSaveMs;
    private double nextReadMs;

    /** Blocks to load the saved state. */
    public Scrubber(
            StoreContext context,
            StoreJournal journal,
            RepairScheduler repairs,
            VerificationQueue queue,
            ScrubSettings settings,
            Metrics metrics) {
        this.context = context;
        this.journal = journal;
        this.repairs = repairs;
        this.queue = queue;
        this.settings = settings;
        file = new ScrubStateFile(
                context,
                journal,
                () -> new ScrubState(passStartMs, lastPassEndMs, passBytes, cursor, repairs.listMarks()));
        scrubbedBytes =
                metrics.createCounter("storage_scrub_bytes_total", "Bytes of batches that the scrub has verified");
        passes = metrics.createCounter("storage_scrub_passes_total", "Completed scrub passes");
        lastPassEndMs = context.loop().getWallClockMs();
        passStartMs = lastPassEndMs - settings.intervalMs();
        ScrubState state = ScrubStateFile.loadState(context.disk());
        if (state != null) {
            restoreState(state);
        }
        metrics.registerGauge(
                "storage_scrub_progress_percent",
                "Progress of the running scrub pass, or 100 between passes",
                () -> cursor == null ? 100 : Math.min(99, 100 * passBytes / Math.max(1, storeBytes)));
        metrics.registerGauge(
                "storage_scrub_interval_seconds",
                "Configured time between scrub passes",
                () -> settings.intervalMs() / 1_000);
        metrics.registerGauge(
                "storage_scrub_last_pass_age_seconds",
                "Time since the last scrub pass ended, or since the first began",
                () -> Math.max(0, context.loop().getWallClockMs() - lastPassEndMs) / 1_000);
    }

    public void start() {
        context.loop().scheduleMs(POLL_INTERVAL_MS, this::runStep);
    }

    boolean isStateSaved() {
        return file.isSaved();
    }

    /** See {@link ScrubStateFile#awaitSave}. */
    void awaitSavedState(Runnable callback) {
        file.awaitSave(callback);
    }

    public void requestSave() {
        file.requestSave();
    }

    private void restoreState(ScrubState state) {
        passStartMs = state.passStartMs();
        lastPassEndMs = state.lastPassEndMs();
        passBytes = state.passBytes();
        ScrubState.Cursor savedCursor = state.cursor();
        cursor = savedCursor;
        if (savedCursor != null) {
            streamPartitionIds()
                    .filter(partitionId -> partitionId.compareTo(savedCursor.partitionId()) > 0)
                    .forEach(remainingPartitionIds::add);
        }
        storeBytes = sumLogSizes();
        state.damage().forEach(repairs::restoreMarks);
    }

    private void runStep() {
        ScrubState.Cursor current = cursor;
        if (current == null) {
            startPassIfDue();
            return;
        }
        saveStateIfDue();
        LogState log = journal.getState().findLog(current.partitionId());
        if (log == null) {
            selectNextLog();
            return;
        }
        queue.submitCheck(
                log,
                VerificationPriority.SCRUB,
                check -> {
                    PacedScan scan = new PacedScan(check, current.range().endOffset());
                    check.verifyRanges(List.of(current.range()), scan, () -> check.verifyProducerFiles(scan));
                },
                this::selectNextLog);
    }

    private void saveStateIfDue() {
        if (context.loop().getMonotonicMs() >= nextSaveMs) {
            nextSaveMs = context.loop().getMonotonicMs() + SAVE_INTERVAL_MS;
            storeBytes = sumLogSizes();
            file.requestSave();
        }
    }

    private void startPassIfDue() {
        long nowMs = context.loop().getWallClockMs();
        // A start far in the future is from a wrong clock, and must not suspend the scrub.
        if (!journal.isRangeRepairEnabled() || Math.abs(nowMs - passStartMs) < settings.intervalMs()) {
            context.loop().scheduleNanos(context.loop().computeAlignedDelayNanos(POLL_INTERVAL_MS), this::runStep);
            return;
        }
        passStartMs = nowMs;
        passBytes = 0;
        nextSaveMs = 0;
        streamPartitionIds().forEach(remainingPartitionIds::add);
        selectNextLog();
    }

    /** The end offset is fixed here, because a log can grow faster than the scrub reads. */
    private void selectNextLog() {
        PartitionId partitionId = remainingPartitionIds.poll();
        if (partitionId == null) {
            cursor = null;
            lastPassEndMs = context.loop().getWallClockMs();
            passes.increment();
            file.requestSave();
            LOG.debug("Completed a scrub pass: sizeBytes={}, durationMs={}", passBytes, lastPassEndMs - passStartMs);
        } else {
            LogState log = journal.getState().findLog(partitionId);
            cursor = new ScrubState.Cursor(
                    partitionId,
                    new OffsetRange(0, log == null ? 0 : log.getStoredLog().getEndOffset()));
        }
        scheduleAfterRead(0, this::runStep);
    }

    /** Schedules {@code nextStep} for when {@code readBytes} are paid for. The time that reads take counts toward it. */
    private void scheduleAfterRead(long readBytes, Runnable nextStep) {
        long nowMs = context.loop().getMonotonicMs();
        double bytesPerMs = Math.max(MIN_BYTES_PER_MS, storeBytes / (PACED_INTERVAL_SHARE * settings.intervalMs()));
        nextReadMs = Math.max(nextReadMs, (double) (nowMs - POLL_INTERVAL_MS)) + readBytes / bytesPerMs;
        context.loop().scheduleMs(Math.max(1, (long) nextReadMs - nowMs), nextStep);
    }

    private Stream<PartitionId> streamPartitionIds() {
        return journal.getState().getLogs().stream()
                .map(LogState::getPartitionId)
                .sorted();
    }

    private long sumLogSizes() {
        return journal.getState().getLogs().stream()
                .mapToLong(LogState::getSizeBytes)
                .sum();
    }

    /** Advances the cursor through one log, and delays each read. */
    private final class PacedScan implements LogCheck.RangeListener {
        private final LogCheck check;
        private final long endOffset;

        PacedScan(LogCheck check, long endOffset) {
            this.check = check;
            this.endOffset = endOffset;
        }

        @Override
        public void handleIntactChunks(SegmentInspector.IntactChunks chunks, Runnable continuation) {
            passBytes += chunks.sizeBytes();
            scrubbedBytes.add(chunks.sizeBytes());
            advanceCursor(chunks.endOffset(), chunks.sizeBytes(), continuation);
        }

        @Override
        public void handleDamage(DamagedDataException damage, Runnable continuation) {
            check.reportDamage(damage);
            advanceCursor(Objects.requireNonNull(damage.getRange()).endOffset(), 0, continuation);
        }

        @Override
        public void handleTransientFailure(Runnable continuation) {
            scheduleAfterRead(SegmentInspector.READ_BYTES, continuation);
        }

        private void advanceCursor(long offset, long readBytes, Runnable continuation) {
            cursor = new ScrubState.Cursor(check.log().getPartitionId(), new OffsetRange(offset, endOffset));
            scheduleAfterRead(readBytes, () -> {
                saveStateIfDue();
                continuation.run();
            });
        }
    }
}
