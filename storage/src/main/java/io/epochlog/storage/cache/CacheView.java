package io.epochlog.storage.cache;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An immutable mapping from a range of WAL addresses to the blocks of a {@link TailCache}. Any thread may use it for
 * addresses that the cache cannot evict meanwhile. A value may span blocks.
 */
public final class CacheView {

    private final long startAddress;
    private final int blockShift;
    private final ByteBuffer[] blocks;

    public CacheView(long startAddress, int blockBytes) {
        this(startAddress & -blockBytes, Integer.numberOfTrailingZeros(blockBytes), new ByteBuffer[0]);
    }

    private CacheView(long startAddress, int blockShift, ByteBuffer[] blocks) {
        this.startAddress = startAddress;
        this.blockShift = blockShift;
        this.blocks = blocks;
    }

    public long getStartAddress() {
        return startAddress;
    }

    long getEndAddress() {
        return startAddress + ((long) blocks.length << blockShift);
    }

    public CacheView addBlock(ByteBuffer block) {
        ByteBuffer[] extended = Arrays.copyOf(blocks, blocks.length + 1);
        extended[blocks.length] = block;
        return new CacheView(startAddress, blockShift, extended);
    }

    /** Returns a view in which the first block has moved to the end. */
    CacheView recycleFirstBlock() {
        ByteBuffer[] rotated = Arrays.copyOfRange(blocks, 1, blocks.length + 1);
        rotated[blocks.length - 1] = blocks[0];
        return new CacheView(startAddress + (1L << blockShift), blockShift, rotated);
    }

    /** Returns the memory from {@code address} to {@code endAddress} or the end of the block, whichever is first. */
    public ByteBuffer getSlice(long address, long endAddress) {
        return getBlock(address).slice(getBlockPosition(address), getContiguousLength(address, endAddress));
    }

    public void readBytes(long address, ByteBuffer target, int targetPosition, int length) {
        for (int copied = 0; copied < length; ) {
            long current = address + copied;
            int count = getContiguousLength(current, address + length);
            target.put(targetPosition + copied, getBlock(current), getBlockPosition(current), count);
            copied += count;
        }
    }

    public ByteBuffer copyBytes(long address, int length) {
        ByteBuffer copy = ByteBuffer.allocate(length);
        readBytes(address, copy, 0, length);
        return copy;
    }

    /** Copies the remaining bytes of {@code source}, whose position does not change. */
    public void writeBytes(long address, ByteBuffer source) {
        int length = source.remaining();
        for (int copied = 0; copied < length; ) {
            long current = address + copied;
            int count = getContiguousLength(current, address + length);
            getBlock(current).put(getBlockPosition(current), source, source.position() + copied, count);
            copied += count;
        }
    }

    private ByteBuffer getBlock(long address) {
        return blocks[(int) ((address - startAddress) >> blockShift)];
    }

    private int getBlockPosition(long address) {
        return (int) address & ((1 << blockShift) - 1);
    }

    private int getContiguousLength(long address, long endAddress) {
        return (int) Math.min(endAddress - address, (1 << blockShift) - getBlockPosition(address));
    }
}
