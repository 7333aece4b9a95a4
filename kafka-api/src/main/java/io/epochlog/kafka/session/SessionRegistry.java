package io.epochlog.kafka.session;

import io.epochlog.kafka.connection.AcceptClock;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.replication.replica.LocalReplicas;
import io.epochlog.runtime.MemoryAccount;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What all connections of a shard share: the response queue, the pool of exchanges and the memory limits. Confined to the state thread. */
public final class SessionRegistry {
    private static final long AVAILABILITY_CHECK_INTERVAL_MS = 100;
    private static final int MAX_IDLE_EXCHANGES = 4096;
    private static final int MEMORY_RESERVE_DIVISOR = 4;

    private final LocalReplicas replicas;

    /** Open connections that have sent no request. */
    private final Set<Session> silentSessions = new LinkedHashSet<>();

    private final StarvationCheck starvationCheck;
    private final MemoryAccount appends;
    private final MemoryAccount requests;
    private final MemoryBudget budget;
    private final RefusalLog refusals;
    private final Metrics.Counter producerPauses;
    private final Metrics.Counter unavailableCloses;
    private final Set<Session> sessions = new LinkedHashSet<>();
    private final Set<Session> producers = new LinkedHashSet<>();

    private final AcceptClock acceptClock;
    private final ResponseQueue responseQueue;
    private final VersionProbeFilter probeFilter;
    private final FloodControl floodControl;
    private final QuotaMeters quotaMeters;
    private final UsageSampler usageSampler;
    private final Metrics.Counter moves;
    private SessionPlacement.MovableState movableState = (_, _) -> () -> {};
    private @Nullable Exchange idleExchange;
    private int idleExchangeCount;

    private boolean producersPaused;
    private boolean isolated;
    private boolean redirecting;

    public SessionRegistry(BrokerContext context, LocalReplicas replicas) {
        this.replicas = replicas;
        starvationCheck = new StarvationCheck(context, replicas);
        refusals = context.refusals();
        quotaMeters = new QuotaMeters(context);
        usageSampler = new UsageSampler(context, sessions);
        appends = context.budget().appends();
        requests = context.budget().requests();
        budget = context.budget();
        NodeRuntime runtime = context.runtime();
        acceptClock = new AcceptClock(runtime.loop());
        responseQueue = new ResponseQueue(runtime.loop(), runtime.batchingDelay());
        probeFilter = new VersionProbeFilter(runtime.loop());
        Metrics metrics = runtime.metrics();
        floodControl = new FloodControl(
                runtime.batchingDelay(),
                context.shards().getSharedState().getFloodSignals(),
                metrics,
                runtime.loop().getMonotonicMs());
        metrics.registerGauge(
                "kafka_response_queue_length", "Connections that wait to be sent a response", responseQueue::getLength);
        metrics.registerGauge(
                "kafka_produce_pacing_milliseconds",
                "How long a Produce response may wait for others of its connection",
                runtime.batchingDelay()::getAcknowledgementDelayMs);
        moves = metrics.createCounter("kafka_connection_moves_total", "Client connections that moved to another shard");
        producerPauses = metrics.createCounter(
                "kafka_producer_pauses_total", "Times that all producers were paused to bound memory");
        unavailableCloses = metrics.createCounter(
                "kafka_unavailable_closes_total", "Client connections closed while the broker could not serve");

        runtime.loop().repeatEveryMs(AVAILABILITY_CHECK_INTERVAL_MS, () -> {
            acceptClock.recordTick();
            closeSessionsIfUnavailable();
            closeStalledReaders();
            probeFilter.recordProgress();
        });
    }

    /** R2 and R10: a broker that is unregistered or isolated answers nothing, so that clients turn to another. One that only may be deposed still answers the operator. */
    boolean isAcceptingRequests(@Nullable String clientId) {
        return !isolated && replicas.isServing() && (!redirecting || OperatorProtocol.isOperatorClientId(clientId));
    }

    AcceptClock getAcceptClock() {
        return acceptClock;
    }

    VersionProbeFilter getProbeFilter() {
        return probeFilter;
    }

    public List<Session> listSessions() {
        return List.copyOf(sessions);
    }

    /** Returns the connections that {@link #listSessions} omits, because they have sent no request. */
    public List<Session> listSilentSessions() {
        return List.copyOf(silentSessions);
    }

    void addSilentSession(Session session) {
        silentSessions.add(session);
    }

    /** Closes up to {@code maxCount} of the oldest connections, and returns the number that remain. */
    public int closeSessions(int maxCount) {
        sessions.stream().limit(maxCount).toList().forEach(Session::closeConnection);
        return sessions.size();
    }

    /** Returns null while the cluster has no quota. */
    @Nullable
    SessionThrottle createThrottle(Session session) {
        return quotaMeters.getDefinitions().isEmpty() ? null : new SessionThrottle(session, quotaMeters);
    }

    QuotaMeters getQuotaMeters() {
        return quotaMeters;
    }

    public UsageSampler getUsageSampler() {
        return usageSampler;
    }

    FloodControl getFloodControl() {
        return floodControl;
    }

    public long getResponseWaitMs() {
        return responseQueue.getWaitMs();
    }

    ResponseQueue getResponseQueue() {
        return responseQueue;
    }

    /** Returns the most recently used idle exchange, which is the likeliest to be in the processor's cache. */
    Exchange acquireExchange(Session session) {
        Exchange exchange = idleExchange;
        if (exchange == null) {
            return new Exchange(session);
        }
        idleExchange = exchange.takeNext();
        idleExchangeCount--;
        return exchange;
    }

    void recycleExchange(Exchange exchange) {
        if (exchange.isPooled() && idleExchangeCount < MAX_IDLE_EXCHANGES) {
            exchange.setNext(idleExchange);
            idleExchange = exchange;
            idleExchangeCount++;
        }
    }

    void addSession(Session session) {
        silentSessions.remove(session);
        sessions.add(session);
    }

    void addProducer(Session session) {
        producers.add(session);
    }

    public void setMovableState(SessionPlacement.MovableState state) {
        movableState = state;
    }

    /** Call once for each move. */
    Runnable exportState(Session session, int targetIndex) {
        moves.increment();
        return movableState.exportState(session, targetIndex);
    }

    void removeSession(Session session) {
        silentSessions.remove(session);
        usageSampler.addClosedSession(session);
        sessions.remove(session);
        producers.remove(session);
    }

    boolean areProducersPaused() {
        return producersPaused;
    }

    /** Accounts for a Produce request that starts (positive) or ends. Paused producers resume at half the limit. */
    void addProduceBytes(long deltaBytes) {
        appends.addBytes(deltaBytes);
        boolean paused =
                appends.getUsedBytes() > (producersPaused ? appends.getLimitBytes() / 2 : appends.getLimitBytes());
        if (paused != producersPaused) {
            producersPaused = paused;
            producerPauses.add(paused ? 1 : 0);
            producers.forEach(Session::updateReadingPaused);
        }
    }

    /**
     * Returns whether a connection that holds {@code heldBytes} must wait for a response before it is read again. From three
     * quarters of the limit on, the connections share half of the last quarter. One that holds nothing is always read,
     * because the others' requests can be waiting for its JoinGroup.
     */
    boolean exceedsMemoryShare(long heldBytes) {
        long reserveBytes = requests.getLimitBytes() / MEMORY_RESERVE_DIVISOR;
        return requests.getFreeBytes() < reserveBytes && heldBytes * sessions.size() > reserveBytes / 2;
    }

    /**
     * Requests can wait for minutes behind a long poll or a JoinGroup. If they exceed the limit although their connections
     * are no longer read, the largest holder is closed.
     */
    void enforceMemoryLimit() {
        while (requests.getFreeBytes() < 0) {
            Session largest = Collections.max(sessions, Comparator.comparingLong(Session::getHeldBytes));
            refusals.recordRefusal(
                    RefusalLog.Kind.MEMORY,
                    () -> "closing the connection from %s, which holds %d bytes: unanswered requests exceed %d bytes"
                            .formatted(
                                    largest.getClientAddress().getHostAddress(),
                                    largest.getHeldBytes(),
                                    requests.getLimitBytes()));
            largest.closeConnection();
        }
    }

    private void closeSessionsIfUnavailable() {
        isolated = replicas.isIsolated();
        redirecting = replicas.shouldRedirectClients();
        boolean starved = starvationCheck.handleTick();
        if (starved || !isAcceptingRequests(null)) {
            List<Session> refusedSessions = sessions.stream()
                    .filter(session -> starved || !isAcceptingRequests(session.getClientId()))
                    .toList();
            unavailableCloses.add(refusedSessions.size());
            refusedSessions.forEach(Session::closeConnection);
        }
    }

    /** Clients that have stopped reading must not keep the memory for which others' responses wait. */
    private void closeStalledReaders() {
        if (budget.mediumResponses().getReservationCount()
                        + budget.fastLargeResponses().getReservationCount()
                        + budget.largeResponses().getReservationCount()
                > 0) {
            listSessions().forEach(Session::closeIfOutputStalled);
        }
    }
}
