package io.epochlog.storage.checkpoint;

import io.epochlog.storage.cache.TailCache;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.StoreState;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks whether the free bytes or inodes are below their reserve. Checks after writes, while full and on request. State thread. */
public final class DiskSpaceMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceMonitor.class);
    private static final int CHECKS_PER_RESERVE = 32;
    /** The last eighth of the reserve is left to elections and to the checkpoints that free space. */
    private static final int EXHAUSTED_RESERVE_DIVISOR = 8;

    /** Snapshot exports for a replica's catch-up leave a quarter of the reserve, so that consumer groups continue. */
    private static final int CATCH_UP_RESERVE_DIVISOR = 4;

    /** For the WAL, the manifest and the metadata. */
    private static final int BASE_INODE_COUNT = 64;

    /** A checkpoint can create a log's directory, a segment with its index and summary, and a producer file. */
    private static final int INODES_PER_LOG = 5;

    private final StoreContext context;
    private final StoreState state;
    private final TailCache cache;
    private final long reserveBytes;
    private long usableBytes;
    private long freeInodeCount = Long.MAX_VALUE;
    private boolean inodesExhausted;
    private boolean firstSegmentsFit;
    private boolean reportedFull;
    private long walAddress;

    /** The WAL's end and its checkpointed address before {@link #usableBytes} was measured. */
    private long measuredWalAddress;

    private long measuredCheckpointAddress;
    private long nextCheckAddress;
    private long nextCheckMs;
    private long lastCheckMs;
    private boolean checking;

    /** The sums of the sizes of all deleted logs, of those whose files are removed, and of those that {@link #usableBytes} reflects. */
    private long deletedBytes;

    private long removedBytes;
    private long measuredRemovedBytes;

    /** The checkpoint for whose cleanup {@link #recordLogDeletion} last began to wait. */
    private @Nullable LogRemoval lastRemoval;

    private static final class LogRemoval {
        final long earlierCheckpointCount;
        long sizeBytes;

        LogRemoval(long earlierCheckpointCount) {
            this.earlierCheckpointCount = earlierCheckpointCount;
        }
    }

    /** Blocks for the first check. */
    public DiskSpaceMonitor(StoreContext context, StoreState state, TailCache cache, long walAddress)
            throws IOException {
        this.state = state;
        this.context = context;
        this.cache = cache;
        this.walAddress = walAddress;
        reserveBytes =
                Math.min(context.settings().diskReserveBytes(), context.disk().getTotalBytes() / 8);
        completeCheck(measureFreeSpace(), walAddress, cache.getCheckpointedAddress());
    }

    /** One request can write to every log, so the inodes must suffice for all of them, also for those that were just created. */
    public boolean isDiskFull() {
        return usableBytes < reserveBytes || freeInodeCount < computeInodeReserve(state.getLogCount());
    }

    /** Returns whether less than twice the reserve is free. An idle store must then notice that space was freed, so this starts checks. */
    public boolean isSpaceLow() {
        boolean low = usableBytes < 2 * reserveBytes || freeInodeCount / 2 < computeInodeReserve(state.getLogCount());
        if (low && getCheckDelayMs() > 0) {
            requestCheck();
        }
        return low;
    }

    /** Returns the bytes that will still be missing once the files of the deleted logs are removed. */
    public long getShortageBytes() {
        return Math.max(0, 2 * reserveBytes - usableBytes - (deletedBytes - measuredRemovedBytes));
    }

    /** Requests the cleanup that removes the files of a deleted log with {@code sizeBytes}. */
    public void recordLogDeletion(long sizeBytes, Checkpointer checkpointer) {
        if (lastRemoval == null || lastRemoval.earlierCheckpointCount != checkpointer.getStartedCount()) {
            LogRemoval removal = new LogRemoval(checkpointer.getStartedCount());
            checkpointer.awaitCleanup(() -> removedBytes += removal.sizeBytes);
            lastRemoval = removal;
        }
        lastRemoval.sizeBytes += sizeBytes;
        deletedBytes += sizeBytes;
    }

    public boolean isReserveExhausted() {
        return (isDiskFull() && getSpareBytes() < reserveBytes / EXHAUSTED_RESERVE_DIVISOR) || inodesExhausted;
    }

    /** Returns whether the reserve may only seem exhausted, because the WAL's frames are larger than their batches. */
    public boolean isCheckpointUseful() {
        return isReserveExhausted()
                && usableBytes >= reserveBytes / EXHAUSTED_RESERVE_DIVISOR
                && walAddress > cache.getCheckpointedAddress();
    }

    /** Returns whether snapshot exports may write {@code sizeBytes} more. */
    public boolean hasCatchUpSpace(long sizeBytes) {
        return !isDiskFull() || getSpareBytes() - sizeBytes >= reserveBytes / CATCH_UP_RESERVE_DIVISOR;
    }

    /** See {@link io.epochlog.storage.api.LogStore#getBacklogSpaceBytes}. Consumer groups keep the space of one check interval. */
    public long getBacklogSpaceBytes() {
        return firstSegmentsFit
                ? Math.max(
                        0,
                        getSpareBytes() - reserveBytes / EXHAUSTED_RESERVE_DIVISOR - reserveBytes / CHECKS_PER_RESERVE)
                : -1;
    }

    /** A checkpoint copies the WAL's batches before it frees anything, so those count as written, in padded chunks. */
    private long getSpareBytes() {
        long unmeasuredBytes = walAddress - measuredWalAddress;
        long uncheckpointedBytes = walAddress - measuredCheckpointAddress;
        int chunkBytes = context.settings().chunkBytes();
        return usableBytes - unmeasuredBytes - uncheckpointedBytes * FileIo.alignUp(chunkBytes) / chunkBytes;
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
        long startRemovedBytes = removedBytes;
        context.writeWithRetry(context.threads().getWalThread(), this::measureFreeSpace, space -> {
            measuredRemovedBytes = startRemovedBytes;
            completeCheck(space, startWalAddress, checkpointAddress);
        });
    }

    private FreeSpace measureFreeSpace() throws IOException {
        return new FreeSpace(context.disk().getUsableBytes(), context.disk().getFreeInodeCount());
    }

    private static long computeInodeReserve(long logCount) {
        return BASE_INODE_COUNT + INODES_PER_LOG * logCount;
    }

    /** Visits the logs only if the inodes do not suffice for all. */
    private boolean hasInodesFor(Predicate<LogState> condition) {
        return freeInodeCount >= computeInodeReserve(state.getLogCount())
                || freeInodeCount
                        >= computeInodeReserve(
                                state.getLogs().stream().filter(condition).count());
    }

    private void completeCheck(FreeSpace space, long startWalAddress, long checkpointAddress) {
        usableBytes = space.usableBytes();
        freeInodeCount = space.inodeCount();
        inodesExhausted =
                !hasInodesFor(log -> log.getLogEndOffset() > log.getStoredLog().getEndOffset());
        firstSegmentsFit = hasInodesFor(log -> log.getStoredLog().segments().isEmpty());
        measuredWalAddress = startWalAddress;
        measuredCheckpointAddress = checkpointAddress;
        lastCheckMs = context.loop().getMonotonicMs();
        checking = isDiskFull();
        if (isDiskFull()) {
            context.loop().scheduleMs(context.settings().retryDelayMs(), this::startCheck);
        }
        if (reportedFull != isDiskFull()) {
            reportedFull = !reportedFull;
            LOG.warn(
                    "Writes are {}: usableBytes={}, reserveBytes={}, freeInodeCount={}, reserveInodeCount={}",
                    reportedFull ? "refused" : "accepted again",
                    usableBytes,
                    reserveBytes,
                    freeInodeCount,
                    computeInodeReserve(state.getLogCount()));
        }
    }

    private record FreeSpace(long usableBytes, long inodeCount) {}
}
