package io.epochlog.storage.epoch;

import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.storage.common.Search;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Epoch entries as blocks of varint differences: 2 bytes for an empty epoch, and 4 for one with a million records. Immutable
 * and thread-safe. A changed list shares its other blocks with the original, so a log and its checkpoints hold one copy.
 */
public final class EpochList extends AbstractList<EpochEntry> {
    public static final EpochList EMPTY = new EpochList(new byte[0][], 0, 0);

    private static final int BLOCK_ENTRY_COUNT = 64;
    private static final EpochEntry ORIGIN = new EpochEntry(0, 0);

    /** Each starts from {@link #ORIGIN}, and all but the last are full. Entries outside the two indexes are ignored. */
    private final byte[][] blocks;

    private final int startIndex;
    private final int endIndex;

    private EpochList(byte[][] blocks, int startIndex, int endIndex) {
        this.blocks = blocks;
        this.startIndex = startIndex;
        this.endIndex = endIndex;
    }

    public static EpochList copyOf(List<EpochEntry> entries) {
        return entries instanceof EpochList list ? list : EMPTY.appendEntries(entries);
    }

    @Override
    public int size() {
        return endIndex - startIndex;
    }

    @Override
    public EpochEntry get(int index) {
        return new Cursor(startIndex + Objects.checkIndex(index, size())).next();
    }

    @Override
    public Iterator<EpochEntry> iterator() {
        return new Cursor(startIndex);
    }

    @Override
    public EpochList subList(int fromIndex, int toIndex) {
        Objects.checkFromToIndex(fromIndex, toIndex, size());
        if (fromIndex == toIndex) {
            return EMPTY;
        }
        int newStartIndex = (startIndex + fromIndex) % BLOCK_ENTRY_COUNT;
        return new EpochList(
                Arrays.copyOfRange(
                        blocks,
                        (startIndex + fromIndex) / BLOCK_ENTRY_COUNT,
                        Math.ceilDiv(startIndex + toIndex, BLOCK_ENTRY_COUNT)),
                newStartIndex,
                newStartIndex + toIndex - fromIndex);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EpochList list ? hasSameEntries(list) : super.equals(other);
    }

    @Override
    public int hashCode() {
        return super.hashCode();
    }

    public EpochList appendEntries(List<EpochEntry> entries) {
        if (entries.isEmpty()) {
            return this;
        }
        int newEndIndex = endIndex + entries.size();
        byte[][] newBlocks = Arrays.copyOf(blocks, Math.ceilDiv(newEndIndex, BLOCK_ENTRY_COUNT));
        int index = endIndex - endIndex % BLOCK_ENTRY_COUNT;
        Iterator<EpochEntry> lastBlockEntries = new Cursor(index);
        Iterator<EpochEntry> newEntries = entries.iterator();
        WireWriter writer = new WireWriter(8 * BLOCK_ENTRY_COUNT);
        for (EpochEntry previous = ORIGIN; index < newEndIndex; index++) {
            EpochEntry entry = lastBlockEntries.hasNext() ? lastBlockEntries.next() : newEntries.next();
            writeEntry(writer, previous, entry);
            previous = entry;
            if ((index + 1) % BLOCK_ENTRY_COUNT == 0 || index + 1 == newEndIndex) {
                byte[] block = new byte[writer.getSize()];
                writer.toBuffer().get(block);
                newBlocks[index / BLOCK_ENTRY_COUNT] = block;
                writer.reset();
                previous = ORIGIN;
            }
        }
        return new EpochList(newBlocks, startIndex, newEndIndex);
    }

    /** Returns all entries as one run of differences. */
    public ByteBuffer encodeEntries() {
        WireWriter writer = new WireWriter(6 * size());
        EpochEntry previous = ORIGIN;
        for (EpochEntry entry : this) {
            writeEntry(writer, previous, entry);
            previous = entry;
        }
        return writer.toBuffer();
    }

    /** The inverse of {@link #encodeEntries}. */
    public static List<EpochEntry> decodeEntries(ByteBuffer encoded) {
        List<EpochEntry> entries = new ArrayList<>();
        for (WireReader reader = new WireReader(encoded.duplicate()); reader.hasRemaining(); ) {
            entries.add(readEntry(reader, entries.isEmpty() ? ORIGIN : entries.getLast()));
        }
        return entries;
    }

    /** Does not decode the leading blocks that both lists share. */
    public int countCommonPrefix(EpochList other) {
        int limit = Math.min(size(), other.size());
        int count = 0;
        if (startIndex == other.startIndex) {
            int blockIndex = Arrays.mismatch(blocks, other.blocks);
            count = blockIndex < 0 ? limit : Math.clamp((long) blockIndex * BLOCK_ENTRY_COUNT - startIndex, 0, limit);
        }
        Iterator<EpochEntry> entries = new Cursor(startIndex + count);
        Iterator<EpochEntry> otherEntries = other.new Cursor(other.startIndex + count);
        while (count < limit && entries.next().equals(otherEntries.next())) {
            count++;
        }
        return count;
    }

    /** Returns the length of the prefix that satisfies {@code condition}, by a binary search for the block in which it ends. */
    public int countPrefix(Predicate<EpochEntry> condition) {
        int blockIndex = Search.countPrefix(
                blocks.length - 1, index -> condition.test(new Cursor((index + 1) * BLOCK_ENTRY_COUNT).next()));
        int index = Math.max(startIndex, blockIndex * BLOCK_ENTRY_COUNT);
        for (Cursor cursor = new Cursor(index); cursor.hasNext() && condition.test(cursor.next()); ) {
            index++;
        }
        return index - startIndex;
    }

    private boolean hasSameEntries(EpochList other) {
        return size() == other.size() && countCommonPrefix(other) == size();
    }

    private static void writeEntry(WireWriter writer, EpochEntry previous, EpochEntry entry) {
        writer.writeLong((long) entry.epoch() - previous.epoch())
                .writeLong(entry.startOffset() - previous.startOffset());
    }

    private static EpochEntry readEntry(WireReader reader, EpochEntry previous) {
        return new EpochEntry((int) (previous.epoch() + reader.readLong()), previous.startOffset() + reader.readLong());
    }

    private final class Cursor implements Iterator<EpochEntry> {
        private int index;
        private @Nullable WireReader reader;
        private EpochEntry previous = ORIGIN;

        Cursor(int index) {
            this.index = index;
        }

        @Override
        public boolean hasNext() {
            return index < endIndex;
        }

        @Override
        public EpochEntry next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            if (reader == null || index % BLOCK_ENTRY_COUNT == 0) {
                reader = new WireReader(ByteBuffer.wrap(blocks[index / BLOCK_ENTRY_COUNT]));
                previous = ORIGIN;
                for (int skippedCount = 0; skippedCount < index % BLOCK_ENTRY_COUNT; skippedCount++) {
                    previous = readEntry(reader, previous);
                }
            }
            index++;
            previous = readEntry(reader, previous);
            return previous;
        }
    }
}
