package io.epochlog.kafka;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/**
 * Counts the array elements and unknown tagged fields of a request, and refuses too many before they are allocated: a
 * few bytes on the wire become hundreds on the heap. Kafka's generated parsers call {@link #remaining} exactly once per
 * array, directly after reading its length; a test pins that.
 */
final class EntryCounter extends ByteBufferAccessor {
    /** The heap that one entry takes as request, state and response. */
    static final int ENTRY_HEAP_BYTES = 256;

    /** A topic's name is compared or copied for each of its partitions. Valid names stay far below this total. */
    private static final long MAX_REPEATED_NAME_BYTES = 128 << 20;

    /** A partition and its three replicas. */
    private static final int ELEMENTS_PER_REASSIGNMENT = 4;

    private final int maxEntryCount;
    private final int elementsPerEntry;
    private int lastLength;
    private long entryCount;
    private int lastStringBytes;
    private long repeatedNameBytes;

    /** {@code buffer} is positioned at a request's header. */
    EntryCounter(ByteBuffer buffer, int maxEntryCount) {
        super(buffer);
        elementsPerEntry = buffer.getShort(buffer.position()) == ApiKeys.ALTER_PARTITION_REASSIGNMENTS.id
                ? ELEMENTS_PER_REASSIGNMENT
                : 1;
        this.maxEntryCount = maxEntryCount;
    }

    int getEntryCount() {
        return (int) entryCount;
    }

    @Override
    public int readInt() {
        lastLength = super.readInt();
        return lastLength;
    }

    @Override
    public int readUnsignedVarint() {
        int value = super.readUnsignedVarint();
        lastLength = value - 1;
        return value;
    }

    @Override
    public String readString(int length) {
        lastStringBytes = length;
        return super.readString(length);
    }

    @Override
    public Uuid readUuid() {
        lastStringBytes = 0;
        return super.readUuid();
    }

    @Override
    public int remaining() {
        addEntries(Math.max(0, lastLength));
        repeatedNameBytes += (long) lastStringBytes * Math.max(0, lastLength);
        if (repeatedNameBytes > MAX_REPEATED_NAME_BYTES) {
            throw new InvalidRequestException(
                    "the request has too many entries for a name of length=" + lastStringBytes);
        }
        return super.remaining();
    }

    @Override
    public List<RawTaggedField> readUnknownTaggedField(List<RawTaggedField> unknowns, int tag, int size) {
        addEntries(1);
        return super.readUnknownTaggedField(unknowns, tag, size);
    }

    void addEntries(int count) {
        entryCount += count;
        if (entryCount > (long) maxEntryCount * elementsPerEntry) {
            throw new InvalidRequestException(
                    "the request has more partitions, topics and other entries than client.max.request.entries="
                            + maxEntryCount);
        }
    }
}
