package io.epochlog.bench.compare;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.bench.TestMeasurements;
import io.epochlog.bench.TestWorkloads;
import io.epochlog.bench.report.BenchReport;
import io.epochlog.bench.report.ReportBuilder;
import io.epochlog.bench.workload.Workload;
import java.util.List;
import org.junit.jupiter.api.Test;

class HtmlReportTest {
    @Test
    void drawsRunsMarksFaultsAndEscapesText() {
        Workload workload = TestWorkloads.createWorkload("faults=12:kill:0", "topic.note=<b>");
        BenchReport report = ReportBuilder.build(
                workload, List.of(TestMeasurements.measure(workload, timeMs -> timeMs + 5)), TestMeasurements.VERIFIED);
        List<Comparison.Run> runs = List.of(
                new Comparison.Run(Contender.parse("epochlog:1"), 1000, 0, report, null),
                new Comparison.Run(Contender.parse("kafka-fsync:4"), 1000, 0, null, "no <script>"));
        assertThat(HtmlReport.render(new Comparison("a & b", "machine", workload.getPublicProperties(), runs)))
                .contains(
                        "<h1>a &amp; b</h1>",
                        ">kill broker 0</text>",
                        "<title>epochlog, 1 core: 50</title>",
                        "no &lt;script&gt;",
                        "topic.note=&lt;b&gt;")
                .doesNotContain("<script", "NaN", "Infinity", "http");
    }

    @Test
    void rendersBeforeTheFirstRun() {
        Comparison empty = new Comparison(
                "title",
                "machine",
                TestWorkloads.createWorkload("max_p99_ms=none").getPublicProperties(),
                List.of());
        assertThat(HtmlReport.render(empty)).contains("Latency against rate").doesNotContain("NaN", "limit ");
    }

    @Test
    void rejectsUnknownContender() {
        assertThatThrownBy(() -> Contender.parse("kafka")).hasMessageContaining("expected SYSTEM:CORES");
    }
}
