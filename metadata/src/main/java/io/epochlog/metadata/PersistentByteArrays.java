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
        return findElement(blocks, length, index);
    }

    private static byte[] findElement(byte[][][] blocks, int length, int index) {
        byte[][] block = index < length ? blocks[index / BLOCK_LENGTH] : null;
        return block == null || index % BLOCK_LENGTH >= block.length
                ? EMPTY_ELEMENT
                : Objects.requireNonNullElse(block[index % BLOCK_LENGTH], EMPTY_ELEMENT);
    }

    public PersistentByteArrays withElement(int index, byte[] element) {
        Builder builder = new Builder(this);
        builder.setElement(index, element);
        return builder.createArrays();
    }

    /** Makes many updates, and copies each block once for all of them. Not thread-safe. */
    public static final class Builder {
        private byte[][][] sharedBlocks;
        private byte[][][] blocks;
        private int length;

        public Builder(PersistentByteArrays source) {
            sharedBlocks = source.blocks;
            blocks = source.blocks;
            length = source.length;
        }

        public int getLength() {
            return length;
        }

        public byte[] getElement(int index) {
            return findElement(blocks, length, index);
        }

        @SuppressWarnings("ReferenceEquality") // Identity shows whether an array is shared.
        public void setElement(int index, byte[] element) {
            int blockIndex = index / BLOCK_LENGTH;
            int indexInBlock = index % BLOCK_LENGTH;
            if (blocks == sharedBlocks || blockIndex >= blocks.length) {
                blocks = Arrays.copyOf(blocks, Math.max(blocks.length, blockIndex + 1));
            }
            byte[][] block = blocks[blockIndex];
            if (block == null) {
                block = new byte[indexInBlock + 1][];
            } else if (indexInBlock >= block.length) {
                block = Arrays.copyOf(block, Math.min(BLOCK_LENGTH, Math.max(2 * block.length, indexInBlock + 1)));
            } else if (blockIndex < sharedBlocks.length && block == sharedBlocks[blockIndex]) {
                block = block.clone();
            }
            block[indexInBlock] = element;
            blocks[blockIndex] = block;
            length = Math.max(length, index + 1);
        }

        /** Later updates do not change the result. */
        public PersistentByteArrays createArrays() {
            sharedBlocks = blocks;
            return new PersistentByteArrays(blocks, length);
        }
    }
}
