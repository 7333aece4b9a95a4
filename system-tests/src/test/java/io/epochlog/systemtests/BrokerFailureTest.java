package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.bench.BenchOptions;
import io.epochlog.bench.BenchRun;
import io.epochlog.bench.report.BenchReport;
import io.epochlog.bench.report.TextReport;
import io.epochlog.bench.workload.Workload;
import io.epochlog.bench.workload.WorkloadParser;
import io.epochlog.launcher.Installation;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker fails under the main job's traffic pattern, scaled down to fit two cores. */
@Tag("long")
@Tag("timed")
class BrokerFailureTest {
    private static final Map<String, String> SCALED_DOWN = Map.of(
            "group_protocol",
            "consumer",
            "topics",
            "3",
            "partitions_per_broker",
            "40",
            "consumers_per_broker",
            "1",
            "producers_per_broker",
            "2",
            "rate_per_broker",
            "300",
            "warmup_s",
            "8",
            "duration_s",
            "20",
            "max_p99_ms",
            "none");

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @ParameterizedTest
    @ValueSource(strings = {"3:kill:0;9:restart:0", "3:kill:1;9:wipe_restart:1"})
    void verifiesEveryRecordAndCompletesIsr(String faults) throws Exception {
        // The run deletes its own topics, so this one shows that the restarted broker rejoins.
        StockClients clients = fixture.getClients();
        List<LogRecord> earlierRecords = clients.produceRecords(clients.createTopic("earlier", 9), 1_000);
        Map<String, String> overrides = new HashMap<>(SCALED_DOWN);
        overrides.put("faults", faults);
        Workload workload = WorkloadParser.parseFile(
                Installation.getHomeDirectory().resolve("bench/workloads/dovecote.properties"), overrides);
        LocalCluster cluster = fixture.getCluster();

        BenchReport report = new BenchRun(workload, BenchOptions.forCluster(cluster), _ -> {}).run();

        assertThat(report.isPassed()).as(TextReport.format(report)).isTrue();
        assertThat(report.faults()).hasSize(2);
        assertThat(report.verification().acknowledgedCount()).isGreaterThan(20_000);
        assertThat(report.longestStallMs()).isLessThan(5_000);
        cluster.waitUntilHealthy();
        assertThat(clients.readTopic("earlier")).isEqualTo(earlierRecords);
    }
}
