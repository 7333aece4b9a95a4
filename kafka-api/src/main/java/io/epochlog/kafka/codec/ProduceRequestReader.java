package io.epochlog.kafka.codec;

import java.nio.ByteBuffer;

/** Reads every version of a Produce request. */
public final class ProduceRequestReader extends RequestReader {
    static final short FIRST_FLEXIBLE_VERSION = 9;

    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private int transactionalIdPosition;
    private int transactionalIdLength;
    private short acks;
    private int timeoutMs;
    private int batchPosition;
    private int batchBytes;

    public boolean isTransactional() {
        return transactionalIdLength >= 0;
    }

    /** Requires {@link #isTransactional}. */
    public String getTransactionalId() {
        return input.getUtf8Text(transactionalIdPosition, transactionalIdLength);
    }

    public short getAcks() {
        return acks;
    }

    public int getTimeoutMs() {
        return timeoutMs;
    }

    /** Returns the request's own buffer, with its position and limit moved to the partition's records. Null records are empty. */
    public ByteBuffer selectBatch() {
        return buffer.limit(batchPosition + batchBytes).position(batchPosition);
    }

    @Override
    void readRequestFields(ByteBuffer body) {
        buffer = body;
        input.setFlexible(version >= FIRST_FLEXIBLE_VERSION);
        transactionalIdLength = input.readStringLength();
        transactionalIdPosition = input.getPosition();
        input.skipBytes(Math.max(0, transactionalIdLength));
        acks = input.readShort();
        timeoutMs = input.readInt();
    }

    @Override
    void readPartitionFields() {
        batchBytes = Math.max(0, input.readBytesLength());
        batchPosition = input.getPosition();
        input.skipBytes(batchBytes);
        input.skipTaggedFields();
    }

    @Override
    void skipTrailingFields() {}
}
