package io.epochlog.replication;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionState;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** The followers of one broker incarnation, in one session per leader. */
final class FollowerSet {
    private final ReplicationContext context;
    private final Map<BrokerIncarnation, FollowerSession> sessions = new LinkedHashMap<>();

    FollowerSet(ReplicationContext context) {
        this.context = context;
    }

    Follower addFollower(Replica replica, BrokerIncarnation leader, PartitionState state) {
        return sessions.computeIfAbsent(leader, identity -> new FollowerSession(context, identity))
                .addFollower(replica, state);
    }

    long countStoppedFollowers() {
        return sessions.values().stream()
                .flatMap(session -> session.getFollowers().stream())
                .filter(Follower::isStopped)
                .count();
    }

    long getLastContactMs() {
        return sessions.values().stream()
                .mapToLong(FollowerSession::getLastContactMs)
                .max()
                .orElse(Long.MIN_VALUE / 2);
    }

    void handleTick() {
        for (Iterator<FollowerSession> iterator = sessions.values().iterator(); iterator.hasNext(); ) {
            FollowerSession session = iterator.next();
            if (session.getFollowers().isEmpty()) {
                session.disconnect();
                iterator.remove();
            } else {
                session.handleTick();
            }
        }
    }

    void close() {
        sessions.values().forEach(FollowerSession::disconnect);
    }
}
