package io.epochlog.replication.leader;

import io.epochlog.metadata.control.FollowerReport;
import io.epochlog.replication.common.PeerShard;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Compares the delays of one leader's followers. Each is compared with the slowest of the others, so neither a slow
 * leader, nor an overloaded cluster, nor the two followers of a hot partition yield a slow one. Confined to the state thread.
 */
final class FollowerComparison {
    /** A single pause below the stall timeout touches at most two windows. */
    private static final int MIN_SLOW_WINDOW_COUNT = 3;

    private static final long MIN_SLOW_DELAY_MS = 30;
    private static final int MIN_SLOW_RATIO = 3;

    /**
     * A restarted follower runs uncompiled code for about 15 s, and its delay is then up to five times that of the others. Its
     * {@code WarmUpPeriod} covers that only if it saturates all its cores (journal/bug-restarted-broker-marked-slow.md).
     */
    private static final int COLD_WINDOW_COUNT = 45;

    private static final long MIN_COLD_DELAY_MS = 150;

    /** The lower thresholds for a follower that the metadata already marks. */
    private static final long MIN_MARKED_DELAY_MS = 20;

    private static final int MIN_MARKED_RATIO = 2;

    private final Map<PeerShard, Entry> entries = new LinkedHashMap<>();

    /** A meter outlives its session, because a slow follower's sessions time out. */
    DelayMeter getMeter(PeerShard follower) {
        return entries.computeIfAbsent(follower, Entry::new).meter;
    }

    /** Ends a window of every meter, and reports a follower once for each of its shards. {@code statusSource} gives the present status of each follower. */
    FollowerReport compareFollowers(long nowMs, Function<PeerShard, Status> statusSource) {
        for (Entry entry : entries.values()) {
            entry.status = statusSource.apply(entry.follower);
            entry.disconnectedWindowCount = entry.status == Status.DISCONNECTED ? entry.disconnectedWindowCount + 1 : 0;
            entry.meter.endWindow(nowMs, entry.status == Status.STARTING);
        }
        entries.values().removeIf(entry -> entry.disconnectedWindowCount > DelayMeter.WINDOW_COUNT);
        FollowerReport report = new FollowerReport(new ArrayList<>(), new ArrayList<>());
        List<Entry> measured =
                entries.values().stream().filter(Entry::isMeasured).toList();
        for (Entry entry : measured) {
            List<DelayMeter> peers = measured.stream()
                    .filter(peer ->
                            !peer.follower.broker().equals(entry.follower.broker()) && peer.status != Status.MARKED)
                    .map(peer -> peer.meter)
                    .toList();
            if (!peers.isEmpty()) {
                (isSlow(entry, peers) ? report.slowFollowers() : report.otherFollowers()).add(entry.follower.broker());
            }
        }
        return report;
    }

    private static boolean isSlow(Entry entry, List<DelayMeter> peers) {
        if (entry.status == Status.MARKED) {
            // The first rank covers rare freezes, and the last a steady delay beside a pause that all followers share.
            return IntStream.of(1, MIN_SLOW_WINDOW_COUNT)
                    .anyMatch(rank -> entry.meter.getDelayMs(rank)
                            >= Math.max(MIN_MARKED_DELAY_MS, MIN_MARKED_RATIO * getMaxDelayMs(peers, rank)));
        }
        long minDelayMs = isCold(entry.meter, peers) ? MIN_COLD_DELAY_MS : MIN_SLOW_DELAY_MS;
        // An overload can reach the peers one window later.
        return entry.meter.getUnexpectedDelayMs(MIN_SLOW_WINDOW_COUNT)
                >= Math.max(minDelayMs, MIN_SLOW_RATIO * getMaxDelayMs(peers, MIN_SLOW_WINDOW_COUNT - 1));
    }

    /** Followers that started together are equally cold, and so comparable. */
    private static boolean isCold(DelayMeter meter, List<DelayMeter> peers) {
        return meter.getWindowCount() < COLD_WINDOW_COUNT
                && peers.stream()
                        .anyMatch(peer -> peer.getWindowCount() > meter.getWindowCount() + MIN_SLOW_WINDOW_COUNT);
    }

    private static long getMaxDelayMs(List<DelayMeter> meters, int rank) {
        return meters.stream().mapToLong(meter -> meter.getDelayMs(rank)).max().orElseThrow();
    }

    enum Status {
        NORMAL,
        /** It is catching up or warming up, and commits do not wait for it. */
        STARTING,
        /** The metadata marks it as slow. */
        MARKED,
        DISCONNECTED
    }

    private static final class Entry {
        private final PeerShard follower;
        private final DelayMeter meter = new DelayMeter();
        private Status status = Status.STARTING;
        private int disconnectedWindowCount;

        Entry(PeerShard follower) {
            this.follower = follower;
        }

        boolean isMeasured() {
            return disconnectedWindowCount <= 1 && meter.getWindowCount() >= MIN_SLOW_WINDOW_COUNT;
        }
    }
}
