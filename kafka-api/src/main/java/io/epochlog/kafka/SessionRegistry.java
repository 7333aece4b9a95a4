package io.epochlog.kafka;

import io.epochlog.replication.LocalReplicas;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.NodeRuntime;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The limits that apply to all connections of a broker together. Confined to the state thread. */
final class SessionRegistry {
    private static final long AVAILABILITY_CHECK_INTERVAL_MS = 100;

    private final LocalReplicas replicas;
    private final long maxProduceBytes;
    private final Metrics.Counter producerPauses;
    private final Metrics.Counter unavailableCloses;
    private final Set<Session> sessions = new LinkedHashSet<>();
    private final Set<Session> producers = new LinkedHashSet<>();
    private long produceBytes;
    private boolean producersPaused;
    private boolean isolated;

    SessionRegistry(NodeRuntime runtime, KafkaApiSettings settings, LocalReplicas replicas) {
        this.replicas = replicas;
        maxProduceBytes = settings.maxBrokerRequestBytes();
        Metrics metrics = runtime.metrics();
        producerPauses = metrics.createCounter(
                "kafka_producer_pauses_total", "Times that all producers were paused to bound memory");
        unavailableCloses = metrics.createCounter(
                "kafka_unavailable_closes_total", "Client connections closed while the broker could not serve");
        metrics.registerGauge(
                "kafka_produce_bytes_in_progress", "Bytes of Produce requests in progress", () -> produceBytes);
        runtime.loop().repeatEveryMs(AVAILABILITY_CHECK_INTERVAL_MS, this::closeSessionsIfUnavailable);
    }

    /** R2 and R10: a broker that is unregistered or isolated answers nothing, so that clients turn to another. */
    boolean isAcceptingRequests() {
        return !isolated && replicas.isServing();
    }

    void addSession(Session session) {
        sessions.add(session);
    }

    void addProducer(Session session) {
        producers.add(session);
    }

    void removeSession(Session session) {
        sessions.remove(session);
        producers.remove(session);
    }

    boolean areProducersPaused() {
        return producersPaused;
    }

    /** Accounts for a Produce request that starts (positive) or ends. Paused producers resume at half the limit. */
    void addProduceBytes(long deltaBytes) {
        produceBytes += deltaBytes;
        boolean paused = produceBytes > (producersPaused ? maxProduceBytes / 2 : maxProduceBytes);
        if (paused != producersPaused) {
            producersPaused = paused;
            producerPauses.add(paused ? 1 : 0);
            producers.forEach(Session::updateReadingPaused);
        }
    }

    private void closeSessionsIfUnavailable() {
        isolated = replicas.isIsolated();
        if (!isAcceptingRequests()) {
            unavailableCloses.add(sessions.size());
            List.copyOf(sessions).forEach(Session::closeConnection);
        }
    }
}
