package io.epochlog.simulator.client;

import io.epochlog.simulator.cluster.SimulatedBroker;
import org.jspecify.annotations.Nullable;

/** Receives the outcome of one request. */
public interface ResponseHandler<R> {
    /** Called just before the broker handles the request. */
    default void inspectArrival(SimulatedBroker broker) {}

    /** Sees the response when the broker sends it, whether or not it ever reaches the client. */
    default void inspectResponse(SimulatedBroker broker, R response) {}

    /** Gets the response at the client, or null after a timeout or a disconnect. */
    void handleResponse(@Nullable R response);
}
