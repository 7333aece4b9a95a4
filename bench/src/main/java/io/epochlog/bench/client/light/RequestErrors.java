package io.epochlog.bench.client.light;

import io.epochlog.bench.common.BenchException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/** Classifies error codes as the Java client does. */
final class RequestErrors {
    private RequestErrors() {}

    static boolean isRetriable(Errors error) {
        return error.exception() instanceof RetriableException;
    }

    /** Throws unless {@code error} is retriable. */
    static void requireRetriable(String requestName, Errors error) {
        if (!isRetriable(error)) {
            throw createException(requestName, error);
        }
    }

    static BenchException createException(String requestName, Errors error) {
        return new BenchException(requestName + " returned " + error);
    }
}
