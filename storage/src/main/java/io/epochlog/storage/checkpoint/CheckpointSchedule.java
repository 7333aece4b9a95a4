package io.epochlog.storage.checkpoint;

import io.epochlog.storage.cache.TailCache;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.WalFile;
import io.epochlog.storage.log.StoreLoader;
import io.epochlog.storage.wal.WalWriter;
import java.util.List;
import java.util.function.DoubleSupplier;

/**
 * Decides when a checkpoint starts and how fast it proceeds. Both follow the <em>load</em> of the tail cache: the WAL
 * bytes that are not checkpointed, or a fixed charge for each such batch if that is more. The charge bounds the heap
 * that indexes small batches. Confined to the state thread.
 */
public final class CheckpointSchedule {
    /** A batch takes 56 bytes of heap plus spare capacity, so the index takes about a tenth of the cache's size. */
    private static final int BATCH_CHARGE_BYTES = 1024;

    /** A checkpoint is due to end when appends have taken this part of the room that the cache had at its start. */
    private static final double PACED_ROOM_SHARE = 0.78;

    /** It is also due to end just before as many bytes as it writes have been appended. */
    private static final double PACED_INTERVAL_SHARE = 0.95;

    /** The largest interval, as a part of the cache, at which each checkpoint can last until the next. */
    private static final double CONTINUOUS_INTERVAL_SHARE =
            PACED_ROOM_SHARE / (PACED_INTERVAL_SHARE + PACED_ROOM_SHARE);

    /**
     * A checkpoint copies the batches in the file at its cursor. If they fill more than this part of it, the checkpoint waits for
     * the file's end, because the remainder would be too small for adoption and be copied too.
     */
    private static final int COPIED_FILE_SHARE_DIVISOR = 4;

    private static final int CHUNKS_PER_LOG = 2;
    private static final long MIN_INTERVAL_BYTES = 64 << 20;

    /** Without appends, a checkpoint takes this long for each log, plus the time for its bytes at the rate below. */
    private static final double IDLE_MS_PER_LOG = 2;

    private static final double IDLE_BYTES_PER_MS = 200_000;

    private final StoreContext context;
    private final StorageSettings settings;
    private final TailCache cache;
    private final WalWriter wal;
    private long uncheckpointedBatchCount;
    private long capturedBatchCount;
    private long polledEndAddress;

    /** The load when the running checkpoint began, or 0. */
    private long startLoadBytes;

    /** Whether the latest checkpoint was too slow for the room that a full interval leaves. */
    private boolean overloaded;

    /** The WAL bytes that hold as many batches as the index may, at the sizes of the last checkpoint. */
    private long indexedBytes = Long.MAX_VALUE;

    /**
     * The part of the cache's room that appends may take at the start and at the end of a checkpoint. Each exceeds {@link
     * #PACED_ROOM_SHARE} times the progress, or the checkpoint would wait for the appends that wait for it.
     */
    public enum Allowance {
        LIVE(0.5, 1),
        BACKGROUND(0.1, 0.8);

        private final double initialShare;
        private final double finalShare;

        Allowance(double initialShare, double finalShare) {
            this.initialShare = initialShare;
            this.finalShare = finalShare;
        }

        double getShare(double completedFraction) {
            return initialShare + (finalShare - initialShare) * completedFraction;
        }
    }

    CheckpointSchedule(StoreContext context, StoreLoader loader, WalWriter wal) {
        this.context = context;
        this.wal = wal;
        settings = context.settings();
        cache = loader.getCache();
        loader.getState()
                .getLogs()
                .forEach(log -> recordBatches(log.getCachedBatches().getCount()));
    }

    public void recordBatches(int batchCount) {
        uncheckpointedBatchCount += batchCount;
    }

    public long getUncheckpointedBytes() {
        return wal.getEndAddress() - cache.getCheckpointedAddress();
    }

    long getLoadBytes() {
        return Math.max(getUncheckpointedBytes(), uncheckpointedBatchCount * BATCH_CHARGE_BYTES);
    }

    /** Returns the address below which logs forget their batches. It is never above the checkpointed address. */
    public long getIndexStartAddress() {
        return Math.clamp(
                wal.getEndAddress() - indexedBytes, cache.getView().getStartAddress(), cache.getCheckpointedAddress());
    }

    /**
     * A long interval only amortizes the cost per log; with few active logs, a short one leaves the cache more room. A
     * checkpoint adopts only full WAL files, so if the last one adopted any, the next starts just after a file's end.
     */
    boolean isCheckpointDue(int dirtyLogCount, boolean adopting) {
        long maxBytes = computeMaxIntervalBytes();
        long amortizingBytes = (long) dirtyLogCount * CHUNKS_PER_LOG * settings.chunkBytes();
        long intervalBytes = Math.clamp(amortizingBytes, Math.min(maxBytes, MIN_INTERVAL_BYTES), maxBytes);
        if (!adopting) {
            return getLoadBytes() >= intervalBytes;
        }
        List<WalFile> files = wal.listFiles();
        if (files.isEmpty() || getLoadBytes() >= maxBytes) {
            return getLoadBytes() >= maxBytes;
        }
        WalFile last = files.getLast();
        long boundaryAddress = wal.getEndAddress() > last.getEndAddress() ? last.getEndAddress() : last.startAddress();
        long copiedBytes = wal.getEndAddress() - boundaryAddress;
        // A file that ends exactly at the cursor is not adopted.
        return copiedBytes > 0
                && copiedBytes <= settings.getSparseWalFileBytes() / COPIED_FILE_SHARE_DIVISOR
                && boundaryAddress - cache.getCheckpointedAddress()
                        >= Math.min(intervalBytes, maxBytes - settings.getSparseWalFileBytes());
    }

    /** Returns whether the WAL has grown beyond the end of its last file since the previous call. */
    boolean pollFileEndPassed() {
        List<WalFile> files = wal.listFiles();
        long fileEndAddress = files.isEmpty() ? 0 : files.getLast().getEndAddress();
        boolean passed = polledEndAddress <= fileEndAddress && fileEndAddress < wal.getEndAddress();
        polledEndAddress = wal.getEndAddress();
        return passed;
    }

    /**
     * Returns whether appends must wait. The room that the cache had when the running checkpoint began is handed out as that
     * proceeds. Overload thus causes many short waits, and not one
     * that is long enough to cost this broker its ISR memberships.
     */
    boolean isBehind(Allowance allowance, double completedFraction) {
        long baseBytes = Math.min(settings.cacheBytes(), Math.max(startLoadBytes, settings.checkpointIntervalBytes()));
        return getLoadBytes() > baseBytes + (settings.cacheBytes() - baseBytes) * allowance.getShare(completedFraction);
    }

    /** After a checkpoint that made appends wait, the next starts at half the cache, so that appends proceed at an even rate. */
    void recordProgress(double completedFraction) {
        long roomBytes = settings.cacheBytes() - settings.checkpointIntervalBytes();
        overloaded |= getLoadBytes() - startLoadBytes > roomBytes * Allowance.LIVE.getShare(completedFraction);
    }

    /** Returns how much of a checkpoint that starts now is due. All is, well before the cache is full. */
    DoubleSupplier beginCheckpoint(int logCount) {
        overloaded = false;
        capturedBatchCount = uncheckpointedBatchCount;
        long maxBatchCount = settings.cacheBytes() / BATCH_CHARGE_BYTES;
        indexedBytes = capturedBatchCount == 0
                ? Long.MAX_VALUE
                : getUncheckpointedBytes() / capturedBatchCount * maxBatchCount;
        startLoadBytes = getLoadBytes();
        long startMs = context.loop().getMonotonicMs();
        double pacedBytes = Math.min(
                startLoadBytes * PACED_INTERVAL_SHARE, (settings.cacheBytes() - startLoadBytes) * PACED_ROOM_SHARE);
        double durationMs = logCount * IDLE_MS_PER_LOG + startLoadBytes / IDLE_BYTES_PER_MS;
        return () -> pacedBytes < 1
                ? 1
                : Math.max(
                        (getLoadBytes() - startLoadBytes) / pacedBytes,
                        (context.loop().getMonotonicMs() - startMs) / durationMs);
    }

    void completeCheckpoint() {
        uncheckpointedBatchCount -= capturedBatchCount;
        startLoadBytes = 0;
    }

    /**
     * A broker that is short of CPU time flushes without pauses. That costs a little more in total, but nearly halves the
     * share of the core that a running checkpoint takes, and so the backlog of requests that it causes.
     */
    private long computeMaxIntervalBytes() {
        double cacheShare = context.cpuSaturation().isSaturated() ? CONTINUOUS_INTERVAL_SHARE : overloaded ? 0.5 : 1;
        return Math.min(settings.checkpointIntervalBytes(), (long) (settings.cacheBytes() * cacheShare));
    }
}
