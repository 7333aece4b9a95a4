package io.epochlog.kafka.session;

import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.client.ClientProfile;
import io.epochlog.kafka.client.ConsumerState;
import io.epochlog.kafka.client.LeaderHintHistory;
import io.epochlog.kafka.client.MetadataRequestState;
import io.epochlog.kafka.client.ProducerPacer;
import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.kafka.operator.ClientName;
import io.epochlog.kafka.operator.ClientUsage;
import io.epochlog.runtime.EventLoop;
import java.net.InetAddress;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * What a connection's earlier requests have shown about its client. {@link Session} adds the requests in progress; the two are one
 * object, because a second one would cost each request a cache miss. Confined to the state thread.
 */
public abstract class ClientState implements ClientSession {
    /** Below this delay, no client has given up on its request. */
    private static final long MIN_CLIENT_TIMEOUT_MS = 1_000;

    final BrokerContext context;
    final SessionRegistry registry;
    final ClientConnection connection;
    private final Authentication authentication;
    private final ChangeOrigin changeOrigin;
    private final ConsumerState consumerState;
    private final MetadataRequestState metadataRequestState;
    private @Nullable String clientId;
    /** Exists while the producer may have exhausted its buffers. */
    private @Nullable ProducerPacer pacer;

    private @Nullable LeaderHintHistory leaderHints;
    private boolean resetOnClose;
    private long connectionId;
    private ClientProfile profile = ClientProfile.UNKNOWN;
    /** When the last answered request started, or when the connection was accepted. */
    private long lastAnsweredRequestMs;
    /** The start of the last answered request that followed an idle period. */
    private long lastIdleEndMs = Long.MIN_VALUE / 2;
    /** The index of the image when the last response was sent, or 0. */
    private long lastAnswerImageIndex;
    /** Since the last {@link #takeUsage}. */
    private long requestCount;

    private long requestBytes;
    private long responseBytes;

    ClientState(BrokerContext context, SessionRegistry registry, ClientConnection connection) {
        this.context = context;
        this.registry = registry;
        long earliestSendNanos = registry.getAcceptClock().getEarliestConnectNanos();
        this.connection = connection;
        consumerState = new ConsumerState();
        metadataRequestState = new MetadataRequestState();
        lastAnsweredRequestMs = TimeUnit.NANOSECONDS.toMillis(earliestSendNanos);
        authentication = new Authentication(
                connection,
                Objects.requireNonNullElseGet(
                        connection.findListener(),
                        () -> ClientListener.createDefault(context.settings().security())));
        changeOrigin = new ChangeOrigin(this, context.controller().getImageIndexForNewConnection(), earliestSendNanos);
    }

    /** Continues from {@code previous}, which has ended on another shard. */
    ClientState(ShardRouter.Shard shard, ClientConnection connection, ClientState previous) {
        context = shard.context();
        registry = shard.sessions();
        this.connection = connection;
        authentication = previous.authentication.createCopy(connection);
        changeOrigin = previous.changeOrigin.createCopy(this);
        consumerState = previous.consumerState;
        metadataRequestState = previous.metadataRequestState;
        leaderHints = previous.leaderHints;
        clientId = previous.clientId;
        connectionId = previous.connectionId;
        profile = previous.profile;
        lastAnsweredRequestMs = previous.lastAnsweredRequestMs;
        lastIdleEndMs = previous.lastIdleEndMs;
        lastAnswerImageIndex = previous.lastAnswerImageIndex;
    }

    /** Takes each Produce request. See {@link ProducerPacer#isPremature}. */
    public void recordProduceRequest(short version, int sizeBytes, boolean premature) {
        enableResetIfNeeded(profile, version);
        EventLoop loop = context.getLoop();
        if (pacer == null
                && premature
                && context.settings().producerPacingEnabled()
                && profile.hasBehavior(ClientBehavior.SKIPS_LINGER_WITHOUT_BUFFERS)) {
            pacer = new ProducerPacer(clientId, loop.getEventMs());
        }
        if (pacer != null
                && !pacer.recordRequest(
                        sizeBytes,
                        premature,
                        context.runtime().cpuSaturation().isSaturated(),
                        loop.getEventMs(),
                        loop.getWallClockMs())) {
            pacer = null;
        }
    }

    /** Call before the connection is closed in place of a response. {@code exchange} can be its first request. */
    void recordRefusedRequest(Exchange exchange, boolean firstRequest) {
        if (exchange.hasApiKey(ApiKeys.PRODUCE)) {
            enableResetIfNeeded(firstRequest ? resolveProfile(exchange) : profile, exchange.getVersion());
        }
    }

    private void enableResetIfNeeded(ClientProfile producerProfile, short produceVersion) {
        if (!resetOnClose && producerProfile.needsResetOnClose(produceVersion)) {
            resetOnClose = true;
            connection.enableResetOnClose();
        }
    }

    private ClientProfile resolveProfile(Exchange firstRequest) {
        return profile.withFirstRequest(
                firstRequest.getApiKey(), firstRequest.getCorrelationId(), firstRequest.getClientId());
    }

    /** Its small requests are then no sign of a light producer. */
    boolean isProducerExhausted() {
        return pacer != null && pacer.isProducerExhausted(context.getLoop().getEventMs());
    }

    public int computeProduceThrottleTimeMs(long requestStartMs) {
        long nowMs = context.getLoop().getEventMs();
        return pacer == null
                ? 0
                : pacer.computeThrottleTimeMs(
                        nowMs - requestStartMs, nowMs, context.getLoop().getWallClockMs());
    }

    public BrokerContext getContext() {
        return context;
    }

    public InetAddress getClientAddress() {
        return connection.getClientAddress();
    }

    public ClientListener getListener() {
        return authentication.getListener();
    }

    /** Returns a time before the start of the last answered request, or before the connection was established. */
    long getLastAnsweredRequestNanos() {
        return TimeUnit.MILLISECONDS.toNanos(lastAnsweredRequestMs);
    }

    long getLastAnswerImageIndex() {
        return lastAnswerImageIndex;
    }

    public Authentication getAuthentication() {
        return authentication;
    }

    @Override
    public boolean isAuthenticated() {
        return !context.settings().security().authenticationRequired() || authentication.hasPrincipal();
    }

    /** Returns the client ID of the first request. Requests that are handled in place skip theirs. */
    public @Nullable String getClientId() {
        return clientId;
    }

    ClientName getClientName() {
        return ClientName.createFrom(authentication.findPrincipal(), clientId);
    }

    /** Describes the client for a log line. Any thread that handles one of its requests may call this. */
    public String describeClient() {
        return "client.id=" + clientId + " at " + getClientAddress().getHostAddress();
    }

    public ClientProfile getProfile() {
        return profile;
    }

    public void setClientSoftware(String name, String version) {
        profile = profile.withSoftware(name, version, clientId);
    }

    /** Returns a number that no other connection of this broker has. */
    public long getConnectionId() {
        if (connectionId == 0) {
            renewConnectionId();
        }
        return connectionId;
    }

    public void renewConnectionId() {
        connectionId = context.shards().getSharedState().allocateConnectionId();
    }

    ChangeOrigin getChangeOrigin() {
        return changeOrigin;
    }

    public MetadataRequestState getMetadataRequestState() {
        return metadataRequestState;
    }

    public LeaderHintHistory getOrCreateLeaderHints() {
        if (leaderHints == null) {
            leaderHints = new LeaderHintHistory();
        }
        return leaderHints;
    }

    public ConsumerState getConsumerState() {
        return consumerState;
    }

    /** Returns the traffic since the last call, or null if there was none. */
    @Nullable
    ClientUsage takeUsage() {
        ClientUsage usage = requestCount == 0
                ? null
                : new ClientUsage(
                        getClientName(),
                        getClientAddress().getHostAddress(),
                        requestCount,
                        requestBytes,
                        responseBytes);
        requestCount = 0;
        requestBytes = 0;
        responseBytes = 0;
        return usage;
    }

    /** Returns whether {@code exchange} ended an idle period, or may have been delayed together with the request that did. */
    boolean mayHaveTimedOut(Exchange exchange) {
        return followsIdlePeriod(exchange) || exchange.getStartMs() - lastIdleEndMs < MIN_CLIENT_TIMEOUT_MS;
    }

    private boolean followsIdlePeriod(Exchange exchange) {
        return exchange.getStartMs() - lastAnsweredRequestMs >= MIN_CLIENT_TIMEOUT_MS;
    }

    void recordFirstRequest(Exchange exchange) {
        clientId = exchange.getClientId();
        profile = resolveProfile(exchange);
        long handshakeMs = connection.getMaxHandshakeMs();
        // A retransmitted request can itself complete the handshake. Clients await the response to ApiVersions.
        if (handshakeMs > 0 && !exchange.hasApiKey(ApiKeys.API_VERSIONS)) {
            changeOrigin.lowerBounds(handshakeMs);
            lastAnsweredRequestMs -= handshakeMs;
        }
    }

    /** Call for each request, in the order of the responses. */
    void recordAnswer(Exchange exchange) {
        if (followsIdlePeriod(exchange)) {
            lastIdleEndMs = exchange.getStartMs();
        }
        lastAnswerImageIndex = context.getImage().getIndex();
        lastAnsweredRequestMs = exchange.getStartMs();
        requestCount++;
        requestBytes += exchange.getFrameBytes();
    }

    void addResponseBytes(long sizeBytes) {
        responseBytes += sizeBytes;
    }
}
