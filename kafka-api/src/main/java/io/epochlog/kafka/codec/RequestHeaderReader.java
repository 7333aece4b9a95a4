package io.epochlog.kafka.codec;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;

/** A flyweight over the header of a Produce or Fetch request. Reusable, by one thread at a time. */
public final class RequestHeaderReader {
    private final ProtocolInput input = new ProtocolInput();
    private short apiKey;
    private short version;
    private int correlationId;
    private int requestBytes;

    /** Returns whether {@code frame}, a heap buffer, holds one of these two requests. If so, moves its position to the body. */
    public boolean readHeader(ByteBuffer frame) {
        input.openBuffer(frame);
        requestBytes = frame.remaining();
        apiKey = input.readShort();
        if (apiKey != ApiKeys.PRODUCE.id && apiKey != ApiKeys.FETCH.id) {
            return false;
        }
        version = input.readShort();
        correlationId = input.readInt();
        input.skipBytes(Math.max(0, input.readStringLength())); // The client ID, whose encoding is never flexible.
        input.setFlexible(version
                >= (apiKey == ApiKeys.PRODUCE.id
                        ? ProduceRequestReader.FIRST_FLEXIBLE_VERSION
                        : FetchRequestReader.FIRST_FLEXIBLE_VERSION));
        input.skipTaggedFields();
        frame.position(input.getPosition());
        return true;
    }

    public short getApiKey() {
        return apiKey;
    }

    public short getVersion() {
        return version;
    }

    public int getCorrelationId() {
        return correlationId;
    }

    public int getRequestBytes() {
        return requestBytes;
    }
}
