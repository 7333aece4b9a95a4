package io.epochlog.raft;

import io.epochlog.raft.common.RaftSettings;
import java.util.HashMap;
import java.util.Map;

/**
 * Extends a follower's leader timeout after voters have paused briefly, as cold or overloaded JVMs do. Each election gives
 * the new leader a burst of work, so it would pause and be replaced in turn. Confined to the state thread.
 *
 * <p>R10: a leader's own timeout is never extended, because it confirms brokers until it steps down.
 */
final class PauseTracker {
    private static final int MIN_PAUSE_INTERVALS = 3;
    private static final int PAUSE_MULTIPLIER = 2;
    private static final int MAX_TIMEOUT_MULTIPLIER = 5;
    private static final int RETENTION_INTERVALS = 300;

    private final int intervalMs;
    private final long baseTimeoutMs;
    private final Map<Integer, Long> statusTimesMs = new HashMap<>();
    private long extensionMs;
    private long expiryMs = Long.MIN_VALUE;

    PauseTracker(RaftSettings settings) {
        intervalMs = settings.heartbeatIntervalMs();
        baseTimeoutMs = (long) intervalMs * settings.missedHeartbeatLimit();
    }

    /** A silence beyond the longest timeout was a failure, which an extension would only have prolonged. */
    void recordStatus(int peerId, long nowMs) {
        Long previousMs = statusTimesMs.put(peerId, nowMs);
        long pauseMs = previousMs == null ? 0 : nowMs - previousMs;
        long maxTimeoutMs = MAX_TIMEOUT_MULTIPLIER * baseTimeoutMs;
        long requiredMs = Math.min(PAUSE_MULTIPLIER * pauseMs, maxTimeoutMs) - baseTimeoutMs;
        if (pauseMs >= (long) MIN_PAUSE_INTERVALS * intervalMs
                && pauseMs <= maxTimeoutMs
                && requiredMs >= getExtensionMs(nowMs)) {
            extensionMs = requiredMs;
            expiryMs = nowMs + (long) RETENTION_INTERVALS * intervalMs;
        }
    }

    /** Call when the peer's process has ended or is starting, since its downtime is no pause. */
    void removePeer(int peerId) {
        statusTimesMs.remove(peerId);
    }

    /** Returns whether the leader timeout is not to run yet for the present silence of {@code peerId}. */
    boolean isSilenceTolerated(int peerId, long nowMs) {
        Long statusTimeMs = statusTimesMs.get(peerId);
        return statusTimeMs != null && nowMs - statusTimeMs < getExtensionMs(nowMs);
    }

    private long getExtensionMs(long nowMs) {
        return nowMs < expiryMs ? extensionMs : 0;
    }
}
