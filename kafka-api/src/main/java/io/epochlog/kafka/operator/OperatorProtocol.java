package io.epochlog.kafka.operator;

import io.epochlog.runtime.codec.Codec;

/**
 * Operator requests that Kafka's protocol lacks. They use the Kafka port and its framing under one API key that is not
 * advertised: a version 1 request header or a version 0 response header, followed by the encoded record.
 */
public final class OperatorProtocol {
    public static final short API_KEY = 20_000;
    public static final short VERSION = 0;
    public static final short REQUEST_HEADER_VERSION = 1;
    public static final Codec<OperatorRequest> REQUEST_CODEC = Codec.deriveFrom(OperatorRequest.class);
    public static final Codec<OperatorResponse> RESPONSE_CODEC = Codec.deriveFrom(OperatorResponse.class);

    private OperatorProtocol() {}
}
