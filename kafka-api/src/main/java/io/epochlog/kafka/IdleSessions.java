package io.epochlog.kafka;

import io.epochlog.kafka.session.Session;
import io.epochlog.kafka.session.SessionRegistry;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Queue;

/**
 * Selects the connections of one shard that a full broker closes, one for each new connection: each disconnect makes a Java client
 * refresh its metadata. A request that arrives after the close is never executed, as after the idle timeout. Confined to the state thread.
 */
final class IdleSessions {
    /** Longer than the default heartbeat interval of every client library, so members that use their coordinator stay. */
    private static final long MIN_IDLE_MS = 5_000;

    /** A ranking visits every connection, so it serves all evictions of this interval. */
    private static final long RANKING_INTERVAL_MS = 500;

    /**
     * A copy of the sort key, which a network thread can change during the sort. A silent connection to a coordinator is that of
     * a member whose group has moved, or of an idle transactional producer.
     */
    private record Candidate(Session session, boolean coordinatorClient, long idleStartMs) {}

    private static final Comparator<Candidate> EVICTION_ORDER = Comparator.comparing(
                    Candidate::coordinatorClient, Comparator.reverseOrder())
            .thenComparingLong(Candidate::idleStartMs);

    private final EventLoop loop;
    private final SessionRegistry sessions;
    private final Metrics.Counter evictions;
    private final Queue<Session> candidates = new ArrayDeque<>();
    private boolean ranked;

    IdleSessions(NodeRuntime runtime, SessionRegistry sessions) {
        loop = runtime.loop();
        this.sessions = sessions;
        evictions = runtime.metrics()
                .createCounter(
                        "kafka_idle_evictions_total",
                        "Idle client connections closed for new ones at client.max.connections");
    }

    boolean evictSession() {
        long maxIdleStartMs = loop.getMonotonicMs() - MIN_IDLE_MS;
        if (!ranked) {
            ranked = true;
            loop.scheduleMs(RANKING_INTERVAL_MS, () -> {
                ranked = false;
                candidates.clear();
            });
            sessions.listSessions().stream()
                    .map(session -> new Candidate(
                            session, session.getMetadataRequestState().isCoordinatorClient(), session.getIdleStartMs()))
                    .filter(candidate -> candidate.idleStartMs() <= maxIdleStartMs)
                    .sorted(EVICTION_ORDER)
                    .forEach(candidate -> candidates.add(candidate.session()));
        }
        while (!candidates.isEmpty()) {
            Session session = candidates.remove();
            if (session.getIdleStartMs() <= maxIdleStartMs) {
                evictions.increment();
                session.closeConnection();
                return true;
            }
        }
        return false;
    }
}
