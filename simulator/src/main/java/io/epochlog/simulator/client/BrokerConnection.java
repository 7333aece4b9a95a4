package io.epochlog.simulator.client;

import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.kafka.connection.InProcessConnection;
import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.runtime.Timer;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.testkit.Simulation;
import io.epochlog.wire.EncodedRequest;
import io.epochlog.wire.ResponseDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * A simulated client's connection to one broker process, carrying Kafka's wire format. Requests that were sent before
 * the client gave up still arrive, possibly after their retries.
 */
final class BrokerConnection extends InProcessConnection {
    /** The published {@code request.timeout.ms}. */
    private static final long REQUEST_TIMEOUT_MS = 2_000;

    private final Simulation simulation;
    private final SimulatedBroker broker;
    private final LongSupplier delayNanos;
    private final Runnable closeListener;
    private final Deque<Call> callsAtBroker = new ArrayDeque<>();
    private final Deque<Call> callsAtClient = new ArrayDeque<>();
    private long lastArrivalNanos;
    private long lastReturnNanos;
    private int nextCorrelationId;
    private boolean closedAtClient;

    BrokerConnection(Simulation simulation, SimulatedBroker broker, LongSupplier delayNanos, Runnable closeListener) {
        super(broker.runtime().loop());
        this.closeListener = closeListener;
        this.simulation = simulation;
        this.broker = broker;
        this.delayNanos = delayNanos;
        openSession(broker.node()::openSession);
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
        deliverToBroker(session -> {
            callsAtBroker.add(call);
            handler.inspectArrival(broker);
            dispatchRequest(session, encoded.payload());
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
            deliverToBroker(_ -> close());
            while (!callsAtClient.isEmpty()) {
                completeCall(null);
            }
        }
    }

    @Override
    public void send(ResponseFrame frame) {
        if (isClosing()) {
            return;
        }
        Call call = callsAtBroker.removeFirst();

        ApiMessage response = call.decoder().decodeResponse(serializeResponse(frame));
        // Right after this step, so that the checkers have seen what the step committed.
        simulation.scheduleNanos(0, () -> call.handler().inspectResponse(broker, response));
        deliverToClient(() -> completeCall(response));
    }

    @Override
    public void close() {
        if (!isClosing()) {
            super.close();
            deliverToClient(this::abort);
        }
    }

    /** Brokers with an even ID act like those with one core, which reuse the read buffer after each request. */
    private void dispatchRequest(ClientSession session, ByteBuffer frame) {
        if (broker.getBrokerId() % 2 == 0) {
            handleRequest(frame);
        } else {
            session.decodeRequest(frame).run();
        }
    }

    private void completeCall(@Nullable ApiMessage response) {
        Call call = callsAtClient.removeFirst();
        call.timeout().cancel();
        call.handler().handleResponse(response);
    }

    private void deliverToBroker(Consumer<ClientSession> task) {
        lastArrivalNanos = Math.max(lastArrivalNanos, simulation.getNowNanos() + delayNanos.getAsLong());
        simulation.scheduleNanos(
                lastArrivalNanos - simulation.getNowNanos(),
                () -> submitInput(session -> {
                    if (!isClosing()) {
                        task.accept(session);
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
