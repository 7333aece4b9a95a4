package io.epochlog.bench.verify;

import io.epochlog.bench.workload.RecordCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sparse map from offset to record fingerprint, four bytes per offset; 0 means unknown. Not thread-safe. */
final class FingerprintTable {
    static final int BLOCK_SIZE = 256;

    private final List<int @Nullable []> blocks = new ArrayList<>(0);

    /** Returns the contribution of one record to the order-independent checksum of its block. */
    static int hashEntry(int offset, int fingerprint) {
        return (int) RecordCodec.mixBits((long) fingerprint << 32 | offset);
    }

    /** Stores {@code fingerprint} if {@code offset} is unknown. Returns false if a different one is stored. */
    boolean storeOrCompare(int offset, int fingerprint) {
        int blockIndex = offset / BLOCK_SIZE;
        while (blocks.size() <= blockIndex) {
            blocks.add(null);
        }
        int[] block = blocks.get(blockIndex);
        if (block == null) {
            block = new int[BLOCK_SIZE];
            blocks.set(blockIndex, block);
        }
        if (block[offset % BLOCK_SIZE] == 0) {
            block[offset % BLOCK_SIZE] = fingerprint;
        }
        return block[offset % BLOCK_SIZE] == fingerprint;
    }

    void truncateTo(int endOffset) {
        for (int blockIndex = endOffset / BLOCK_SIZE; blockIndex < blocks.size(); blockIndex++) {
            int[] block = blocks.get(blockIndex);
            if (block != null) {
                Arrays.fill(block, Math.max(0, endOffset - blockIndex * BLOCK_SIZE), BLOCK_SIZE, 0);
            }
        }
    }

    int getBlockCount() {
        return blocks.size();
    }

    int @Nullable [] getBlock(int blockIndex) {
        return blockIndex < blocks.size() ? blocks.get(blockIndex) : null;
    }

    /** Returns the checksum of the known entries of a block. */
    BlockChecksum computeChecksum(int blockIndex) {
        int[] block = getBlock(blockIndex);
        int count = 0;
        int sum = 0;
        for (int position = 0; block != null && position < BLOCK_SIZE; position++) {
            if (block[position] != 0) {
                count++;
                sum += hashEntry(blockIndex * BLOCK_SIZE + position, block[position]);
            }
        }
        return new BlockChecksum(count, sum);
    }

    /** The number of records in a block and the sum of their {@link #hashEntry} values. */
    record BlockChecksum(int count, int sum) {}
}
