package io.epochlog.replication.common;

import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.replication.clock.MedianClock;
import io.epochlog.replication.protocol.ClockReading;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.PeerConnection;
import org.jspecify.annotations.Nullable;

/**
 * Measures the wall clock at the other end of one replication connection, for the {@link MedianClock}. A reading was
 * taken between its echo and its arrival, which bounds the peer's clock on both sides. Without the echo, a leader that
 * reads old messages after a pause would take both followers' clocks for slow, and stamp records too early.
 */
public final class ClockExchange {
    private final EventLoop loop;
    private final MedianClock clock;
    private final PeerConnection connection;
    private boolean hasEcho;
    private long echoOffsetMs;
    private long nextSendMs = Long.MAX_VALUE;

    public ClockExchange(ReplicationContext context, PeerConnection connection) {
        this.connection = connection;
        loop = context.getLoop();
        clock = context.medianClock();
    }

    /** Follows the arrival of any message, by which time the connection's protocol version is known. */
    public void handleContact() {
        if (connection.getProtocolVersion() < FeatureVersion.V2) {
            clock.recordPeerWithoutReadings(connection.getRemoteNodeId());
        } else if (nextSendMs == Long.MAX_VALUE) {
            nextSendMs = Long.MIN_VALUE;
        }
    }

    public void handleReading(ClockReading reading) {
        long nowMs = loop.getMonotonicMs();
        if (!hasEcho) {
            // The peer's appends may be waiting for its first echo.
            nextSendMs = Long.MIN_VALUE;
        }
        hasEcho = true;
        echoOffsetMs = reading.monotonicMs() - nowMs;
        if (reading.hasEcho()) {
            clock.recordSample(
                    connection.getRemoteNodeId(),
                    reading.wallClockMs() - nowMs,
                    reading.wallClockMs() - reading.echoMs());
        }
    }

    /** Returns the reading to send along with another message, or null if none is due. */
    public @Nullable ClockReading pollReading() {
        long nowMs = loop.getMonotonicMs();
        if (nowMs < nextSendMs) {
            return null;
        }
        nextSendMs = nowMs + ReplicationSettings.TICK_INTERVAL_MS;
        return new ClockReading(loop.getWallClockMs(), nowMs, hasEcho, nowMs + echoOffsetMs);
    }
}
