package io.epochlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.epochlog.bench.TestMeasurements;
import io.epochlog.bench.TestWorkloads;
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
                        new BenchReport.FaultEffect(12, "kill broker 0", 2005, null, 2.0, null),
                        new BenchReport.FaultEffect(25, "restart broker 0", 5, null, 0.0, null));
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
