package io.epochlog.kafka;

import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.client.MetadataRequestState;
import io.epochlog.kafka.session.Session;
import io.epochlog.kafka.session.SessionRegistry;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the connections of one shard that a full broker closes, one for each new connection: each disconnect makes a Java client
 * refresh its metadata. A request that arrives after the close is never executed, as after the idle timeout. Confined to the state thread.
 */
final class IdleSessions {
    /** Longer than the default heartbeat interval of every client library, so members that use their coordinator stay. */
    private static final long MIN_IDLE_MS = 5_000;

    /** A ranking visits every connection, so it serves all evictions of this interval. */
    private static final long RANKING_INTERVAL_MS = 500;

    /** In eviction order. An idle connection of a group member is one whose group has moved. */
    private enum ClientKind {
        GROUP_MEMBER,
        OTHER,
        TRANSACTIONAL
    }

    /** A copy of the sort key, which a network thread can change during the sort. */
    private record Candidate(Session session, ClientKind kind, long idleStartMs) {}

    private static final Comparator<Candidate> EVICTION_ORDER =
            Comparator.comparing(Candidate::kind).thenComparingLong(Candidate::idleStartMs);

    private final EventLoop loop;
    private final SessionRegistry sessions;
    private final Metrics.Counter evictions;
    private final Queue<Session> candidates = new ArrayDeque<>();
    private final Map<String, Queue<Session>> candidatesByPrincipal = new HashMap<>();
    private boolean ranked;

    IdleSessions(NodeRuntime runtime, SessionRegistry sessions) {
        loop = runtime.loop();
        this.sessions = sessions;
        evictions = runtime.metrics()
                .createCounter(
                        "kafka_idle_evictions_total",
                        "Idle client connections closed for new ones at client.max.connections");
    }

    boolean evictSession(List<String> principals) {
        long maxIdleStartMs = loop.getMonotonicMs() - MIN_IDLE_MS;
        if (!ranked) {
            ranked = true;
            loop.scheduleMs(RANKING_INTERVAL_MS, () -> {
                ranked = false;
                candidates.clear();
                candidatesByPrincipal.clear();
            });
            Stream.concat(sessions.listSessions().stream(), sessions.listSilentSessions().stream())
                    .filter(session -> !session.getProfile().hasBehavior(ClientBehavior.HANGS_AFTER_DISCONNECT))
                    .map(session -> new Candidate(session, classifyClient(session), session.getIdleStartMs()))
                    .filter(candidate -> candidate.idleStartMs() <= maxIdleStartMs)
                    .sorted(EVICTION_ORDER)
                    .forEach(candidate -> addCandidate(candidate.session()));
        }
        return principals.isEmpty()
                ? evictFirstIdle(candidates, maxIdleStartMs)
                : principals.stream()
                        .anyMatch(principal -> evictFirstIdle(candidatesByPrincipal.get(principal), maxIdleStartMs));
    }

    private boolean evictFirstIdle(@Nullable Queue<Session> queue, long maxIdleStartMs) {
        while (queue != null && !queue.isEmpty()) {
            Session session = queue.remove();
            if (session.getIdleStartMs() <= maxIdleStartMs) {
                evictions.increment();
                session.closeConnection();
                return true;
            }
        }
        return false;
    }

    /** A session that is evicted through one queue is closed, and so no longer idle for the other. */
    private void addCandidate(Session session) {
        candidates.add(session);
        String principal = session.getAuthentication().findPrincipal();
        // Closing a connection that has not been admitted would free nothing of its principal's share.
        if (principal != null && session.getAuthentication().isAdmitted()) {
            candidatesByPrincipal
                    .computeIfAbsent(principal, _ -> new ArrayDeque<>())
                    .add(session);
        }
    }

    private static ClientKind classifyClient(Session session) {
        MetadataRequestState state = session.getMetadataRequestState();
        if (state.isTransactionalClient()) {
            return ClientKind.TRANSACTIONAL;
        }
        return state.isCoordinatorClient() ? ClientKind.GROUP_MEMBER : ClientKind.OTHER;
    }
}
