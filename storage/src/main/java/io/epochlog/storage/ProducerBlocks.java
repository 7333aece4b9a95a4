package io.epochlog.storage;

import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.runtime.disk.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The format of producer snapshots, in files and in {@link LogSnapshot}: entries sorted by producer ID, in blocks of a
 * fixed size with their own checksums, so that one entry can be found by binary search.
 */
final class ProducerBlocks {
    static final int BLOCK_BYTES = Disk.BLOCK_SIZE;

    private static final int MAGIC = 0x454C5052;
    private static final int HEADER_BYTES = 16;
    private static final int MAX_ENTRY_BYTES = 16 + 20 * ProducerEntry.MAX_BATCH_COUNT;

    private ProducerBlocks() {}

    /** Encodes entries, which arrive in ascending order. */
    static final class Builder {
        private final List<ByteBuffer> payloads = new ArrayList<>();
        private WireWriter writer = new WireWriter(BLOCK_BYTES);

        void addEntry(ProducerEntry entry) {
            if (writer.getSize() + MAX_ENTRY_BYTES > BLOCK_BYTES - HEADER_BYTES) {
                completeBlock();
            }
            entry.writeTo(writer);
        }

        /** Returns the snapshot as of {@code offset}, to which its checksums are bound. */
        ByteBuffer buildContent(long offset) {
            completeBlock();
            ByteBuffer content = ByteBuffer.allocate(payloads.size() * BLOCK_BYTES);
            for (int index = 0; index < payloads.size(); index++) {
                ByteBuffer payload = payloads.get(index);
                content.position(index * BLOCK_BYTES).putInt(MAGIC).putInt(FileIo.FORMAT_VERSION);
                content.putInt(computeChecksum(payload, offset, index))
                        .putInt(payload.remaining())
                        .put(payload);
            }
            return content.clear();
        }

        private void completeBlock() {
            if (writer.getSize() > 0) {
                payloads.add(writer.toBuffer());
                writer = new WireWriter(BLOCK_BYTES);
            }
        }
    }

    /** Parses the block at the position of {@code blocks}, which is number {@code index} of its snapshot, and skips it. */
    static List<ProducerEntry> parseBlock(ByteBuffer blocks, long offset, int index) throws DamagedDataException {
        String description = "block=" + index + " of the producer snapshot at offset=" + offset;
        if (blocks.remaining() < BLOCK_BYTES) {
            throw new DamagedDataException(description + " is missing");
        }
        ByteBuffer block = blocks.slice(blocks.position(), BLOCK_BYTES);
        blocks.position(blocks.position() + BLOCK_BYTES);
        int length = block.getInt(12);
        if (!isIntact(block, offset, index)) {
            throw new DamagedDataException(
                    description + " " + FileIo.describeDamage(block, MAGIC, FileIo.FORMAT_VERSION));
        }
        try {
            List<ProducerEntry> entries = new ArrayList<>();
            for (WireReader reader = new WireReader(block.slice(HEADER_BYTES, length)); reader.hasRemaining(); ) {
                entries.add(ProducerEntry.readFrom(reader));
            }
            return entries;
        } catch (MalformedDataException e) {
            throw new DamagedDataException(description + " is malformed", e);
        }
    }

    /** Corrects {@code block} if the flip of one bit makes it intact. */
    static void correctFlippedBit(ByteBuffer block, long offset, int index) {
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
