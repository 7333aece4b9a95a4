package io.epochlog.kafka;

import io.epochlog.kafka.operator.OperatorProtocol;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Readable;

/** The served APIs, and therefore the advertised ones. Filled before the first session, then read by all threads. */
final class ApiRegistry {
    private final Map<Short, Api> apisByKey = new TreeMap<>();
    private final List<ApiKeys> advertisedKeys = new ArrayList<>();

    /** Serves every stable version of {@code apiKey} that the codec knows. */
    void registerDecoder(ApiKeys apiKey, StartMode startMode, RequestDecoder decoder) {
        apisByKey.put(
                apiKey.id,
                new Api(apiKey.name, apiKey.oldestVersion(), apiKey.latestVersion(false), startMode, decoder));
        advertisedKeys.add(apiKey);
    }

    /** Registers an API whose only work on the network thread is parsing. */
    <T extends ApiMessage> void registerHandler(
            ApiKeys apiKey,
            StartMode startMode,
            BiFunction<Readable, Short, T> parser,
            BiConsumer<Exchange, T> handler) {
        registerDecoder(apiKey, startMode, (header, body) -> {
            T request = parser.apply(new ByteBufferAccessor(body), header.requestApiVersion());
            return exchange -> handler.accept(exchange, request);
        });
    }

    void registerOperatorDecoder(RequestDecoder decoder) {
        apisByKey.put(
                OperatorProtocol.API_KEY,
                new Api("Operator", OperatorProtocol.VERSION, OperatorProtocol.VERSION, StartMode.SERIAL, decoder));
    }

    List<ApiKeys> getAdvertisedKeys() {
        return advertisedKeys;
    }

    /** Decodes a frame, or throws a runtime exception that says why it cannot be answered. */
    Exchange decodeFrame(Session session, ByteBuffer frame) {
        int sizeBytes = frame.remaining();
        if (sizeBytes < 2 * Short.BYTES + Integer.BYTES) {
            throw new InvalidRequestException("a frame of sizeBytes=" + sizeBytes + " cannot hold a request header");
        }
        short apiKey = frame.getShort(frame.position());
        short version = frame.getShort(frame.position() + Short.BYTES);
        Api api = apisByKey.get(apiKey);
        if (api == null) {
            throw new InvalidRequestException("apiKey=" + apiKey + " is not supported");
        }
        RequestHeaderData header;
        if (version >= api.minVersion() && version <= api.maxVersion()) {
            short headerVersion = apiKey == OperatorProtocol.API_KEY
                    ? OperatorProtocol.REQUEST_HEADER_VERSION
                    : ApiKeys.forId(apiKey).requestHeaderVersion(version);
            header = new RequestHeaderData(new ByteBufferAccessor(frame), headerVersion);
        } else if (apiKey == ApiKeys.API_VERSIONS.id) {
            // Version negotiation: of a future version, only the fixed start of the header can be parsed.
            header = new RequestHeaderData()
                    .setRequestApiKey(apiKey)
                    .setRequestApiVersion(version)
                    .setCorrelationId(frame.getInt(frame.position() + 2 * Short.BYTES));
        } else {
            throw new InvalidRequestException("version=" + version + " of " + api.name()
                    + " is outside the supported versions " + api.minVersion() + " to " + api.maxVersion());
        }
        return new Exchange(
                session, header, sizeBytes, api.startMode(), api.decoder().decodeBody(header, frame));
    }

    private record Api(String name, short minVersion, short maxVersion, StartMode startMode, RequestDecoder decoder) {}
}
