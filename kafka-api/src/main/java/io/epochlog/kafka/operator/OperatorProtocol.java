package io.epochlog.kafka.operator;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.MessageUtil;
import org.jspecify.annotations.Nullable;

/**
 * Operator requests that Kafka's protocol lacks. They use the Kafka port and its framing under one API key that is not
 * advertised: a version 1 request header or a version 0 response header, followed by the encoded record.
 *
 * <p>A client appends the highest {@link FeatureVersion} that it reads to its client ID, and the broker answers in the
 * highest that both know. The client ID is the only field that a broker of 0.1.0 accepts with any value, so no release
 * needs a probe or a second request. Requests are encoded in the first version, and evolve through new tags.
 */
public final class OperatorProtocol {
    public static final String CLIENT_ID = "epochlog-cli";

    public static final short API_KEY = 20_000;
    public static final short VERSION = 0;
    public static final short REQUEST_HEADER_VERSION = 1;
    public static final Codec<OperatorRequest> REQUEST_CODEC = Codec.deriveFrom(OperatorRequest.class);
    public static final Codec<OperatorResponse> RESPONSE_CODEC = Codec.deriveFrom(OperatorResponse.class);

    private static final String VERSION_PREFIX = ";version=";
    private static final Pattern VERSION_SUFFIX = Pattern.compile(VERSION_PREFIX + "([1-9][0-9]{0,8})$");

    private OperatorProtocol() {}

    public static boolean isOperatorClientId(@Nullable String clientId) {
        return clientId != null && (clientId.equals(CLIENT_ID) || clientId.startsWith(CLIENT_ID + VERSION_PREFIX));
    }

    /** Returns the version of the response to a request with {@code clientId}. */
    public static int negotiateVersion(@Nullable String clientId) {
        Matcher suffix = VERSION_SUFFIX.matcher(Objects.requireNonNullElse(clientId, ""));
        return suffix.find() ? Math.min(Integer.parseInt(suffix.group(1)), FeatureVersion.LATEST) : FeatureVersion.V1;
    }

    /** Requires that the type of {@code response} exists in {@code version}; see {@link CommandVersions}. */
    public static ByteBuffer encodeResponse(OperatorResponse response, int version) {
        ByteBuffer body = RESPONSE_CODEC.encode(response, version);
        return version == FeatureVersion.V1
                ? body
                : RESPONSE_CODEC.encode(new OperatorResponse.Versioned(version, body));
    }

    /** Returns the header and the body, without the size prefix. */
    public static ByteBuffer encodeRequest(OperatorRequest request, String clientId, int correlationId) {
        RequestHeaderData header = new RequestHeaderData()
                .setRequestApiKey(API_KEY)
                .setRequestApiVersion(VERSION)
                .setCorrelationId(correlationId)
                .setClientId(clientId + VERSION_PREFIX + FeatureVersion.LATEST);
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
        OperatorResponse response = RESPONSE_CODEC.decode(payload);
        return response instanceof OperatorResponse.Versioned(int version, ByteBuffer body)
                ? RESPONSE_CODEC.decode(body, version)
                : response;
    }
}
