package io.epochlog.metadata;

import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * A cursor over the partitions of a {@link MetadataRecord.PutPartitions}, each of which is its index, its length and the bytes of
 * {@link PartitionView}. Every broker applies every change of the cluster, and this way creates no objects for those of others.
 */
public final class PackedPartitions {
    private final UUID topicId;
    private final byte[] bytes;
    private final int arrayOffset;
    private final WireReader reader;
    private final PartitionView view = new PartitionView();
    private int partitionIndex;
    private int startPosition;
    private int endPosition;

    private PackedPartitions(UUID topicId, ByteBuffer entries) {
        this.topicId = topicId;
        ByteBuffer heapEntries = entries.hasArray()
                ? entries
                : ByteBuffer.allocate(entries.remaining())
                        .put(entries.duplicate())
                        .flip();
        bytes = heapEntries.array();
        arrayOffset = heapEntries.arrayOffset() + heapEntries.position();
        reader = new WireReader(heapEntries);
    }

    /** Returns a cursor before the first partition of {@code record}. */
    public static PackedPartitions openCursor(MetadataRecord.PutPartitions record) {
        return new PackedPartitions(record.topicId(), record.entries());
    }

    /** Replaces each run of {@link MetadataRecord.PutPartition} records of one topic with one record. */
    public static List<MetadataRecord> packRecords(List<? extends MetadataRecord> records) {
        List<MetadataRecord> packedRecords = new ArrayList<>();
        UUID runTopicId = null;
        WireWriter writer = new WireWriter(0);
        for (MetadataRecord record : records) {
            UUID topicId = record instanceof MetadataRecord.PutPartition put
                    ? put.partitionId().topicId()
                    : null;
            if (runTopicId != null && !runTopicId.equals(topicId)) {
                packedRecords.add(new MetadataRecord.PutPartitions(runTopicId, writer.toBuffer()));
                writer = new WireWriter(0);
            }
            runTopicId = topicId;
            if (record instanceof MetadataRecord.PutPartition(PartitionId partitionId, PartitionState state)) {
                writer.writeLong(partitionId.index()).writeBytes(PartitionView.encodeState(state));
            } else {
                packedRecords.add(record);
            }
        }
        if (runTopicId != null) {
            packedRecords.add(new MetadataRecord.PutPartitions(runTopicId, writer.toBuffer()));
        }
        return packedRecords;
    }

    /** Copies the partitions of {@code topic} from {@code startIndex} to {@code endIndex}, without decoding them. */
    static MetadataRecord.PutPartitions packRange(Topic topic, int startIndex, int endIndex) {
        WireWriter writer = new WireWriter(64 * (endIndex - startIndex));
        for (int index = startIndex; index < endIndex; index++) {
            writer.writeLong(index).writeBytes(((PartitionList) topic.partitions()).getBytes(index));
        }
        return new MetadataRecord.PutPartitions(topic.id(), writer.toBuffer());
    }

    /** Moves to the next partition, and returns whether there is one. */
    public boolean advanceCursor() {
        if (!reader.hasRemaining()) {
            return false;
        }
        partitionIndex = reader.readInt();
        if (partitionIndex < 0) {
            throw new MalformedDataException("partitionIndex=" + partitionIndex + " is negative");
        }
        int length = reader.readCount();
        startPosition = arrayOffset + reader.skipBytes(length);
        endPosition = startPosition + length;
        return true;
    }

    public int getPartitionIndex() {
        return partitionIndex;
    }

    /** The result is valid until the next call. */
    public PartitionView decodeView() {
        view.wrapBytes(bytes, startPosition, endPosition);
        return view;
    }

    public MetadataRecord.PutPartition createRecord() {
        return new MetadataRecord.PutPartition(
                new PartitionId(topicId, partitionIndex), decodeView().createState());
    }

    /** Throws {@link MalformedDataException} unless the bytes are a valid state. */
    byte[] copyBytes() {
        view.wrapBytes(bytes, startPosition, endPosition);
        return Arrays.copyOfRange(bytes, startPosition, endPosition);
    }
}
