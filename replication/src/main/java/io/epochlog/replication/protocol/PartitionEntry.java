package io.epochlog.replication.protocol;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The mutable form of {@link LeaderMessage.PartitionData}. It refers to its batches where they are, without a copy. */
public final class PartitionEntry {
    private static final int VARINT_COUNT = 6;

    private int handle;
    private List<Integer> startedEpochs = List.of();
    private long highWatermark;
    private long logStartOffset;
    private long appendTimeMs;
    private int batchBytes;

    /** The batches start at the offset {@code batchStart} of this log, or without one at that index of {@code buffer}. */
    private @Nullable PartitionLog log;

    private @Nullable ByteBuffer buffer;
    private long batchStart;

    PartitionEntry() {}

    public int getHandle() {
        return handle;
    }

    public List<Integer> getStartedEpochs() {
        return startedEpochs;
    }

    public long getHighWatermark() {
        return highWatermark;
    }

    public long getLogStartOffset() {
        return logStartOffset;
    }

    public long getAppendTimeMs() {
        return appendTimeMs;
    }

    public boolean hasBatches() {
        return batchBytes > 0;
    }

    /** Returns the batches of a decoded entry. All entries of a response return one buffer, with another position and limit. */
    public ByteBuffer getBatches() {
        return Objects.requireNonNull(buffer)
                .limit((int) batchStart + batchBytes)
                .position((int) batchStart);
    }

    /** Returns the producer ID in the first header of a decoded entry, if that header is complete. */
    public long getFirstProducerId() {
        return batchBytes < BatchHeader.SIZE_BYTES
                ? BatchHeader.NO_PRODUCER_ID
                : BatchHeader.getProducerId(getBatches(), (int) batchStart);
    }

    public void setStartedEpochs(List<Integer> epochs) {
        startedEpochs = epochs;
    }

    /** Refers to {@code sizeBytes} of {@code source}, from {@code position} on. */
    public void setBatches(ByteBuffer source, int position, int sizeBytes, long timeMs) {
        buffer = source;
        batchStart = position;
        batchBytes = sizeBytes;
        appendTimeMs = timeMs;
    }

    /** Refers to batches in the tail cache. The response must be encoded before the store next changes. */
    public void setCachedBatches(PartitionLog source, long offset, int sizeBytes, long timeMs) {
        log = source;
        batchStart = offset;
        batchBytes = sizeBytes;
        appendTimeMs = timeMs;
    }

    void setBounds(int newHandle, long newHighWatermark, long newLogStartOffset) {
        handle = newHandle;
        highWatermark = newHighWatermark;
        logStartOffset = newLogStartOffset;
    }

    void clearContent() {
        if (!startedEpochs.isEmpty()) {
            startedEpochs = List.of();
        }
        log = null;
        buffer = null;
        batchBytes = 0;
        appendTimeMs = 0;
    }

    int getMaxEncodedBytes() {
        return batchBytes + (VARINT_COUNT + startedEpochs.size()) * WireWriter.MAX_VARINT_BYTES;
    }

    /** {@code writer} writes to {@code target}. */
    void writeTo(WireWriter writer, ByteBuffer target, int version) {
        writer.writeLong(handle).writeLong(startedEpochs.size());
        for (int index = 0; index < startedEpochs.size(); index++) {
            writer.writeLong(startedEpochs.get(index));
        }
        writer.writeLong(batchBytes);
        if (log != null) {
            log.copyCached(batchStart, batchBytes, target);
        } else if (buffer != null) {
            target.put(target.position(), buffer, (int) batchStart, batchBytes)
                    .position(target.position() + batchBytes);
        }
        writer.writeLong(highWatermark).writeLong(logStartOffset);
        if (version >= FeatureVersion.V2) {
            writer.writeLong(appendTimeMs);
        }
    }

    /** {@code reader} reads from index 0 of {@code source} on. */
    void readFrom(WireReader reader, ByteBuffer source, int version) {
        handle = reader.readInt();
        int epochCount = reader.readCount();
        if (epochCount > 0) {
            startedEpochs = new ArrayList<>();
            while (startedEpochs.size() < epochCount) {
                startedEpochs.add(reader.readInt());
            }
        }
        buffer = source;
        batchBytes = reader.readCount();
        batchStart = reader.skipBytes(batchBytes);
        highWatermark = reader.readLong();
        logStartOffset = reader.readLong();
        appendTimeMs = version >= FeatureVersion.V2 ? reader.readLong() : 0;
    }
}
