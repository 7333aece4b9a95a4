package io.epochlog.metadata;

import java.util.Arrays;
import java.util.Objects;

/**
 * A sequence of byte arrays that costs one reference per element. Immutable and thread-safe; callers must not modify an
 * element. An update copies one block and the table of blocks, and shares all other blocks with its source.
 */
public final class PersistentByteArrays {
    public static final PersistentByteArrays EMPTY = new PersistentByteArrays(new byte[0][][], 0);

    private static final int BLOCK_LENGTH = 128;
    private static final byte[] EMPTY_ELEMENT = new byte[0];

    private final byte[][][] blocks;
    private final int length;

    private PersistentByteArrays(byte[][][] blocks, int length) {
        this.blocks = blocks;
        this.length = length;
    }

    /** Returns the highest index that was set, plus one. */
    public int getLength() {
        return length;
    }

    /** Returns an empty array if {@code index} was never set. */
    public byte[] getElement(int index) {
        byte[][] block = index < length ? blocks[index / BLOCK_LENGTH] : null;
        return block == null || index % BLOCK_LENGTH >= block.length
                ? EMPTY_ELEMENT
                : Objects.requireNonNullElse(block[index % BLOCK_LENGTH], EMPTY_ELEMENT);
    }

    public PersistentByteArrays withElement(int index, byte[] element) {
        int blockIndex = index / BLOCK_LENGTH;
        int indexInBlock = index % BLOCK_LENGTH;
        byte[][][] newBlocks = Arrays.copyOf(blocks, Math.max(blocks.length, blockIndex + 1));
        byte[][] block = newBlocks[blockIndex];
        byte[][] newBlock = block == null
                ? new byte[indexInBlock + 1][]
                : Arrays.copyOf(block, Math.max(block.length, indexInBlock + 1));
        newBlock[indexInBlock] = element;
        newBlocks[blockIndex] = newBlock;
        return new PersistentByteArrays(newBlocks, Math.max(length, index + 1));
    }
}
