package io.epochlog.storage.checkpoint;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Timer;
import io.epochlog.storage.cache.TailCache;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.WalFile;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.StoreLoader;
import io.epochlog.storage.log.StoreState;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.manifest.CheckpointWriter;
import io.epochlog.storage.manifest.ManifestWriter;
import io.epochlog.storage.wal.WalWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link CheckpointJob} at a time on the writer threads, and then releases the
 * cache blocks, WAL files and log files that it made obsolete. Confined to the state thread.
 */
public final class Checkpointer {

    private final StoreContext context;
    private final StoreState state;
    private final TailCache cache;
    private final WalWriter wal;
    private final CheckpointSchedule schedule;
    private final CheckpointWriter writer;
    private final FileCleanup cleanup;
    private final QueueDepthLimiter depthLimiter;
    private final Consumer<LogState> checkpointListener;
    private final BiConsumer<LogState, DamagedDataException> damageHandler;
    private final Set<LogState> logsInCache = new LinkedHashSet<>();
    private Checkpoint checkpoint;
    private final List<Runnable> nextCallbacks = new ArrayList<>();

    private long startedCount;
    private boolean running;
    private boolean cleanupDue;
    private @Nullable Timer cleanupTimer;
    private @Nullable CheckpointPacer pacer;

    /** {@code checkpointListener} gets each log that a checkpoint has changed. */
    public Checkpointer(
            StoreContext context,
            StoreLoader loader,
            WalWriter wal,
            BiConsumer<LogState, DamagedDataException> damageHandler,
            FileIdAllocator fileIds,
            Consumer<LogState> checkpointListener)
            throws IOException {
        this.checkpointListener = checkpointListener;
        this.context = context;
        this.wal = wal;
        this.damageHandler = damageHandler;
        state = loader.getState();
        cache = loader.getCache();
        checkpoint = loader.getCheckpoint();
        schedule = new CheckpointSchedule(context, loader, wal);
        writer = loader.createCheckpointWriter();
        cleanup = new FileCleanup(context, fileIds::isAllocatedByThisProcess);
        depthLimiter = new QueueDepthLimiter(
                wal.getProgress()::isSlow,
                context.loop()::getMonotonicNanos,
                context.metrics().limitedCheckpointBatches);
        Checkpoint loaded = checkpoint;
        context.threads().getMaintenanceThread().execute(() -> cleanup.resumeCleanup(loaded));
    }

    /** Call once the {@link ChangedExtentSearch} is complete, which would take freed blocks for a restore. */
    public void enableCleanup() {
        context.threads().getMaintenanceThread().execute(cleanup::enableSteps);
    }

    /** Returns the files of the last checkpoint, or none while the next is running, which can replace them. */
    public List<String> listSettledPaths() {
        if (running) {
            return List.of();
        }
        return checkpoint.featureVersion() == FeatureVersion.V1
                ? List.of(DataDirectory.CHECKPOINT)
                : ManifestWriter.PATHS;
    }

    long getStartedCount() {
        return startedCount;
    }

    public CheckpointSchedule getSchedule() {
        return schedule;
    }

    /** See {@link CheckpointSchedule#isBehind}. */
    public boolean isBehind(CheckpointSchedule.Allowance allowance) {
        return schedule.isBehind(allowance, getCompletedFraction());
    }

    /** Returns the completed part of the running checkpoint, or 1 if there is none. */
    public double getCompletedFraction() {
        return pacer != null ? pacer.getCompletedFraction() : running ? 0 : 1;
    }

    /** Requests a checkpoint soon, whatever the WAL's length, because it can free files. */
    public void requestCleanup() {
        if (cleanupTimer == null && !cleanupDue) {
            cleanupTimer = context.loop().scheduleMs(context.settings().checkpointDelayMs(), () -> {
                cleanupTimer = null;
                cleanupDue = true;
                startCheckpointIfDue();
            });
        }
    }

    /** Starts a checkpoint once the next WAL frame is durable, so that the directory soon has the new version's format. */
    public void requestMigration() {
        cleanupDue = true;
    }

    /** Runs {@code callback} after the next checkpoint that starts, without requesting one. */
    void awaitCheckpoint(Runnable callback) {
        nextCallbacks.add(callback);
    }

    /** Starts a checkpoint as soon as none is running, and runs {@code onComplete} after it. */
    public void requestCheckpoint(Runnable onComplete) {
        nextCallbacks.add(onComplete);
        cleanupDue = true;
        startCheckpointIfDue();
    }

    /** Runs {@code callback} once a checkpoint of all changes so far is durable, and the files that it does not need are deleted. */
    public void awaitCleanup(Runnable callback) {
        nextCallbacks.add(() -> context.threads()
                .executeAfterReads(() -> cleanup.awaitIdle(() -> context.loop().execute(callback))));
        requestCleanup();
    }

    /** Under a backlog a frame spans up to half a WAL file, so its sync is too late for a checkpoint at a file's end. */
    void handleAppend() {
        if (!checkpoint.newExtents().isEmpty() && schedule.pollFileEndPassed()) {
            context.loop().execute(this::startCheckpointIfDue);
        }
    }

    /** Starts a checkpoint, or the next part of the running one, if it is due. */
    public void startCheckpointIfDue() {
        if (running) {
            schedule.recordProgress(getCompletedFraction());
        }
        if (pacer != null) {
            pacer.startDueSlices();
        }
        if (running
                || !(cleanupDue
                        || schedule.isCheckpointDue(
                                state.getDirtyLogCount(),
                                !checkpoint.newExtents().isEmpty()))) {
            return;
        }
        running = true;
        startedCount++;
        cleanupDue = false;
        if (cleanupTimer != null) {
            cleanupTimer.cancel();
            cleanupTimer = null;
        }
        long startNanos = context.loop().getMonotonicNanos();
        CheckpointJob job = new CheckpointJob(context, checkpoint, state, cache.getView());
        DoubleSupplier dueFraction =
                schedule.beginCheckpoint(job.getCapturedLogs().size());
        EventLoop writerThread = context.threads().getWriters().getFirst().thread();
        List<Runnable> callbacks = List.copyOf(nextCallbacks);
        nextCallbacks.clear();
        wal.markBoundary(walCursor -> {
            List<WalFile> walFiles = wal.listFiles();
            Runnable commit = () ->
                    context.writeWithRetry(writerThread, () -> job.commitCheckpoint(writer, walCursor), result -> {
                        completeCheckpoint(job, result, startNanos);
                        callbacks.forEach(Runnable::run);
                    });
            context.writeWithRetry(writerThread, () -> job.planAdoption(walFiles, walCursor), _ -> {
                pacer = new CheckpointPacer(context, job, depthLimiter, dueFraction, commit);
                pacer.startDueSlices();
            });
        });
    }

    private void completeCheckpoint(CheckpointJob job, CheckpointJob.Result result, long startNanos) {
        checkpoint = result.checkpoint();
        pacer = null;
        schedule.completeCheckpoint();
        for (CheckpointJob.CapturedLog captured : job.getCapturedLogs()) {
            LogState log = captured.getLog();
            DamagedDataException damage = captured.getResult().damage();
            boolean unchanged = log.completeCheckpoint(captured.getResult().image());
            captured.evictReplacedBatches();
            if (damage != null && unchanged) {
                damageHandler.accept(log, damage);
            }
            logsInCache.add(log);
            checkpointListener.accept(log);
        }
        cache.setCheckpointedAddress(checkpoint.walCursor().address());
        wal.releaseFiles(checkpoint);
        logsInCache.removeIf(log -> {
            log.getCachedBatches().removeEvicted(schedule.getIndexStartAddress());
            log.getCachedBatches().releaseUnusedCapacity();
            log.pruneTransactions();
            return log.isDeleted() || log.getCachedBatches().getCount() == 0;
        });
        boolean idle = schedule.getUncheckpointedBytes() == 0;
        context.threads()
                .getMaintenanceThread()
                .execute(() -> context.activeFiles().completeCheckpoint(idle));
        context.threads().executeAfterReads(() -> cleanup.freeSpace(result.checkpoint(), result.obsoleteFiles()));
        context.metrics().checkpoints.increment();
        context.metrics().checkpointDuration.recordNanos(context.loop().getMonotonicNanos() - startNanos);
        running = false;
        startCheckpointIfDue();
    }
}
