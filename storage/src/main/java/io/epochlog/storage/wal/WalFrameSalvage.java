package io.epochlog.storage.wal;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.storage.cache.CacheView;
import io.epochlog.storage.common.BitErrors;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Locates the damage in a WAL frame that fails its checksum, so that replay can continue past it. Otherwise one flipped bit
 * would cost every log of the broker its end. Changes only the copy of the frame in the cache.
 */
public final class WalFrameSalvage implements WalFrames.EntryHandler {
    private final CacheView view;
    private final long frameAddress;
    private final WalFrames.Header header;
    private final long payloadAddress;

    /** Copies of the frame's batches, by address. */
    private final NavigableMap<Long, ByteBuffer> batches = new TreeMap<>();

    /** By address, the end offsets of batches as stated by the next batch or entry, outside of every batch CRC. */
    private final Map<Long, Long> endOffsets = new HashMap<>();

    private boolean raisesFeatureVersion;

    WalFrameSalvage(CacheView view, long frameAddress, WalFrames.Header header) {
        this.view = view;
        this.frameAddress = frameAddress;
        this.header = header;
        payloadAddress = frameAddress + WalFrames.HEADER_BYTES;
    }

    /** Like {@link WalFrames#parseHeader}, for a header with one flipped bit, which is corrected in {@code block}. */
    static WalFrames.@Nullable Header correctHeader(ByteBuffer block, long address, long salt) {
        BitErrors.correctFlippedBit(
                block, WalFrames.HEADER_BYTES, () -> WalFrames.parseHeader(block, address, salt) != null);
        return WalFrames.parseHeader(block, address, salt);
    }

    /**
     * Corrects one flipped bit, or returns null. A batch has the same CRC polynomial as the frame, so it cannot confirm a
     * correction of its own bytes: the result holds its address, and another replica must confirm it.
     */
    @Nullable
    List<Long> correctFlippedBit() {
        int checksum = WalFrames.computePayloadChecksum(view, frameAddress, header.payloadBytes());
        long bitIndex = BitErrors.findFlippedBit(checksum ^ header.payloadChecksum(), header.payloadBytes());
        if (bitIndex < 0) {
            return null;
        }
        long address = payloadAddress + bitIndex / Byte.SIZE;
        flipBit(address, bitIndex % Byte.SIZE);
        if (!parseBatches() || !batches.values().stream().allMatch(BatchHeader::hasValidChecksum)) {
            flipBit(address, bitIndex % Byte.SIZE);
            return null;
        }
        Map.Entry<Long, ByteBuffer> batch = batches.floorEntry(address - BatchHeader.ATTRIBUTES_POSITION);
        return batch != null && address < batch.getKey() + batch.getValue().limit()
                ? List.of(batch.getKey())
                : List.of();
    }

    /**
     * Returns the addresses of the batches that fail their own CRC, if they account for the whole difference in the frame's
     * checksum and their offset counts are intact. Otherwise returns null.
     */
    @Nullable
    List<Long> locateDamagedBatches() {
        if (!parseBatches()) {
            return null;
        }
        // A CRC is linear: XORing a batch's CRC difference into the next four bytes cancels the effect of its damage.
        ByteBuffer payload =
                ByteBuffer.allocate(header.payloadBytes() + Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        view.readBytes(payloadAddress, payload, 0, header.payloadBytes());
        payload.putInt(header.payloadBytes(), header.payloadChecksum());
        batches.values().removeIf(BatchHeader::hasValidChecksum);
        batches.forEach((address, batch) -> {
            int endPosition = (int) (address - payloadAddress) + batch.limit();
            payload.putInt(endPosition, payload.getInt(endPosition) ^ BatchHeader.computeChecksumDifference(batch));
        });
        CRC32C checksum = new CRC32C();
        checksum.update(payload.slice(0, header.payloadBytes()));
        boolean located = (int) checksum.getValue() == payload.getInt(header.payloadBytes())
                && batches.entrySet().stream()
                        .allMatch(batch -> hasIntactOffsetCount(batch.getKey(), batch.getValue()));
        return located ? List.copyOf(batches.keySet()) : null;
    }

    private boolean hasIntactOffsetCount(long address, ByteBuffer batch) {
        long baseOffset = BatchHeader.getBaseOffset(batch, 0);
        int recordCount = BatchHeader.getRecordCount(batch, 0);
        long offsetCount = endOffsets.getOrDefault(address, baseOffset + recordCount) - baseOffset;
        return offsetCount > 0
                && offsetCount == BatchHeader.getOffsetCount(batch, 0)
                && 0 <= recordCount
                && recordCount <= offsetCount;
    }

    @Override
    public void handleAppend(
            PartitionId partitionId, long highWatermark, long appendTimeMs, long address, long endAddress) {
        for (long batchAddress = address; batchAddress < endAddress; ) {
            long remainingBytes = endAddress - batchAddress;
            int sizeBytes = remainingBytes < BatchHeader.SIZE_BYTES
                    ? 0
                    : BatchHeader.getBatchSize(view.copyBytes(batchAddress, BatchHeader.SIZE_BYTES), 0);
            if (sizeBytes < BatchHeader.SIZE_BYTES || sizeBytes > remainingBytes) {
                throw new MalformedDataException(
                        "the batch at address=" + batchAddress + " has sizeBytes=" + sizeBytes);
            }
            ByteBuffer batch = view.copyBytes(batchAddress, sizeBytes);
            if (batchAddress > address) {
                endOffsets.put(batches.lastKey(), BatchHeader.getBaseOffset(batch, 0));
            }
            batches.put(batchAddress, batch);
            batchAddress += sizeBytes;
        }
    }

    @Override
    public void handleEntry(WalEntry entry) {
        raisesFeatureVersion |= entry instanceof WalEntry.RaiseFeatureVersion;
        if (entry instanceof WalEntry.EndAppend(long endOffset) && !batches.isEmpty()) {
            endOffsets.put(batches.lastKey(), endOffset);
        }
    }

    /** Returns whether the salvaged frame itself enables range repair. */
    boolean raisesFeatureVersion() {
        return raisesFeatureVersion;
    }

    private boolean parseBatches() {
        batches.clear();
        endOffsets.clear();
        try {
            WalFrames.parseEntries(view, frameAddress, header.payloadBytes(), this);
            return true;
        } catch (MalformedDataException e) {
            return false;
        }
    }

    private void flipBit(long address, long bitIndex) {
        ByteBuffer value = view.copyBytes(address, 1);
        BitErrors.flipBit(value, bitIndex);
        view.writeBytes(address, value);
    }
}
