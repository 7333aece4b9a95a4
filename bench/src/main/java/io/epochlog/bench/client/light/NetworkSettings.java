package io.epochlog.bench.client.light;

import java.util.Set;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.utils.internals.ExponentialBackoff;

/** The connection properties that producers and consumers share, with the Java client's defaults and backoff curves. */
record NetworkSettings(
        int requestTimeoutMs,
        ExponentialBackoff connectTimeout,
        int sendBufferSize,
        int receiveBufferSize,
        long metadataMaxAgeMs,
        ExponentialBackoff retryBackoff,
        ExponentialBackoff reconnectBackoff) {

    static final Set<String> PROPERTY_NAMES = Set.of(
            "request.timeout.ms",
            "socket.connection.setup.timeout.ms",
            "socket.connection.setup.timeout.max.ms",
            "send.buffer.bytes",
            "receive.buffer.bytes",
            "metadata.max.age.ms",
            "retry.backoff.ms",
            "retry.backoff.max.ms",
            "reconnect.backoff.ms",
            "reconnect.backoff.max.ms");

    private static final double JITTER = 0.2;

    static NetworkSettings read(AbstractConfig config) {
        return new NetworkSettings(
                config.getInt("request.timeout.ms"),
                new ExponentialBackoff(
                        config.getLong("socket.connection.setup.timeout.ms"),
                        2,
                        config.getLong("socket.connection.setup.timeout.max.ms"),
                        JITTER),
                config.getInt("send.buffer.bytes"),
                config.getInt("receive.buffer.bytes"),
                config.getLong("metadata.max.age.ms"),
                new ExponentialBackoff(
                        config.getLong("retry.backoff.ms"), 2, config.getLong("retry.backoff.max.ms"), JITTER),
                new ExponentialBackoff(
                        config.getLong("reconnect.backoff.ms"), 2, config.getLong("reconnect.backoff.max.ms"), JITTER));
    }
}
