package io.epochlog.raft;

import io.epochlog.raft.common.RaftSettings;
import io.epochlog.runtime.EventLoop;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;

/**
 * MicroRaft's clock, confined to the state thread. MicroRaft's timeouts are whole seconds, so one of its seconds is one
 * heartbeat interval. The clock advances by at most two intervals between ticks: a process that was not scheduled
 * has not read its connections, and must not conclude that its peers were silent.
 */
final class ScaledClock extends Clock {
    private static final long ORIGIN_MS = TimeUnit.DAYS.toMillis(1);
    private static final long SECOND_MS = 1_000;

    private final EventLoop loop;
    private final RaftSettings settings;
    private long tickRealMs;
    private long tickScaledMs = ORIGIN_MS;

    ScaledClock(EventLoop loop, RaftSettings settings) {
        this.loop = loop;
        this.settings = settings;
        tickRealMs = loop.getMonotonicMs();
    }

    void handleTick() {
        tickScaledMs = millis();
        tickRealMs = loop.getMonotonicMs();
    }

    /** Advances the clock so that the last heartbeat has timed out. */
    void skipLeaderTimeout() {
        tickScaledMs += settings.missedHeartbeatLimit() * SECOND_MS;
    }

    long toRealMs(long scaledMs) {
        return scaledMs * settings.heartbeatIntervalMs() / SECOND_MS;
    }

    @Override
    public long millis() {
        long elapsedMs = (loop.getMonotonicMs() - tickRealMs) * SECOND_MS / settings.heartbeatIntervalMs();
        return tickScaledMs + Math.min(elapsedMs, 2 * SECOND_MS);
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
        throw new UnsupportedOperationException("ScaledClock has no time zone");
    }
}
