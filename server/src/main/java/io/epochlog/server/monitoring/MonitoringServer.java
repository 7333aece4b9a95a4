package io.epochlog.server.monitoring;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.epochlog.runtime.EventLoop;
import io.epochlog.server.loop.Sockets;
import io.epochlog.server.os.Linux;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /metrics}, {@code /health/live} and {@code /health/ready} on its own threads, so that it also answers
 * while the state thread recovers or stalls.
 */
public final class MonitoringServer {
    /** A scrape formats thousands of series in rarely run code. It then gets a sixth of a contended core instead of half. */
    private static final int NICE_INCREMENT = 7;

    private static final long STATE_QUERY_TIMEOUT_MS = 2000;
    private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

    private final EventLoop stateLoop;
    private final PrometheusMetrics metrics;
    private final HttpServer server;
    /** Null while the node recovers, which blocks the state thread. */
    private volatile @Nullable BooleanSupplier readiness;

    private volatile @Nullable BooleanSupplier servingCheck;

    private MonitoringServer(EventLoop stateLoop, PrometheusMetrics metrics, HttpServer server) {
        this.stateLoop = stateLoop;
        this.metrics = metrics;
        this.server = server;
    }

    public static MonitoringServer start(InetSocketAddress address, EventLoop stateLoop, PrometheusMetrics metrics) {
        // The JDK's server has no limits by default, and takes them only from system properties.
        System.setProperty("jdk.httpserver.maxConnections", "64");
        System.setProperty("sun.net.httpserver.maxReqTime", "10");
        System.setProperty("sun.net.httpserver.maxRspTime", "30");
        System.setProperty("sun.net.httpserver.nodelay", "true");
        HttpServer server;
        try {
            server = HttpServer.create(address, 0);
        } catch (IOException failure) {
            throw Sockets.describeBindFailure(address, "metrics.port", failure);
        }
        MonitoringServer monitoring = new MonitoringServer(stateLoop, metrics, server);
        server.setExecutor(Executors.newCachedThreadPool(MonitoringServer::createThread));
        server.createContext("/", monitoring::handleRequest);
        server.start();
        return monitoring;
    }

    /** Ends the recovery phase. Both conditions are evaluated on the state thread. */
    public void markStarted(BooleanSupplier isServing, BooleanSupplier isFullyAvailable) {
        BooleanSupplier isReady = () -> isServing.getAsBoolean() && isFullyAvailable.getAsBoolean();
        servingCheck = isServing;
        metrics.registerGauge("ready", "1 while /health/ready answers 200.", () -> isReady.getAsBoolean() ? 1 : 0);
        readiness = isReady;
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    public void stop() {
        server.stop(0);
    }

    private static Thread createThread(Runnable task) {
        return Thread.ofPlatform().name("monitoring").daemon().unstarted(() -> {
            Linux.lowerThreadPriority(Linux.CALLING_THREAD_ID, NICE_INCREMENT);
            task.run();
        });
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        BooleanSupplier isReady = readiness;
        try (exchange) {
            switch (exchange.getRequestURI().getPath()) {
                case "/metrics" -> {
                    Map<String, FamilyScrape> families = metrics.startFamilyScrapes(STATE_QUERY_TIMEOUT_MS);
                    Map<String, Long> gauges = isReady == null ? Map.of() : queryState(metrics::readGauges, Map.of());
                    sendResponse(
                            exchange,
                            200,
                            PrometheusTextFormatWriter.CONTENT_TYPE,
                            metrics.formatMetrics(gauges, families));
                }
                case "/health/live" -> sendHealth(exchange, "live", isReady == null || queryState(() -> true, false));
                case "/health/ready" -> {
                    BooleanSupplier check =
                            "exclude=appends".equals(exchange.getRequestURI().getQuery()) ? servingCheck : isReady;
                    sendHealth(exchange, "ready", check != null && queryState(check::getAsBoolean, false));
                }
                default -> sendText(exchange, 404, "paths: /metrics /health/live /health/ready");
            }
        }
    }

    private <T> T queryState(Supplier<T> query, T valueOnTimeout) {
        CompletableFuture<T> result = new CompletableFuture<>();
        stateLoop.execute(() -> result.complete(query.get()));
        return result.completeOnTimeout(valueOnTimeout, STATE_QUERY_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    private static void sendHealth(HttpExchange exchange, String condition, boolean holds) throws IOException {
        sendText(exchange, holds ? 200 : 503, holds ? condition : "not " + condition);
    }

    private static void sendText(HttpExchange exchange, int status, String line) throws IOException {
        sendResponse(exchange, status, PLAIN_TEXT, (line + "\n").getBytes(StandardCharsets.UTF_8));
    }

    private static void sendResponse(HttpExchange exchange, int status, String contentType, byte[] body)
            throws IOException {
        boolean headersOnly = exchange.getRequestMethod().equals("HEAD");
        exchange.getResponseHeaders().set("Content-Type", contentType);
        exchange.sendResponseHeaders(status, headersOnly ? -1 : body.length);
        if (!headersOnly) {
            exchange.getResponseBody().write(body);
        }
    }
}
