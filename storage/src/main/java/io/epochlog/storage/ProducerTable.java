package io.epochlog.storage;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps producer IDs to their packed epoch and last sequence, in 16 bytes a slot with open addressing. A Bloom filter
 * covers the producers that are only on disk, so that a new producer is recognized without a read. Confined to one
 * thread at a time.
 */
final class ProducerTable {
    /** The log holds no batch of the producer. */
    static final long NO_BATCHES = -1;

    /** The state must be computed from the log. */
    static final long NOT_RESIDENT = -2;

    private static final int FILTER_BITS_PER_ENTRY = 16;
    private static final int FILTER_HASH_COUNT = 6;

    /** Pairs of the complemented producer ID, which is never 0, and the state. */
    private long[] slots = new long[4];

    private int size;

    /** Null if any producer may be on disk. */
    private final long @Nullable [] filter;

    private long maxSpilledId = -1;

    /** Collects all entries of a log and keeps the most recent. */
    static final class Builder {
        private final LongStream.Builder producerIds = LongStream.builder();
        private final LongStream.Builder states = LongStream.builder();
        private final LongStream.Builder lastOffsets = LongStream.builder();

        void addEntry(ProducerEntry entry) {
            producerIds.add(entry.getProducerId());
            states.add(entry.getState());
            lastOffsets.add(entry.getLastBaseOffset());
        }

        ProducerTable buildTable(int maxSize) {
            long[] idArray = producerIds.build().toArray();
            long[] stateArray = states.build().toArray();
            long[] offsetArray = lastOffsets.build().toArray();
            int spilledCount = Math.max(0, idArray.length - maxSize);
            long maxSpilledOffset =
                    spilledCount == 0 ? -1 : Arrays.stream(offsetArray).sorted().toArray()[spilledCount - 1];
            long[] filter = new long[Math.ceilDiv(spilledCount * FILTER_BITS_PER_ENTRY, Long.SIZE)];
            ProducerTable table = new ProducerTable(filter);
            for (int index = 0; index < idArray.length; index++) {
                if (offsetArray[index] > maxSpilledOffset) {
                    table.putState(idArray[index], stateArray[index]);
                    continue;
                }
                table.maxSpilledId = Math.max(table.maxSpilledId, idArray[index]);
                for (int hashIndex = 0; hashIndex < FILTER_HASH_COUNT; hashIndex++) {
                    int bit = getFilterBit(filter, idArray[index], hashIndex);
                    filter[bit >>> 6] |= 1L << bit;
                }
            }
            return table;
        }
    }

    private ProducerTable(long @Nullable [] filter) {
        this.filter = filter;
    }

    /** Returns an empty table, for a log whose files hold no producer state or unknown producer state. */
    static ProducerTable createEmpty(boolean hasStoredState) {
        return new ProducerTable(hasStoredState ? null : new long[0]);
    }

    /** Returns whether the table knows which producers are on disk. */
    boolean isLoaded() {
        return filter != null;
    }

    int getSize() {
        return size;
    }

    long getState(long producerId) {
        int slot = findSlot(producerId);
        if (slots[slot] != 0) {
            return slots[slot + 1];
        }
        return mayBeSpilled(producerId) ? NOT_RESIDENT : NO_BATCHES;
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

    private boolean mayBeSpilled(long producerId) {
        if (filter == null) {
            return true;
        }
        boolean present = producerId <= maxSpilledId;
        for (int hashIndex = 0; present && hashIndex < FILTER_HASH_COUNT; hashIndex++) {
            int bit = getFilterBit(filter, producerId, hashIndex);
            present = (filter[bit >>> 6] & 1L << bit) != 0;
        }
        return present;
    }

    private static int getFilterBit(long[] filter, long producerId, int hashIndex) {
        return Math.floorMod(computeHash(producerId * FILTER_HASH_COUNT + hashIndex), filter.length * Long.SIZE);
    }

    private static long computeHash(long value) {
        long hash = value * 0x9E3779B97F4A7C15L;
        hash = (hash ^ hash >>> 32) * 0xD6E8FEB86659FD93L;
        return hash ^ hash >>> 32;
    }
}
