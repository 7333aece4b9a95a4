package io.epochlog.controller.health;

import io.epochlog.runtime.RecentPeak;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that the heartbeats of many brokers are delayed on their way, as by a congested link of this controller. A broker that is
 * paused or cut off sends none, and so does not count. Confined to the state thread.
 */
final class CongestionMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(CongestionMonitor.class);

    /** A broker's fastest heartbeat of one or two such windows has no delay by definition, whatever the drift of the clocks. */
    private static final long BASELINE_WINDOW_MS = 60_000;

    private static final int MIN_DELAYED_COUNT = 2;
    private static final int BROKERS_PER_DELAYED = 20;

    /** Makes the differences of two monotonic clocks positive. */
    private static final long CLOCK_BIAS_MS = Long.MAX_VALUE / 2;

    private final long minDelayMs;
    private final long windowMs;
    private final Map<Integer, RecentPeak> delaysByBroker = new HashMap<>();
    private long sharedDelayMs;
    private boolean linkCongested;

    CongestionMonitor(long sessionTimeoutMs) {
        minDelayMs = sessionTimeoutMs / 4;
        windowMs = sessionTimeoutMs * 3 / 2;
    }

    /** Returns the state that {@link #recordHeartbeat} needs for one process. */
    static RecentPeak createBaseline() {
        return new RecentPeak(BASELINE_WINDOW_MS);
    }

    /** {@code sentMs} is on the broker's clock. */
    void recordHeartbeat(int brokerId, RecentPeak baseline, long sentMs, long nowMs) {
        long clockLeadMs = CLOCK_BIAS_MS + sentMs - nowMs;
        baseline.recordSample(clockLeadMs, nowMs);
        long delayMs = baseline.getPeak(nowMs) - clockLeadMs;
        if (delayMs >= minDelayMs) {
            delaysByBroker
                    .computeIfAbsent(brokerId, _ -> new RecentPeak(windowMs))
                    .recordSample(delayMs, nowMs);
        }
    }

    /** {@code suspectCount} of the {@code liveCount} brokers are silent or failing, and so show no link to be free. */
    void runTick(int liveCount, int suspectCount, long nowMs) {
        delaysByBroker.values().removeIf(delays -> delays.getPeak(nowMs) == 0);
        boolean wasCongested = linkCongested;
        sharedDelayMs = delaysByBroker.values().stream()
                .map(delays -> delays.getPeak(nowMs))
                .sorted(Comparator.reverseOrder())
                .skip(Math.max(MIN_DELAYED_COUNT, liveCount / BROKERS_PER_DELAYED) - 1L)
                .findFirst()
                .orElse(0L);
        linkCongested = sharedDelayMs > 0 && 2 * delaysByBroker.size() > liveCount - suspectCount;
        if (!wasCongested && linkCongested) {
            LOG.warn(
                    "The heartbeats of brokerCount={} arrive late, by delayMs={}; this controller's link may be congested",
                    delaysByBroker.size(),
                    sharedDelayMs);
        } else if (wasCongested && !linkCongested) {
            LOG.info("Most heartbeats arrive in time again");
        }
    }

    /** Returns whether a majority of the brokers is late. A minority indicates a fault of their own machines or links. */
    boolean isLinkCongested() {
        return linkCongested;
    }

    /** Returns whether the shared delay can explain the silence of {@code brokerId}. */
    boolean isAffected(int brokerId) {
        return linkCongested || delaysByBroker.containsKey(brokerId);
    }

    /** Returns the recent delay that a twentieth of the brokers have had, and at least two; 0 if that is negligible. */
    long getSharedDelayMs() {
        return sharedDelayMs;
    }
}
