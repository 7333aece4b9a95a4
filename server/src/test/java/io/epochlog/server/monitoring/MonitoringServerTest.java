package io.epochlog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.Metrics;
import io.epochlog.server.LoopFixture;
import io.epochlog.server.loop.ThreadLoop;
import io.netty.buffer.ByteBuf;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MonitoringServerTest {
    private final ThreadLoop loop = ThreadLoop.createWorker("state", Throwable::printStackTrace);
    private final PrometheusMetrics metrics = new PrometheusMetrics(3);
    private final MonitoringServer server =
            MonitoringServer.start(LoopFixture.ANY_LOOPBACK_PORT, loop, metrics, Throwable::printStackTrace);

    @AfterEach
    void stopServer() throws InterruptedException {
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
    void mergesTheGaugesOfShards() throws Exception {
        EventLoop shardLoop = ThreadLoop.createWorker("state-s1", Throwable::printStackTrace);
        registerShardGauges(metrics, loop, "state", 2);
        registerShardGauges(metrics.createShardMetrics(shardLoop), shardLoop, "state-s1", 5);
        server.markStarted(() -> true, () -> true);

        assertThat(getPath("/metrics").body().lines())
                .contains(
                        "epochlog_on_own_thread 2.0",
                        "epochlog_events_total 7.0",
                        "epochlog_skew_milliseconds -5.0",
                        "epochlog_scrub_percent 2.0",
                        "epochlog_memory_bytes{kind=\"shared\"} 7.0",
                        "epochlog_memory_bytes{kind=\"state-s1\"} 5.0");
    }

    private static void registerShardGauges(Metrics shard, EventLoop shardLoop, String threadName, long value) {
        shard.createCounter("events_total", "Test.").add(value);
        shard.registerGauge(
                "on_own_thread", "Test.", () -> Thread.currentThread().getName().equals(threadName) ? 1 : 0);
        shard.registerGauge("skew_milliseconds", "Test.", () -> -value);
        shard.registerGauge("scrub_percent", "Test.", () -> value);
        shard.registerGaugeFamily(new GaugeFamily("memory_bytes", "Test.", List.of("kind"), shardLoop, sink -> {
            sink.addSample(value, "shared");
            sink.addSample(value, threadName);
        }));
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
    void allocatesASmallMultipleOfItsOutput() throws Exception {
        PrometheusMetrics unbounded = new PrometheusMetrics(Long.MAX_VALUE);
        unbounded.registerGaugeFamily(new GaugeFamily(
                "group_committed_offset",
                "Test.",
                List.of("group", "topic", "partition"),
                Runnable::run,
                sink -> IntStream.range(0, 40_000)
                        .forEach(index -> sink.addSample(index, "billing", "events", Integer.toString(index)))));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        unbounded.formatMetrics(Map.of(), unbounded.startFamilyScrapes(60_000));

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        ByteBuf output = unbounded.formatMetrics(Map.of(), unbounded.startFamilyScrapes(60_000));

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(7L * output.readableBytes());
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
    void answersProbeBesideIdleConnectionsAndIncompleteRequests() throws Exception {
        List<Socket> sockets = new ArrayList<>();
        try {
            for (int index = 0; index < 3 * HttpListener.MAX_CONNECTIONS; index++) {
                sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort()));
                sockets.getLast()
                        .getOutputStream()
                        .write("GET /".repeat(index % 2).getBytes(StandardCharsets.UTF_8));
            }

            assertThat(getPath("/health/live").statusCode()).isEqualTo(200);
            assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    @Test
    void answersLooseHeadRequestOfClientThatHasShutDownItsOutput() throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            socket.getOutputStream()
                    .write(("HEAD /health/live HTTP/1.0\nCookie: " + "x".repeat(9_000) + "\n\n")
                            .getBytes(StandardCharsets.UTF_8));
            socket.shutdownOutput();

            assertThat(socket.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .startsWith("HTTP/1.1 200")
                    .endsWith("\r\n\r\n");
        }
    }

    @Test
    void escapesTextThatCouldForgeLogLines() {
        assertThat(Logging.escapeText("größe\r\nINFO \033[2J")).isEqualTo("größe\\u000d\\u000aINFO \\u001b[2J");
    }
}
