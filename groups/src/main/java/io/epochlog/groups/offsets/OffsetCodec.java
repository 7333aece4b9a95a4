package io.epochlog.groups.offsets;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Encodes offsets of one topic, for the heap and for the log, in about six bytes each. An entry is a varlong header (the
 * difference to the previous leader epoch, and two flags), the distance to the expected partition index if flagged, the
 * offset, and the metadata if flagged.
 */
public final class OffsetCodec {
    private static final int GAP_FLAG = 1;
    private static final int METADATA_FLAG = 2;
    private static final int FLAG_BITS = 2;
    private static final int MAX_NUMERIC_BYTES = 25;
    private static final int MAX_BYTES_PER_CHAR = 3;

    private OffsetCodec() {}

    public static byte[] encodeOffsets(List<CommittedOffset> offsets) {
        int capacity = 0;
        for (CommittedOffset entry : offsets) {
            capacity +=
                    MAX_NUMERIC_BYTES + MAX_BYTES_PER_CHAR * entry.metadata().length();
        }
        ByteBuffer buffer = ByteBuffer.allocate(capacity);
        int expectedIndex = 0;
        long previousEpoch = 0;
        for (CommittedOffset entry : offsets) {
            int gap = entry.partitionIndex() - expectedIndex;
            int flags = (gap != 0 ? GAP_FLAG : 0) | (entry.metadata().isEmpty() ? 0 : METADATA_FLAG);
            ByteUtils.writeVarlong(((entry.leaderEpoch() - previousEpoch) << FLAG_BITS) | flags, buffer);
            if (gap != 0) {
                ByteUtils.writeVarint(gap, buffer);
            }
            ByteUtils.writeUnsignedVarlong(entry.offset(), buffer);
            if (!entry.metadata().isEmpty()) {
                byte[] metadata = Utils.utf8(entry.metadata());
                ByteUtils.writeUnsignedVarint(metadata.length, buffer);
                buffer.put(metadata);
            }
            expectedIndex = entry.partitionIndex() + 1;
            previousEpoch = entry.leaderEpoch();
        }
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    /** Consumes {@code buffer}. */
    public static List<CommittedOffset> decodeOffsets(ByteBuffer buffer) {
        List<CommittedOffset> offsets = new ArrayList<>();
        long leaderEpoch = 0;
        for (int partitionIndex = 0; buffer.hasRemaining(); partitionIndex++) {
            long header = ByteUtils.readVarlong(buffer);
            leaderEpoch += header >> FLAG_BITS;
            if ((header & GAP_FLAG) != 0) {
                partitionIndex += ByteUtils.readVarint(buffer);
            }
            // Kafka's unsigned reader is not public, so this reverses the zigzag step of the signed one.
            long signed = ByteUtils.readVarlong(buffer);
            long offset = (signed << 1) ^ (signed >> (Long.SIZE - 1));
            String metadata = (header & METADATA_FLAG) == 0
                    ? ""
                    : Utils.utf8(Utils.readBytes(buffer, ByteUtils.readUnsignedVarint(buffer)));
            offsets.add(new CommittedOffset(partitionIndex, offset, (int) leaderEpoch, metadata));
        }
        return offsets;
    }
}
