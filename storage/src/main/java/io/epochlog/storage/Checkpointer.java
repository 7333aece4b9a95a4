package io.epochlog.storage;

import io.epochlog.runtime.Timer;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to checkpoint, runs one {@link CheckpointJob} at a time on the writer threads, and then releases the
 * cache blocks, WAL files and log files that it made obsolete. Confined to the state thread.
 */
final class Checkpointer {
    private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

    private static final int CHUNKS_PER_LOG = 2;
    private static final long MIN_INTERVAL_BYTES = 64 << 20;

    private final StoreContext context;
    private final StoreState state;
    private final TailCache cache;
    private final WalWriter wal;
    private final BiConsumer<LogState, DamagedDataException> damageHandler;
    private final Set<LogState> logsInCache = new LinkedHashSet<>();
    private Checkpoint checkpoint;
    private boolean running;
    private boolean cleanupDue;
    private @Nullable Timer cleanupTimer;
    private int pendingShareCount;

    /** One writer thread's part of a phase. */
    private interface ShareTask {
        void runShare(DiskThreads.Worker worker, int shareIndex, int shareCount) throws IOException;
    }

    Checkpointer(
            StoreContext context,
            StoreLoader loader,
            WalWriter wal,
            BiConsumer<LogState, DamagedDataException> damageHandler) {
        this.context = context;
        this.wal = wal;
        this.damageHandler = damageHandler;
        state = loader.getState();
        cache = loader.getCache();
        checkpoint = loader.getCheckpoint();
    }

    long getUncheckpointedBytes() {
        return wal.getEndAddress() - cache.getCheckpointedAddress();
    }

    /** Requests a checkpoint soon, whatever the WAL's length, because it can free files. */
    void requestCleanup() {
        if (cleanupTimer == null && !cleanupDue) {
            cleanupTimer = context.loop().scheduleMs(context.settings().checkpointDelayMs(), () -> {
                cleanupTimer = null;
                cleanupDue = true;
                startCheckpointIfDue();
            });
        }
    }

    void startCheckpointIfDue() {
        if (running || (!cleanupDue && getUncheckpointedBytes() < computeIntervalBytes())) {
            return;
        }
        running = true;
        cleanupDue = false;
        if (cleanupTimer != null) {
            cleanupTimer.cancel();
            cleanupTimer = null;
        }
        long startNanos = context.loop().getMonotonicNanos();
        CheckpointJob job = new CheckpointJob(context, checkpoint, state, cache.getView());
        wal.markBoundary(walCursor -> runPhase(job::writeLogs, () -> syncAndCommit(job, walCursor, startNanos)));
    }

    /** A long interval only amortizes the cost per log. With few active logs, a short one leaves the cache more room. */
    private long computeIntervalBytes() {
        long maxBytes = context.settings().checkpointIntervalBytes();
        long amortizingBytes = (long) state.getDirtyLogCount()
                * CHUNKS_PER_LOG
                * context.settings().chunkBytes();
        return Math.clamp(amortizingBytes, Math.min(maxBytes, MIN_INTERVAL_BYTES), maxBytes);
    }

    private void syncAndCommit(CheckpointJob job, WalCursor walCursor, long startNanos) {
        runPhase(
                (worker, shareIndex, shareCount) -> job.syncLogs(shareIndex, shareCount),
                () -> context.writeWithRetry(
                        context.threads().getWriters().getFirst().thread(),
                        () -> job.commitCheckpoint(walCursor),
                        result -> completeCheckpoint(job, result, startNanos)));
    }

    private void runPhase(ShareTask task, Runnable onComplete) {
        List<DiskThreads.Worker> writers = context.threads().getWriters();
        pendingShareCount = writers.size();
        for (int index = 0; index < writers.size(); index++) {
            int shareIndex = index;
            DiskThreads.Worker worker = writers.get(index);
            context.writeWithRetry(
                    worker.thread(),
                    () -> {
                        task.runShare(worker, shareIndex, writers.size());
                        return shareIndex;
                    },
                    _ -> {
                        if (--pendingShareCount == 0) {
                            onComplete.run();
                        }
                    });
        }
    }

    private void completeCheckpoint(CheckpointJob job, Checkpoint result, long startNanos) {
        checkpoint = result;
        for (CheckpointJob.CapturedLog captured : job.getCapturedLogs()) {
            LogState log = captured.getLog();
            DamagedDataException damage = captured.getResult().damage();
            boolean unchanged =
                    log.completeCheckpoint(captured.getResult().image().storedLog());
            if (damage != null && unchanged) {
                damageHandler.accept(log, damage);
            } else if (damage == null && log.hasExpiredSegment()) {
                requestCleanup();
            }
            logsInCache.add(log);
        }
        cache.setCheckpointedAddress(result.walCursor().address());
        wal.releaseFilesBelow(result.walCursor().address());
        logsInCache.removeIf(log -> {
            log.getCachedBatches().removeEvicted(cache.getView().getStartAddress());
            return log.isDeleted() || log.getCachedBatches().getCount() == 0;
        });
        context.threads().executeAfterReads(() -> deleteUnusedFiles(result));
        context.metrics().checkpoints.increment();
        context.metrics().checkpointDuration.recordNanos(context.loop().getMonotonicNanos() - startNanos);
        running = false;
        startCheckpointIfDue();
    }

    /** Runs on the maintenance thread. Files of later checkpoints have higher IDs and are left alone. */
    private void deleteUnusedFiles(Checkpoint durableCheckpoint) {
        try {
            for (String path :
                    DataDirectory.listUnusedFiles(context.disk(), durableCheckpoint, durableCheckpoint.number())) {
                context.disk().delete(path);
                context.metrics().deletedFiles.increment();
            }
        } catch (IOException e) {
            LOG.warn("Cannot delete unused files; the next checkpoint retries: {}", e.toString());
        }
    }
}
