package io.epochlog.bench.report;

import io.epochlog.bench.measure.LatencySeries;
import io.epochlog.bench.measure.Measurements;
import io.epochlog.bench.workload.Workload;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates the replay, the catch-up replication and the scrub of a run. Each result is null if there was none. */
record BackgroundTransfers(Workload workload, List<Measurements> shards, LatencySeries endToEnd) {
    /** Above what a change of leaders sends as catch-up, and above the scrub's rate on a small store. */
    private static final double MIN_BYTES_PER_SECOND = 5e6;

    BenchReport.@Nullable ReplayResult summarizeReplay() {
        List<Measurements.Replay> replays = shards.stream()
                .flatMap(shard -> Stream.ofNullable(shard.replay()))
                .toList();
        if (replays.isEmpty()) {
            return null;
        }
        double megabytes =
                replays.stream().mapToLong(Measurements.Replay::backlogBytes).sum() / 1e6;
        double seconds =
                replays.stream().mapToDouble(Measurements.Replay::seconds).max().orElseThrow();
        int startSecond = workload.schedule().warmupSeconds()
                + Objects.requireNonNull(workload.schedule().replayAtSeconds()).intValue();
        int endSecond =
                replays.stream().mapToInt(Measurements.Replay::endSecond).max().orElseThrow();
        return new BenchReport.ReplayResult(
                megabytes,
                seconds,
                megabytes / seconds / workload.topology().brokerCount(),
                computeP99Ms(startSecond, endSecond));
    }

    BenchReport.@Nullable CatchUpResult summarizeCatchUp() {
        List<Double> bytesBySecond = shards.stream()
                .flatMap(shard -> shard.resources().catchUpBytes().stream())
                .toList();
        List<Integer> activeSeconds = IntStream.range(0, bytesBySecond.size())
                .filter(second -> bytesBySecond.get(second) >= MIN_BYTES_PER_SECOND)
                .boxed()
                .toList();
        if (activeSeconds.isEmpty()) {
            return null;
        }
        int startSecond = workload.schedule().warmupSeconds() + activeSeconds.getFirst();
        int seconds = activeSeconds.getLast() + 1 - activeSeconds.getFirst();
        double megabytes =
                activeSeconds.stream().mapToDouble(bytesBySecond::get).sum() / 1e6;
        return new BenchReport.CatchUpResult(
                megabytes, seconds, megabytes / seconds, computeP99Ms(startSecond, startSecond + seconds));
    }

    /** Returns megabytes per second and broker. */
    @Nullable
    Double computeScrubRate() {
        double bytesPerSecond = shards.stream()
                        .mapToDouble(shard ->
                                Objects.requireNonNullElse(shard.resources().scrubbedBytes(), 0.0))
                        .sum()
                / workload.schedule().durationSeconds()
                / workload.topology().brokerCount();
        return bytesPerSecond < MIN_BYTES_PER_SECOND ? null : bytesPerSecond / 1e6;
    }

    private double computeP99Ms(int startSecond, int endSecond) {
        return endToEnd.summarize(
                        startSecond, Math.min(endSecond, workload.schedule().getLoadSeconds()))
                .p99Ms();
    }
}
