package io.epochlog.controller.client;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.control.FollowerReport;
import io.epochlog.metadata.control.LoadReport;
import io.epochlog.runtime.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Merges the reports of a broker's shards, because the controller keeps only the latest of each broker. Confined to shard 0's thread. */
final class ShardReports {
    /** A shard reports its followers every second, unless it has none. */
    private static final long FOLLOWER_REPORT_TIMEOUT_MS = 1_500;

    private record Timed<T>(T report, long timeMs) {}

    private final EventLoop loop;
    private final int shardCount;
    private final Consumer<FollowerReport> followerSender;
    private final Consumer<LoadReport> loadSender;
    private final SortedMap<Integer, Timed<FollowerReport>> followerReports = new TreeMap<>();
    private final Map<Integer, Timed<LoadReport>> loadReports = new TreeMap<>();

    /** {@code shardCount} omits offline shards. */
    ShardReports(
            EventLoop loop, int shardCount, Consumer<FollowerReport> followerSender, Consumer<LoadReport> loadSender) {
        this.loop = loop;
        this.shardCount = shardCount;
        this.followerSender = followerSender;
        this.loadSender = loadSender;
    }

    /** A follower is slow if it is so for any shard. The lowest shard that reports sets the pace. */
    void addFollowerReport(int shardIndex, FollowerReport report) {
        putReport(followerReports, shardIndex, report, FOLLOWER_REPORT_TIMEOUT_MS);
        if (followerReports.firstKey() != shardIndex) {
            return;
        }
        Set<BrokerIncarnation> slowFollowers = new LinkedHashSet<>();
        Set<BrokerIncarnation> otherFollowers = new LinkedHashSet<>();
        for (Timed<FollowerReport> entry : followerReports.values()) {
            slowFollowers.addAll(entry.report().slowFollowers());
            otherFollowers.addAll(entry.report().otherFollowers());
        }
        otherFollowers.removeAll(slowFollowers);
        followerSender.accept(new FollowerReport(List.copyOf(slowFollowers), List.copyOf(otherFollowers)));
    }

    /** A window that any shard has discarded is not reported. */
    void addLoadReport(int shardIndex, LoadReport report) {
        putReport(loadReports, shardIndex, report, LoadReport.WINDOW_MS / 2);
        if (loadReports.size() == shardCount) {
            List<LoadReport> parts =
                    loadReports.values().stream().map(Timed::report).toList();
            loadReports.clear();
            loadSender.accept(new LoadReport(
                    parts.stream().mapToInt(LoadReport::leaderCount).sum(),
                    parts.stream().flatMap(part -> part.partitions().stream()).toList()));
        }
    }

    private <T> void putReport(Map<Integer, Timed<T>> reports, int shardIndex, T report, long timeoutMs) {
        long nowMs = loop.getMonotonicMs();
        reports.values().removeIf(entry -> nowMs - entry.timeMs() >= timeoutMs);
        reports.put(shardIndex, new Timed<>(report, nowMs));
    }
}
