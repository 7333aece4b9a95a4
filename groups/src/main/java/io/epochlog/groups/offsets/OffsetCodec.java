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
        Writer writer = new Writer(getMaxEncodedBytes(offsets));
        offsets.forEach(writer::writeEntry);
        return writer.toBytes();
    }

    /** Consumes {@code buffer}. */
    public static List<CommittedOffset> decodeOffsets(ByteBuffer buffer) {
        List<CommittedOffset> offsets = new ArrayList<>();
        for (Reader reader = new Reader(buffer); reader.readEntry(); ) {
            offsets.add(new CommittedOffset(
                    reader.partitionIndex, reader.offset, (int) reader.leaderEpoch, reader.metadata));
        }
        return offsets;
    }

    static int getMaxEncodedBytes(List<CommittedOffset> offsets) {
        int sizeBytes = 0;
        for (CommittedOffset entry : offsets) {
            sizeBytes +=
                    MAX_NUMERIC_BYTES + MAX_BYTES_PER_CHAR * entry.metadata().length();
        }
        return sizeBytes;
    }

    /** A cursor over encoded entries. */
    static final class Reader {
        private final ByteBuffer buffer;
        private int partitionIndex = -1;
        private long offset;
        private long leaderEpoch;
        private String metadata = "";

        Reader(ByteBuffer buffer) {
            this.buffer = buffer;
        }

        int getPartitionIndex() {
            return partitionIndex;
        }

        /** Advances to the next entry, and returns whether there is one. */
        boolean readEntry() {
            if (!buffer.hasRemaining()) {
                return false;
            }
            long header = ByteUtils.readVarlong(buffer);
            leaderEpoch += header >> FLAG_BITS;
            partitionIndex += 1 + ((header & GAP_FLAG) == 0 ? 0 : ByteUtils.readVarint(buffer));
            // Kafka's unsigned reader is not public, so this reverses the zigzag step of the signed one.
            long signed = ByteUtils.readVarlong(buffer);
            offset = (signed << 1) ^ (signed >> (Long.SIZE - 1));
            metadata = (header & METADATA_FLAG) == 0
                    ? ""
                    : Utils.utf8(Utils.readBytes(buffer, ByteUtils.readUnsignedVarint(buffer)));
            return true;
        }
    }

    /** Encodes entries into at most the capacity that it is given. */
    static final class Writer {
        private final ByteBuffer buffer;
        private int expectedIndex;
        private long previousEpoch;
        private int entryCount;

        Writer(int capacityBytes) {
            buffer = ByteBuffer.allocate(capacityBytes);
        }

        int getEntryCount() {
            return entryCount;
        }

        void writeEntry(CommittedOffset entry) {
            writeFields(entry.partitionIndex(), entry.offset(), entry.leaderEpoch(), entry.metadata());
        }

        void copyEntry(Reader source) {
            writeFields(source.partitionIndex, source.offset, source.leaderEpoch, source.metadata);
        }

        byte[] toBytes() {
            return Arrays.copyOf(buffer.array(), buffer.position());
        }

        private void writeFields(int partitionIndex, long offset, long leaderEpoch, String metadata) {
            int gap = partitionIndex - expectedIndex;
            int flags = (gap != 0 ? GAP_FLAG : 0) | (metadata.isEmpty() ? 0 : METADATA_FLAG);
            ByteUtils.writeVarlong(((leaderEpoch - previousEpoch) << FLAG_BITS) | flags, buffer);
            if (gap != 0) {
                ByteUtils.writeVarint(gap, buffer);
            }
            ByteUtils.writeUnsignedVarlong(offset, buffer);
            if (!metadata.isEmpty()) {
                byte[] metadataBytes = Utils.utf8(metadata);
                ByteUtils.writeUnsignedVarint(metadataBytes.length, buffer);
                buffer.put(metadataBytes);
            }
            expectedIndex = partitionIndex + 1;
            previousEpoch = leaderEpoch;
            entryCount++;
        }
    }
}
