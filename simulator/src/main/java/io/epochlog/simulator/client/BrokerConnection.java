package io.epochlog.simulator.client;

import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.runtime.Timer;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.testkit.Simulation;
import io.epochlog.wire.EncodedRequest;
import io.epochlog.wire.ResponseDecoder;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * A simulated client's connection to one broker process, carrying Kafka's wire format. Requests that were sent before
 * the client gave up still arrive, possibly after their retries.
 */
final class BrokerConnection implements ClientConnection {
    /** The published {@code request.timeout.ms}. */
    private static final long REQUEST_TIMEOUT_MS = 2_000;

    private final Simulation simulation;
    private final SimulatedBroker broker;
    private final LongSupplier delayNanos;
    private final Runnable closeListener;
    private final ClientSession session;
    private final Deque<Call> callsAtBroker = new ArrayDeque<>();
    private final Deque<Call> callsAtClient = new ArrayDeque<>();
    private long lastArrivalNanos;
    private long lastReturnNanos;
    private int nextCorrelationId;
    private boolean closedAtClient;
    private boolean closedAtBroker;

    BrokerConnection(Simulation simulation, SimulatedBroker broker, LongSupplier delayNanos, Runnable closeListener) {
        this.closeListener = closeListener;
        this.simulation = simulation;
        this.broker = broker;
        this.delayNanos = delayNanos;
        session = broker.node().openSession(this);
    }

    boolean isClosed() {
        return closedAtClient;
    }

    SimulatedBroker getBroker() {
        return broker;
    }

    void sendRequest(ApiMessage request, short version, ResponseHandler<ApiMessage> handler) {
        EncodedRequest encoded = EncodedRequest.encodeRequest(request, version, "simulator", nextCorrelationId++);
        Call call = new Call(encoded.decoder(), handler, simulation.scheduleMs(REQUEST_TIMEOUT_MS, this::abort));
        callsAtClient.add(call);
        deliverToBroker(() -> {
            callsAtBroker.add(call);
            handler.inspectArrival(broker);
            handleRequest(encoded.payload());
        });
    }

    /** Makes what is sent from now on arrive after {@code minDelayNanos} at the earliest. */
    void delayArrivals(long minDelayNanos) {
        lastArrivalNanos = Math.max(lastArrivalNanos, simulation.getNowNanos() + minDelayNanos);
    }

    /** Closes the connection at the client, and fails its open calls. */
    void abort() {
        if (!closedAtClient) {
            closedAtClient = true;
            closeListener.run();
            deliverToBroker(this::close);
            while (!callsAtClient.isEmpty()) {
                completeCall(null);
            }
        }
    }

    @Override
    public InetAddress getClientAddress() {
        return InetAddress.getLoopbackAddress();
    }

    @Override
    public void send(ResponseFrame frame) {
        if (closedAtBroker) {
            return;
        }
        Call call = callsAtBroker.removeFirst();
        ByteBuffer bytes = ByteBuffer.allocate(frame.getMaxSizeBytes());
        frame.writeTo(bytes);
        ApiMessage response = call.decoder().decodeResponse(bytes.flip().position(Integer.BYTES));
        // Right after this step, so that the checkers have seen what the step committed.
        simulation.scheduleNanos(0, () -> call.handler().inspectResponse(broker, response));
        deliverToClient(() -> completeCall(response));
    }

    @Override
    public void setReadingPaused(boolean paused) {
        // Requests that were already read may still arrive, and the clients here have few in flight.
    }

    @Override
    public void close() {
        if (!closedAtBroker) {
            closedAtBroker = true;
            broker.runtime().loop().execute(session::handleClose);
            deliverToClient(this::abort);
        }
    }

    /** Brokers with an even ID act like those with one core, which reuse the read buffer after each request. */
    private void handleRequest(ByteBuffer frame) {
        if (broker.getBrokerId() % 2 == 0 && session.tryHandleInPlace(frame)) {
            frame.clear().put(new byte[frame.capacity()]);
        } else {
            session.decodeRequest(frame).run();
        }
    }

    private void completeCall(@Nullable ApiMessage response) {
        Call call = callsAtClient.removeFirst();
        call.timeout().cancel();
        call.handler().handleResponse(response);
    }

    private void deliverToBroker(Runnable task) {
        lastArrivalNanos = Math.max(lastArrivalNanos, simulation.getNowNanos() + delayNanos.getAsLong());
        simulation.scheduleNanos(
                lastArrivalNanos - simulation.getNowNanos(),
                () -> broker.runtime().loop().execute(() -> {
                    if (!closedAtBroker) {
                        task.run();
                    }
                }));
    }

    private void deliverToClient(Runnable task) {
        lastReturnNanos = Math.max(lastReturnNanos, simulation.getNowNanos() + delayNanos.getAsLong());
        simulation.scheduleNanos(lastReturnNanos - simulation.getNowNanos(), () -> {
            if (!closedAtClient) {
                task.run();
            }
        });
    }

    private record Call(ResponseDecoder decoder, ResponseHandler<ApiMessage> handler, Timer timeout) {}
}
