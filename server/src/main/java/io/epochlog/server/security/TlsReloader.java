package io.epochlog.server.security;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.server.config.NodeConfig;
import java.time.Instant;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a node's TLS contexts the credentials of changed files, if all files are valid. One thread reloads; any can read. */
public final class TlsReloader {
    private static final Logger LOGGER = LoggerFactory.getLogger(TlsReloader.class);
    private static final long INTERVAL_MS = 2_000;

    private final NodeConfig config;
    private final NodeTls tls;
    private String loadedHash;
    private volatile NodeTls.Expiry firstExpiry;
    private volatile @Nullable String failure;

    TlsReloader(NodeConfig config) {
        this.config = config;
        // The hash precedes the load, so that a change between them causes a reload.
        loadedHash = NodeTls.hashFiles(config);
        tls = NodeTls.load(config);
        firstExpiry = tls.firstExpiry();
    }

    NodeTls getTls() {
        return tls;
    }

    /** Returns when the first certificate that this node presents or trusts expires; {@code Instant.MAX} without TLS. */
    public Instant getCertificateExpiry() {
        return firstExpiry.time();
    }

    public void start(Metrics metrics, NodeRuntime.ThreadSource threads) {
        registerGauge(
                metrics,
                "certificate_expiry_timestamp_seconds",
                "When the first certificate that this node presents or trusts expires; in the far future without TLS.",
                () -> getCertificateExpiry().getEpochSecond());
        registerGauge(
                metrics,
                "certificate_reload_failing",
                "1 while the TLS files are invalid, and the previous ones stay in use.",
                () -> failure == null ? 0 : 1);
        if (!tls.listContexts().isEmpty()) {
            logExpiry("Loaded");
            EventLoop loop = threads.startBackgroundLoop("tls-reloader");
            loop.execute(() -> loop.repeatEveryMs(INTERVAL_MS, this::reloadChangedFiles));
        }
    }

    /** Returns the error of invalid files, which stay unused. */
    @Nullable
    String findFailure() {
        return failure;
    }

    void reloadChangedFiles() {
        try {
            String hash = NodeTls.hashFiles(config);
            if (!hash.equals(loadedHash)) {
                adoptCredentials(NodeTls.load(config));
                loadedHash = hash;
                logExpiry("Reloaded");
            }
            failure = null;
        } catch (RuntimeException e) {
            // Libraries refuse unusual keys with various exceptions, and none may stop a serving node.
            String message = e instanceof OperatorException ? String.valueOf(e.getMessage()) : e.toString();
            if (!message.equals(failure)) {
                LOGGER.warn("The previous TLS files stay in use: {}", message);
            }
            failure = message;
        }
    }

    private void adoptCredentials(NodeTls loaded) {
        List<TlsContext> contexts = tls.listContexts();
        List<TlsContext> loadedContexts = loaded.listContexts();
        for (int index = 0; index < contexts.size(); index++) {
            contexts.get(index).adoptCredentials(loadedContexts.get(index));
        }
        firstExpiry = loaded.firstExpiry();
    }

    private void logExpiry(String action) {
        LOGGER.info(
                "{} the TLS files: certificateExpiry={} in file={}", action, firstExpiry.time(), firstExpiry.file());
    }

    /** The scraping thread reads the gauge, so it is also present during recovery or a stall. */
    private static void registerGauge(Metrics metrics, String name, String help, LongSupplier value) {
        metrics.registerGaugeFamily(
                new GaugeFamily(name, help, List.of(), Runnable::run, sink -> sink.addSample(value.getAsLong())));
    }
}
