package io.epochlog.wire;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;

/** Decodes the response to the request with {@code header}. A payload starts after the size prefix. */
public record ResponseDecoder(RequestHeader header) {
    /** Requires the request's correlation ID, and leaves {@code payload} at the response's body. */
    public void readHeader(ByteBuffer payload) {
        int correlationId = ResponseHeader.parse(payload, header.apiKey().responseHeaderVersion(header.apiVersion()))
                .correlationId();
        if (correlationId != header.correlationId()) {
            throw new IllegalStateException("the response to " + header + " has correlationId=" + correlationId);
        }
    }

    /** Also requires that no bytes follow the body. */
    public ApiMessage decodeResponse(ByteBuffer payload) {
        readHeader(payload);
        ApiMessage response = header.apiKey().messageType.newResponse();
        response.read(new ByteBufferAccessor(payload), header.apiVersion());
        if (payload.hasRemaining()) {
            throw new IllegalStateException(
                    "the response to " + header + " has " + payload.remaining() + " trailing bytes");
        }
        return response;
    }
}
