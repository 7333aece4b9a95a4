package io.epochlog.storage.producer;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps producer IDs to their packed epoch and last sequence, in 16 bytes a slot with open addressing. Confined to one
 * thread at a time.
 */
public final class ProducerTable {
    /** The log holds no batch of the producer. */
    public static final long NO_BATCHES = -1;

    /** The state must be computed from the log. */
    public static final long NOT_RESIDENT = -2;

    private static final int PAGE_LENGTH = 512;

    /** Pairs of the complemented producer ID, which is never 0, and the state. */
    private long[] firstPage = new long[4];

    /** A large table grows by adding pages. Replacing one array would leave as much garbage in the old generation as it holds. */
    private long[][] pages = {firstPage};

    /** Derived from the total length of {@code pages}, whose load would be a cache miss before that of the slot. */
    private int slotMask = firstPage.length - 2;

    private int size;

    /** Null if any producer may be on disk. */
    private @Nullable SpilledProducers spilled;

    public ProducerTable(@Nullable SpilledProducers spilled) {
        this.spilled = spilled;
    }

    /** Returns an empty table, for a log whose files hold no producer state or unknown producer state. */
    public static ProducerTable createEmpty(boolean hasStoredState) {
        return new ProducerTable(hasStoredState ? null : SpilledProducers.NONE);
    }

    /** Takes over the content of {@code source}, which must not be used again. */
    public void replaceContent(ProducerTable source) {
        firstPage = source.firstPage;
        pages = source.pages;
        slotMask = source.slotMask;
        size = source.size;
        spilled = source.spilled;
    }

    /** Returns whether the table knows which producers are on disk. */
    public boolean isLoaded() {
        return spilled != null;
    }

    public int getSize() {
        return size;
    }

    public long getState(long producerId) {
        int slot = findSlot(producerId);
        if (readWord(slot) != 0) {
            return readWord(slot + 1);
        }
        return spilled == null || spilled.mayContainId(producerId) ? NOT_RESIDENT : NO_BATCHES;
    }

    /** Returns the content of the slot at which the search for {@code producerId} starts. */
    public long readFirstSlot(long producerId) {
        return readWord((int) computeHash(producerId) & slotMask);
    }

    public void putState(long producerId, long state) {
        int slot = findSlot(producerId);
        size += readWord(slot) == 0 ? 1 : 0;
        writeSlot(slot, producerId, state);
        if (size * 8L > (slotMask + 2) * 3L) {
            growSlots();
        }
    }

    private void growSlots() {
        long[] oldWords = new long[slotMask + 2];
        for (int index = 0; index < pages.length; index++) {
            System.arraycopy(pages[index], 0, oldWords, index * PAGE_LENGTH, pages[index].length);
            Arrays.fill(pages[index], 0);
        }
        if (oldWords.length < PAGE_LENGTH) {
            firstPage = new long[2 * oldWords.length];
            pages[0] = firstPage;
        } else {
            pages = Arrays.copyOf(pages, 2 * pages.length);
            for (int index = pages.length / 2; index < pages.length; index++) {
                pages[index] = new long[PAGE_LENGTH];
            }
        }
        slotMask = 2 * oldWords.length - 2;
        for (int oldSlot = 0; oldSlot < oldWords.length; oldSlot += 2) {
            if (oldWords[oldSlot] != 0) {
                writeSlot(findSlot(~oldWords[oldSlot]), ~oldWords[oldSlot], oldWords[oldSlot + 1]);
            }
        }
    }

    private int findSlot(long producerId) {
        int slot = (int) computeHash(producerId) & slotMask;
        for (long key = readWord(slot); key != 0 && key != ~producerId; key = readWord(slot)) {
            slot = (slot + 2) & slotMask;
        }
        return slot;
    }

    private long readWord(int index) {
        return getPage(index)[index & (PAGE_LENGTH - 1)];
    }

    private void writeSlot(int slot, long producerId, long state) {
        long[] page = getPage(slot);
        page[slot & (PAGE_LENGTH - 1)] = ~producerId;
        page[(slot & (PAGE_LENGTH - 1)) + 1] = state;
    }

    /** A small table does not load {@code pages}, which would be a further cache miss. */
    private long[] getPage(int index) {
        return slotMask < PAGE_LENGTH ? firstPage : pages[index / PAGE_LENGTH];
    }

    public static long computeHash(long value) {
        long hash = value * 0x9E3779B97F4A7C15L;
        hash = (hash ^ hash >>> 32) * 0xD6E8FEB86659FD93L;
        return hash ^ hash >>> 32;
    }
}
