package io.epochlog.replication.follower;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionState;
import io.epochlog.replication.common.PeerShard;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.replication.replica.LocalReplicas;
import io.epochlog.replication.replica.Replica;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The followers of one shard in one incarnation, in one session per shard of a leader. */
public final class FollowerSet {
    private static final long CLOCK_PEER_TIMEOUT_MS = 2_000;

    private final ReplicationContext context;
    private final Map<PeerShard, FollowerSession> sessions = new LinkedHashMap<>();
    private final RebuildReporter rebuildReporter;
    private final WarmUpPeriod warmUp;
    private List<Runnable> electionWaiters = new ArrayList<>();
    /** R11: a broker whose session stays open without partitions, for the readings of its host's clock. */
    private @Nullable PeerShard clockPeer;

    public FollowerSet(ReplicationContext context) {
        this.context = context;
        rebuildReporter = new RebuildReporter(context);
        warmUp = new WarmUpPeriod(context.clock().getActiveMs());
    }

    public Follower addFollower(Replica replica, BrokerIncarnation leader, PartitionState state) {
        return getOrCreateSession(new PeerShard(leader, state.getShardIndex(leader.brokerId())))
                .addFollower(replica, state);
    }

    public long countStoppedFollowers() {
        return sessions.values().stream()
                .flatMap(session -> session.getFollowers().stream())
                .filter(Follower::isStopped)
                .count();
    }

    public long getLastContactMs() {
        return sessions.values().stream()
                .mapToLong(FollowerSession::getLastContactMs)
                .max()
                .orElse(Long.MIN_VALUE / 2);
    }

    /** See {@link LocalReplicas#awaitElections}. */
    public void awaitElections(Runnable task) {
        if (electionWaiters.isEmpty() && !isElectionExpected()) {
            task.run();
        } else {
            electionWaiters.add(task);
        }
    }

    /** Call after each metadata update. */
    public void reviewElectionWaiters() {
        if (!electionWaiters.isEmpty() && !isElectionExpected()) {
            releaseElectionWaiters();
        }
    }

    public void handleTick() {
        rebuildReporter.handleTick();
        warmUp.recordTick(
                context.clock().getActiveMs(), context.runtime().cpuSaturation().isSaturated());
        if (warmUp.isInProgress()) {
            sessions.values().forEach(FollowerSession::reportWarmUp);
        }
        reviewElectionWaiters();
        selectClockPeer();
        for (Iterator<FollowerSession> iterator = sessions.values().iterator(); iterator.hasNext(); ) {
            FollowerSession session = iterator.next();
            // Only a session that keeps connecting can tell when leadership may return over a cut link.
            if (session.getFollowers().isEmpty() && !session.isLinkCut() && !session.equals(sessions.get(clockPeer))) {
                session.disconnect();
                iterator.remove();
            } else {
                session.handleTick();
            }
        }
    }

    public void close() {
        sessions.values().forEach(FollowerSession::disconnect);
        releaseElectionWaiters();
    }

    private FollowerSession getOrCreateSession(PeerShard leader) {
        return sessions.computeIfAbsent(
                leader, identity -> new FollowerSession(context, identity, sessions::size, rebuildReporter));
    }

    private void selectClockPeer() {
        List<BrokerIncarnation> candidates = context.medianClock().listMissingClocks();
        if (!candidates.isEmpty()) {
            clockPeer = new PeerShard(
                    candidates.get(
                            Math.floorMod(context.clock().getActiveMs() / CLOCK_PEER_TIMEOUT_MS, candidates.size())),
                    0);
            getOrCreateSession(clockPeer);
        } else if (clockPeer != null && !context.controller().getImage().isLive(clockPeer.broker())) {
            clockPeer = null;
        }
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
