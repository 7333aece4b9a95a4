package io.epochlog.bench.report;

import io.epochlog.bench.measure.LatencySeries;
import io.epochlog.bench.measure.LatencySummary;
import io.epochlog.bench.measure.Measurements;
import io.epochlog.bench.measure.ProcessUsage;
import io.epochlog.bench.verify.Verification;
import io.epochlog.bench.workload.Fault;
import io.epochlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges the measurements of one or more processes and evaluates them against the workload's limits. */
public final class ReportBuilder {

    private static final double DEFAULT_RECOVERY_P99_MS = 100;
    private static final double DEFAULT_FAULT_EXEMPTION_MS = 5000;

    private final Workload workload;
    private final Workload.Schedule schedule;
    private final List<Measurements> shards;
    private final LatencySeries endToEnd;
    private final LatencySeries unaffected;
    private final LatencySeries acknowledgement;
    private final LatencySeries sendDelay;
    private final LatencySeries offsetCommit;

    private ReportBuilder(Workload workload, List<Measurements> shards) {
        this.workload = workload;
        this.shards = shards;
        schedule = workload.schedule();
        endToEnd = new LatencySeries(schedule.getLoadSeconds());
        unaffected = new LatencySeries(schedule.getLoadSeconds());
        acknowledgement = new LatencySeries(schedule.getLoadSeconds());
        sendDelay = new LatencySeries(schedule.getLoadSeconds());
        offsetCommit = new LatencySeries(schedule.getLoadSeconds());
        for (Measurements shard : shards) {
            offsetCommit.addEncoded(shard.offsetCommitHistograms());
            sendDelay.addEncoded(shard.sendDelayHistograms());
            endToEnd.addEncoded(shard.endToEndHistograms());
            unaffected.addEncoded(shard.unaffectedHistograms());
            acknowledgement.addEncoded(shard.acknowledgementHistograms());
        }
    }

    public static BenchReport build(Workload workload, List<Measurements> shards, Verification verification) {
        return new ReportBuilder(workload, shards).buildReport(verification);
    }

    private BenchReport buildReport(Verification verification) {
        double duration = schedule.durationSeconds();
        BenchReport.Window total = createWindow(0, schedule.durationSeconds());
        List<BenchReport.Window> windows = createWindows(Workload.Schedule.WINDOW_SECONDS);
        List<BenchReport.Window> seconds = createWindows(1);
        List<String> failures = findFailures(verification, windows, total.longestStallMs());
        long acknowledgedCount =
                shards.stream().mapToLong(Measurements::acknowledgedCount).sum();
        BackgroundTransfers transfers = new BackgroundTransfers(workload, shards, endToEnd);
        return new BenchReport(
                failures.isEmpty(),
                failures,
                workload.getPublicProperties(),
                shards.stream().map(Measurements::clientDescription).distinct().collect(Collectors.joining("; ")),
                verification,
                acknowledgedCount / duration,
                shards.stream().mapToLong(Measurements::acknowledgedBytes).sum() / 1e6 / duration,
                total.endToEnd(),
                total.acknowledgement(),
                sendDelay.summarize(schedule.warmupSeconds(), schedule.getLoadSeconds()),
                windows.stream()
                        .filter(window -> !window.hasFault())
                        .map(window -> window.endToEnd().p99Ms())
                        .max(Comparator.naturalOrder())
                        .orElse(null),
                total.longestStallMs(),
                windows,
                schedule.faults().stream()
                        .map(fault -> evaluateFault(fault, seconds))
                        .toList(),
                transfers.summarizeReplay(),
                transfers.summarizeCatchUp(),
                transfers.computeScrubRate(),
                summarizeBrokers(acknowledgedCount),
                shards.stream()
                                .mapToDouble(
                                        shard -> shard.resources().clients().cpuSeconds())
                                .sum()
                        / duration,
                seconds);
    }

    private List<BenchReport.Window> createWindows(int lengthSeconds) {
        return IntStream.iterate(0, start -> start < schedule.durationSeconds(), start -> start + lengthSeconds)
                .mapToObj(start -> createWindow(start, Math.min(start + lengthSeconds, schedule.durationSeconds())))
                .toList();
    }

    private BenchReport.Window createWindow(int startSecond, int endSecond) {
        int start = schedule.warmupSeconds() + startSecond;
        int end = schedule.warmupSeconds() + endSecond;
        long longestStallUs = shards.stream()
                .flatMap(shard -> shard.longestStallsUs().subList(start, end).stream())
                .reduce(0L, Math::max);
        double exemptionSeconds =
                Objects.requireNonNullElse(workload.limits().maxStallMs(), DEFAULT_FAULT_EXEMPTION_MS) / 1000;
        boolean hasFault = schedule.faults().stream()
                .anyMatch(fault -> fault.atSeconds() < endSecond && fault.atSeconds() + exemptionSeconds > startSecond);
        return new BenchReport.Window(
                startSecond,
                endSecond,
                endToEnd.summarize(start, end),
                acknowledgement.summarize(start, end),
                offsetCommit.summarize(start, end),
                longestStallUs / 1000.0,
                hasFault);
    }

    private BenchReport.FaultEffect evaluateFault(Fault fault, List<BenchReport.Window> seconds) {
        int startSecond = Math.min((int) fault.atSeconds(), seconds.size() - 1);
        int endSecond = schedule.faults().stream()
                .mapToInt(other -> (int) other.atSeconds())
                .filter(second -> second > startSecond)
                .min()
                .orElse(seconds.size());
        List<BenchReport.Window> affected = seconds.subList(startSecond, endSecond);
        double limitMs = Objects.requireNonNullElse(workload.limits().maxP99Ms(), DEFAULT_RECOVERY_P99_MS);
        int recoveredSecond = affected.stream()
                .filter(second -> second.endToEnd().p99Ms() > limitMs)
                .mapToInt(BenchReport.Window::endSecond)
                .max()
                .orElse(startSecond);
        return new BenchReport.FaultEffect(
                fault.atSeconds(),
                fault.describe(),
                affected.stream()
                        .mapToDouble(BenchReport.Window::longestStallMs)
                        .max()
                        .orElseThrow(),
                countStalledPartitions(schedule.warmupSeconds() + startSecond, schedule.warmupSeconds() + endSecond),
                shards.stream()
                                .flatMap(shard -> shard
                                        .longestWriteStallsUs()
                                        .subList(
                                                schedule.warmupSeconds() + startSecond,
                                                schedule.warmupSeconds() + endSecond)
                                        .stream())
                                .reduce(0L, Math::max)
                        / 1000.0,
                shards.stream()
                        .filter(shard -> shard.clientDescription().equals(Measurements.STOCK_CLIENTS))
                        .flatMap(shard -> shard
                                .longestStallsUs()
                                .subList(schedule.warmupSeconds() + startSecond, schedule.warmupSeconds() + endSecond)
                                .stream())
                        .max(Comparator.naturalOrder())
                        .map(stallUs -> stallUs / 1000.0)
                        .orElse(null),
                shards.stream()
                        .flatMap(shard -> shard.newLeaders().stream())
                        .filter(result -> result.faultSeconds() == fault.atSeconds()
                                && result.brokerIndex() == fault.brokerIndex())
                        .map(Measurements.NewLeaders::timeMs)
                        .findFirst()
                        .orElse(null),
                recoveredSecond == endSecond ? null : Math.max(0, recoveredSecond - fault.atSeconds()),
                IntStream.range(schedule.warmupSeconds() + startSecond, schedule.warmupSeconds() + endSecond)
                        .mapToObj(second -> unaffected.summarize(second, second + 1))
                        .filter(summary -> summary.count() > 0)
                        .map(LatencySummary::p99Ms)
                        .max(Comparator.naturalOrder())
                        .orElse(null));
    }

    private long countStalledPartitions(int startSecond, int endSecond) {
        return shards.stream()
                .flatMap(shard -> shard.longStalls().stream())
                .filter(stall -> stall.second() >= startSecond && stall.second() < endSecond)
                .mapToInt(Measurements.LongStall::partitionIndex)
                .distinct()
                .count();
    }

    private BenchReport.@Nullable BrokerUsage summarizeBrokers(long messageCount) {
        Measurements.Resources resources = shards.stream()
                .map(Measurements::resources)
                .filter(candidate -> !candidate.brokers().isEmpty())
                .findFirst()
                .orElse(null);
        if (resources == null) {
            return null;
        }
        double cpuSeconds = resources.brokers().stream()
                .mapToDouble(ProcessUsage::cpuSeconds)
                .sum();
        return new BenchReport.BrokerUsage(
                cpuSeconds * 1e6 / Math.max(1, messageCount),
                resources.brokers().stream()
                                .mapToDouble(ProcessUsage::userCpuSeconds)
                                .sum()
                        * 1e6
                        / Math.max(1, messageCount),
                resources.brokerAllocatedBytes() == null
                        ? null
                        : resources.brokerAllocatedBytes() / Math.max(1, messageCount),
                cpuSeconds / schedule.durationSeconds() / resources.brokers().size(),
                resources.brokers().stream()
                                .mapToLong(ProcessUsage::peakRssBytes)
                                .max()
                                .orElseThrow()
                        / (double) (1 << 20),
                resources.controllers().stream()
                                .mapToDouble(ProcessUsage::cpuSeconds)
                                .sum()
                        / schedule.durationSeconds());
    }

    private List<String> findFailures(
            Verification verification, List<BenchReport.Window> windows, double longestStallMs) {
        List<String> failures = new ArrayList<>();
        if (verification.violationCount() > 0) {
            failures.add(verification.violationCount() + " violations: " + verification.violationsByKind());
        }
        if (verification.acknowledgedCount() < verification.sentCount()) {
            failures.add((verification.sentCount() - verification.acknowledgedCount()) + " of "
                    + verification.sentCount() + " records were not acknowledged");
        } else if (verification.sentCount() == 0) {
            failures.add("no record was sent");
        }
        shards.stream().flatMap(shard -> shard.errors().stream()).distinct().forEach(failures::add);
        Double maxP99Ms = workload.limits().maxP99Ms();
        List<BenchReport.Window> slowWindows = windows.stream()
                .filter(window -> maxP99Ms != null
                        && !window.hasFault()
                        && window.endToEnd().p99Ms() > maxP99Ms)
                .toList();
        slowWindows.stream()
                .max(Comparator.comparingDouble(window -> window.endToEnd().p99Ms()))
                .ifPresent(worst -> failures.add(String.format(
                        Locale.ROOT,
                        "p99 exceeds max_p99_ms=%.1f in %d of %d windows; worst: %.1f ms from %d to %d s",
                        maxP99Ms,
                        slowWindows.size(),
                        windows.size(),
                        worst.endToEnd().p99Ms(),
                        worst.startSecond(),
                        worst.endSecond())));
        Double maxStallMs = workload.limits().maxStallMs();
        if (maxStallMs != null && longestStallMs > maxStallMs) {
            failures.add(String.format(
                    Locale.ROOT, "the longest stall of %.0f ms exceeds max_stall_ms=%.0f", longestStallMs, maxStallMs));
        }
        return failures;
    }
}
