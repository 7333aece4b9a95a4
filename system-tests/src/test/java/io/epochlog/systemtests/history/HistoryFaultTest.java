package io.epochlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.CommandResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Records stock clients while one broker is killed and another is paused, and checks the history. */
@Tag("long")
@Tag("timed")
class HistoryFaultTest {
    private static final long MAX_STALL_MS = 5_000;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture();

    @Test
    void keepsPromisesDuringKillAndPause(@TempDir Path directory) throws Exception {
        Path historyFile = directory.resolve("history.log");
        Workload workload =
                new Workload(fixture.getBootstrapServers(), Map.of(), "history", 12, 400, Duration.ofSeconds(30), true);

        HistoryRecorder.recordHistory(workload, historyFile, () -> injectFaults(fixture.getCluster()));

        HistoryReport report = HistoryReport.checkHistory(HistoryFile.readEvents(historyFile), MAX_STALL_MS);
        assertThat(report.violations()).as(report.text()).isEmpty();
        assertThat(report.eventCounts())
                .containsEntry(Event.Type.ACKNOWLEDGE, 12_000)
                .containsKeys(Event.Type.COMMIT_ACKNOWLEDGE, Event.Type.COMMITTED_OFFSET, Event.Type.END_OFFSET);
        CommandResult verification = fixture.runCommand("cluster", "verify");
        assertThat(verification.exitCode()).as("%s", verification).isZero();
    }

    private static void injectFaults(LocalCluster cluster) {
        sleepSeconds(8);
        cluster.restartNode(0);
        cluster.waitUntilHealthy();
        cluster.pauseNode(1);
        sleepSeconds(6);
        cluster.resumeNode(1);
        cluster.waitUntilHealthy();
    }

    private static void sleepSeconds(int seconds) {
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
        while (System.nanoTime() - deadlineNs < 0) {
            LockSupport.parkNanos(deadlineNs - System.nanoTime());
        }
    }
}
