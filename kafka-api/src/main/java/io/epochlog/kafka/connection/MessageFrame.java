package io.epochlog.kafka.connection;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;
import org.jspecify.annotations.Nullable;

/** A response of Kafka's protocol. The message must not change after construction. */
public final class MessageFrame implements ResponseFrame {

    private final int correlationId;
    private final ApiMessage message;
    private final short version;
    private final boolean flexibleHeader;
    private final ObjectSerializationCache cache = new ObjectSerializationCache();
    private final int sizeBytes;

    public MessageFrame(int correlationId, ApiMessage message, short version) {
        this.correlationId = correlationId;
        this.message = message;
        this.version = version;
        flexibleHeader = ApiKeys.forId(message.apiKey()).responseHeaderVersion(version) >= 1;
        sizeBytes = 2 * Integer.BYTES + (flexibleHeader ? 1 : 0) + message.size(cache, version);
    }

    @Override
    public int getMaxSizeBytes() {
        return sizeBytes;
    }

    @Override
    public void writeTo(ByteBuffer target) {
        writeFrame(new ByteBufferAccessor(target));
    }

    @Override
    public @Nullable List<byte[]> encodeSharedBlocks() {
        if (message.apiKey() != ApiKeys.METADATA.id) {
            return null;
        }
        BlockListWriter writer = new BlockListWriter();
        writeFrame(writer);
        return writer.finishBlocks();
    }

    private void writeFrame(Writable target) {
        target.writeInt(sizeBytes - Integer.BYTES);
        target.writeInt(correlationId);
        if (flexibleHeader) {
            target.writeByte((byte) 0); // No tagged fields.
        }
        message.write(target, cache, version);
    }

    /** Decodes what {@code frame} writes. */
    public static ApiMessage decodeMessage(ResponseFrame frame, ApiKeys apiKey, short version) {
        ApiMessage message = apiKey.messageType.newResponse();
        message.read(readBody(frame, apiKey, version), version);
        return message;
    }

    /** Returns what {@code frame} writes after its header. */
    public static ByteBufferAccessor readBody(ResponseFrame frame, ApiKeys apiKey, short version) {
        ByteBuffer bytes = ByteBuffer.allocate(frame.getMaxSizeBytes());
        frame.writeTo(bytes);
        ByteBufferAccessor input = new ByteBufferAccessor(bytes.flip().position(Integer.BYTES));
        new ResponseHeaderData().read(input, apiKey.responseHeaderVersion(version));
        return input;
    }
}
