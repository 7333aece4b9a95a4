package io.epochlog.kafka;

import io.epochlog.kafka.audit.AuditedDecoder;
import io.epochlog.kafka.codec.ProduceRequestReader;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.security.AccessGate;
import io.epochlog.kafka.security.AccessRules;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.InPlaceHandler;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.kafka.session.RequestDecoder;
import io.epochlog.kafka.session.Session;
import io.epochlog.kafka.session.StartMode;
import io.epochlog.runtime.Invariants;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The served APIs, and therefore the advertised ones. Every request that the {@link InPlaceDispatcher} does not take passes through {@link #decodeFrame}, which applies the entry limit and the {@link AccessGate}. Filled before the first session, then read by all threads. */
final class ApiRegistry implements Session.FrameDecoder {
    /** Thousands of consumers each keep a Fetch request waiting, and its cursors have their own budget. */
    private static final int SMALL_FETCH_BYTES = 16 * 1024;

    private static final int SMALL_FETCH_ENTRY_BYTES = 64;

    /** The size of a partition ID, the element of the operator protocol's lists. */
    private static final int OPERATOR_ENTRY_BYTES = 20;

    private final Map<Short, Api> apisByKey = new TreeMap<>();
    private final List<ApiKeys> advertisedKeys = new ArrayList<>();
    private final AccessRules rules;
    private final int maxEntryCount;
    private final @Nullable AccessGate gate;
    private final InPlaceDispatcher inPlaceDispatcher;
    private @Nullable BiConsumer<Exchange, byte[]> rawTokenHandler;

    /** Without a {@code gate}, every client may do everything. */
    ApiRegistry(KafkaApiSettings settings, AccessRules rules, @Nullable AccessGate gate) {
        maxEntryCount = settings.maxRequestEntries();
        this.rules = rules;
        this.gate = gate;
        inPlaceDispatcher = new InPlaceDispatcher(gate);
    }

    /** Serves every stable version of {@code apiKey} that the codec knows. */
    void registerDecoder(ApiKeys apiKey, StartMode startMode, RequestDecoder decoder) {
        Invariants.checkState(rules.hasRule(apiKey), "apiKey=%s has no entry in AccessRules", apiKey);
        Invariants.checkState(OrderRules.hasRule(apiKey), "apiKey=%s has no entry in OrderRules", apiKey);
        apisByKey.put(
                apiKey.id,
                new Api(
                        apiKey.name,
                        apiKey.oldestVersion(),
                        apiKey.latestVersion(false),
                        startMode,
                        AuditedDecoder.wrapDecoder(apiKey, decoder)));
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

    void registerInPlaceHandler(ApiKeys apiKey, StartMode startMode, InPlaceHandler handler) {
        registerDecoder(apiKey, startMode, handler);
        inPlaceDispatcher.registerHandler(apiKey, startMode, handler);
    }

    void registerOperatorDecoder(RequestDecoder decoder) {
        apisByKey.put(
                OperatorProtocol.API_KEY,
                new Api("Operator", OperatorProtocol.VERSION, OperatorProtocol.VERSION, StartMode.SERIAL, decoder));
    }

    void registerRawTokenHandler(BiConsumer<Exchange, byte[]> handler) {
        rawTokenHandler = handler;
    }

    List<ApiKeys> getAdvertisedKeys() {
        return advertisedKeys;
    }

    @Override
    public boolean tryHandleInPlace(Session session, ByteBuffer frame) {
        return inPlaceDispatcher.tryStartRequest(session, frame);
    }

    @Override
    public boolean isServed(ByteBuffer frame) {
        return frame.remaining() >= Short.BYTES && apisByKey.containsKey(frame.getShort(frame.position()));
    }

    @Override
    public Exchange decodeFrame(Session session, ByteBuffer frame) {
        int frameBytes = frame.remaining();
        int sizeBytes = frameBytes;
        if (gate != null && session.getAuthentication().isRawTokenExpected()) {
            byte[] token = Utils.toArray(frame);
            return new Exchange(
                    session,
                    new RequestHeaderData(),
                    sizeBytes,
                    StartMode.SERIAL,
                    exchange -> Objects.requireNonNull(rawTokenHandler).accept(exchange, token));
        }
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
            int entryBytes = apiKey == ApiKeys.FETCH.id && sizeBytes < SMALL_FETCH_BYTES
                    ? SMALL_FETCH_ENTRY_BYTES
                    : EntryCounter.ENTRY_HEAP_BYTES;
            sizeBytes += Exchange.HEAP_BYTES + entryBytes * countEntries(frame.duplicate(), headerVersion);
            header = new RequestHeaderData(new ByteBufferAccessor(frame), headerVersion);
        } else if (apiKey == ApiKeys.API_VERSIONS.id) {
            sizeBytes += Exchange.HEAP_BYTES;
            // Version negotiation: of a future version, only the fixed start of the header can be parsed.
            header = new RequestHeaderData()
                    .setRequestApiKey(apiKey)
                    .setRequestApiVersion(version)
                    .setCorrelationId(frame.getInt(frame.position() + 2 * Short.BYTES));
        } else {
            throw new InvalidRequestException("version=" + version + " of " + api.name()
                    + " is outside the supported versions " + api.minVersion() + " to " + api.maxVersion());
        }
        boolean responseExpected = apiKey != ApiKeys.PRODUCE.id || readAcks(frame.duplicate(), version) != 0;
        Exchange exchange = new Exchange(
                session,
                header,
                sizeBytes,
                api.startMode(),
                gate == null
                        ? api.decoder().decodeBody(header, frame)
                        : gate.decodeAuthorized(session, header, frame, api.decoder()));
        exchange.setFrameBytes(frameBytes);
        exchange.setResponseExpected(responseExpected);
        return exchange;
    }

    private static short readAcks(ByteBuffer body, short version) {
        ProduceRequestReader reader = new ProduceRequestReader();
        reader.openRequest(body, version);
        return reader.getAcks();
    }

    private int countEntries(ByteBuffer frame, short headerVersion) {
        EntryCounter counter = new EntryCounter(frame, maxEntryCount);
        RequestHeaderData header = new RequestHeaderData(counter, headerVersion);
        if (header.requestApiKey() == OperatorProtocol.API_KEY) {
            counter.addEntries(frame.remaining() / OPERATOR_ENTRY_BYTES);
        } else {
            ApiKeys.forId(header.requestApiKey()).messageType.newRequest().read(counter, header.requestApiVersion());
        }
        return counter.getEntryCount();
    }

    private record Api(String name, short minVersion, short maxVersion, StartMode startMode, RequestDecoder decoder) {}
}
