package io.epochlog.storage.wal;

import io.epochlog.storage.cache.TailCache;
import io.epochlog.storage.executor.StoreContext;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks whether free space is below the reserve. Checks after writes, while full and on request. State thread. */
public final class DiskSpaceMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceMonitor.class);
    private static final int CHECKS_PER_RESERVE = 32;
    /** The last eighth of the reserve is left to elections and to the checkpoints that free space. */
    private static final int EXHAUSTED_RESERVE_DIVISOR = 8;

    /** Snapshot exports for a replica's catch-up leave a quarter of the reserve, so that consumer groups continue. */
    private static final int CATCH_UP_RESERVE_DIVISOR = 4;

    private final StoreContext context;
    private final TailCache cache;
    private final long reserveBytes;
    private long usableBytes;
    private long walAddress;

    /** The WAL's end and its checkpointed address before {@link #usableBytes} was measured. */
    private long measuredWalAddress;

    private long measuredCheckpointAddress;
    private long nextCheckAddress;
    private long nextCheckMs;
    private long lastCheckMs;
    private boolean checking;

    /** Blocks for the first check. */
    public DiskSpaceMonitor(StoreContext context, TailCache cache, long walAddress) throws IOException {
        this.context = context;
        this.cache = cache;
        this.walAddress = walAddress;
        reserveBytes =
                Math.min(context.settings().diskReserveBytes(), context.disk().getTotalBytes() / 8);
        usableBytes = Long.MAX_VALUE;
        completeCheck(context.disk().getUsableBytes(), walAddress, cache.getCheckpointedAddress());
    }

    public boolean isDiskFull() {
        return usableBytes < reserveBytes;
    }

    public boolean isReserveExhausted() {
        return usableBytes < reserveBytes / EXHAUSTED_RESERVE_DIVISOR;
    }

    /**
     * Returns whether snapshot exports may write {@code sizeBytes} more. A checkpoint copies the WAL's batches before it frees
     * anything, so those count as written.
     */
    public boolean hasCatchUpSpace(long sizeBytes) {
        long unmeasuredBytes = walAddress - measuredWalAddress;
        long uncheckpointedBytes = walAddress - measuredCheckpointAddress;
        return !isDiskFull()
                || usableBytes - unmeasuredBytes - uncheckpointedBytes - sizeBytes
                        >= reserveBytes / CATCH_UP_RESERVE_DIVISOR;
    }

    public long getReserveBytes() {
        return reserveBytes;
    }

    public long getUsableBytes() {
        return usableBytes;
    }

    public void handleWalProgress(long walAddress) {
        this.walAddress = walAddress;
        long nowMs = context.loop().getMonotonicMs();
        if (!checking && (walAddress >= nextCheckAddress || nowMs >= nextCheckMs)) {
            nextCheckAddress = walAddress + reserveBytes / CHECKS_PER_RESERVE;
            nextCheckMs = nowMs + context.settings().retryDelayMs();
            startCheck();
        }
    }

    /** Another program can fill the disk of an idle broker. */
    public void requestCheck() {
        if (!checking) {
            startCheck();
        }
    }

    /** Returns for how long the check of a full disk is overdue. It runs on the WAL thread, so a write that hangs delays it. */
    public long getCheckDelayMs() {
        return Math.max(
                0,
                context.loop().getMonotonicMs()
                        - lastCheckMs
                        - context.settings().retryDelayMs());
    }

    private void startCheck() {
        checking = true;
        long startWalAddress = walAddress;
        long checkpointAddress = cache.getCheckpointedAddress();
        context.writeWithRetry(
                context.threads().getWalThread(),
                context.disk()::getUsableBytes,
                measuredBytes -> completeCheck(measuredBytes, startWalAddress, checkpointAddress));
    }

    private void completeCheck(long measuredBytes, long startWalAddress, long checkpointAddress) {
        boolean wasFull = isDiskFull();
        usableBytes = measuredBytes;
        measuredWalAddress = startWalAddress;
        measuredCheckpointAddress = checkpointAddress;
        lastCheckMs = context.loop().getMonotonicMs();
        checking = isDiskFull();
        if (isDiskFull()) {
            context.loop().scheduleMs(context.settings().retryDelayMs(), this::startCheck);
        }
        if (wasFull != isDiskFull()) {
            LOG.warn(
                    "Writes are {}: usableBytes={}, reserveBytes={}",
                    wasFull ? "accepted again" : "refused",
                    usableBytes,
                    reserveBytes);
        }
    }
}
