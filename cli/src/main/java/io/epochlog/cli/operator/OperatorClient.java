package io.epochlog.cli.operator;

import io.epochlog.cli.common.CommandException;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.wire.EncodedRequest;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.ByteBufferSend;
import org.apache.kafka.common.network.ChannelState;
import org.apache.kafka.common.network.NetworkSend;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * A blocking client of the {@link OperatorProtocol}, for one thread. It uses the network layer of Kafka's client, so the
 * usual TLS and SASL settings apply. A request is never resent.
 */
public final class OperatorClient implements OperatorTransport, AutoCloseable {
    private static final int MAX_RESPONSE_BYTES = 64 << 20;

    private static final long POLL_INTERVAL_MS = 50;

    private final Metrics metrics = new Metrics();
    private final Selector selector;
    private final Duration timeout;
    private int correlationId;

    public OperatorClient(Properties clientProperties, Duration timeout) {
        this.timeout = timeout;
        // The SASL requests take their client ID from the settings.
        Map<Object, Object> settings = new HashMap<>(clientProperties);
        settings.put(AdminClientConfig.CLIENT_ID_CONFIG, OperatorProtocol.CLIENT_ID);
        LogContext logContext = new LogContext();
        selector = new Selector(
                MAX_RESPONSE_BYTES,
                Selector.NO_IDLE_TIMEOUT_MS,
                metrics,
                Time.SYSTEM,
                "operator",
                Map.of(),
                false,
                ClientUtils.createChannelBuilder(new AdminClientConfig(settings), Time.SYSTEM, logContext),
                logContext);
    }

    @Override
    public OperatorResponse sendRequest(Endpoint broker, OperatorRequest request) {
        OperatorResponse response = exchangeFrames(
                broker,
                OperatorProtocol.encodeRequest(request, OperatorProtocol.CLIENT_ID, ++correlationId),
                payload -> OperatorProtocol.decodeResponse(payload, correlationId));
        if (response instanceof OperatorResponse.Unavailable(String reason)) {
            throw new CommandException("no controller is active: " + reason);
        }
        return response;
    }

    /** Sends a request of Kafka's protocol, for what the stock clients hide. */
    ApiMessage sendKafkaRequest(Endpoint broker, ApiMessage request, int version) {
        EncodedRequest encoded =
                EncodedRequest.encodeRequest(request, version, OperatorProtocol.CLIENT_ID, ++correlationId);
        return exchangeFrames(broker, encoded.payload(), encoded.decoder()::decodeResponse);
    }

    private <T> T exchangeFrames(Endpoint broker, ByteBuffer request, Function<ByteBuffer, T> decoder) {
        String address = formatAddress(broker);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        try {
            if (selector.channel(address) == null) {
                selector.connect(
                        address,
                        new InetSocketAddress(broker.host(), broker.port()),
                        Selectable.USE_DEFAULT_BUFFER_SIZE,
                        Selectable.USE_DEFAULT_BUFFER_SIZE);
            }
            pollUntil(address, deadlineNanos, () -> selector.isChannelReady(address));
            selector.send(new NetworkSend(address, ByteBufferSend.sizePrefixed(request)));
            do {
                pollOnce(address, deadlineNanos);
            } while (selector.completedReceives().isEmpty());
            return decoder.apply(selector.completedReceives().iterator().next().payload());
        } catch (IOException | MalformedDataException e) {
            selector.close(address);
            throw new CommandException("no answer from the broker at " + address + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        selector.close();
        metrics.close();
    }

    public static String formatAddress(Endpoint endpoint) {
        return org.apache.kafka.common.utils.Utils.formatAddress(endpoint.host(), endpoint.port());
    }

    private void pollUntil(String address, long deadlineNanos, BooleanSupplier condition) throws IOException {
        while (!condition.getAsBoolean()) {
            pollOnce(address, deadlineNanos);
        }
    }

    private void pollOnce(String address, long deadlineNanos) throws IOException {
        if (System.nanoTime() - deadlineNanos > 0) {
            throw new IOException("timed out after " + timeout.toMillis() + " ms (see --timeout)");
        }
        selector.poll(POLL_INTERVAL_MS);
        ChannelState state = selector.disconnected().get(address);
        if (state != null && selector.completedReceives().isEmpty()) {
            throw new IOException(
                    switch (state.state()) {
                        case NOT_CONNECTED -> "cannot connect";
                        case AUTHENTICATE, AUTHENTICATION_FAILED ->
                            state.exception() == null
                                    ? "authentication failed"
                                    : state.exception().getMessage();
                        default ->
                            "it closed the connection, so it is starting, isolated, waiting for the controllers (its log then names the cause and the remedy) or not an epochlog broker, or it needs --command-config for TLS or SASL";
                    });
        }
    }
}
