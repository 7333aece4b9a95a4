package io.epochlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.epochlog.bench.TestMeasurements;
import io.epochlog.bench.TestWorkloads;
import io.epochlog.bench.measure.Measurements;
import io.epochlog.bench.measure.RunStatistics;
import io.epochlog.bench.verify.Verification;
import io.epochlog.bench.verify.ViolationKind;
import io.epochlog.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class ReportBuilderTest {
    /** Nothing completes from 12 s to 14 s; otherwise records take 5 ms. */
    private static final LongUnaryOperator OUTAGE = timeMs -> timeMs >= 12_000 && timeMs < 14_000 ? 14_005 : timeMs + 5;

    @Test
    void reportsTheStallOfStockShardsSeparately() {
        Workload workload = TestWorkloads.createWorkload("faults=12:kill:0");
        RunStatistics stockStatistics = new RunStatistics(workload);
        stockStatistics.recordDelivery(0, TestWorkloads.createRecord(0, 12_000), 12_300_000);
        Measurements light = TestMeasurements.measure(workload, timeMs -> timeMs / 1000 == 12 ? 13_000 : timeMs);
        Measurements stock = stockStatistics.export(Measurements.STOCK_CLIENTS, light.resources(), List.of());

        BenchReport.FaultEffect effect = ReportBuilder.build(workload, List.of(light, stock), TestMeasurements.VERIFIED)
                .faults()
                .getFirst();

        assertThat(effect.longestStallMs()).isEqualTo(1000);
        assertThat(effect.longestStockStallMs()).isEqualTo(300);
        assertThat(stock.longestWriteStallsUs()).containsOnly(0L);
    }

    @Test
    void reportsOffsetCommitsInTheWindowOfTheirRequest() {
        Workload workload = TestWorkloads.createWorkload();
        RunStatistics statistics = new RunStatistics(workload);
        statistics.recordOffsetCommit(-1_000_000, 0);
        statistics.recordOffsetCommit(19_900_000, 20_200_000);
        statistics.recordOffsetCommit(30_000_000, 31_000_000);
        Measurements measurements = statistics.export(
                "light", TestMeasurements.measure(workload, OUTAGE).resources(), List.of());

        assertThat(ReportBuilder.build(workload, List.of(measurements), TestMeasurements.VERIFIED)
                        .windows())
                .extracting(window -> Math.round(window.offsetCommit().p99Ms() / 100))
                .containsExactly(0L, 3L, 0L);
    }

    @Test
    void reportsSteadyRun() {
        BenchReport report = buildReport(timeMs -> timeMs + 5);
        assertThat(report.isPassed()).isTrue();
        assertThat(report.rate()).isEqualTo(100);
        assertThat(report.endToEnd().p99Ms()).isCloseTo(5, within(0.06));
        assertThat(report.brokers()).isEqualTo(new BenchReport.BrokerUsage(50, 25, 100.0, 0.005, 1024, 0));
        assertThat(TextReport.format(report))
                .contains("20-30 s", "50.0 us of CPU per message")
                .endsWith("PASSED\n");
    }

    @Test
    void oneSlowWindowFailsTheRunAlthoughOverallP99IsLow() {
        BenchReport report = buildReport(timeMs -> timeMs >= 12_000 && timeMs < 12_200 ? timeMs + 300 : timeMs + 5);
        assertThat(report.endToEnd().p99Ms()).isLessThan(100);
        assertThat(report.failures())
                .singleElement()
                .asString()
                .contains("max_p99_ms", "1 of 3 windows", "from 10 to 20 s");
    }

    @Test
    void faultExemptsItsWindowAndHasStallAndRecoveryTime() {
        BenchReport report = buildReport(OUTAGE, "faults=12:kill:0;25:restart:0");
        assertThat(report.isPassed()).isTrue();
        assertThat(report.windows()).extracting(BenchReport.Window::hasFault).containsExactly(false, true, true);
        assertThat(report.faults())
                .containsExactly(
                        new BenchReport.FaultEffect(12, "kill broker 0", 2005, 1, 2005, null, null, 2.0, null),
                        new BenchReport.FaultEffect(25, "restart broker 0", 5, 0, 5, null, null, 0.0, null));
    }

    @Test
    void reportsBackgroundTransfersWithTheLatencyOfTheirOwnSeconds() {
        Workload workload = TestWorkloads.createWorkload("warmup_s=2", "replay_at_s=10");
        double scrubbedBytes = 107e6
                * workload.schedule().durationSeconds()
                * workload.topology().brokerCount();
        // The latency in milliseconds is ten times the second of the load.
        Measurements measurements = TestMeasurements.measure(
                workload, timeMs -> timeMs + timeMs / 1000 * 10, scrubbedBytes, List.of(1e3, 200e6, 0.0, 400e6, 1e3));

        BenchReport report = ReportBuilder.build(workload, List.of(measurements), TestMeasurements.VERIFIED);

        assertThat(TextReport.format(report))
                .containsPattern("Replay .* in 2.0 s, .* live p99 13[01]\\.")
                .contains("600 MB in 3 s, 200.0 MB/s, live p99 50.", "Scrub            107.0 MB/s per broker");
        assertThat(TextReport.format(buildReport(OUTAGE))).doesNotContain("Replay", "Catch-up", "Scrub");
    }

    @Test
    void longStallFailsTheRun() {
        assertThat(buildReport(OUTAGE, "faults=12:kill:0", "max_stall_ms=2000").failures())
                .containsExactly("the longest stall of 2005 ms exceeds max_stall_ms=2000");
    }

    @Test
    void backlogWithProgressIsLatencyButNoStall() {
        BenchReport report = buildReport(timeMs -> 2 * timeMs);
        assertThat(report.endToEnd().maxMs()).isGreaterThan(29_000);
        assertThat(report.longestStallMs()).isEqualTo(20);
    }

    @Test
    void excludesDrainFromThroughputAndCpuPerMessage() {
        BenchReport steadyReport = buildReport(timeMs -> timeMs + 5);
        BenchReport saturatedReport = buildReport(timeMs -> 2 * timeMs);
        assertThat(saturatedReport.rate()).isEqualTo(50);
        assertThat(saturatedReport.megabytesPerSecond()).isEqualTo(steadyReport.megabytesPerSecond() / 2);
        assertThat(saturatedReport.brokers()).isEqualTo(new BenchReport.BrokerUsage(100, 50, 200.0, 0.005, 1024, 0));
    }

    @Test
    void warmupIsExcluded() {
        BenchReport report = buildReport(OUTAGE, "warmup_s=15");
        assertThat(report.isPassed()).isTrue();
        assertThat(report.longestStallMs()).isEqualTo(5);
    }

    @Test
    void violationsAndUnacknowledgedRecordsFailTheRun() {
        Workload workload = TestWorkloads.createWorkload();
        Verification verification =
                new Verification(10, 9, 1, 18, 0, 1, Map.of(ViolationKind.GAP, 1L), List.of("example"));
        BenchReport report = ReportBuilder.build(
                workload, List.of(TestMeasurements.measure(workload, timeMs -> timeMs)), verification);
        assertThat(report.isPassed()).isFalse();
        assertThat(report.failures()).containsExactly("1 violations: {GAP=1}", "1 of 10 records were not acknowledged");
    }

    private static BenchReport buildReport(LongUnaryOperator completionMs, String... overrides) {
        Workload workload = TestWorkloads.createWorkload(overrides);
        return ReportBuilder.build(
                workload, List.of(TestMeasurements.measure(workload, completionMs)), TestMeasurements.VERIFIED);
    }
}
