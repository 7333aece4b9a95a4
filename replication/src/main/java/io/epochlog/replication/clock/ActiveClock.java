package io.epochlog.replication.clock;

import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.runtime.EventLoop;

/**
 * Milliseconds during which this broker was running. A pause of the broker counts as two ticks at most, so that it does
 * not blame its peers for messages that it has not read yet.
 */
public final class ActiveClock {
    private final EventLoop loop;
    private long activeMsAtTick;
    private long monotonicMsAtTick;
    private long heartbeatPeriodIndex;
    private boolean heartbeatTick;

    public ActiveClock(EventLoop loop) {
        this.loop = loop;
        monotonicMsAtTick = loop.getMonotonicMs();
    }

    public long getActiveMs() {
        return activeMsAtTick
                + Math.min(loop.getMonotonicMs() - monotonicMsAtTick, 2 * ReplicationSettings.TICK_INTERVAL_MS);
    }

    /** All sessions of all brokers send heartbeats in the same tick, so an idle broker wakes once for many. */
    public boolean isHeartbeatDue(long lastSendMs) {
        return heartbeatTick && getActiveMs() - lastSendMs >= ReplicationSettings.TICK_INTERVAL_MS;
    }

    public void handleTick() {
        // A jump of the wall clock changes the index, or delays its change by less than one period.
        long periodIndex = loop.getWallClockMs() / ReplicationSettings.HEARTBEAT_INTERVAL_MS;
        heartbeatTick = periodIndex != heartbeatPeriodIndex;
        heartbeatPeriodIndex = periodIndex;
        activeMsAtTick = getActiveMs();
        monotonicMsAtTick = loop.getMonotonicMs();
    }
}
