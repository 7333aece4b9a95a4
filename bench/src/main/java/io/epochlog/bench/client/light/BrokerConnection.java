package io.epochlog.bench.client.light;

import io.epochlog.bench.common.BenchException;
import io.epochlog.wire.EncodedRequest;
import io.epochlog.wire.ResponseDecoder;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection to one broker: version negotiation, in-order responses, the request timeout and the reconnect
 * backoff. Every request gets exactly one callback. Owned by the client's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure also closes the channel, which is handled.
final class BrokerConnection {
    private static final int MAX_RESPONSE_SIZE = 1 << 30;

    /** Receives a response body, which is valid only during the call. */
    @FunctionalInterface
    interface BodyHandler {
        void handleBody(ByteBuffer body, short version);
    }

    private record InFlightRequest(
            ResponseDecoder decoder, long deadlineUs, BodyHandler handler, Runnable onDisconnect) {}

    private final ClientNetwork network;
    private final ArrayDeque<InFlightRequest> inFlight = new ArrayDeque<>(2);
    private final Map<ApiKeys, Short> maxVersions = new EnumMap<>(ApiKeys.class);
    private Node node;
    private @Nullable Channel channel;
    private boolean isReady;
    private boolean isTimeoutCheckScheduled;
    private int nextCorrelationId;
    private int failureCount;
    private long reconnectTimeUs;
    private long throttleEndUs = Long.MIN_VALUE;

    BrokerConnection(ClientNetwork network, Node node) {
        this.network = network;
        this.node = node;
    }

    /** The address applies from the next connection attempt. */
    void setNode(Node newNode) {
        node = newNode;
    }

    int getNodeId() {
        return node.id();
    }

    boolean isReady() {
        return isReady && channel != null && channel.isWritable();
    }

    boolean isConnecting() {
        return channel != null && !isReady;
    }

    boolean isInBackoff() {
        return channel == null && ClientNetwork.getTimeUs() < reconnectTimeUs;
    }

    int getInFlightCount() {
        return inFlight.size();
    }

    String describeState() {
        String state = isReady ? "ready" : channel == null ? "disconnected" : "connecting";
        return node.id() + " (" + state + ", in flight: "
                + inFlight.stream()
                        .map(request -> request.decoder().header().apiKey())
                        .toList() + ")";
    }

    long getReconnectTimeUs() {
        return reconnectTimeUs;
    }

    /** Returns whether a request can be sent. Otherwise the client is polled again when that may have changed. */
    boolean ensureReady() {
        if (channel == null && network.isDue(reconnectTimeUs)) {
            connect();
        }
        return isReady() && network.isDue(throttleEndUs);
    }

    /** KIP-219: takes the {@code throttle_time_ms} of a response. */
    void throttleRequests(int throttleTimeMs) {
        if (throttleTimeMs > 0) {
            throttleEndUs = Math.max(throttleEndUs, ClientNetwork.getTimeUs() + 1000L * throttleTimeMs);
        }
    }

    <T extends AbstractResponse> void send(
            AbstractRequest.Builder<?> request, Class<T> responseType, Consumer<T> handler, Runnable onDisconnect) {
        ApiKeys apiKey = request.apiKey();
        sendRaw(
                request,
                (body, version) -> handler.accept(responseType.cast(
                        AbstractResponse.parseResponse(apiKey, new ByteBufferAccessor(body), version))),
                onDisconnect);
    }

    void sendRaw(AbstractRequest.Builder<?> request, BodyHandler handler, Runnable onDisconnect) {
        sendRaw(request, network.getSettings().requestTimeoutMs(), handler, onDisconnect);
    }

    void sendRaw(AbstractRequest.Builder<?> request, long timeoutMs, BodyHandler handler, Runnable onDisconnect) {
        short version = (short)
                Math.min(maxVersions.getOrDefault(request.apiKey(), (short) -1), request.latestAllowedVersion());
        if (version < request.oldestAllowedVersion()) {
            throw new UnsupportedVersionException(
                    "broker " + node + " supports no usable version of " + request.apiKey());
        }
        EncodedRequest encodedRequest = EncodedRequest.encodeRequest(
                request.build(version).data(), version, network.getClientId(), nextCorrelationId++);
        ByteBuffer encoded = encodedRequest.payload();
        long deadlineUs = ClientNetwork.getTimeUs() + 1000 * timeoutMs;
        inFlight.add(new InFlightRequest(encodedRequest.decoder(), deadlineUs, handler, onDisconnect));
        Channel open = Objects.requireNonNull(channel);
        ByteBuf frame = open.alloc()
                .ioBuffer(Integer.BYTES + encoded.remaining())
                .writeInt(encoded.remaining())
                .writeBytes(encoded);
        open.writeAndFlush(frame, open.voidPromise());
        scheduleTimeoutCheck();
    }

    private void connect() {
        NetworkSettings settings = network.getSettings();
        ChannelFuture attempt = new Bootstrap()
                .group(network.getEventLoop())
                .channel(EpollSocketChannel.class)
                // The default allocator does not pool buffers above 1 MiB, such as a fleet's Metadata responses.
                .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .option(ChannelOption.SO_SNDBUF, settings.sendBufferSize() < 0 ? null : settings.sendBufferSize())
                .option(ChannelOption.SO_RCVBUF, settings.receiveBufferSize() < 0 ? null : settings.receiveBufferSize())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int)
                        settings.connectTimeout().backoff(failureCount))
                .handler(new FrameDecoder())
                .connect(node.host(), node.port());
        if (!(attempt.channel() instanceof EpollSocketChannel opened)) {
            throw new BenchException("cannot open a socket (see ulimit -n)", attempt.cause());
        }
        channel = opened;
        // Deferred, so that no callback runs inside the client's poll.
        opened.closeFuture().addListener(_ -> network.getEventLoop().execute(this::handleClose));
        attempt.addListener(result -> {
            if (result.isSuccess()) {
                network.runGuarded(() -> negotiateVersions(ApiKeys.API_VERSIONS.latestVersion(false)));
            } else {
                opened.close();
            }
        });
    }

    private void negotiateVersions(short version) {
        maxVersions.clear();
        maxVersions.put(ApiKeys.API_VERSIONS, version);
        send(
                new ApiVersionsRequest.Builder(),
                ApiVersionsResponse.class,
                response -> {
                    Errors error = Errors.forCode(response.data().errorCode());
                    if (error == Errors.UNSUPPORTED_VERSION && version > 0) {
                        ApiVersionsResponseData.ApiVersion supported = response.apiVersion(ApiKeys.API_VERSIONS.id);
                        negotiateVersions(
                                supported == null ? 0 : (short) Math.min(supported.maxVersion(), version - 1));
                        return;
                    }
                    error.maybeThrow();
                    for (ApiVersionsResponseData.ApiVersion api :
                            response.data().apiKeys()) {
                        if (ApiKeys.hasId(api.apiKey())) {
                            maxVersions.put(ApiKeys.forId(api.apiKey()), api.maxVersion());
                        }
                    }
                    isReady = true;
                    failureCount = 0;
                },
                () -> {});
    }

    private void handleFrame(ByteBuffer frame) {
        InFlightRequest request = inFlight.remove();
        request.decoder().readHeader(frame);
        request.handler().handleBody(frame, request.decoder().header().apiVersion());
    }

    private void handleClose() {
        channel = null;
        isReady = false;
        reconnectTimeUs = ClientNetwork.getTimeUs()
                + 1000 * network.getSettings().reconnectBackoff().backoff(failureCount++);
        while (!inFlight.isEmpty()) {
            network.runGuarded(inFlight.remove().onDisconnect());
        }
        network.handleDisconnect();
    }

    /** Responses arrive in request order, so one timer checks the oldest request, at least once per request timeout. */
    private void scheduleTimeoutCheck() {
        if (!isTimeoutCheckScheduled && !inFlight.isEmpty()) {
            isTimeoutCheckScheduled = true;
            network.getEventLoop()
                    .schedule(
                            this::checkTimeout,
                            Math.min(
                                    inFlight.element().deadlineUs() - ClientNetwork.getTimeUs(),
                                    1000L * network.getSettings().requestTimeoutMs()),
                            TimeUnit.MICROSECONDS);
        }
    }

    private void checkTimeout() {
        isTimeoutCheckScheduled = false;
        if (channel != null && !inFlight.isEmpty() && inFlight.element().deadlineUs() <= ClientNetwork.getTimeUs()) {
            channel.close();
        } else {
            scheduleTimeoutCheck();
        }
    }

    private final class FrameDecoder extends LengthFieldBasedFrameDecoder {
        FrameDecoder() {
            super(MAX_RESPONSE_SIZE, 0, Integer.BYTES, 0, Integer.BYTES);
        }

        @Override
        protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input) throws Exception {
            for (Object frame = super.decode(context, input); frame != null; frame = super.decode(context, input)) {
                ByteBuf buffer = (ByteBuf) frame;
                try {
                    handleFrame(buffer.nioBuffer());
                } finally {
                    buffer.release();
                }
                network.pollNow();
            }
            return null;
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                network.schedulePoll(ClientNetwork.getTimeUs());
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            // Netty turns ENOTCONN into an unchecked exception.
            if (!(cause instanceof IOException || cause instanceof NotYetConnectedException)) {
                network.fail(cause);
            }
            context.close();
        }
    }
}
