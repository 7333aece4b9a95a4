package io.epochlog.wire;

import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/**
 * A Kafka request, independent of its transport.
 *
 * @param payload the header and the body, without the size prefix
 * @param decoder does not refer to {@code payload}, so a client can retain it while the request is in flight
 */
public record EncodedRequest(ByteBuffer payload, ResponseDecoder decoder) {
    public static EncodedRequest encodeRequest(ApiMessage request, int version, String clientId, int correlationId) {
        RequestHeader header =
                new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, clientId, correlationId);
        return new EncodedRequest(
                RequestUtils.serialize(header.data(), header.headerVersion(), request, header.apiVersion()),
                new ResponseDecoder(header));
    }
}
