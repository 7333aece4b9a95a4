package io.epochlog.replication.clock;

import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.runtime.ActiveClock;
import io.epochlog.runtime.EventLoop;

/** All sessions of all brokers send heartbeats in the same tick, so an idle broker wakes once for many. */
public final class HeartbeatSchedule {
    private final EventLoop loop;
    private final ActiveClock clock;
    private long periodIndex;
    private boolean heartbeatTick;

    public HeartbeatSchedule(EventLoop loop, ActiveClock clock) {
        this.loop = loop;
        this.clock = clock;
    }

    /** {@code lastSendMs} is on the {@link ActiveClock}. */
    public boolean isHeartbeatDue(long lastSendMs) {
        return heartbeatTick && clock.getActiveMs() - lastSendMs >= ReplicationSettings.TICK_INTERVAL_MS;
    }

    public void handleTick() {
        // A jump of the wall clock changes the index, or delays its change by less than one period.
        long currentIndex = loop.getWallClockMs() / ReplicationSettings.HEARTBEAT_INTERVAL_MS;
        heartbeatTick = currentIndex != periodIndex;
        periodIndex = currentIndex;
    }
}
