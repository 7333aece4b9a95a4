package io.epochlog.bench.verify;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * What one shard observed of one partition, in about eight bytes per 256 offsets and observer.
 *
 * @param requiredEndOffset the highest acknowledged, delivered or listed end offset
 * @param acknowledgedCount includes the acknowledgements without an offset, which are in no checksum
 * @param acknowledgedChecksums encoded {@link BlockChecksums} of this shard's acknowledgements
 * @param deliveredChecksums encoded {@link BlockChecksums} of the blocks that this shard received in full
 * @param exactBlocks fingerprints by block index, where a group's reading started or ended
 * @param deliveredRanges by group, the half-open offset ranges received, as start, end, start, end, ...
 */
@SuppressWarnings("ArrayRecordComponent") // Only serialized; never compared or hashed.
public record PartitionDigest(
        int partitionIndex,
        int requiredEndOffset,
        int acknowledgedCount,
        byte[] acknowledgedChecksums,
        byte[] deliveredChecksums,
        Map<Integer, byte[]> exactBlocks,
        List<List<Integer>> deliveredRanges) {

    static byte[] encodeIntegers(int[] values) {
        ByteBuffer buffer = ByteBuffer.allocate(values.length * Integer.BYTES);
        buffer.asIntBuffer().put(values);
        return buffer.array();
    }

    static int[] decodeIntegers(byte[] encoded) {
        int[] values = new int[encoded.length / Integer.BYTES];
        ByteBuffer.wrap(encoded).asIntBuffer().get(values);
        return values;
    }
}
