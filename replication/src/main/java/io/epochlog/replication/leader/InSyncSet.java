package io.epochlog.replication.leader;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.UnsettledTail;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.transaction.TransactionRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A leader's view of its ISR: the first ISR of the epoch (R3), later changes (R4) and the commit point (R5). */
final class InSyncSet {
    private static final int NO_PROPOSAL = -1;
    private static final int MIN_RECORDED_COUNT = 2;
    private static final long REJOIN_DELAY_MS = 2_000;
    private static final int HAND_OVER_TIMEOUT_FACTOR = 3;
    private static final int CREATION_TIMEOUT_FACTOR = 4;

    private final ReplicationContext context;
    private final PartitionLog log;
    private final List<FollowerProgress> followers = new ArrayList<>(2);
    private final int epoch;
    private final long electionMs;
    private long cutLinkDeadlineMs = Long.MAX_VALUE;
    private PartitionState state;

    /** The size of the ISR in {@code state}, which would cost each commit two cache misses. */
    private int recordedCount;

    private boolean handOverExpected;
    private boolean removalDeferred;

    /** The failure of that replica's broker ends the wait, and reaches no leader without a session with it. */
    private boolean moveAwaitsOriginal;

    private boolean leaderOverloaded;
    private int minInSyncCount = MIN_RECORDED_COUNT;

    /** The version that the pending proposal names. It stays pending until the metadata shows a later one (R5). */
    private int proposalVersion = NO_PROPOSAL;

    InSyncSet(ReplicationContext context, PartitionLog log, PartitionState state) {
        this.context = context;
        this.log = log;
        this.state = state;
        recordedCount = state.isr().size();
        epoch = state.epoch();
        electionMs = context.clock().getActiveMs();
    }

    void applyState(PartitionState newState) {
        if (state.isEpochStarted()) {
            context.metrics().isrShrinks.add(newState.isr().containsAll(state.isr()) ? 0 : 1);
            context.metrics().isrExpansions.add(state.isr().containsAll(newState.isr()) ? 0 : 1);
        }
        state = newState;
        recordedCount = state.isr().size();
        if (proposalVersion != NO_PROPOSAL && state.version() > proposalVersion) {
            proposalVersion = NO_PROPOSAL;
            context.proposals().withdrawProposal(log.getPartitionId());
            followers.forEach(follower -> follower.proposed = false);
        }
        if (state.isEpochStarted()) {
            state.isr().stream()
                    .filter(member -> !member.equals(context.identity()))
                    .forEach(this::getOrAddFollower);
            followers.forEach(follower -> follower.recorded = state.isr().contains(follower.getIdentity()));
        }
    }

    /** R3: proposes the epoch's start with the live recorded members, or else with all of them, although dead. */
    void proposeEpochStart() {
        if (proposalVersion != NO_PROPOSAL) {
            return;
        }
        List<BrokerIncarnation> otherMembers = state.isr().stream()
                .filter(member -> member.brokerId() != context.identity().brokerId())
                .toList();
        List<BrokerIncarnation> liveMembers = otherMembers.stream()
                .filter(context.controller().getImage()::isLive)
                .toList();
        List<BrokerIncarnation> members = new ArrayList<>(List.of(context.identity()));
        members.addAll(liveMembers.isEmpty() ? otherMembers : liveMembers);
        LogPosition end = log.getEndPosition();
        LineageEntry start = new LineageEntry(state.epoch(), end.offset(), end.epoch());
        submitProposal(new PartitionProposal.StartEpoch(
                log.getPartitionId(), state.version(), start, members, findUnsettledTail()));
    }

    private @Nullable UnsettledTail findUnsettledTail() {
        if (!state.isRestorePending() || log.getStableOffset() == log.getLogEndOffset()) {
            return null;
        }
        long openOffset = log.getTransactions().isComplete()
                ? log.getTransactions().listOpenTransactions().stream()
                        .mapToLong(TransactionRange::firstOffset)
                        .reduce(log.getLogEndOffset(), Math::min)
                : log.getStableOffset();
        return new UnsettledTail(
                log.getStableOffset(), openOffset, log.getEndPosition().epoch());
    }

    /**
     * R5: returns the smallest durable offset over the leader and every required follower, or -1 until all of them hold
     * the epoch's start entry.
     */
    long computeCommitOffset() {
        long commitOffset = getOffsetInEpoch(log.getDurablePosition());
        for (int index = 0; index < followers.size(); index++) {
            FollowerProgress follower = followers.get(index);
            if (follower.isRequired()) {
                commitOffset = Math.min(commitOffset, getOffsetInEpoch(follower.getDurablePosition()));
            }
        }
        return commitOffset;
    }

    /** Returns whether progress of the leader's own disk alone would raise {@link #computeCommitOffset}. */
    boolean isLocalDiskBehind() {
        long localOffset = getOffsetInEpoch(log.getDurablePosition());
        for (int index = 0; index < followers.size(); index++) {
            FollowerProgress follower = followers.get(index);
            if (follower.isRequired() && getOffsetInEpoch(follower.getDurablePosition()) <= localOffset) {
                return false;
            }
        }
        return true;
    }

    void addWorkingSet(List<Object> objects) {
        Collections.addAll(objects, this, followers);
        for (FollowerProgress follower : followers) {
            Subscription subscription = follower.getSubscription();
            if (subscription != null) {
                Collections.addAll(objects, follower, subscription);
            }
        }
    }

    /** Counts the leader and the recorded members that are alive and keeping up. */
    int countHealthyMembers() {
        int count = 1;
        for (int index = 0; index < followers.size(); index++) {
            count += followers.get(index).isHealthyMember() ? 1 : 0;
        }
        return count;
    }

    int getRecordedCount() {
        return recordedCount;
    }

    boolean isHandOverExpected() {
        return handOverExpected;
    }

    boolean isUnderReplicated() {
        return countHealthyMembers() < state.replicas().size();
    }

    List<FollowerProgress> listRequiredFollowers() {
        return followers.stream().filter(FollowerProgress::isRequired).toList();
    }

    boolean areMembersConnected() {
        for (int index = 0; index < followers.size(); index++) {
            if (followers.get(index).recorded && followers.get(index).getSubscription() == null) {
                return false;
            }
        }
        return true;
    }

    /** R10: returns whether every recorded member was heard recently. */
    boolean isInContact() {
        long nowMs = context.clock().getActiveMs();
        return followers.stream()
                .noneMatch(follower -> follower.recorded
                        && follower.getSilenceMs(nowMs) >= ReplicationSettings.CONFIRMATION_TIMEOUT_MS);
    }

    /** Returns whether no timeout can expire until the next append, or the next change of a session or of the metadata. */
    boolean isSettled() {
        for (int index = 0; index < followers.size(); index++) {
            FollowerProgress follower = followers.get(index);
            if (!follower.isHealthyMember() || follower.isBehind() || follower.getSubscription() == null) {
                return false;
            }
        }
        return proposalVersion == NO_PROPOSAL && !removalDeferred && !moveAwaitsOriginal;
    }

    /** Returns whether the ISR is settled except for appends of the last tick, for which no timeout is near. */
    boolean isSteady(long nowMs) {
        for (int index = 0; index < followers.size(); index++) {
            FollowerProgress follower = followers.get(index);
            if (!follower.isHealthyMember()
                    || follower.getSubscription() == null
                    || follower.isDiskFull()
                    || follower.getLagMs(nowMs) >= ReplicationSettings.TICK_INTERVAL_MS) {
                return false;
            }
        }
        return proposalVersion == NO_PROPOSAL && !removalDeferred && !moveAwaitsOriginal;
    }

    FollowerProgress attachFollower(BrokerIncarnation identity, Subscription subscription) {
        FollowerProgress follower = getOrAddFollower(identity);
        follower.attachSubscription(subscription);
        return follower;
    }

    boolean hasFullFollower() {
        return followers.stream().anyMatch(FollowerProgress::isDiskFull);
    }

    boolean hasBackloggedMember() {
        for (int index = 0; index < followers.size(); index++) {
            if (followers.get(index).isBacklogged()) {
                return true;
            }
        }
        return false;
    }

    void announceAppend(int sizeBytes, long nowMs) {
        for (int index = 0; index < followers.size(); index++) {
            FollowerProgress follower = followers.get(index);
            follower.recordLeaderEnd(log.getLogEndOffset(), nowMs);
            Subscription subscription = follower.getSubscription();
            if (subscription != null) {
                subscription.handleAppend(sizeBytes);
            }
        }
    }

    List<Subscription> listSubscriptions() {
        return followers.stream()
                .map(FollowerProgress::getSubscription)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Has the high watermark and the log start sent to the followers, without urgency. */
    void announceBounds() {
        for (int index = 0; index < followers.size(); index++) {
            Subscription subscription = followers.get(index).getSubscription();
            if (subscription != null) {
                subscription.requestBounds();
            }
        }
    }

    /** R4: proposes the ISR of the followers that are alive and keeping up, but never one of fewer than two members. */
    void reviewMembers(int minInSyncCount, SyncTimeout syncTimeout, IsrRemovalLog removalLog) {
        this.minInSyncCount = minInSyncCount;
        leaderOverloaded = syncTimeout.isLeaderOverloaded();
        long nowMs = context.clock().getActiveMs();
        followers.removeIf(follower -> !follower.recorded && !follower.proposed && follower.getSubscription() == null);
        followers.forEach(follower -> reviewHealth(follower, nowMs, syncTimeout.getTimeoutMs()));
        boolean unavailable = countHealthyMembers() < minInSyncCount;
        boolean reassigned = isReassignmentCaughtUp();
        moveAwaitsOriginal = !reassigned
                && !state.targetReplicas().isEmpty()
                && !state.listLaggingOriginalTargets().isEmpty();
        removalDeferred = false;
        List<BrokerIncarnation> members = new ArrayList<>(List.of(context.identity()));
        for (FollowerProgress follower : followers) {
            List<Integer> assignment = reassigned ? state.targetReplicas() : state.replicas();
            follower.excluded = isSlow(follower) && hasEnoughFastMembers();
            boolean eligible = follower.healthy
                    && !follower.excluded
                    && assignment.contains(follower.getIdentity().brokerId());
            boolean candidate = eligible
                    && !follower.recorded
                    && holdsEpochStart(follower)
                    && holdsCompactedPrefix(follower)
                    && (unavailable || follower.mayRejoin(nowMs));
            boolean caughtUp = candidate && follower.getDurablePosition().offset() >= log.getHighWatermark();
            follower.joining = candidate && (caughtUp || follower.isKeepingUp(nowMs));
            if (caughtUp || (eligible && follower.recorded)) {
                members.add(follower.getIdentity());
            } else if (mayStillLead(follower, nowMs)) {
                members.add(follower.getIdentity());
                removalDeferred = true;
            }
        }
        handOverExpected = members.size() < minInSyncCount
                && shouldHandOver(nowMs, context.settings().stallTimeoutMs() / 2);
        if (members.size() < minInSyncCount) {
            requestHandOver(nowMs);
        }
        if (members.size() >= MIN_RECORDED_COUNT
                && proposalVersion == NO_PROPOSAL
                && !(members.size() == state.isr().size() && members.containsAll(state.isr()))) {
            // Followers that are lost together time out at different ticks, and the next leader needs them all.
            if (state.isr().containsAll(members)
                    && isCutOff(nowMs, context.settings().stallTimeoutMs() / 2)) {
                removalDeferred = true;
                return;
            }
            for (FollowerProgress follower : followers) {
                follower.proposed = members.contains(follower.getIdentity());
                if (follower.recorded && !follower.proposed) {
                    removalLog.recordRemoval(follower, context.controller().getImage(), nowMs);
                }
            }
            submitProposal(
                    new PartitionProposal.ChangeIsr(log.getPartitionId(), state.epoch(), state.version(), members));
        }
    }

    /**
     * Asks for another leader while writes need live replicas that have no session with this broker. Those have left the ISR by
     * then, so the successor is a member that this leader reaches, and reads continue if it does no better.
     */
    void reviewCutLinks(IntPredicate hasSession) {
        long nowMs = context.clock().getActiveMs();
        int memberCount = countHealthyMembers();
        if (memberCount >= minInSyncCount
                || memberCount < state.isr().size()
                || memberCount + countUnreachedLiveReplicas(hasSession) < minInSyncCount) {
            cutLinkDeadlineMs = Long.MAX_VALUE;
            return;
        }
        cutLinkDeadlineMs =
                Math.min(cutLinkDeadlineMs, nowMs + context.settings().stallTimeoutMs() * 3 / 2);
        if (nowMs >= cutLinkDeadlineMs) {
            context.proposals().sendOnce(new PartitionProposal.HandOver(log.getPartitionId(), state.epoch(), false));
        }
    }

    private long countUnreachedLiveReplicas(IntPredicate hasSession) {
        return state.replicas().stream()
                .filter(brokerId -> state.findIsrMember(brokerId) == null && !hasSession.test(brokerId))
                .map(context.controller().getImage()::findBroker)
                .filter(broker -> broker != null && broker.live())
                .count();
    }

    void close() {
        context.proposals().withdrawProposal(log.getPartitionId());
        for (FollowerProgress follower : followers) {
            Subscription subscription = follower.getSubscription();
            if (subscription != null) {
                subscription.close();
            }
        }
    }

    private void reviewHealth(FollowerProgress follower, long nowMs, long syncTimeoutMs) {
        follower.usesDiskReserve &= follower.isDiskFull();
        boolean stalled = (follower.isStalled(nowMs, context.settings().stallTimeoutMs(), syncTimeoutMs)
                        && !isTransferAwaited(follower, nowMs, syncTimeoutMs)
                        && !isCreationAwaited(follower, nowMs))
                || (follower.isDiskFull()
                        && (follower.isBehind() || follower.usesDiskReserve)
                        && holdsEpochStart(follower));
        follower.healthy = !stalled && context.controller().getImage().isLive(follower.getIdentity());
        if (stalled && follower.isRequired()) {
            follower.delayRejoin(nowMs + REJOIN_DELAY_MS);
        }
    }

    /** After a mass creation, a member can learn of a partition seconds after its leader. That delays no commit until the first append. */
    private boolean isCreationAwaited(FollowerProgress follower, long nowMs) {
        LineageEntry start = state.lastStart();
        return follower.getSubscription() == null
                && !holdsEpochStart(follower)
                && start != null
                && start.parentEpoch() == LogPosition.EMPTY.epoch()
                && log.getLogEndOffset() == start.startOffset()
                && nowMs - electionMs
                        < CREATION_TIMEOUT_FACTOR * context.settings().stallTimeoutMs();
    }

    /** R10: a live member that has not followed this epoch may be the previous leader, and still state its high watermark. */
    private boolean mayStillLead(FollowerProgress follower, long nowMs) {
        return follower.recorded
                && nowMs - electionMs < ControllerChannel.RECENT_CONFIRMATION_MS
                && follower.getSubscription() == null
                && context.controller().getImage().isLive(follower.getIdentity());
    }

    /** A reassignment completes only with all its targets in the ISR, so they are exempt. */
    private boolean isSlow(FollowerProgress follower) {
        return context.controller().getImage().isSlow(follower.getIdentity())
                && !state.targetReplicas().contains(follower.getIdentity().brokerId());
    }

    /** A member with a full disk leaves at the first append, and so matters only if too few others remain. */
    boolean canAcknowledge() {
        List<FollowerProgress> required = listRequiredFollowers();
        long fullCount = required.stream().filter(FollowerProgress::isDiskFull).count();
        return required.stream().allMatch(follower -> follower.healthy && follower.getSubscription() != null)
                && (fullCount == 0 || countHealthyMembers() - fullCount >= minInSyncCount);
    }

    /** A leader with a full disk does not count, because it is replaced only once two other members can write. */
    private boolean hasEnoughFastMembers() {
        return (context.store().isDiskFull() ? 0 : 1)
                        + followers.stream()
                                .filter(follower -> follower.isHealthyMember() && !isSlow(follower))
                                .count()
                >= minInSyncCount;
    }

    /** Arriving bytes are progress, unless the commit can do without this follower because the others have capacity to spare. */
    private boolean isTransferAwaited(FollowerProgress follower, long nowMs, long syncTimeoutMs) {
        return follower.isSaturated(nowMs)
                && 1
                                + followers.stream()
                                        .filter(other -> other.isHealthyMember()
                                                && !other.isSaturated(nowMs)
                                                && !other.isStalled(
                                                        nowMs,
                                                        context.settings().stallTimeoutMs(),
                                                        syncTimeoutMs))
                                        .count()
                        < minInSyncCount;
    }

    /** R12: once every required target replica is in sync, the others leave the ISR, so that they can leave the assignment. */
    private boolean isReassignmentCaughtUp() {
        if (state.targetReplicas().isEmpty()) {
            return false;
        }
        return context.controller().getImage().listRequiredTargets(state, minInSyncCount).stream()
                .allMatch(brokerId -> brokerId == context.identity().brokerId()
                        || followers.stream()
                                .anyMatch(follower -> follower.isHealthyMember()
                                        && follower.getIdentity().brokerId() == brokerId));
    }

    /** Asks for another leader when this one cannot reach its members, although the controller hears them. */
    private void requestHandOver(long nowMs) {
        if (shouldHandOver(nowMs, context.settings().stallTimeoutMs() * 3 / 2)) {
            context.proposals().sendOnce(new PartitionProposal.HandOver(log.getPartitionId(), state.epoch(), false));
        }
    }

    private boolean shouldHandOver(long nowMs, long silenceMs) {
        MetadataImage image = context.controller().getImage();
        return isCutOff(nowMs, silenceMs)
                && followers.stream().anyMatch(follower -> follower.recorded && image.isLive(follower.getIdentity()));
    }

    /**
     * Returns whether the fault is probably this leader's: it misses most members and needs them, or misses all followers. With
     * one silent member and another follower that catches up, that member could do no better as the leader. Two members
     * that are heard but receive nothing count as missing, unless this broker's own disk is slow too.
     */
    private boolean isCutOff(long nowMs, long durationMs) {
        Predicate<FollowerProgress> isSilent = follower -> follower.getSilenceMs(nowMs) > durationMs;
        List<FollowerProgress> liveMembers = followers.stream()
                .filter(follower ->
                        follower.recorded && context.controller().getImage().isLive(follower.getIdentity()))
                .toList();
        if (liveMembers.size() < 2) {
            // A follower with a full disk cannot replace the silent member.
            return followers.stream().allMatch(isSilent.or(follower -> !follower.recorded && follower.isDiskFull()));
        }
        LongSummaryStatistics missingMs = liveMembers.stream()
                .mapToLong(follower -> Math.max(
                        follower.getSilenceMs(nowMs), leaderOverloaded ? 0 : follower.getUnexplainedStallMs(nowMs)))
                .filter(elapsedMs -> elapsedMs > durationMs)
                .summaryStatistics();
        long reachedCount = liveMembers.size() - missingMs.getCount();
        // If the controller does not move the leadership in time, the ISR shrinks, so that the epoch commits and serves
        // reads.
        return reachedCount == 0
                || (missingMs.getCount() > reachedCount
                        && 1 + reachedCount < minInSyncCount
                        && 1 + liveMembers.size() >= minInSyncCount
                        && missingMs.getMax()
                                < HAND_OVER_TIMEOUT_FACTOR * context.settings().stallTimeoutMs());
    }

    private boolean holdsEpochStart(FollowerProgress follower) {
        return getOffsetInEpoch(follower.getDurablePosition()) >= 0;
    }

    /** R4: a member can lead, and the others would then copy its partly replaced prefix. */
    private static boolean holdsCompactedPrefix(FollowerProgress follower) {
        Subscription subscription = follower.getSubscription();
        return subscription != null && subscription.hasLeaderPrefix();
    }

    private long getOffsetInEpoch(LogPosition position) {
        return position.epoch() == epoch ? position.offset() : -1;
    }

    private void submitProposal(PartitionProposal proposal) {
        proposalVersion = state.version();
        context.proposals().submitProposal(proposal);
    }

    /** R2: progress belongs to an incarnation, so a restarted broker inherits nothing. */
    private FollowerProgress getOrAddFollower(BrokerIncarnation identity) {
        for (FollowerProgress follower : followers) {
            if (follower.getIdentity().equals(identity)) {
                return follower;
            }
        }
        long nowMs = context.clock().getActiveMs();
        FollowerProgress follower =
                new FollowerProgress(identity, epoch, context.settings().stallTimeoutMs(), nowMs);
        if (log.getEndPosition().epoch() == state.epoch()) {
            follower.recordLeaderEnd(log.getLogEndOffset(), nowMs);
        }
        followers.add(follower);
        return follower;
    }
}
