package io.epochlog.controller.client;

/**
 * Intervals of a {@link ControllerClient}.
 *
 * @param heartbeatIntervalMs the time between heartbeats, and between attempts to connect
 * @param controllerTimeoutMs how long a connection to a controller may be silent before it is replaced
 * @param sourceTimeoutMs how long the image may lag without progress before another metadata source is tried
 */
public record ControllerClientSettings(long heartbeatIntervalMs, long controllerTimeoutMs, long sourceTimeoutMs) {
    public static final ControllerClientSettings DEFAULTS = new ControllerClientSettings(100, 1_000, 300);
}
