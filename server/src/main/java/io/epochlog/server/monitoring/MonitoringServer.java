package io.epochlog.server.monitoring;

import io.epochlog.runtime.EventLoop;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /metrics}, {@code /health/live} and {@code /health/ready} on its own threads, so that it also answers
 * while the state thread recovers or stalls.
 */
public final class MonitoringServer {
    private static final long STATE_QUERY_TIMEOUT_MS = 2000;
    private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

    private final EventLoop stateLoop;
    private final PrometheusMetrics metrics;
    private final IoLoop socketLoop;

    private int port;
    /** Null while the node recovers, which blocks the state thread. */
    private volatile @Nullable BooleanSupplier readiness;

    private volatile @Nullable BooleanSupplier servingCheck;

    private MonitoringServer(EventLoop stateLoop, PrometheusMetrics metrics, IoLoop socketLoop) {
        this.stateLoop = stateLoop;
        this.metrics = metrics;
        this.socketLoop = socketLoop;
    }

    public static MonitoringServer start(
            InetSocketAddress address,
            EventLoop stateLoop,
            PrometheusMetrics metrics,
            Consumer<Throwable> failureHandler) {
        MonitoringServer monitoring =
                new MonitoringServer(stateLoop, metrics, IoLoop.start("monitoring-io", Transport.NIO, failureHandler));
        monitoring.port = new HttpListener(monitoring.socketLoop, monitoring::handleRequest).bindPort(address);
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
        return port;
    }

    public void stop() throws InterruptedException {
        socketLoop.stop();
    }

    private FullHttpResponse handleRequest(HttpRequest request) {
        BooleanSupplier isReady = readiness;
        URI uri = URI.create(request.uri());
        return switch (uri.getPath()) {
            case "/metrics" -> {
                Map<String, FamilyScrape> families = metrics.startFamilyScrapes(STATE_QUERY_TIMEOUT_MS);
                Map<String, Long> gauges = isReady == null ? Map.of() : queryShards(metrics::readGauges, Map.of());
                try {
                    yield createResponse(
                            200, PrometheusTextFormatWriter.CONTENT_TYPE, metrics.formatMetrics(gauges, families));
                } catch (IOException failure) {
                    throw new UncheckedIOException(failure);
                }
            }
            case "/health/live" -> createHealthResponse("live", isReady == null || queryState(() -> true, false));
            case "/health/ready" -> {
                BooleanSupplier check = "exclude=appends".equals(uri.getQuery()) ? servingCheck : isReady;
                yield createHealthResponse("ready", check != null && queryState(check::getAsBoolean, false));
            }
            default -> createTextResponse(404, "paths: /metrics /health/live /health/ready");
        };
    }

    private <T> T queryState(Supplier<T> query, T valueOnTimeout) {
        return queryShards(() -> CompletableFuture.completedFuture(query.get()), valueOnTimeout);
    }

    private <T> T queryShards(Supplier<CompletableFuture<T>> query, T valueOnTimeout) {
        CompletableFuture<T> result = new CompletableFuture<>();
        stateLoop.execute(() -> {
            var _ = query.get().thenAccept(result::complete);
        });
        return result.completeOnTimeout(valueOnTimeout, STATE_QUERY_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .join();
    }

    private static FullHttpResponse createHealthResponse(String condition, boolean holds) {
        return createTextResponse(holds ? 200 : 503, holds ? condition : "not " + condition);
    }

    private static FullHttpResponse createTextResponse(int status, String line) {
        return createResponse(status, PLAIN_TEXT, Unpooled.copiedBuffer(line + "\n", StandardCharsets.UTF_8));
    }

    private static FullHttpResponse createResponse(int status, String contentType, ByteBuf body) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), body);
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
        return response;
    }
}
