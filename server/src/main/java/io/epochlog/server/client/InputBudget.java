package io.epochlog.server.client;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps the requests that one {@link ClientLoop} has read, but not dispatched, within its share of {@code
 * client.max.buffered.bytes}. It has no effect until reading is {@linkplain #isRestricted restricted}. A request that is
 * longer than one short read then waits in the kernel until its whole length is reserved. A reserved request needs no further
 * memory to complete, so incomplete requests cannot deadlock (journal/bug-memory-limit-closes-producers.md).
 * Confined to that loop.
 */
final class InputBudget {
    /** Unreserved input and the reservations of large requests each get this fraction of the limit. */
    private static final int LARGE_SHARE_DIVISOR = 3;

    /** The same for the reservations of smaller requests, and for the short reads of all sockets. */
    private static final int SMALL_SHARE_DIVISOR = 8;

    /** Enough for a heartbeat. */
    private static final int MIN_READ_AHEAD_BYTES = 512;

    /** A reservation for which others wait ends after this silence, so that frozen clients delay nobody. */
    private static final long MIN_SILENCE_TIMEOUT_MS = 20;

    /** The longer timeout is this fraction of {@code client.transfer.timeout.ms}, and 1 s by default. */
    private static final int SILENCE_TIMEOUT_DIVISOR = 30;

    /** It applies for this long after a request has continued after a silence, as on a slow link. */
    private static final long LATE_INPUT_WINDOW_MS = 1_000;

    private final EventLoop loop;
    private final long limitBytes;
    private final long maxSilenceTimeoutMs;
    private final LongSupplier bufferedBytes;
    private final IntSupplier socketCount;
    private final Metrics.Counter waits;
    private final Share largeRequests;

    /** Separate, so that ordinary requests never wait for the transfer of a very large one. */
    private final Share smallRequests;

    private long inputBytes;
    private long lastSequence;
    private long lateInputMs = Long.MIN_VALUE;

    /** The socket of a reservation. */
    interface Holder {
        /** Runs if the reservation was not granted at once. */
        void handleGrant();

        /** Releases the reservation if the socket has been read since {@code deadlineMs}, and nothing has arrived. */
        void releaseIfSilent(long deadlineMs);
    }

    /** {@code bufferedBytes} also counts the unsent responses, which share {@code limitBytes}. */
    InputBudget(
            EventLoop loop,
            long limitBytes,
            long transferTimeoutMs,
            LongSupplier bufferedBytes,
            IntSupplier socketCount,
            Metrics.Counter waits) {
        this.loop = loop;
        this.limitBytes = limitBytes;
        maxSilenceTimeoutMs = Math.max(MIN_SILENCE_TIMEOUT_MS, transferTimeoutMs / SILENCE_TIMEOUT_DIVISOR);
        this.bufferedBytes = bufferedBytes;
        this.socketCount = socketCount;
        this.waits = waits;
        largeRequests = new Share(limitBytes / LARGE_SHARE_DIVISOR);
        smallRequests = new Share(limitBytes / SMALL_SHARE_DIVISOR);
    }

    void addInputBytes(long deltaBytes) {
        inputBytes += deltaBytes;
    }

    boolean isRestricted() {
        long shareBytes = limitBytes / LARGE_SHARE_DIVISOR;
        return inputBytes > shareBytes || bufferedBytes.getAsLong() > limitBytes - shareBytes;
    }

    /** Returns how many bytes a restricted socket may read without a reservation. Its buffer can be twice as long. */
    int computeReadAheadBytes() {
        return Math.clamp(
                limitBytes / SMALL_SHARE_DIVISOR / 2 / Math.max(1, socketCount.getAsInt()),
                MIN_READ_AHEAD_BYTES,
                RequestFramer.READ_AHEAD_BYTES);
    }

    /** Call when bytes of an incomplete request arrive, {@code silenceMs} after its previous ones. */
    void recordContinuation(long silenceMs, long nowMs) {
        if (silenceMs >= MIN_SILENCE_TIMEOUT_MS) {
            lateInputMs = nowMs;
        }
    }

    /** Returns the reservation of one request, which is granted at once if its bytes are free. */
    Reservation reserveBytes(int sizeBytes, Holder holder) {
        Share share = sizeBytes >= ClientSocket.LARGE_REQUEST_BYTES ? largeRequests : smallRequests;
        Reservation reservation = new Reservation(share, sizeBytes, holder);
        if (share.waitingReservations.isEmpty() && share.canGrant(reservation)) {
            reservation.grantBytes();
        } else {
            waits.increment();
            reservation.requestBytes();
        }
        return reservation;
    }

    /** Unlike a {@link io.epochlog.runtime.MemoryAccount}, it keeps the order of reservations across their suspensions. */
    private final class Share {
        private final long shareBytes;
        private final NavigableSet<Reservation> waitingReservations =
                new TreeSet<>(Comparator.comparingLong(reservation -> reservation.sequence));
        private final Set<Reservation> grantedReservations = new LinkedHashSet<>();
        private long usedBytes;
        private boolean grantScheduled;
        private boolean reviewScheduled;

        Share(long shareBytes) {
            this.shareBytes = shareBytes;
        }

        boolean canGrant(Reservation reservation) {
            return usedBytes == 0 || usedBytes + reservation.sizeBytes <= shareBytes;
        }

        /** A separate task, because all producers are paused and resumed in one call, in an order that never changes. */
        void scheduleGrants() {
            if (!grantScheduled && !waitingReservations.isEmpty()) {
                grantScheduled = true;
                loop.execute(this::grantReservations);
            }
        }

        private void grantReservations() {
            grantScheduled = false;
            while (!waitingReservations.isEmpty() && canGrant(waitingReservations.first())) {
                Reservation next = waitingReservations.removeFirst();
                next.grantBytes();
                next.holder.handleGrant();
            }
            if (!reviewScheduled && !waitingReservations.isEmpty()) {
                reviewScheduled = true;
                loop.scheduleMs(MIN_SILENCE_TIMEOUT_MS, this::releaseSilentReservations);
            }
        }

        private void releaseSilentReservations() {
            reviewScheduled = false;
            long nowMs = loop.getMonotonicMs();
            // A silent request keeps its bytes. Above half of the limit, further grants could then close live clients.
            boolean releasesEarly =
                    lateInputMs <= nowMs - LATE_INPUT_WINDOW_MS && bufferedBytes.getAsLong() <= limitBytes / 2;
            long timeoutMs = releasesEarly ? MIN_SILENCE_TIMEOUT_MS : maxSilenceTimeoutMs;
            List.copyOf(grantedReservations)
                    .forEach(reservation -> reservation.holder.releaseIfSilent(nowMs - timeoutMs));
            grantReservations();
        }
    }

    /** The claim of one incomplete request on its whole length. It is waiting, granted or released. */
    final class Reservation {
        private final long sequence = ++lastSequence;
        private final Share share;
        private final int sizeBytes;
        private final Holder holder;
        private boolean granted;

        private Reservation(Share share, int sizeBytes, Holder holder) {
            this.share = share;
            this.sizeBytes = sizeBytes;
            this.holder = holder;
        }

        boolean isGranted() {
            return granted;
        }

        /** Makes a released reservation wait again, ahead of those that were created later. */
        void requestBytes() {
            if (!granted && share.waitingReservations.add(this)) {
                share.scheduleGrants();
            }
        }

        /** Frees the bytes, or ends the wait for them. Repeating it has no effect. */
        void releaseBytes() {
            if (granted) {
                granted = false;
                share.usedBytes -= sizeBytes;
                share.grantedReservations.remove(this);
            } else {
                share.waitingReservations.remove(this);
            }
            share.scheduleGrants();
        }

        private void grantBytes() {
            granted = true;
            share.usedBytes += sizeBytes;
            share.grantedReservations.add(this);
        }
    }
}
