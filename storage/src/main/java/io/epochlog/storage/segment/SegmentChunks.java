package io.epochlog.storage.segment;

import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.BitErrors;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The format of a segment's chunks: a header, a payload, and zeros up to a block boundary. The payload is a {@link
 * ChunkContent}'s bytes, and in format 2 a trailer with its append times. The checksum covers the batches' offsets and
 * epochs, which their own CRC does not, and binds the chunk to its file and position.
 */
public final class SegmentChunks {
    public static final int HEADER_BYTES = 16;

    private static final int MAX_APPEND_TIME_BYTES = 20;
    private static final int MAX_EMPTY_TRAILER_BYTES = 9;

    /** A reference chunk is one block. */
    public static final int MAX_REFERENCE_COUNT = (Disk.BLOCK_SIZE - HEADER_BYTES - MAX_EMPTY_TRAILER_BYTES)
            / (BatchReference.SIZE_BYTES + MAX_APPEND_TIME_BYTES);

    private static final int LATEST_VERSION = 2;
    private static final int BATCHES_MAGIC = 0x454C5347;
    private static final int REFERENCES_MAGIC = 0x454C5352;
    private static final int VERSION_POSITION = 4;
    private static final int CHECKSUM_POSITION = 8;
    private static final int LENGTH_POSITION = 12;
    private static final byte[] PADDING = new byte[Disk.BLOCK_SIZE];

    private SegmentChunks() {}

    public static int getChunkSize(int payloadBytes) {
        return (int) FileIo.alignUp((long) HEADER_BYTES + payloadBytes);
    }

    /**
     * Returns the trailer of the chunk that holds the batches from {@code firstIndex} to before {@code endIndex}. It is
     * written to the empty {@code writer}, and ends with its own length.
     */
    public static ByteBuffer encodeTrailer(CachedBatches batches, int firstIndex, int endIndex, WireWriter writer) {
        int runCount = 0;
        for (int index = firstIndex; index < endIndex; index = batches.findRunEnd(index, endIndex)) {
            runCount++;
        }
        writer.writeLong(runCount);
        long previousOffset = 0;
        long previousTimeMs = 0;
        for (int index = firstIndex; index < endIndex; ) {
            long timeMs = batches.getAppendTimeMs(index);
            index = batches.findRunEnd(index, endIndex);
            writer.writeLong(batches.getBaseOffset(index) - previousOffset).writeLong(timeMs - previousTimeMs);
            previousOffset = batches.getBaseOffset(index);
            previousTimeMs = timeMs;
        }
        ByteBuffer trailer = writer.skipBytes(Integer.BYTES).toBuffer();
        return trailer.putInt(trailer.limit() - Integer.BYTES, trailer.limit());
    }

    /** Adds header, {@code trailer} and padding to a chunk that already holds the bytes of {@code content}. */
    public static void completeChunk(
            ByteBuffer chunk, ChunkContent content, ByteBuffer trailer, long salt, int position) {
        int payloadBytes = content.bytes().limit() + trailer.limit();
        chunk.putInt(0, content.referenced() ? REFERENCES_MAGIC : BATCHES_MAGIC)
                .putInt(VERSION_POSITION, trailer.hasRemaining() ? LATEST_VERSION : 1)
                .putInt(LENGTH_POSITION, payloadBytes)
                .put(HEADER_BYTES + content.bytes().limit(), trailer, 0, trailer.limit());
        chunk.putInt(CHECKSUM_POSITION, computeChecksum(chunk, payloadBytes, salt, position));
        chunk.put(HEADER_BYTES + payloadBytes, PADDING, 0, getChunkSize(payloadBytes) - HEADER_BYTES - payloadBytes);
    }

    /** Returns the length of the payload according to the header, unverified, or -1 if there is no header. */
    public static int readPayloadBytes(ByteBuffer chunk) {
        boolean valid = chunk.limit() >= HEADER_BYTES
                && (chunk.getInt(0) == BATCHES_MAGIC || hasReferences(chunk))
                && chunk.getInt(VERSION_POSITION) >= 1
                && chunk.getInt(VERSION_POSITION) <= LATEST_VERSION;
        return valid ? chunk.getInt(LENGTH_POSITION) : -1;
    }

    /**
     * Returns a bound of the payload that does not depend on the header's length, so that a damaged length cannot exhaust the memory.
     * A chunk exceeds the largest configurable size only for a single batch.
     */
    public static long getMaxPayloadBytes(ByteBuffer chunk) {
        return chunk.limit() < HEADER_BYTES + BatchHeader.SIZE_BYTES
                ? 0
                : 2L * StorageSettings.MAX_CHUNK_BYTES + BatchHeader.getBatchSize(chunk, getFirstBatchPosition(chunk));
    }

    /** Returns the position of the first batch header in {@code chunk}. */
    public static int getFirstBatchPosition(ByteBuffer chunk) {
        return HEADER_BYTES + (hasReferences(chunk) ? BatchReference.HEADER_POSITION : 0);
    }

    /** Returns whether the header, unverified, is that of a reference chunk. */
    public static boolean hasReferences(ByteBuffer chunk) {
        return chunk.limit() >= HEADER_BYTES && chunk.getInt(0) == REFERENCES_MAGIC;
    }

    /** Returns a view of the content of the chunk at the start of {@code chunk}. */
    public static ChunkContent verifyChunk(ByteBuffer chunk, long salt, String path, int position)
            throws DamagedDataException {
        if (!isIntact(chunk, salt, position)) {
            throw new DamagedDataException("the chunk at position=" + position + " of path=" + path + " "
                    + FileIo.describeDamage(
                            chunk, hasReferences(chunk) ? REFERENCES_MAGIC : BATCHES_MAGIC, LATEST_VERSION));
        }
        return parseContent(chunk);
    }

    private static ChunkContent parseContent(ByteBuffer chunk) {
        int payloadBytes = readPayloadBytes(chunk);
        ByteBuffer payload = chunk.slice(HEADER_BYTES, payloadBytes);
        if (chunk.getInt(VERSION_POSITION) == 1) {
            return new ChunkContent(payload, hasReferences(chunk), List.of());
        }
        return parsePayload(payload, hasReferences(chunk));
    }

    /** Parses a verified payload in format 2. */
    static ChunkContent parsePayload(ByteBuffer payload, boolean referenced) {
        int payloadBytes = payload.limit();
        int contentBytes = payloadBytes - payload.getInt(payloadBytes - Integer.BYTES);
        return new ChunkContent(
                payload.slice(0, contentBytes),
                referenced,
                decodeTrailer(payload.slice(contentBytes, payloadBytes - contentBytes)));
    }

    /** Corrects a damaged chunk if the flip of one bit makes it pass its checksum, and returns whether it did. */
    public static boolean correctFlippedBit(ByteBuffer chunk, long salt, int position) {
        long payloadBitIndex = findFlippedBit(chunk, salt, position);
        if (payloadBitIndex >= 0) {
            BitErrors.flipBit(chunk, payloadBitIndex);
            return true;
        }
        return BitErrors.correctFlippedBit(chunk, HEADER_BYTES, () -> isIntact(chunk, salt, position));
    }

    /** Returns the index in {@code chunk} of the payload bit whose flip explains its checksum, or -1. */
    private static long findFlippedBit(ByteBuffer chunk, long salt, int position) {
        if (!hasWholePayload(chunk)) {
            return -1;
        }
        int payloadBytes = readPayloadBytes(chunk);
        long bitIndex = BitErrors.findFlippedBit(
                chunk.getInt(CHECKSUM_POSITION) ^ computeChecksum(chunk, payloadBytes, salt, position), payloadBytes);
        return bitIndex < 0 ? -1 : HEADER_BYTES * Byte.SIZE + bitIndex;
    }

    /** Returns where the batches or references end according to header and trailer, unverified, or -1. */
    public static int findContentEnd(ByteBuffer chunk) {
        if (!hasWholePayload(chunk)) {
            return -1;
        }
        int payloadEnd = HEADER_BYTES + readPayloadBytes(chunk);
        return chunk.getInt(VERSION_POSITION) == 1 ? payloadEnd : payloadEnd - chunk.getInt(payloadEnd - Integer.BYTES);
    }

    /** Makes the chunk that starts in {@code block} fail its checksum, in a way that no correction undoes. */
    public static void invalidateChecksum(ByteBuffer block) {
        block.putInt(CHECKSUM_POSITION, ~block.getInt(CHECKSUM_POSITION));
    }

    private static boolean hasWholePayload(ByteBuffer chunk) {
        int payloadBytes = readPayloadBytes(chunk);
        return payloadBytes >= BatchHeader.SIZE_BYTES && payloadBytes <= chunk.limit() - HEADER_BYTES;
    }

    private static boolean isIntact(ByteBuffer chunk, long salt, int position) {
        return hasWholePayload(chunk)
                && chunk.getInt(CHECKSUM_POSITION) == computeChecksum(chunk, readPayloadBytes(chunk), salt, position);
    }

    /** Ignores what follows the append times, where a later version can add fields. */
    private static List<AppendTime> decodeTrailer(ByteBuffer trailer) {
        WireReader reader = new WireReader(trailer);
        List<AppendTime> appendTimes = new ArrayList<>();
        AppendTime run = new AppendTime(0, 0);
        for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
            run = new AppendTime(run.endOffset() + reader.readLong(), run.timeMs() + reader.readLong());
            appendTimes.add(run);
        }
        return appendTimes;
    }

    /** The salt depends on the chunk's kind and version, so that a damaged header cannot change either. */
    private static int computeChecksum(ByteBuffer chunk, int payloadBytes, long salt, int position) {
        long chunkSalt = salt * 31 + position + chunk.getInt(VERSION_POSITION) - 1;
        return FileIo.computeChecksum(
                hasReferences(chunk) ? ~chunkSalt : chunkSalt,
                chunk.slice(LENGTH_POSITION, Integer.BYTES + payloadBytes));
    }
}
