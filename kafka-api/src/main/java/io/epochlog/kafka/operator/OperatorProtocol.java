package io.epochlog.kafka.operator;

import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.MessageUtil;

/**
 * Operator requests that Kafka's protocol lacks. They use the Kafka port and its framing under one API key that is not
 * advertised: a version 1 request header or a version 0 response header, followed by the encoded record.
 */
public final class OperatorProtocol {
    public static final String CLIENT_ID = "epochlog-cli";

    public static final short API_KEY = 20_000;
    public static final short VERSION = 0;
    public static final short REQUEST_HEADER_VERSION = 1;
    public static final Codec<OperatorRequest> REQUEST_CODEC = Codec.deriveFrom(OperatorRequest.class);
    public static final Codec<OperatorResponse> RESPONSE_CODEC = Codec.deriveFrom(OperatorResponse.class);

    private OperatorProtocol() {}

    /** Returns the header and the body, without the size prefix. */
    public static ByteBuffer encodeRequest(OperatorRequest request, String clientId, int correlationId) {
        RequestHeaderData header = new RequestHeaderData()
                .setRequestApiKey(API_KEY)
                .setRequestApiVersion(VERSION)
                .setCorrelationId(correlationId)
                .setClientId(clientId);
        ByteBuffer headerBytes =
                MessageUtil.toByteBufferAccessor(header, REQUEST_HEADER_VERSION).buffer();
        ByteBuffer body = REQUEST_CODEC.encode(request);
        return ByteBuffer.allocate(headerBytes.remaining() + body.remaining())
                .put(headerBytes)
                .put(body)
                .flip();
    }

    /** {@code payload} starts after the size prefix. */
    public static OperatorResponse decodeResponse(ByteBuffer payload, int correlationId) {
        if (payload.remaining() < Integer.BYTES || payload.getInt() != correlationId) {
            throw new MalformedDataException("the response does not have correlationId=" + correlationId);
        }
        return RESPONSE_CODEC.decode(payload);
    }
}
