package io.epochlog.bench.verify;

import java.util.Arrays;

/** A record count and checksum for each block of offsets. Both are sums, so shards' tables add up. Not thread-safe. */
final class BlockChecksums {
    /** The count of block {@code i} is at {@code 2 * i}, and its checksum at {@code 2 * i + 1}. */
    private int[] values = new int[0];

    void add(int blockIndex, int count, int sum) {
        if (2 * blockIndex >= values.length) {
            values = Arrays.copyOf(values, 2 * (blockIndex + 1 + blockIndex / 8));
        }
        values[2 * blockIndex] += count;
        values[2 * blockIndex + 1] += sum;
    }

    FingerprintTable.BlockChecksum getChecksum(int blockIndex) {
        return 2 * blockIndex < values.length
                ? new FingerprintTable.BlockChecksum(values[2 * blockIndex], values[2 * blockIndex + 1])
                : new FingerprintTable.BlockChecksum(0, 0);
    }

    int getBlockCount() {
        return values.length / 2;
    }

    byte[] encode() {
        return PartitionDigest.encodeIntegers(values);
    }

    static BlockChecksums decode(byte[] encoded) {
        BlockChecksums checksums = new BlockChecksums();
        checksums.values = PartitionDigest.decodeIntegers(encoded);
        return checksums;
    }
}
