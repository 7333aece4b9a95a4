package io.epochlog.controller.client;

/**
 * Intervals and sizes of a {@link ControllerClient}.
 *
 * @param heartbeatIntervalMs the time between heartbeats to the active controller
 * @param silenceTimeoutMs how long a controller or a metadata source may be silent before the broker tries others
 * @param reconnectBackoffMs the time between attempts to find the active controller
 * @param snapshotChunkBytes the size of the messages in which this broker sends a snapshot to another broker
 * @param retainedDeltaBytes how much recent metadata this broker keeps for other brokers that fell behind
 */
public record ControllerClientSettings(
        long heartbeatIntervalMs,
        long silenceTimeoutMs,
        long reconnectBackoffMs,
        int snapshotChunkBytes,
        int retainedDeltaBytes) {
    public static final ControllerClientSettings DEFAULTS =
            new ControllerClientSettings(100, 400, 50, 512 * 1024, 4 << 20);
}
