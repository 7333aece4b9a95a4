package io.epochlog.replication;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The followers of one broker incarnation, in one session per leader. */
final class FollowerSet {
    private final ReplicationContext context;
    private final Map<BrokerIncarnation, FollowerSession> sessions = new LinkedHashMap<>();
    private final RebuildReporter rebuildReporter;
    private final WarmUpPeriod warmUp;
    private List<Runnable> electionWaiters = new ArrayList<>();

    FollowerSet(ReplicationContext context) {
        this.context = context;
        rebuildReporter = new RebuildReporter(context);
        warmUp = new WarmUpPeriod(context.clock().getActiveMs());
    }

    Follower addFollower(Replica replica, BrokerIncarnation leader, PartitionState state) {
        return sessions.computeIfAbsent(
                        leader, identity -> new FollowerSession(context, identity, sessions::size, rebuildReporter))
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

    /** See {@link LocalReplicas#awaitElections}. */
    void awaitElections(Runnable task) {
        if (electionWaiters.isEmpty() && !isElectionExpected()) {
            task.run();
        } else {
            electionWaiters.add(task);
        }
    }

    /** Call after each metadata update. */
    void reviewElectionWaiters() {
        if (!electionWaiters.isEmpty() && !isElectionExpected()) {
            releaseElectionWaiters();
        }
    }

    void handleTick() {
        rebuildReporter.handleTick();
        warmUp.recordTick(
                context.clock().getActiveMs(), context.runtime().cpuSaturation().isSaturated());
        if (warmUp.isInProgress()) {
            sessions.values().forEach(FollowerSession::reportWarmUp);
        }
        reviewElectionWaiters();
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
        releaseElectionWaiters();
    }

    private boolean isElectionExpected() {
        return sessions.values().stream().anyMatch(FollowerSession::isElectionExpected);
    }

    /** Each waiter is a separate task, so that the new leaders' proposals are sent first. */
    private void releaseElectionWaiters() {
        List<Runnable> waiters = electionWaiters;
        electionWaiters = new ArrayList<>();
        waiters.forEach(waiter -> context.getLoop().scheduleMs(0, waiter));
    }
}
