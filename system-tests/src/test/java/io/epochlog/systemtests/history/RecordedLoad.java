package io.epochlog.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.Polling;
import io.epochlog.systemtests.fixture.StockClients;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Records a history for as long as a test makes planned changes, which may add partitions. The clients have their default
 * timeouts, and every reader must receive each record exactly once. Confined to the test's thread.
 */
public final class RecordedLoad implements Closeable {
    /** 200 for each producer, so that each has several requests in flight. */
    private static final int RECORDS_PER_SECOND = 800;
    /** The default request timeout and a failover. */
    private static final long MAX_STALL_MS = 35_000;

    private final Path historyFile;
    private final HistoryRecorder recorder;

    /** Creates {@code topic}, and returns once records flow. */
    public RecordedLoad(StockClients clients, String topic, int partitionCount, Path historyFile) throws Exception {
        this.historyFile = historyFile;
        Map<String, String> properties = new HashMap<>(clients.securitySettings());
        properties.putAll(Map.of(
                "metadata.max.age.ms", "1000",
                "request.timeout.ms", "30000",
                "socket.connection.setup.timeout.ms", "10000",
                "socket.connection.setup.timeout.max.ms", "30000"));
        recorder = new HistoryRecorder(
                new Workload(
                        clients.bootstrapServers(),
                        properties,
                        topic,
                        partitionCount,
                        RECORDS_PER_SECOND,
                        Duration.ofHours(1),
                        false),
                historyFile);
        try {
            recorder.startClients();
            waitForProgress();
        } catch (Exception | AssertionError e) {
            close();
            throw e;
        }
    }

    /** Waits until records that are sent after this call have been delivered. */
    public void waitForProgress() {
        long expectedCount = HistoryRecorder.READER_COUNT * (recorder.getEventCount(Event.Type.ACKNOWLEDGE) + 100);
        assertThat(Polling.waitUntil(
                        StockClients.TIMEOUT, () -> recorder.getEventCount(Event.Type.FETCH) >= expectedCount))
                .as("%d deliveries within %s", expectedCount, StockClients.TIMEOUT)
                .isTrue();
    }

    /** Stops the clients and runs the offline checker. */
    public void verifyRecords() throws Exception {
        waitForProgress();
        recorder.stopLoad();
        recorder.completeHistory();
        close();
        HistoryReport report = HistoryReport.checkHistory(HistoryFile.readEvents(historyFile), MAX_STALL_MS);
        assertThat(report.violations()).as(report.text()).isEmpty();
        assertThat(report.eventCounts())
                .as("no redelivery")
                .containsEntry(
                        Event.Type.FETCH,
                        HistoryRecorder.READER_COUNT * report.eventCounts().get(Event.Type.FINAL_READ));
    }

    @Override
    public void close() throws IOException {
        recorder.close();
    }
}
