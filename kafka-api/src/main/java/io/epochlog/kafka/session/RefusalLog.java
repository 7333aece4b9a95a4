package io.epochlog.kafka.session;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.operator.RefusedProducer;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Counts refused requests, and logs at most one line per kind and interval. Confined to the state thread. */
public final class RefusalLog {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);
    private static final long LOG_INTERVAL_MS = 10_000;

    /** Why a request was refused. */
    public enum Kind {
        BAD_REQUEST("kafka_bad_requests_total", "Malformed or unsupported requests that closed a connection"),
        INVALID_BATCH("kafka_invalid_batches_total", "Produced batches that failed validation"),
        MISSING_IDEMPOTENCE("kafka_non_idempotent_batches_total", "Batches refused for lacking a producer ID"),
        SEQUENCE_REUSE(
                "kafka_reused_sequences_total", "Batches whose producer had used their sequences for other records"),
        AUTHENTICATION(
                "kafka_authentication_failures_total", "Connections closed for failed or missing authentication"),
        AUTHORIZATION("kafka_authorization_failures_total", "Requests that were denied in whole or in part"),
        MEMORY(
                "kafka_memory_limit_closes_total",
                "Connections closed because unanswered requests held too much memory"),
        UNKNOWN_COMMITTED_EPOCH(
                "kafka_unknown_committed_epochs_total",
                "OffsetFetch responses with a leader epoch above the partition's"),
        EXPIRED_POSITION("kafka_expired_positions_total", "Fetches of a position whose records were deleted"),
        ABANDONED_POSITION(
                "kafka_abandoned_positions_total",
                "Fetches at a position after a gap of a history that a restore has abandoned"),
        OUTDATED("kafka_outdated_requests_total", "Administrative changes that were dropped after a delay"),
        LATE("kafka_late_request_refusals_total", "Requests that were refused because they could undo a later change");

        private final String metricName;
        private final String help;

        Kind(String metricName, String help) {
            this.metricName = metricName;
            this.help = help;
        }
    }

    private final EventLoop loop;
    private final Map<Kind, Metrics.Counter> counters = new TreeMap<>();
    private final RefusedProducers refusedProducers;
    private final Map<Kind, Long> nextLogTimesMs = new TreeMap<>();

    public RefusalLog(NodeRuntime runtime, SharedState shared) {
        refusedProducers = shared.getRefusedProducers();
        loop = runtime.loop();
        for (Kind kind : Kind.values()) {
            counters.put(kind, runtime.metrics().createCounter(kind.metricName, kind.help));
        }
    }

    public void recordClose(Session session, Kind kind, String reason) {
        recordRefusal(
                kind,
                () -> "closing the connection from "
                        + session.getClientAddress().getHostAddress() + ": " + reason);
    }

    /** {@code client} can contain a client's text. */
    public void recordRefusedProducer(String client, String topicName, String reason) {
        refusedProducers.addRefusal(
                new RefusedProducer(ApiError.truncateMessage(client), topicName, reason), loop.getMonotonicMs());
    }

    public List<RefusedProducer> listRefusedProducers() {
        return refusedProducers.listRecent(loop.getMonotonicMs());
    }

    /** {@code message} can contain a client's text, so its control characters are replaced. */
    public void recordRefusal(Kind kind, Supplier<String> message) {
        Objects.requireNonNull(counters.get(kind)).increment();
        long nowMs = loop.getMonotonicMs();
        if (nowMs >= nextLogTimesMs.getOrDefault(kind, 0L)) {
            nextLogTimesMs.put(kind, nowMs + LOG_INTERVAL_MS);
            // Every failover causes refusals of requests that only may be late, and their clients repeat them.
            LOG.atLevel(kind == Kind.LATE ? Level.INFO : Level.WARN)
                    .log("{}", ApiError.truncateMessage(message.get()).replaceAll("\\p{Cc}", "?"));
        }
    }
}
