package io.epochlog.storage.snapshot;

import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.BitErrors;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.producer.ProducerEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The format of producer snapshots, in files and in {@link LogSnapshot}: entries sorted by producer ID, in blocks of a
 * fixed size with their own checksums, so that one entry can be found by binary search.
 */
public final class ProducerBlocks {
    public static final int BLOCK_BYTES = Disk.BLOCK_SIZE;

    private static final int MAGIC = 0x454C5052;
    private static final int HEADER_BYTES = 16;
    private static final int MAX_ENTRY_BYTES = 24 + 41 * ProducerEntry.MAX_BATCH_COUNT;

    private ProducerBlocks() {}

    /** Encodes entries, which arrive in ascending order. */
    static final class Builder {
        private final long offset;
        private final int featureVersion;
        private final List<ByteBuffer> blocks = new ArrayList<>();
        private final WireWriter writer = new WireWriter(BLOCK_BYTES);
        private int blockCount;

        /** The checksums are bound to {@code offset}. */
        Builder(long offset, int featureVersion) {
            this.offset = offset;
            this.featureVersion = featureVersion;
        }

        void addEntry(ProducerEntry entry) {
            if (writer.getSize() + MAX_ENTRY_BYTES > BLOCK_BYTES - HEADER_BYTES) {
                completeBlock();
            }
            entry.writeTo(writer, featureVersion);
        }

        int getBlockCount() {
            return blockCount;
        }

        /** Returns the blocks that were completed since the last call. */
        ByteBuffer takeBlocks() {
            ByteBuffer content = FileIo.concatenateBuffers(blocks);
            blocks.clear();
            return content;
        }

        void completeBlock() {
            if (writer.getSize() > 0) {
                ByteBuffer payload = writer.toBuffer();
                blocks.add(ByteBuffer.allocate(BLOCK_BYTES)
                        .putInt(MAGIC)
                        .putInt(FileIo.FORMAT_VERSION)
                        .putInt(computeChecksum(payload, offset, blockCount++))
                        .putInt(payload.remaining())
                        .put(payload)
                        .clear());
                writer.reset();
            }
        }
    }

    /** Parses the block at the position of {@code blocks}, which is number {@code index} of its snapshot, and skips it. */
    public static List<ProducerEntry> parseBlock(ByteBuffer blocks, long offset, int index)
            throws DamagedDataException {
        ByteBuffer payload = readPayload(blocks, offset, index);
        try {
            List<ProducerEntry> entries = new ArrayList<>();
            for (WireReader reader = new WireReader(payload); reader.hasRemaining(); ) {
                entries.add(ProducerEntry.readFrom(reader));
            }
            return entries;
        } catch (MalformedDataException e) {
            throw new DamagedDataException(describeBlock(offset, index) + " is malformed", e);
        }
    }

    /** Verifies that {@code blocks}, whose position does not change, begins with {@code count} intact blocks. */
    public static void verifyBlocks(ByteBuffer blocks, long offset, int firstIndex, int count)
            throws DamagedDataException {
        ByteBuffer remaining = blocks.duplicate();
        for (int index = firstIndex; index < firstIndex + count; index++) {
            readPayload(remaining, offset, index);
        }
    }

    private static ByteBuffer readPayload(ByteBuffer blocks, long offset, int index) throws DamagedDataException {
        if (blocks.remaining() < BLOCK_BYTES) {
            throw new DamagedDataException(describeBlock(offset, index) + " is missing");
        }
        ByteBuffer block = blocks.slice(blocks.position(), BLOCK_BYTES);
        blocks.position(blocks.position() + BLOCK_BYTES);
        if (!isIntact(block, offset, index)) {
            throw new DamagedDataException(
                    describeBlock(offset, index) + " " + FileIo.describeDamage(block, MAGIC, FileIo.FORMAT_VERSION));
        }
        return block.slice(HEADER_BYTES, block.getInt(12));
    }

    private static String describeBlock(long offset, int index) {
        return "block=" + index + " of the producer snapshot at offset=" + offset;
    }

    /** Corrects {@code block} if the flip of one bit makes it intact. */
    public static void correctFlippedBit(ByteBuffer block, long offset, int index) {
        if (block.limit() == BLOCK_BYTES && !isIntact(block, offset, index)) {
            BitErrors.correctFlippedBit(block, BLOCK_BYTES, () -> isIntact(block, offset, index));
        }
    }

    private static boolean isIntact(ByteBuffer block, long offset, int index) {
        int length = block.getInt(12);
        return block.getInt(0) == MAGIC
                && block.getInt(4) == FileIo.FORMAT_VERSION
                && length > 0
                && length <= BLOCK_BYTES - HEADER_BYTES
                && block.getInt(8) == computeChecksum(block.slice(HEADER_BYTES, length), offset, index);
    }

    private static int computeChecksum(ByteBuffer payload, long offset, int index) {
        return FileIo.computeChecksum(offset * 1_000_003 + index, payload);
    }
}
