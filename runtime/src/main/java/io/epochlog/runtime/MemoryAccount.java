package io.epochlog.runtime;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Counts the bytes that one kind of work holds now, against its share of the broker's memory budget. Work that can wait
 * reserves its bytes first; bytes that exist already are added unconditionally. Confined to the state thread.
 */
public final class MemoryAccount {
    private final long limitBytes;
    private final SequencedSet<Reservation> waitingReservations = new LinkedHashSet<>();
    private long usedBytes;
    private int reservationCount;
    private boolean granting;

    public MemoryAccount(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /** Returns a negative number while the account is over its limit. */
    public long getFreeBytes() {
        return limitBytes - usedBytes;
    }

    /** Returns the number of reservations that are waiting or granted. */
    public int getReservationCount() {
        return reservationCount;
    }

    /** Counts bytes that were allocated (positive) or freed (negative). */
    public void addBytes(long deltaBytes) {
        usedBytes += deltaBytes;
        if (reservationCount > 0) {
            grantReservations();
        }
    }

    /**
     * Runs {@code onGranted}, possibly inside the call, once {@code sizeBytes} are free or the account is empty.
     * Reservations are granted in call order.
     */
    public Reservation reserveBytes(long sizeBytes, Consumer<Reservation> onGranted) {
        return reserveBytes(sizeBytes, false, onGranted);
    }

    /** An {@code urgent} reservation precedes all that wait. */
    public Reservation reserveBytes(long sizeBytes, boolean urgent, Consumer<Reservation> onGranted) {
        Reservation reservation = new Reservation(sizeBytes, onGranted);
        reservationCount++;
        if (urgent) {
            waitingReservations.addFirst(reservation);
        } else {
            waitingReservations.addLast(reservation);
        }
        grantReservations();
        return reservation;
    }

    private void grantReservations() {
        if (granting) {
            return;
        }
        granting = true;
        while (!waitingReservations.isEmpty()
                && (usedBytes == 0 || waitingReservations.getFirst().sizeBytes <= getFreeBytes())) {
            Reservation next = waitingReservations.removeFirst();
            usedBytes += next.sizeBytes;
            next.onGranted.accept(next);
        }
        granting = false;
    }

    /** A claim on bytes of the account. */
    public final class Reservation {
        private final long sizeBytes;
        private final Consumer<Reservation> onGranted;
        private boolean released;

        private Reservation(long sizeBytes, Consumer<Reservation> onGranted) {
            this.sizeBytes = sizeBytes;
            this.onGranted = onGranted;
        }

        /** Frees the bytes, or cancels the wait for them. Repeating it has no effect. */
        public void releaseBytes() {
            if (!released) {
                released = true;
                reservationCount--;
                addBytes(waitingReservations.remove(this) ? 0 : -sizeBytes);
            }
        }
    }
}
