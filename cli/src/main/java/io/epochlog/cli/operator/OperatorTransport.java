package io.epochlog.cli.operator;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.runtime.network.Endpoint;

/** Carries operator requests to brokers. */
public interface OperatorTransport {
    /** Returns the response, or throws a {@link CommandException} if none arrives. */
    OperatorResponse sendRequest(Endpoint broker, OperatorRequest request);
}
