package io.epochlog.kafka.fetch;

import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.runtime.MemoryAccount;
import io.epochlog.runtime.Timer;
import org.jspecify.annotations.Nullable;

/**
 * The wait of one connection's large Fetch responses for memory. They wait unencoded and in FIFO order: encoded at once,
 * they would exceed the limit on buffered bytes, which closes the transfers that are nearest to their end. Confined to the
 * state thread.
 */
final class ResponseReservation {
    /** Leaves two thirds of the clients' default timeout for the transfer. */
    private static final long MAX_WAIT_MS = 10_000;

    private final BrokerContext context;
    private final Runnable onEnd;

    private MemoryAccount.@Nullable Reservation reservation;
    private @Nullable Timer timer;
    private long reservedBytes;
    private long grantedBytes;
    private boolean waited;

    ResponseReservation(BrokerContext context, Runnable onEnd) {
        this.context = context;
        this.onEnd = onEnd;
    }

    /** Returns whether the current request has waited. */
    boolean hasWaited() {
        return waited;
    }

    boolean isWaiting() {
        return timer != null;
    }

    /** Returns 0 unless the memory is reserved. */
    long getGrantedBytes() {
        return grantedBytes;
    }

    void startWait(MemoryAccount account, long sizeBytes) {
        if (sizeBytes != reservedBytes) {
            releaseBytes();
        }
        waited = true;
        timer = context.getLoop().scheduleMs(MAX_WAIT_MS, this::endWait);
        if (reservation == null) {
            reservedBytes = sizeBytes;
            reservation = account.reserveBytes(sizeBytes, _ -> handleGrant());
        }
    }

    /** A response without records leaves an ungranted reservation queued, or a queue of over {@link #MAX_WAIT_MS} could starve the client. */
    void endRequest(long recordBytes) {
        waited = false;
        cancelTimer();
        if (recordBytes > 0 || grantedBytes > 0) {
            releaseBytes();
        }
    }

    private void handleGrant() {
        if (waited) {
            grantedBytes = reservedBytes;
            endWait();
        } else {
            releaseBytes();
        }
    }

    /** Ends the wait, if any. */
    void endWait() {
        if (timer != null) {
            cancelTimer();
            onEnd.run();
        }
    }

    void releaseBytes() {
        cancelTimer();
        grantedBytes = 0;
        if (reservation != null) {
            reservation.releaseBytes();
            reservation = null;
        }
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
