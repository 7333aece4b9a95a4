package io.epochlog.storage;

import org.jspecify.annotations.Nullable;

/**
 * Maps producer IDs to their packed epoch and last sequence, in 16 bytes a slot with open addressing. Confined to one
 * thread at a time.
 */
final class ProducerTable {
    /** The log holds no batch of the producer. */
    static final long NO_BATCHES = -1;

    /** The state must be computed from the log. */
    static final long NOT_RESIDENT = -2;

    /** Pairs of the complemented producer ID, which is never 0, and the state. */
    private long[] slots = new long[4];

    private int size;

    /** Null if any producer may be on disk. */
    private final @Nullable SpilledProducers spilled;

    ProducerTable(@Nullable SpilledProducers spilled) {
        this.spilled = spilled;
    }

    /** Returns an empty table, for a log whose files hold no producer state or unknown producer state. */
    static ProducerTable createEmpty(boolean hasStoredState) {
        return new ProducerTable(hasStoredState ? null : SpilledProducers.NONE);
    }

    /** Returns whether the table knows which producers are on disk. */
    boolean isLoaded() {
        return spilled != null;
    }

    int getSize() {
        return size;
    }

    long getState(long producerId) {
        int slot = findSlot(producerId);
        if (slots[slot] != 0) {
            return slots[slot + 1];
        }
        return spilled == null || spilled.mayContainId(producerId) ? NOT_RESIDENT : NO_BATCHES;
    }

    /** Returns the content of the slot at which the search for {@code producerId} starts. */
    long readFirstSlot(long producerId) {
        return slots[(int) computeHash(producerId) & (slots.length - 2)];
    }

    void putState(long producerId, long state) {
        int slot = findSlot(producerId);
        slots[slot + 1] = state;
        if (slots[slot] == 0) {
            slots[slot] = ~producerId;
            size++;
            if (size * 8L > slots.length * 3L) {
                growSlots();
            }
        }
    }

    private void growSlots() {
        long[] oldSlots = slots;
        slots = new long[oldSlots.length * 2];
        for (int oldSlot = 0; oldSlot < oldSlots.length; oldSlot += 2) {
            if (oldSlots[oldSlot] != 0) {
                System.arraycopy(oldSlots, oldSlot, slots, findSlot(~oldSlots[oldSlot]), 2);
            }
        }
    }

    private int findSlot(long producerId) {
        int mask = slots.length - 2;
        int slot = (int) computeHash(producerId) & mask;
        while (slots[slot] != 0 && slots[slot] != ~producerId) {
            slot = (slot + 2) & mask;
        }
        return slot;
    }

    static long computeHash(long value) {
        long hash = value * 0x9E3779B97F4A7C15L;
        hash = (hash ^ hash >>> 32) * 0xD6E8FEB86659FD93L;
        return hash ^ hash >>> 32;
    }
}
