package io.epochlog.kafka.session;

import io.epochlog.runtime.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The disk reads of one connection's lookups by time. Only a few at a time wait for the broker's budget, so other
 * connections' reads do not wait behind thousands, and the rest end with the connection. Confined to the state thread.
 */
public final class DiskReadQueue {
    private static final int MAX_ACTIVE_READS = 8;

    private final MemoryAccount account;
    private final Queue<Consumer<Runnable>> waitingReads = new ArrayDeque<>(1);

    private int activeCount;
    private boolean starting;
    private boolean closed;

    DiskReadQueue(MemoryAccount account) {
        this.account = account;
    }

    /** Runs {@code read} once it has memory, unless the connection closes. It runs its argument when it ends. */
    public void submitRead(Consumer<Runnable> read) {
        if (!closed) {
            waitingReads.add(read);
            startReads();
        }
    }

    void handleClose() {
        closed = true;
        waitingReads.clear();
    }

    /** A cached read ends inside its start, which must not recurse. */
    private void startReads() {
        if (starting) {
            return;
        }
        starting = true;
        while (activeCount < MAX_ACTIVE_READS && !waitingReads.isEmpty()) {
            Consumer<Runnable> read = waitingReads.remove();
            activeCount++;
            account.reserveBytes(
                    MemoryBudget.MIN_DISK_READ_BYTES,
                    reservation -> read.accept(() -> {
                        reservation.releaseBytes();
                        activeCount--;
                        startReads();
                    }));
        }
        starting = false;
    }
}
