package io.epochlog.controller.balance;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.controller.health.FailureDetector;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerError;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedSet;

/**
 * Returns leadership to preferred replicas in a few growing rounds. A broker gets its next round once it has served the
 * previous one without being saturated, and a recently saturated one gets small rounds. Confined to the state thread.
 */
public final class LeaderBalancer {
    /** Bounds the work of one round when most unbalanced partitions cannot move yet. */
    private static final int MAX_SCANNED_PARTITIONS = 4_096;

    /** Time for clients to arrive, and for the JVM to compile what their requests run. */
    private static final long ROUND_PAUSE_MS = 1_500;

    /** If every broker is saturated, the even distribution is still the best one. */
    private static final long MAX_ROUND_PAUSE_MS = 8_000;

    private static final long CUT_LINK_TIMEOUT_MS = 3 * ControllerChannel.CUT_LINK_REPORT_INTERVAL_MS;

    private final LeaderElections elections;
    private final FailureDetector detector;
    private final ControllerSettings.LeaderBalance settings;
    private final Map<BrokerIncarnation, Receiver> receivers = new HashMap<>();
    private @Nullable PartitionId cursor;

    public LeaderBalancer(
            LeaderElections elections, FailureDetector detector, ControllerSettings.LeaderBalance settings) {
        this.elections = elections;
        this.detector = detector;
        this.settings = settings;
    }

    public void runRound(WriteBatch batch) {
        PSortedSet<PartitionId> unbalanced =
                batch.getState().getPartitionIndex().unbalanced();
        receivers.keySet().removeIf(broker -> !batch.getImage().isLive(broker));
        receivers.values().forEach(receiver -> receiver.beginRound(batch));
        if (unbalanced.size() <= MAX_SCANNED_PARTITIONS) {
            cursor = null;
        }
        for (int remaining = Math.min(unbalanced.size(), MAX_SCANNED_PARTITIONS); remaining > 0; remaining--) {
            PartitionId next = cursor == null ? null : unbalanced.higher(cursor);
            cursor = next == null ? unbalanced.first() : next;
            PartitionState partition = batch.getPartition(cursor);
            int preferredId = partition.replicas().getFirst();
            Receiver receiver =
                    receivers.computeIfAbsent(batch.getBroker(preferredId).identity(), _ -> new Receiver());
            if (receiver.roundDue
                    && receiver.window.canMoveWithTopic(cursor)
                    && partition.isEpochStarted()
                    && partition.isr().stream().noneMatch(receiver.cutLinkExpiryMsByFollower::containsKey)
                    && detector.isHealthyFor(preferredId, settings.delayMs())
                    && !detector.hasJustHandedOver(preferredId)
                    && !detector.isDiskFull(preferredId, partition.getShardIndex(preferredId))
                    && moveToPreferred(batch, cursor)) {
                receiver.recordMove(batch, cursor);
            }
        }
    }

    /** Notes that {@code broker} has no CPU time to spare. */
    public void recordSaturation(BrokerIncarnation broker) {
        Receiver receiver = receivers.get(broker);
        if (receiver != null) {
            receiver.saturationEndMs = detector.getObservedMs() + MAX_ROUND_PAUSE_MS;
            receiver.nextRoundMs = Math.min(receiver.deadlineMs, detector.getObservedMs() + ROUND_PAUSE_MS);
        }
    }

    /** Notes that {@code broker} is rebuilding, which takes about as much CPU time as its leaderships would. */
    public void recordRebuild(BrokerIncarnation broker) {
        receivers.computeIfAbsent(broker, _ -> new Receiver()).rebuildExpiryMs =
                detector.getObservedMs() + ROUND_PAUSE_MS;
    }

    /** Notes that {@code follower} does not reach {@code leader}, which would stall writes and then remove it from the ISR. */
    public void recordCutLink(BrokerIncarnation follower, BrokerIncarnation leader) {
        receivers
                .computeIfAbsent(leader, _ -> new Receiver())
                .cutLinkExpiryMsByFollower
                .put(follower, detector.getObservedMs() + CUT_LINK_TIMEOUT_MS);
    }

    public void electPreferredLeader(WriteBatch batch, PartitionId partitionId) {
        PartitionState partition = RequestException.requirePartition(batch.getImage(), partitionId);
        int preferredId = partition.getFinalReplicas().getFirst();
        if (partition.leader() != null && partition.leader().brokerId() == preferredId) {
            throw new RequestException(
                    ControllerError.ELECTION_NOT_NEEDED, "the preferred brokerId=" + preferredId + " already leads");
        }
        if (!moveToPreferred(batch, partitionId)) {
            throw new RequestException(
                    ControllerError.NO_ELIGIBLE_LEADER,
                    "the preferred brokerId=" + preferredId
                            + " is draining, slow or shedding load, or is not a live member of isr=" + partition.isr());
        }
    }

    private boolean moveToPreferred(WriteBatch batch, PartitionId partitionId) {
        int preferredId = batch.getPartition(partitionId).getFinalReplicas().getFirst();
        return batch.getBroker(preferredId).acceptsReturn()
                && elections.moveLeadership(batch, partitionId, brokerId -> brokerId == preferredId);
    }

    private final class Receiver {
        private final MoveWindow window = new MoveWindow(8, settings.movesPerBroker(), /* growthDivisor= */ 1);
        private final Map<BrokerIncarnation, Long> cutLinkExpiryMsByFollower = new HashMap<>();
        private long nextRoundMs;
        private long deadlineMs;
        private long rebuildExpiryMs;
        private long saturationEndMs;
        private int roundCount;
        private boolean roundCounted;
        private boolean roundDue = true;

        void beginRound(WriteBatch batch) {
            window.beginRound(batch);
            cutLinkExpiryMsByFollower.values().removeIf(expiryMs -> expiryMs <= detector.getObservedMs());
            roundDue = detector.getObservedMs() >= Math.max(nextRoundMs, rebuildExpiryMs);
            if (detector.getObservedMs() < saturationEndMs) {
                window.shrinkRound();
            }
            roundCounted = false;
        }

        void recordMove(WriteBatch batch, PartitionId partitionId) {
            window.recordMove(partitionId);
            if (!roundCounted) {
                roundCounted = true;
                roundCount++;
                nextRoundMs = detector.getObservedMs() + ROUND_PAUSE_MS;
                // Clients can arrive only after the commit, which is later than the observed time of the last tick.
                batch.addCommitCallback(() -> nextRoundMs = detector.getObservedMs() + 1 + ROUND_PAUSE_MS);
            }
            // The first rounds cause most of the compilation.
            deadlineMs = detector.getObservedMs() + MAX_ROUND_PAUSE_MS / roundCount;
        }
    }
}
