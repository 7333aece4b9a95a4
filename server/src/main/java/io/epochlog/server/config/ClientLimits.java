package io.epochlog.server.config;

/**
 * Limits on Kafka connections.
 *
 * @param maxBufferedBytes unhandled requests plus unsent responses, over all connections
 * @param transferTimeoutMs how long a client may take to authenticate, send its first request, finish a request or take a response
 */
public record ClientLimits(
        int maxRequestBytes, int maxConnections, long maxBufferedBytes, long transferTimeoutMs, long idleTimeoutMs) {
    /** A request holds the largest batch that a topic permits, and its header. */
    public static final ClientLimits DEFAULTS = new ClientLimits(17 << 20, 50_000, 192 << 20, 30_000, 600_000);

    private static final int RESERVED_FILE_COUNT = 1_000;

    /** Lowers {@code maxConnections} so that clients cannot take the descriptors that storage and peers need. */
    public ClientLimits limitToOpenFiles(long maxOpenFileCount) {
        long availableCount = maxOpenFileCount - Math.min(RESERVED_FILE_COUNT, maxOpenFileCount / 2);
        return new ClientLimits(
                maxRequestBytes,
                (int) Math.min(maxConnections, availableCount),
                maxBufferedBytes,
                transferTimeoutMs,
                idleTimeoutMs);
    }
}
