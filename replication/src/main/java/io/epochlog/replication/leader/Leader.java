package io.epochlog.replication.leader;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.replication.api.AppendCallback;
import io.epochlog.replication.api.AppendResult;
import io.epochlog.replication.api.LeaderListener;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.replication.append.BatchLimits;
import io.epochlog.replication.common.PrefetchBatch;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.replication.replica.DivergenceLookup;
import io.epochlog.replication.replica.Role;
import io.epochlog.runtime.Invariants;
import io.epochlog.storage.api.LogAccess;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.Prefetch;
import io.epochlog.storage.record.GapBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A partition's leader in one epoch. It has the epoch started at the controller (R3), then appends through {@link
 * AppendQueue} and commits what {@link InSyncSet} holds durably (R5). Confined to the state thread.
 */
public final class Leader extends PrefetchBatch.Target implements Role, PartitionLeader {
    static final int COMMIT_PREFETCH_DEPTH = 2;
    /** Metadata usually follows a follower's news within this time, and lets the refusals name the new leader. */
    private static final long FENCING_DELAY_MS = 20;

    private final LeaderSet leaderSet;
    private final ReplicationContext context;
    private final PartitionLog log;
    private final int epoch;
    private final long epochStartOffset;
    private final InSyncSet isr;
    private final AppendQueue appends;
    private final LeaderListeners listeners = new LeaderListeners(this);
    private final Runnable durabilityListener = this::advanceHighWatermark;

    private final ElectionRequests electionRequests;
    private Object[] appendWorkingSet = {};
    private TopicConfig config = TopicConfig.DEFAULTS;
    private BatchLimits limits = BatchLimits.NONE;
    private long workNanos;
    private int minInSyncCount;
    private boolean internal;
    private List<Integer> throttledBrokerIds = List.of();
    private long logStartBarrier;
    private long minLogStartOffset;
    private @Nullable RemoteLog remoteLog;
    private long hiddenEndOffset;
    private OffsetGaps gaps = OffsetGaps.NONE;
    private long lastAppendMs;
    private Phase phase = Phase.STARTING;
    private Authority authority = Authority.CONFIRMED;
    private boolean watched;
    private boolean awaitingLocalDisk;

    /** How far the epoch has come. It only advances, and keeps its value when the leadership ends. */
    private enum Phase {
        /** R3: the controller has not committed the epoch's start yet, and the log does not change. */
        STARTING,
        /** Batches are appended and replicated, but the high watermark can be stale. */
        STARTED,
        /** The ISR holds the epoch's start. */
        COMMITTED
    }

    /** R10: whether the leader may answer. The first two alternate, and the last is final. */
    private enum Authority {
        CONFIRMED,
        UNCONFIRMED,
        ENDED
    }

    Leader(LeaderSet leaderSet, PartitionLog log, PartitionState state) {
        this.leaderSet = leaderSet;
        this.log = log;
        context = leaderSet.getContext();
        epoch = state.epoch();
        epochStartOffset = log.getLogEndOffset();
        isr = new InSyncSet(context, log, state);
        appends = new AppendQueue(leaderSet, this);
        logStartBarrier = log.getLogEndOffset();
        minLogStartOffset = state.minLogStartOffset();
        lastAppendMs = context.clock().getActiveMs();
        electionRequests = new ElectionRequests(context, log.getPartitionId(), epoch);
    }

    @Override
    public PartitionId getPartitionId() {
        return log.getPartitionId();
    }

    @Override
    public int getEpoch() {
        return epoch;
    }

    @Override
    public PartitionLog getLog() {
        return log;
    }

    @Override
    public @Nullable RemoteLog getRemoteLog() {
        return remoteLog;
    }

    @Override
    public long getDeletedOffset() {
        return minLogStartOffset;
    }

    @Override
    public boolean hasEnded() {
        return authority == Authority.ENDED;
    }

    @Override
    public boolean isServing() {
        return authority == Authority.CONFIRMED;
    }

    @Override
    public boolean isEpochCommitted() {
        return phase == Phase.COMMITTED;
    }

    @Override
    public boolean isHighWatermarkCurrent() {
        return log.getHighWatermark() >= epochStartOffset;
    }

    @Override
    public boolean isLogStartCommitted() {
        return remoteLog != null
                ? remoteLog.isLogStartKnown()
                : isEpochCommitted() || !config.mayHaveExpiredRecords() || log.getLogStartOffset() <= minLogStartOffset;
    }

    @Override
    public boolean isRecentlyConfirmed() {
        return context.getLoop().getMonotonicMs() - context.controller().getLastConfirmationMs()
                        < ControllerChannel.RECENT_CONFIRMATION_MS
                && isr.areMembersConnected()
                && !context.isDraining();
    }

    @Override
    public boolean canCommit() {
        return isServing() && isEpochCommitted() && hasEnoughReplicas() && hasDiskSpace() && isr.canAcknowledge();
    }

    @Override
    public long getCommitLatencyMs() {
        return appends.getCommitLatencyMs();
    }

    @Override
    public long getMaxValidTimestampMs() {
        // The retention time does not jump back with the wall clocks.
        return limits.getMaxTimestampMs(Math.max(context.getAppendTimeMs(), getRetentionTimeMs()));
    }

    @Override
    public long getRetentionTimeMs() {
        return context.retentionClock().getUpperBoundMs();
    }

    @Override
    public void recordCoordinatorRequest() {
        workNanos += LoadReporter.COORDINATOR_REQUEST_NANOS;
    }

    @Override
    public void addListener(LeaderListener listener) {
        listeners.addListener(listener);
    }

    @Override
    public void removeListener(LeaderListener listener) {
        listeners.removeListener(listener);
    }

    @Override
    public void appendFromClient(ByteBuffer batch, long connectionId, Consumer<AppendResult> callback) {
        appends.submitBatch(
                batch,
                connectionId,
                (status, baseOffset, sequenceReused) ->
                        callback.accept(new AppendResult(status, baseOffset, sequenceReused)));
        startWatching();
    }

    @Override
    public void appendInPlace(ByteBuffer batch, long connectionId, AppendCallback callback) {
        Prefetch.loadObjects(appendWorkingSet);
        if (!appends.appendIfReady(batch, callback)) {
            appends.submitBatch(
                    callback.isBatchRetainable()
                            ? batch.slice()
                            : ByteBuffer.allocate(batch.remaining()).put(0, batch, batch.position(), batch.remaining()),
                    connectionId,
                    callback);
        }
        startWatching();
    }

    @Override
    public void appendIfAdmitted(
            ByteBuffer batch, long connectionId, BooleanSupplier admission, AppendCallback callback) {
        appends.submitBatch(batch, connectionId, admission, callback);
        startWatching();
    }

    @Override
    public void appendMarker(long producerId, int producerEpoch, boolean committed, AppendCallback callback) {
        appends.appendMarker(producerId, producerEpoch, committed, callback);
        startWatching();
    }

    @Override
    public void confirmLeadership(Consumer<Boolean> callback) {
        new LeadershipConfirmation(leaderSet, this, callback)
                .start(isStarted() ? isr.listRequiredFollowers() : List.of());
    }

    @Override
    public void findDivergence(int consumerEpoch, Consumer<@Nullable LogPosition> callback) {
        if (!isStarted() || !isServing()) {
            callback.accept(null);
        } else if (consumerEpoch > epoch) {
            // Unless this leader is stale, no record has that epoch: the position is from another log, and waiting
            // cannot help.
            confirmLeadership(isCurrent -> callback.accept(
                    isCurrent && isLogStartCommitted() ? new LogPosition(epoch, getEarliestOffset()) : null));
        } else if (isEpochCommitted()) {
            lookUpDivergence(consumerEpoch, callback);
        } else {
            // R10: until the epoch's start is committed, a later leader can commit more of an earlier epoch.
            confirmLeadership(isCurrent -> {
                if (isCurrent) {
                    lookUpDivergence(consumerEpoch, callback);
                } else {
                    callback.accept(null);
                }
            });
        }
    }

    @Override
    public OffsetGaps getGaps() {
        return gaps;
    }

    @Override
    public long getVisibleStartOffset() {
        return Math.max(getLogStartOffset(), Math.min(hiddenEndOffset, log.getHighWatermark()));
    }

    /** Each replica applies a compaction of the offsets log at its own time. As in Kafka, none moves the earliest offset. */
    @Override
    public long getEarliestOffset() {
        return internal ? 0 : PartitionLeader.super.getEarliestOffset();
    }

    @Override
    public void requestNextEpoch() {
        if (isEpochCommitted() && !hasEnded()) {
            electionRequests.requestNextEpoch();
        }
    }

    @Override
    public void reportUnreadableLog() {
        if (!hasEnded()) {
            electionRequests.reportUnreadableLog();
        }
    }

    @Override
    public void advanceLogStart(long offset) {
        if (!hasEnded() && offset > log.getLogStartOffset()) {
            log.advanceLogStart(offset);
            logStartBarrier = log.getHighWatermark();
            isr.announceBounds();
            listeners.notifyListeners(LeaderListener::handleLogStartChange);
        }
    }

    @Override
    public void handleMetadata(Topic topic, PartitionState state) {
        if (hasEnded()) {
            return;
        }
        config = topic.config();
        limits = BatchLimits.createFor(topic);
        internal = topic.isInternal();
        if (remoteLog == null && config.isRemoteStorageEnabled()) {
            remoteLog = context.getRemoteStorage().openLog(this);
        }
        minInSyncCount = config.getMinInSyncReplicas();
        getLog().setMaxTimestampAheadMs(config.getMaxTimestampAheadMs());
        leaderSet.getRetention().setEnabled(this, config.hasRetentionLimit() && !topic.isHidden());
        // A reassignment appends its replicas to the assignment, so the first three are never new, also if the count is
        // unknown.
        throttledBrokerIds = state.targetReplicas().isEmpty()
                ? List.of()
                : state.replicas()
                        .subList(
                                Math.clamp(
                                        state.originalReplicaCount(),
                                        PartitionState.MIN_REPLICA_COUNT,
                                        state.replicas().size()),
                                state.replicas().size());
        gaps = state.getGaps();
        if (state.minLogStartOffset() > minLogStartOffset) {
            context.controller().awaitStableLogStarts(() -> raiseMinLogStart(state.minLogStartOffset()));
        } else {
            minLogStartOffset = state.minLogStartOffset();
        }
        removeDeletedRecords();
        hideDeletedRecords(state);
        isr.applyState(state);
        if (!isStarted() && state.isEpochStarted()) {
            startEpoch(Objects.requireNonNull(state.lastStart()));
        }
        if (isStarted()) {
            leaderSet.getCompaction().reviewLeader(this, state);
        }
        reviewTimeouts();
        appends.processWaiting();
    }

    @Override
    public void close(int knownEpoch) {
        if (!hasEnded()) {
            authority = Authority.ENDED;
            log.setDurabilityListener(null);
            leaderSet.removeLeader(this);
            isr.close();
            interruptRequests();
        }
    }

    boolean isStarted() {
        return phase != Phase.STARTING;
    }

    /** R4. */
    public boolean hasEnoughReplicas() {
        return !isStarted() || isr.countHealthyMembers() >= minInSyncCount;
    }

    /** Returns whether writes resume only once a follower has caught up, so that its backlog may delay other partitions. */
    boolean needsAnotherMember() {
        return !hasEnoughReplicas() && !isr.isHandOverExpected();
    }

    /** Returns whether the reassignment throttle applies to a follower that catches up. */
    boolean isThrottled(int brokerId) {
        return throttledBrokerIds.contains(brokerId) && hasEnoughReplicas();
    }

    AppendResult.@Nullable Status findLimitViolation(ByteBuffer batch, AppendCallback callback) {
        return limits.findViolation(batch, callback.getRecordSummary(), context.getAppendTimeMs());
    }

    /** Consumer groups write into the disk's reserve, so that they can resume and commit while records are refused. */
    boolean mayUseDiskReserve() {
        return internal;
    }

    boolean hasDiskSpace() {
        return !(mayUseDiskReserve()
                ? context.store().isReserveExhausted()
                : context.store().isDiskFull());
    }

    boolean hasFullFollower() {
        return isr.hasFullFollower();
    }

    void reportFullDisk() {
        electionRequests.reportFullDisk();
    }

    public boolean isUnderReplicated() {
        return isStarted() && isr.isUnderReplicated();
    }

    /**
     * Returns the log start for a follower that holds the log up to {@code followerOffset}. The offsets log drops records
     * only in favor of a later copy, so its follower must hold that copy first.
     */
    long getLogStartForFollower(long followerOffset) {
        return internal && followerOffset < logStartBarrier ? 0 : log.getLogStartOffset();
    }

    /**
     * R9: returns whether a follower whose log ends in {@code followerEpoch} must quarantine it when it installs a snapshot. An earlier
     * high watermark and log start would make it delete those records instead.
     */
    boolean requiresSnapshotBeforeBounds(int followerEpoch) {
        if (!log.getEpochHistory().isEpochPruned(followerEpoch)) {
            return false;
        }
        PartitionState state = context.controller().getImage().findPartition(getPartitionId());
        return state != null && state.requiresQuarantine(followerEpoch);
    }

    /** Returns whether appends must wait, because the local disk or an ISR member's is behind, or for a clock's first reading. */
    boolean isBacklogged() {
        return context.store().isBacklogged()
                || isr.hasBackloggedMember()
                || !context.retentionClock().isReady();
    }

    /** Returns whether a valid batch would be appended now, without a wait. */
    boolean isAcceptingAppends() {
        return isServing() && isStarted() && !isBacklogged() && hasEnoughReplicas() && hasDiskSpace();
    }

    /** Precedes each append, since an earlier leader can have replicated only a part of the gap. */
    void fillOffsetGap() {
        if (log.getLogEndOffset() < gaps.getMinRecordOffset()) {
            ByteBuffer batches = GapBatches.createBatches(log.getLogEndOffset(), gaps.getMinRecordOffset(), epoch);
            log.append(batches, context.retentionClock().createStampMs(log));
            handleAppend(batches.remaining(), context.clock().getActiveMs());
        }
    }

    @Override
    public long getIdleMs() {
        return context.clock().getActiveMs() - lastAppendMs;
    }

    /** Returns the estimated CPU time of this leadership since the previous call. */
    long takeWorkNanos() {
        long takenNanos = workNanos;
        workNanos = 0;
        return takenNanos;
    }

    void handleAppend(int sizeBytes, long nowMs) {
        lastAppendMs = nowMs;
        workNanos += LoadReporter.estimateAppendNanos(sizeBytes);
        isr.announceAppend(sizeBytes, nowMs);
    }

    FollowerProgress attachFollower(BrokerIncarnation follower, Subscription subscription) {
        FollowerProgress progress = isr.attachFollower(follower, subscription);
        handleSubscriptionChange();
        return progress;
    }

    List<Subscription> listSubscriptions() {
        return isr.listSubscriptions();
    }

    void handleSubscriptionChange() {
        startWatching();
        setWorkingSet(listWorkingSet(LogAccess.COMMIT));
        appendWorkingSet = listWorkingSet(LogAccess.APPEND).toArray();
    }

    /** Loads what the next commit notifies. */
    @Override
    public void prefetchReferences(int depth) {
        appends.prefetchAcknowledgement(depth);
        listeners.prefetchListeners(depth);
    }

    void handleFollowerProgress(FollowerProgress follower) {
        if (follower.isHealthyMember()) {
            advanceHighWatermark();
        } else if (!follower.excluded) {
            reviewTimeouts();
        }
    }

    /**
     * Commits now wait for an ISR change, and meanwhile fill the five requests that a producer keeps in flight. It could
     * then not ask for the leaders that replace the follower. Failing the pending batches frees those requests; the
     * retries are deduplicated (P4).
     */
    void handleFollowerDisconnect(BrokerIncarnation follower) {
        if (!internal
                && config.isIdempotenceRequired()
                && isr.listRequiredFollowers().stream()
                        .anyMatch(progress -> progress.getIdentity().equals(follower))) {
            appends.failAll(
                    AppendResult.Status.NOT_ENOUGH_REPLICAS, AppendResult.Status.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
        }
    }

    /** R10: ends the leadership when a follower knows a later epoch. */
    void handleFollowerEpoch(int knownEpoch) {
        if (knownEpoch > epoch) {
            context.getLoop().scheduleMs(FENCING_DELAY_MS, () -> {
                if (!hasEnded()) {
                    context.metrics().fencedLeaders.increment();
                    close(knownEpoch);
                    leaderSet.recordFencing();
                }
            });
        }
    }

    TopicConfig getConfig() {
        return config;
    }

    /** Has {@link #handleTick} run on each tick until nothing is outstanding. */
    void startWatching() {
        setWatched(true);
    }

    /** Most leaders of a busy broker are watched only for their latest appends, and their ISR needs no review. */
    void handleTick(long nowMs) {
        Prefetch.loadObjects(appendWorkingSet);
        // The controller does not fail a broker whose WAL has no space, and its producers may send only retries.
        if (!hasEnded()
                && context.store().isDiskFull()
                && context.store().getWalStallMs() >= context.settings().stallTimeoutMs() / 2) {
            reportFullDisk();
        }
        if (!hasEnded() && isEpochCommitted() && isr.isSteady(nowMs) && hasEnoughReplicas()) {
            reviewRequests();
        } else {
            reviewTimeouts();
        }
    }

    /** Checks every timeout, and proposes whatever change is due. */
    void reviewTimeouts() {
        if (hasEnded()) {
            return;
        }
        if (isStarted()) {
            isr.reviewMembers(minInSyncCount, leaderSet.getSyncTimeout(), leaderSet.getRemovalLog());
            isr.reviewCutLinks(leaderSet::hasSession);
            advanceHighWatermark();
        } else {
            isr.proposeEpochStart();
        }
        reviewRequests();
    }

    private void reviewRequests() {
        reviewConfirmation();
        appends.failOverdue();
        setWatched(!(isEpochCommitted() && isServing() && appends.isEmpty() && isr.isSettled() && hasEnoughReplicas()));
    }

    private void lookUpDivergence(int consumerEpoch, Consumer<@Nullable LogPosition> callback) {
        new DivergenceLookup(
                        context,
                        log,
                        divergence -> callback.accept(
                                divergence == null || !isServing() ? null : adaptDivergence(divergence, consumerEpoch)))
                .startForConsumer(consumerEpoch);
    }

    /** Stock clients skip to the log end on epoch -1, so "nothing in common" is reported as an empty first epoch. */
    private LogPosition adaptDivergence(LogPosition divergence, int consumerEpoch) {
        return divergence.epoch() >= 0 && !gaps.isPredecessorEpoch(consumerEpoch)
                ? new LogPosition(divergence.epoch(), gaps.skipBackward(divergence.offset()))
                : new LogPosition(Math.max(0, consumerEpoch), 0);
    }

    private List<Object> listWorkingSet(LogAccess access) {
        List<Object> objects = new ArrayList<>(log.listWorkingSet(access));
        if (access == LogAccess.COMMIT) {
            objects.add(listeners);
        }
        isr.addWorkingSet(objects);
        appends.addWorkingSet(objects, access);
        return objects;
    }

    /** R3: the history entry follows the committed StartEpoch, and precedes every write. */
    private void startEpoch(LineageEntry start) {
        LogPosition expectedEnd = new LogPosition(start.parentEpoch(), start.startOffset());
        Invariants.checkState(
                expectedEnd.equals(log.getEndPosition()),
                "partition=%s committed start=%s, but its log ends at %s",
                getPartitionId(),
                start,
                log.getEndPosition());
        log.startEpoch(epoch);
        phase = Phase.STARTED;
        context.metrics().epochStarts.increment();
        isr.announceAppend(0, context.clock().getActiveMs());
        leaderSet.handleEpochStart(this);
    }

    /**
     * Keeps the records that an operator deleted invisible, also while a new leader's high watermark is below them. Deletion
     * evidence: the offset is in stable metadata, and the controller took it only from the leader that had committed it.
     */
    private void removeDeletedRecords() {
        advanceLogStart(Math.min(minLogStartOffset, log.getHighWatermark()));
    }

    /** R17: records that were hidden stay so until the log start has passed them, which waits for stable metadata. */
    private void hideDeletedRecords(PartitionState state) {
        long previousOffset = getVisibleStartOffset();
        hiddenEndOffset = state.hiddenRanges().isEmpty()
                ? Math.min(hiddenEndOffset, state.minLogStartOffset())
                : state.getVisibleStartOffset();
        if (getVisibleStartOffset() != previousOffset) {
            listeners.notifyListeners(LeaderListener::handleLogStartChange);
        }
    }

    @Override
    public void raiseMinLogStart(long offset) {
        minLogStartOffset = Math.max(minLogStartOffset, offset);
        removeDeletedRecords();
        if (remoteLog != null && !hasEnded()) {
            listeners.notifyListeners(LeaderListener::handleLogStartChange);
        }
    }

    private void advanceHighWatermark() {
        if (hasEnded()) {
            return;
        }
        // The local write usually completes before the followers', and then need not visit the partition.
        if (awaitingLocalDisk != isr.isLocalDiskBehind()) {
            awaitingLocalDisk = !awaitingLocalDisk;
            log.setDurabilityListener(awaitingLocalDisk ? durabilityListener : null);
        }
        long commitOffset = isr.computeCommitOffset();
        if (commitOffset < 0 || (isEpochCommitted() && commitOffset <= log.getHighWatermark())) {
            return;
        }
        if (!isEpochCommitted()) {
            phase = Phase.COMMITTED;
            leaderSet.handleEpochCommit();
        }
        boolean raisesVisibleStart = hiddenEndOffset > log.getHighWatermark();
        log.advanceHighWatermark(commitOffset);
        if (raisesVisibleStart) {
            listeners.notifyListeners(LeaderListener::handleLogStartChange);
        }
        if (minLogStartOffset > log.getLogStartOffset()) {
            removeDeletedRecords();
        }
        isr.announceBounds();
        if (isr.getRecordedCount() < minInSyncCount) {
            // A shrink can take effect after the batches were admitted.
            appends.failAll(
                    AppendResult.Status.NOT_ENOUGH_REPLICAS, AppendResult.Status.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
        }
        appends.acknowledgeCommitted();
        listeners.notifyListeners(LeaderListener::handleCommit);
    }

    /** R10: a leader serves while the controller or its whole ISR confirms it. */
    private void reviewConfirmation() {
        if (hasEnded()) {
            return;
        }
        if (context.isConfirmedByController() || (isStarted() && isr.isInContact())) {
            authority = Authority.CONFIRMED;
        } else if (isServing()) {
            authority = Authority.UNCONFIRMED;
            interruptRequests();
        }
    }

    private void interruptRequests() {
        appends.failAll(AppendResult.Status.NOT_LEADER, AppendResult.Status.NOT_LEADER);
        listeners.notifyListeners(LeaderListener::handleInterruption);
    }

    private void setWatched(boolean newWatched) {
        if (watched != newWatched && !hasEnded()) {
            watched = newWatched;
            leaderSet.setWatched(this, newWatched);
        }
    }
}
