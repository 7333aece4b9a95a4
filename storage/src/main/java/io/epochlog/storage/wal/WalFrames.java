package io.epochlog.storage.wal;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.storage.cache.CacheView;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.file.WalCursor;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The format of WAL frames and of the entries in them. A frame is one group commit: it starts on a block boundary, so
 * that no later write touches its blocks.
 */
public final class WalFrames {
    public static final int HEADER_BYTES = 48;
    public static final int ENTRY_PREFIX_BYTES = 5;
    public static final int APPEND_HEADER_BYTES = ENTRY_PREFIX_BYTES + 36;

    private static final int MAGIC = 0x454C5746;
    private static final int CHECKSUM_POSITION = HEADER_BYTES - Integer.BYTES;
    private static final byte APPEND_KIND = 1;

    /** The kind of a {@link WalEntry} is this plus the feature version of its encoding. */
    private static final int ENCODED_KIND_BASE = 1;

    private static final Codec<WalEntry> ENTRY_CODEC = Codec.deriveFrom(WalEntry.class);

    private WalFrames() {}

    /** The validated header of a frame. */
    record Header(int payloadBytes, int previousChecksum, int payloadChecksum, WalCursor end) {}

    /** Receives the entries of a frame. */
    public interface EntryHandler {
        /** Handles the whole batches from {@code address} to {@code endAddress}. */
        void handleAppend(
                PartitionId partitionId, long highWatermark, long appendTimeMs, long address, long endAddress);

        void handleEntry(WalEntry entry);
    }

    /** Writes the header of the frame at {@code start}, whose payload is in {@code view}, and returns its end. */
    static WalCursor writeHeader(CacheView view, WalCursor start, int payloadBytes, long incarnation, long salt) {
        ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES)
                .putInt(MAGIC)
                .putInt(FileIo.FORMAT_VERSION)
                .putLong(start.address())
                .putLong(start.sequence() + 1)
                .putLong(incarnation)
                .putInt(payloadBytes)
                .putInt(start.checksum())
                .putInt(computePayloadChecksum(view, start.address(), payloadBytes));
        int checksum = FileIo.computeChecksum(salt, header.slice(0, CHECKSUM_POSITION));
        view.writeBytes(start.address(), header.putInt(checksum).flip());
        return new WalCursor(getEndAddress(start.address(), payloadBytes), start.sequence() + 1, checksum, incarnation);
    }

    /** Returns the header at the start of {@code block}, or null unless this directory wrote it at {@code address}. */
    static @Nullable Header parseHeader(ByteBuffer block, long address, long salt) {
        if (block.getInt(0) != MAGIC
                || block.getInt(4) != FileIo.FORMAT_VERSION
                || getStatedAddress(block) != address) {
            return null;
        }
        int payloadBytes = block.getInt(32);
        int checksum = block.getInt(CHECKSUM_POSITION);
        if (payloadBytes < 0 || checksum != FileIo.computeChecksum(salt, block.slice(0, CHECKSUM_POSITION))) {
            return null;
        }
        WalCursor end =
                new WalCursor(getEndAddress(address, payloadBytes), block.getLong(16), checksum, block.getLong(24));
        return new Header(payloadBytes, block.getInt(36), block.getInt(40), end);
    }

    /** Returns the address field of a possible header, which only {@link #parseHeader} verifies. */
    static long getStatedAddress(ByteBuffer block) {
        return block.getLong(8);
    }

    /** Returns the size without padding of the frame that {@code header} starts, unverified, or 0 if it starts none. */
    public static long getStatedFrameBytes(ByteBuffer header) {
        int payloadBytes = header.getInt(32);
        return header.getInt(0) == MAGIC && header.getInt(4) == FileIo.FORMAT_VERSION && payloadBytes > 0
                ? (long) HEADER_BYTES + payloadBytes
                : 0;
    }

    /**
     * Returns the ranges of {@code frame} and its padding that hold no batch, as end positions by start position. The
     * result is empty if the payload fails its checksum or is malformed. It needs no salt, so it works on a copied file.
     */
    public static Map<Long, Long> findRangesWithoutBatches(ByteBuffer frame) {
        CacheView view = new CacheView(0, 1 << 30).addBlock(frame);
        int payloadBytes = frame.limit() - HEADER_BYTES;
        if (computePayloadChecksum(view, 0, payloadBytes) != frame.getInt(40)) {
            return Map.of();
        }
        long paddedBytes = getEndAddress(0, payloadBytes);
        NavigableMap<Long, Long> ranges = new TreeMap<>(Map.of(0L, paddedBytes));
        try {
            parseEntries(view, 0, payloadBytes, new EntryHandler() {
                @Override
                public void handleAppend(
                        PartitionId partitionId, long highWatermark, long appendTimeMs, long address, long endAddress) {
                    ranges.put(ranges.lastKey(), address);
                    ranges.put(endAddress, paddedBytes);
                }

                @Override
                public void handleEntry(WalEntry entry) {}
            });
        } catch (MalformedDataException e) {
            return Map.of();
        }
        return ranges;
    }

    static int computePayloadChecksum(CacheView view, long frameAddress, int payloadBytes) {
        CRC32C checksum = new CRC32C();
        long endAddress = frameAddress + HEADER_BYTES + payloadBytes;
        for (long address = frameAddress + HEADER_BYTES; address < endAddress; ) {
            ByteBuffer slice = view.getSlice(address, endAddress);
            address += slice.remaining();
            checksum.update(slice);
        }
        return (int) checksum.getValue();
    }

    /** Fills {@code target} with the bytes that precede the batches of an append entry. */
    public static ByteBuffer encodeAppendHeader(
            ByteBuffer target, PartitionId partitionId, long highWatermark, long appendTimeMs, int batchBytes) {
        return target.clear()
                .putInt(APPEND_HEADER_BYTES + batchBytes)
                .put(APPEND_KIND)
                .putLong(partitionId.topicId().getMostSignificantBits())
                .putLong(partitionId.topicId().getLeastSignificantBits())
                .putInt(partitionId.index())
                .putLong(highWatermark)
                .putLong(appendTimeMs)
                .flip();
    }

    public static ByteBuffer encodeEntry(WalEntry entry, int featureVersion) {
        ByteBuffer body = ENTRY_CODEC.encode(entry, featureVersion);
        int sizeBytes = ENTRY_PREFIX_BYTES + body.remaining();
        return ByteBuffer.allocate(sizeBytes)
                .putInt(sizeBytes)
                .put((byte) (ENCODED_KIND_BASE + featureVersion))
                .put(body)
                .flip();
    }

    /** Passes each entry of a frame to {@code handler}, or throws {@link MalformedDataException}. */
    public static void parseEntries(CacheView view, long frameAddress, int payloadBytes, EntryHandler handler) {
        ByteBuffer header = ByteBuffer.allocate(APPEND_HEADER_BYTES);
        long endAddress = frameAddress + HEADER_BYTES + payloadBytes;
        for (long address = frameAddress + HEADER_BYTES; address < endAddress; ) {
            view.readBytes(address, header, 0, (int) Math.min(APPEND_HEADER_BYTES, endAddress - address));
            int sizeBytes = header.getInt(0);
            byte kind = header.get(4);
            int minSizeBytes = kind == APPEND_KIND ? APPEND_HEADER_BYTES : ENTRY_PREFIX_BYTES;
            if (sizeBytes < minSizeBytes
                    || sizeBytes > endAddress - address
                    || kind < APPEND_KIND
                    || kind > ENCODED_KIND_BASE + FeatureVersion.LATEST) {
                throw new MalformedDataException(
                        "entry at address=" + address + " has kind=" + kind + " and sizeBytes=" + sizeBytes);
            }
            PartitionId partitionId = findAppendPartition(header);
            if (partitionId != null) {
                handler.handleAppend(
                        partitionId,
                        header.getLong(25),
                        header.getLong(33),
                        address + APPEND_HEADER_BYTES,
                        address + sizeBytes);
            } else {
                handler.handleEntry(ENTRY_CODEC.decode(
                        view.copyBytes(address + ENTRY_PREFIX_BYTES, sizeBytes - ENTRY_PREFIX_BYTES),
                        kind - ENCODED_KIND_BASE));
            }
            address += sizeBytes;
        }
    }

    /** Returns the partition in an entry's header, or null if the entry is not an append. */
    public static @Nullable PartitionId findAppendPartition(ByteBuffer header) {
        return header.get(4) == APPEND_KIND
                ? new PartitionId(new UUID(header.getLong(5), header.getLong(13)), header.getInt(21))
                : null;
    }

    private static long getEndAddress(long frameAddress, int payloadBytes) {
        return FileIo.alignUp(frameAddress + HEADER_BYTES + payloadBytes);
    }
}
