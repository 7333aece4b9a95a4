package io.epochlog.storage.compaction;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;

/**
 * The latest offset of each key, in a hash table outside the heap. Keys are equal if 128 bits of their SHA-256 are, so a producer
 * cannot choose a key that supersedes a given other one. A Bloom filter, small enough for the CPU cache, answers most
 * lookups of absent keys without the digest. Confined to the thread that created it.
 */
final class KeyOffsetMap implements AutoCloseable {
    /** Two longs of the digest, and the offset plus 1, which is 0 in a free slot. */
    private static final int SLOT_BYTES = 3 * Long.BYTES;

    private static final int OFFSET_POSITION = 2 * Long.BYTES;
    private static final int KEYS_PER_FILTER_WORD = 8;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Arena arena = Arena.ofConfined();
    private final MemorySegment slots;
    private final long slotCount;
    private final MemorySegment filterWords;
    private int freeCount;

    KeyOffsetMap(int maxKeyCount) {
        freeCount = maxKeyCount;
        slotCount = maxKeyCount * 4L / 3 + 1;
        slots = arena.allocate(slotCount * SLOT_BYTES, Long.BYTES);
        filterWords = arena.allocate(ValueLayout.JAVA_LONG, maxKeyCount / KEYS_PER_FILTER_WORD + 1L);
    }

    /** Returns how many more keys fit. */
    int getFreeCount() {
        return freeCount;
    }

    void putOffset(KeyHasher key, long offset) {
        long wordIndex = getFilterIndex(key);
        filterWords.setAtIndex(
                ValueLayout.JAVA_LONG,
                wordIndex,
                filterWords.getAtIndex(ValueLayout.JAVA_LONG, wordIndex) | getFilterBits(key));
        ByteBuffer digest = key.computeDigest();
        long position = findSlot(digest);
        if (readLong(position + OFFSET_POSITION) == 0) {
            freeCount--;
            slots.set(ValueLayout.JAVA_LONG, position, digest.getLong(0));
            slots.set(ValueLayout.JAVA_LONG, position + Long.BYTES, digest.getLong(Long.BYTES));
        }
        slots.set(ValueLayout.JAVA_LONG, position + OFFSET_POSITION, offset + 1);
    }

    /** Returns -1 for an unknown key. */
    long getOffset(KeyHasher key) {
        long missingBits = getFilterBits(key) & ~filterWords.getAtIndex(ValueLayout.JAVA_LONG, getFilterIndex(key));
        return missingBits != 0 ? -1 : readLong(findSlot(key.computeDigest()) + OFFSET_POSITION) - 1;
    }

    @Override
    public void close() {
        arena.close();
    }

    private long getFilterIndex(KeyHasher key) {
        return Math.unsignedMultiplyHigh(key.getChecksum() * HASH_MULTIPLIER, filterWords.byteSize() / Long.BYTES);
    }

    /** A shift uses the lowest six bits of its distance. */
    private static long getFilterBits(KeyHasher key) {
        long checksum = key.getChecksum();
        return 1L << checksum | 1L << (checksum >> 6) | 1L << (checksum >> 12) | 1L << (checksum >> 18);
    }

    private long findSlot(ByteBuffer digest) {
        long high = digest.getLong(0);
        long low = digest.getLong(Long.BYTES);
        long position = Math.unsignedMultiplyHigh(high, slotCount) * SLOT_BYTES;
        while (readLong(position + OFFSET_POSITION) != 0
                && (readLong(position) != high || readLong(position + Long.BYTES) != low)) {
            position = position + SLOT_BYTES == slots.byteSize() ? 0 : position + SLOT_BYTES;
        }
        return position;
    }

    private long readLong(long position) {
        return slots.get(ValueLayout.JAVA_LONG, position);
    }
}
