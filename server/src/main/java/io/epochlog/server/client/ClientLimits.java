package io.epochlog.server.client;

/**
 * Limits on Kafka connections.
 *
 * @param maxBufferedBytes unhandled requests plus unsent responses, over all connections
 * @param transferTimeoutMs how long a client may take to authenticate, send its first request, finish a request or take a response
 */
public record ClientLimits(
        int maxRequestBytes, int maxConnections, long maxBufferedBytes, long transferTimeoutMs, long idleTimeoutMs) {
    public static final ClientLimits DEFAULTS = new ClientLimits(16 << 20, 10_000, 192 << 20, 30_000, 600_000);
}
