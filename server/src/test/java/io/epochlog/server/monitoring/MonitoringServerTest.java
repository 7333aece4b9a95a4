package io.epochlog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.epochlog.runtime.GaugeFamily;
import io.epochlog.server.LoopFixture;
import io.epochlog.server.loop.ThreadLoop;
import java.io.File;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MonitoringServerTest {
    private final ThreadLoop loop = ThreadLoop.createWorker("state", Throwable::printStackTrace);
    private final PrometheusMetrics metrics = new PrometheusMetrics(3);
    private final MonitoringServer server = MonitoringServer.start(LoopFixture.ANY_LOOPBACK_PORT, loop, metrics);

    @AfterEach
    void stopServer() {
        server.stop();
    }

    private HttpResponse<String> getPath(String path) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            URI uri = URI.create("http://127.0.0.1:" + server.getPort() + path);
            return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
        }
    }

    @Test
    void exportsMetricsAndReadsGaugesOnTheStateThread() throws Exception {
        metrics.createCounter("events_total", "Events.").add(2);
        metrics.createCounter("events_total", "Events.").increment();
        metrics.createHistogram("sync_seconds", "Syncs.").recordNanos(2_000_000);
        metrics.registerGauge(
                "on_state_thread",
                "Test.",
                () -> Thread.currentThread().getName().equals("state") ? 1 : 0);
        server.markStarted(() -> true, () -> true);

        assertThat(getPath("/metrics").body())
                .contains("epochlog_events_total 3.0", "epochlog_on_state_thread 1.0", "jvm_memory_used_bytes")
                .contains(
                        "epochlog_sync_seconds_bucket{le=\"0.001\"} 0",
                        "epochlog_sync_seconds_bucket{le=\"0.0025\"} 1");
    }

    @Test
    void escapesShortensAndBoundsLabels() throws Exception {
        String longPrefix = "x".repeat(245) + "\uD83D\uDEA2".repeat(20);
        metrics.registerGaugeFamily(new GaugeFamily("offset", "Test.", List.of("topic"), loop::execute, sink -> {
            sink.addSample(1, "a\"} 1\nforged_metric 2\\");
            sink.addSample(2, longPrefix + "a");
            sink.addSample(3, longPrefix + "b");
            sink.addSample(4, "beyond-the-limit");
        }));

        String body = getPath("/metrics").body();

        assertThat(body.lines())
                .contains(
                        "epochlog_offset{topic=\"a\\\"} 1\\nforged_metric 2\\\\\"} 1.0", "epochlog_dropped_series 1.0")
                .filteredOn(line -> line.matches("epochlog_offset\\{topic=\"x{245}~[0-9a-f]{8}\"} [23].0"))
                .hasSize(2);
        assertThat(body).doesNotContain("beyond-the-limit", "\nforged_metric");
    }

    @Test
    void omitsOnlyTheFamiliesOfStalledThread() throws Exception {
        metrics.registerGaugeFamily(new GaugeFamily("stalled", "Test.", List.of(), _ -> {}, sink -> sink.addSample(1)));
        metrics.registerGaugeFamily(
                new GaugeFamily("running", "Test.", List.of(), loop::execute, sink -> sink.addSample(1)));

        assertThat(getPath("/metrics").body()).contains("epochlog_running 1.0").doesNotContain("epochlog_stalled");
    }

    @Test
    void reportsHealthDuringRecoveryServiceAndStall() throws Exception {
        assertThat(getPath("/health/live").statusCode()).isEqualTo(200);
        assertThat(getPath("/health/ready").statusCode()).isEqualTo(503);
        server.markStarted(() -> true, () -> false);
        assertThat(getPath("/health/ready").statusCode()).isEqualTo(503);
        assertThat(getPath("/health/ready?exclude=appends").statusCode()).isEqualTo(200);
        server.markStarted(() -> false, () -> true);
        assertThat(getPath("/health/ready").statusCode()).isEqualTo(503);
        server.markStarted(() -> true, () -> true);
        assertThat(getPath("/health/ready").statusCode()).isEqualTo(200);

        CompletableFuture<Void> stallEnd = new CompletableFuture<>();
        loop.execute(stallEnd::join);
        assertThat(getPath("/health/live").statusCode()).isEqualTo(503);
        stallEnd.complete(null);
    }

    @Test
    void escapesTextThatCouldForgeLogLines() {
        assertThat(Logging.escapeText("größe\r\nINFO \033[2J")).isEqualTo("größe\\u000d\\u000aINFO \\u001b[2J");
    }

    @Test
    void scrapesAtALowerPriority() throws Exception {
        metrics.registerGaugeFamily(
                new GaugeFamily("nice", "Test.", List.of(), Runnable::run, sink -> sink.addSample(readNiceValue())));
        assertThat(getPath("/metrics").body()).contains("epochlog_nice " + Math.min(19, readNiceValue() + 7) + ".0");
    }

    private static int readNiceValue() {
        String status = contentOf(new File("/proc/thread-self/stat"));
        return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16]);
    }
}
