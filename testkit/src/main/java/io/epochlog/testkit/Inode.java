package io.epochlog.testkit;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.FileTimes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file or directory of a {@link SimulatedDisk}: what readers see, what is durable, and the changes in between. */
final class Inode {
    private static final int SECTOR_SIZE = 512;

    private final boolean directory;
    private final List<Change> unsyncedChanges = new ArrayList<>();
    private final BitSet discardedBlocks = new BitSet();
    private FileContent visible = new FileContent();
    private FileContent durable = new FileContent();
    private FileTimes times = new FileTimes(0, 0);

    Inode(boolean directory) {
        this.directory = directory;
    }

    boolean isDirectory() {
        return directory;
    }

    FileTimes getTimes() {
        return times;
    }

    void setTimes(long modificationTimeMs, long changeTimeMs) {
        times = new FileTimes(modificationTimeMs, changeTimeMs);
    }

    int getSize() {
        return visible.getSize();
    }

    long getUsedBytes() {
        return Math.max(0, getSize() - (long) discardedBlocks.cardinality() * Disk.BLOCK_SIZE);
    }

    /** Overwrites the range with zeros. Its whole blocks never count as used again. */
    void discardRange(int position, int length) {
        write(ByteBuffer.allocate(length), position);
        int firstBlock = Math.ceilDiv(position, Disk.BLOCK_SIZE);
        discardedBlocks.set(firstBlock, Math.max(firstBlock, (position + length) / Disk.BLOCK_SIZE));
    }

    int read(ByteBuffer target, long position) {
        return visible.read(target, position);
    }

    void write(ByteBuffer source, int position) {
        byte[] bytes = new byte[source.remaining()];
        source.get(bytes);
        if (bytes.length > 0) {
            visible.write(position, bytes, 0, bytes.length);
            unsyncedChanges.add(new Change(position, bytes));
        }
    }

    void truncate(long size) {
        if (size < visible.getSize()) {
            visible.truncate((int) size);
            unsyncedChanges.add(new Change((int) size, null));
        }
    }

    void sync() {
        unsyncedChanges.forEach(this::persistChange);
        unsyncedChanges.clear();
    }

    /** Persists a random part of the unsynced changes and forgets the rest, which stay visible until a power loss. */
    void syncPartially(RandomGenerator random) {
        if (unsyncedChanges.isEmpty()) {
            return;
        }
        int persistedCount = random.nextBoolean() ? 0 : random.nextInt(unsyncedChanges.size() + 1);
        boolean tearsRemainder = random.nextBoolean();
        for (int index = 0; index < unsyncedChanges.size(); index++) {
            if (index < persistedCount) {
                persistChange(unsyncedChanges.get(index));
            } else if (tearsRemainder) {
                tearChange(unsyncedChanges.get(index), random);
            }
        }
        unsyncedChanges.clear();
    }

    void losePower(RandomGenerator random) {
        syncPartially(random);
        visible = durable.createCopy();
    }

    void flipBit(long bitIndex) {
        visible.flipBit(bitIndex);
        durable.flipBit(bitIndex);
    }

    /** Returns a fully synced inode with the visible content. */
    Inode createCopy() {
        Inode copy = new Inode(directory);
        copy.visible = visible.createCopy();
        copy.durable = visible.createCopy();
        copy.discardedBlocks.or(discardedBlocks);
        return copy;
    }

    private void persistChange(Change change) {
        if (change.bytes == null) {
            durable.truncate(change.position);
        } else {
            durable.write(change.position, change.bytes, 0, change.bytes.length);
        }
    }

    private void tearChange(Change change, RandomGenerator random) {
        if (change.bytes == null) {
            if (random.nextBoolean()) {
                persistChange(change);
            }
            return;
        }
        if (random.nextInt(4) == 0) {
            durable.extendTo(change.position + change.bytes.length);
        }
        int offset = 0;
        while (offset < change.bytes.length) {
            int length = Math.min(change.bytes.length - offset, SECTOR_SIZE - (change.position + offset) % SECTOR_SIZE);
            if (random.nextInt(3) > 0) {
                durable.write(change.position + offset, change.bytes, offset, length);
            }
            offset += length;
        }
    }

    /** A write of {@code bytes} at {@code position}, or a truncation to {@code position} if they are null. */
    private static final class Change {
        private final int position;
        private final byte @Nullable [] bytes;

        Change(int position, byte @Nullable [] bytes) {
            this.position = position;
            this.bytes = bytes;
        }
    }
}
