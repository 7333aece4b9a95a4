package io.epochlog.kafka.session;

import io.epochlog.replication.LocalReplicas;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.NodeRuntime;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** The limits that apply to all connections of a broker together. Confined to the state thread. */
public final class SessionRegistry {
    private static final long AVAILABILITY_CHECK_INTERVAL_MS = 100;
    /** How many connections may be at their own limit while producers are at theirs. */
    private static final int FULL_CONNECTION_COUNT = 4;

    private static final int LARGE_REQUEST_DIVISOR = 4;

    private final LocalReplicas replicas;
    private final long maxProduceBytes;
    private final long maxUnansweredBytes;
    private final RefusalLog refusals;
    private final Metrics.Counter producerPauses;
    private final Metrics.Counter unavailableCloses;
    private final Set<Session> sessions = new LinkedHashSet<>();
    private final Set<Session> producers = new LinkedHashSet<>();

    /** Only the state thread writes it. */
    private final AtomicLong produceBytes = new AtomicLong();

    private final ResponsePacer acknowledgementPacer;
    private long lastConnectionId;
    private long unansweredBytes;
    private boolean producersPaused;
    private boolean isolated;

    public SessionRegistry(
            NodeRuntime runtime, KafkaApiSettings settings, LocalReplicas replicas, RefusalLog refusals) {
        this.refusals = refusals;
        this.replicas = replicas;
        maxProduceBytes = settings.maxBrokerRequestBytes();
        maxUnansweredBytes = maxProduceBytes + FULL_CONNECTION_COUNT * (long) settings.maxConnectionBytes();
        acknowledgementPacer = new ResponsePacer(settings.pacedResponseRate() / 2, settings.maxFetchPacingMs() / 2);
        Metrics metrics = runtime.metrics();
        metrics.registerGauge(
                "kafka_produce_pacing_milliseconds",
                "How long a Produce response may wait for others of its connection",
                acknowledgementPacer::getIntervalMs);
        producerPauses = metrics.createCounter(
                "kafka_producer_pauses_total", "Times that all producers were paused to bound memory");
        unavailableCloses = metrics.createCounter(
                "kafka_unavailable_closes_total", "Client connections closed while the broker could not serve");
        metrics.registerGauge(
                "kafka_produce_bytes_in_progress", "Bytes of Produce requests in progress", produceBytes::get);
        runtime.loop().repeatEveryMs(AVAILABILITY_CHECK_INTERVAL_MS, this::closeSessionsIfUnavailable);
    }

    /** R2 and R10: a broker that is unregistered or isolated answers nothing, so that clients turn to another. */
    boolean isAcceptingRequests() {
        return !isolated && replicas.isServing();
    }

    ResponsePacer getAcknowledgementPacer() {
        return acknowledgementPacer;
    }

    long allocateConnectionId() {
        return ++lastConnectionId;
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

    /** Large requests stay well below the limit, at which all producers would be paused. Thread-safe. */
    boolean hasRoomForLargeRequest(long reservedBytes) {
        return produceBytes.get() + reservedBytes < maxProduceBytes / LARGE_REQUEST_DIVISOR;
    }

    boolean areProducersPaused() {
        return producersPaused;
    }

    /** Accounts for a Produce request that starts (positive) or ends. Paused producers resume at half the limit. */
    public void addProduceBytes(long deltaBytes) {
        produceBytes.lazySet(produceBytes.getPlain() + deltaBytes);
        boolean paused = produceBytes.getPlain() > (producersPaused ? maxProduceBytes / 2 : maxProduceBytes);
        if (paused != producersPaused) {
            producersPaused = paused;
            producerPauses.add(paused ? 1 : 0);
            producers.forEach(Session::updateReadingPaused);
        }
    }

    void addUnansweredBytes(long deltaBytes) {
        unansweredBytes += deltaBytes;
    }

    /** Requests can wait for minutes behind a long poll or a JoinGroup. Over the limit, the largest holder is closed. */
    void enforceMemoryLimit() {
        while (unansweredBytes > maxUnansweredBytes) {
            Session largest = Collections.max(sessions, Comparator.comparingLong(Session::getUnansweredBytes));
            refusals.recordRefusal(
                    RefusalLog.Kind.MEMORY,
                    () -> "closing the connection from %s, which holds %d bytes: unanswered requests exceed %d bytes"
                            .formatted(
                                    largest.getClientAddress().getHostAddress(),
                                    largest.getUnansweredBytes(),
                                    maxUnansweredBytes));
            largest.closeConnection();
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
