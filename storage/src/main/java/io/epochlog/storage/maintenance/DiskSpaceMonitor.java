package io.epochlog.storage.maintenance;

import io.epochlog.storage.log.StoreContext;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tracks whether free space is below the reserve. Checks after writes and while full, never when idle. State thread. */
public final class DiskSpaceMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(DiskSpaceMonitor.class);
    private static final int CHECKS_PER_RESERVE = 32;
    /** The last eighth of the reserve is left to elections and to the checkpoints that free space. */
    private static final int EXHAUSTED_RESERVE_DIVISOR = 8;

    private final StoreContext context;
    private final long reserveBytes;
    private long usableBytes;
    private long nextCheckAddress;
    private long nextCheckMs;
    private boolean checking;

    /** Blocks for the first check. */
    public DiskSpaceMonitor(StoreContext context) throws IOException {
        this.context = context;
        reserveBytes =
                Math.min(context.settings().diskReserveBytes(), context.disk().getTotalBytes() / 8);
        usableBytes = Long.MAX_VALUE;
        completeCheck(context.disk().getUsableBytes());
    }

    public boolean isDiskFull() {
        return usableBytes < reserveBytes;
    }

    public boolean isReserveExhausted() {
        return usableBytes < reserveBytes / EXHAUSTED_RESERVE_DIVISOR;
    }

    public long getUsableBytes() {
        return usableBytes;
    }

    public void handleWalProgress(long walAddress) {
        long nowMs = context.loop().getMonotonicMs();
        if (!checking && (walAddress >= nextCheckAddress || nowMs >= nextCheckMs)) {
            nextCheckAddress = walAddress + reserveBytes / CHECKS_PER_RESERVE;
            nextCheckMs = nowMs + context.settings().retryDelayMs();
            startCheck();
        }
    }

    private void startCheck() {
        checking = true;
        context.writeWithRetry(context.threads().getWalThread(), context.disk()::getUsableBytes, this::completeCheck);
    }

    private void completeCheck(long measuredBytes) {
        boolean wasFull = isDiskFull();
        usableBytes = measuredBytes;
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
