package io.epochlog.replication.protocol;

/**
 * The sender's clocks when it sent a message (R11).
 *
 * @param hasEcho whether the sender has received a reading on this connection
 * @param echoMs the {@code monotonicMs} of that reading plus the time since it arrived, and therefore a lower bound of
 *     the receiver's monotonic clock
 */
public record ClockReading(long wallClockMs, long monotonicMs, boolean hasEcho, long echoMs) {}
