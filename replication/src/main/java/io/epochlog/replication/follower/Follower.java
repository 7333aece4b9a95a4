package io.epochlog.replication.follower;

import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionFollower;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.replication.clock.MedianClock;
import io.epochlog.replication.common.PrefetchBatch;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.replication.protocol.FollowerMessage;
import io.epochlog.replication.protocol.PartitionEntry;
import io.epochlog.replication.repair.RemoteRepairSource;
import io.epochlog.replication.replica.OffsetsLogRebuild;
import io.epochlog.replication.replica.Replica;
import io.epochlog.replication.replica.Role;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.storage.api.LogAccess;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.FillerBatches;
import io.epochlog.storage.snapshot.LogSnapshot;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A partition's follower in one epoch. It first truncates to the prefix that it shares with the leader (R6, R9), and only
 * then fetches. Confined to the state thread.
 */
public final class Follower extends PrefetchBatch.Target implements Role {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final Phase FETCHING = new Fetching();
    private static final long LOG_START_POLL_INTERVAL_MS = 5_000;

    private final ReplicationContext context;
    private final FollowerSession session;
    private int handle;
    private final Replica replica;
    private final PartitionLog log;
    private final PartitionState state;
    private Phase phase;
    private long leaderLogStartOffset;

    /** Null unless this log or the leader's is compacted. */
    private @Nullable FollowerCompaction compaction;
    /** Null unless a consumer has asked this follower since its fetch began. */
    private @Nullable FollowerReads reads;
    /** Null until it refuses a message. */
    private @Nullable RefusalBackoff refusals;
    /** Null until the leader lacks uploaded records that precede a forced election. */
    private @Nullable DropCheck dropCheck;

    Follower(ReplicationContext context, FollowerSession session, int handle, Replica replica, PartitionState state) {
        this.context = context;
        this.session = session;
        this.handle = handle;
        this.replica = replica;
        this.state = state;
        log = replica.getLog();
        setWorkingSet(log.listWorkingSet(LogAccess.APPEND));
        phase = createSearch();
    }

    @Override
    public int getEpoch() {
        return state.epoch();
    }

    @Override
    public void close(int knownEpoch) {
        phase = new Closed();
        if (compaction != null) {
            compaction.forgetLeaderState();
        }
        session.removeFollower(handle, knownEpoch);
        endReads();
    }

    /** F2: returns null unless the log has been truncated, and is fetching from a connected leader. */
    public @Nullable PartitionFollower openReads() {
        LeaseChannel channel = reads == null && phase instanceof Fetching ? session.findLeaseChannel() : null;
        if (channel != null) {
            reads = new FollowerReads(log, getEpoch(), channel, handle);
        }
        return reads;
    }

    /** Follows each end of the phase Fetching, and of the connection. */
    void endReads() {
        FollowerReads endedReads = reads;
        reads = null;
        if (endedReads != null) {
            endedReads.endReads();
        }
    }

    boolean isStopped() {
        return phase instanceof Stopped;
    }

    /** Adds the request that the current phase calls for, after a change of phase or on a new connection. */
    void addRequest(List<FollowerMessage.EpochLookup> lookups, List<FollowerMessage.FetchStart> starts) {
        if (refusals != null) {
            refusals.cancelRetry();
        }
        if (phase instanceof Searching(TruncationSearch search)) {
            lookups.add(new FollowerMessage.EpochLookup(
                    handle, log.getPartitionId(), getEpoch(), search.listLookupEpochs()));
        } else if (phase instanceof Fetching) {
            if (compaction != null || !log.getCompaction().getState().equals(CompactionState.NONE)) {
                getOrCreateCompaction().forgetLeaderState();
            }
            starts.add(new FollowerMessage.FetchStart(handle, log.getPartitionId(), getEpoch(), log.getEndPosition()));
        }
    }

    /**
     * Does for this partition what a new connection does for all. R5: the leader learns of the old handle's end no later than of the
     * next acknowledgement, which therefore does not cover the refused entry.
     */
    void restartAfterRefusal(MalformedDataException cause) {
        handle = session.replaceHandle(handle, getEpoch());
        endReads();
        if (refusals == null) {
            refusals = new RefusalBackoff(context, log.getPartitionId());
        }
        refusals.scheduleRetry(session.getLeaderId(), cause, () -> session.sendRequest(this));
    }

    void handleAnswer(List<LogPosition> epochEnds) {
        if (!(phase instanceof Searching(TruncationSearch search))) {
            throw createPhaseError("an epoch answer");
        }
        search.applyAnswers(epochEnds);
        if (!search.isComplete()) {
            session.sendRequest(this);
        } else if (search.getResult().equals(log.getEndPosition())) {
            if (requiresEmptyLog(search.getResult())) {
                truncateLog(search.getResult());
            } else {
                beginFetching();
            }
        } else if (isInsideBatch(search.getResult().offset())) {
            phase = createSearch();
            throw createPhaseError("an epoch end at " + search.getResult() + ", inside a batch,");
        } else if (!DeletionValidator.isTruncationPossible(
                context.controller().getImage(), log, getEpoch(), search.getResult())) {
            phase = createSearch();
            throw createPhaseError("an epoch end at " + search.getResult() + ", which contradicts the epoch's start,");
        } else {
            context.metrics().multiRoundTruncations.add(search.getRoundCount() > 1 ? 1 : 0);
            truncateLog(search.getResult());
        }
    }

    /** See {@link PartitionLog#prefetchAppend}. The entry is not validated yet. */
    void prefetchEntry(PartitionEntry entry) {
        if (entry.hasBatches()) {
            log.prefetchAppend(entry.getFirstProducerId());
        }
    }

    void handleEntry(PartitionEntry entry) {
        if (!(phase instanceof Fetching)) {
            throw createPhaseError("records");
        }
        DeletionValidator.validateBounds(entry);
        if (compaction != null && !compaction.hasLeaderState()) {
            compaction.handleLeaderState(CompactionState.NONE);
            if (!(phase instanceof Fetching)) {
                return;
            }
        }

        for (int index = 0; index < entry.getStartedEpochs().size(); index++) {
            int epoch = entry.getStartedEpochs().get(index);
            if (epoch <= log.getEpochHistory().getLastEpoch() || epoch > getEpoch()) {
                throw new MalformedDataException("epoch=" + epoch + " cannot follow position=" + log.getEndPosition()
                        + " under leaderEpoch=" + getEpoch());
            }
            log.startEpoch(epoch);
        }
        if (entry.hasBatches()) {
            ByteBuffer batches = entry.getBatches();
            ReplicatedBatches.validateBatches(
                    batches, log.getEpochHistory().getLastEpoch(), log.getLogEndOffset(), session.getBatchChecksum());
            log.append(
                    batches,
                    entry.getAppendTimeMs() > 0
                            ? MedianClock.adaptStampMs(entry.getAppendTimeMs(), log)
                            : context.medianClock().createStampMs(log));
            // A reassignment has its own throttle, and can involve every broker for days.
            if (entry.getHighWatermark() > log.getLogEndOffset()
                    && state.targetReplicas().isEmpty()) {
                session.getRebuildReporter().recordProgress();
            }
        }
        advanceHighWatermark(entry);
        leaderLogStartOffset = entry.getLogStartOffset();
        applyLeaderLogStart();
        if (reads != null) {
            reads.notifyIfCommitted();
        }
    }

    private void advanceHighWatermark(PartitionEntry entry) {
        long offset = Math.min(entry.getHighWatermark(), log.getLogEndOffset());
        if (!OffsetsLogRebuild.isIncomplete(context, log)) {
            log.advanceHighWatermark(offset);
        } else if (offset > log.getHighWatermark() && OffsetsLogRebuild.hasReceivedCopy(log, entry, getEpoch())) {
            log.advanceHighWatermark(offset);
            log.persistHighWatermark();
        }
    }

    void handleCompactionState(CompactionState leaderState) {
        if (phase instanceof Fetching) {
            getOrCreateCompaction().handleLeaderState(leaderState);
        }
    }

    Runnable createCompactionReport(CompactionState ownState) {
        return session.prepareMessage(new FollowerMessage.CompactionReport(handle, ownState));
    }

    /** Ends the fetch, and starts the next with an empty log. Returns false if a new incarnation has to report that loss first. */
    boolean tryRestartWithEmptyLog() {
        handle = session.replaceHandle(handle, getEpoch());
        phase = new Rewriting();
        endReads();
        if (!requestLoss()) {
            return false;
        }
        log.installSnapshot(LogSnapshot.EMPTY, false, beginRewrite());
        return true;
    }

    private boolean requestLoss() {
        // The ISR can change within an epoch.
        PartitionState current =
                Objects.requireNonNullElse(context.controller().getImage().findPartition(log.getPartitionId()), state);
        return context.plannedLosses()
                .requestLoss(
                        log.getPartitionId(),
                        current.findIsrMember(context.identity().brokerId()));
    }

    private FollowerCompaction getOrCreateCompaction() {
        if (compaction == null) {
            compaction = new FollowerCompaction(context, this, log);
        }
        return compaction;
    }

    /** The leader's log start can arrive before the metadata that allows it. */
    @Override
    public void handleMetadata(Topic topic, PartitionState newState) {
        applyLeaderLogStartIfFetching();
    }

    /**
     * Deletion evidence: the leader has deleted these committed records, and the metadata shows a cause for that. S7: this follower has
     * checked the objects of dropped records that precede a forced election.
     */
    private void applyLeaderLogStart() {
        if (leaderLogStartOffset <= log.getLogStartOffset()) {
            return;
        }
        long offset = Math.min(leaderLogStartOffset, Math.min(log.getHighWatermark(), getLogStartLimit()));
        long uncheckedOffset =
                DeletionValidator.findUncheckedOffset(context.controller().getImage(), log);
        if (uncheckedOffset < 0 || uncheckedOffset >= offset) {
            log.advanceLogStart(offset);
            return;
        }
        if (dropCheck == null) {
            dropCheck = new DropCheck(context, log.getPartitionId(), this::applyLeaderLogStartIfFetching);
        }
        long intactEndOffset = dropCheck.pollIntactEndOffset(uncheckedOffset);
        log.advanceLogStart(Math.min(offset, intactEndOffset));
        if (intactEndOffset > uncheckedOffset) {
            applyLeaderLogStart();
        }
    }

    private void applyLeaderLogStartIfFetching() {
        if (phase instanceof Fetching) {
            applyLeaderLogStart();
        }
    }

    private boolean isReplaceable() {
        return log.getLogEndOffset()
                <= DeletionValidator.getReplacementLimit(context.controller().getImage(), log);
    }

    private long getLogStartLimit() {
        return DeletionValidator.getLogStartLimit(context.controller().getImage(), log);
    }

    /**
     * R11. Deletion evidence: the records that the snapshot replaces are all below the leader's log start. If the metadata
     * shows no cause for that, they go to quarantine.
     */
    void handleSnapshot(LogSnapshot snapshot) {
        if (!(phase instanceof Fetching) || snapshot.offset() <= log.getLogEndOffset()) {
            throw createPhaseError("a snapshot at offset=" + snapshot.offset());
        }
        DeletionValidator.validateSnapshot(snapshot, log, getEpoch());
        phase = new Downloading();
        endReads();
        if (isReplaceable()) {
            acceptSnapshot(snapshot);
            return;
        }
        // The snapshot can arrive before the metadata that explains it, and a quarantine would copy the whole log.
        context.refresher().refreshMetadata(refreshed -> {
            if (!(phase instanceof Downloading)) {
                return;
            }
            if (refreshed) {
                acceptSnapshot(snapshot);
            } else {
                beginFetching();
            }
        });
    }

    private void acceptSnapshot(LogSnapshot snapshot) {
        if (snapshot.producerFile() == null) {
            installSnapshot(snapshot);
        } else {
            downloadSnapshot(snapshot);
        }
    }

    /** After a failure the follower fetches again, and the leader offers its current snapshot. */
    private void downloadSnapshot(LogSnapshot snapshot) {
        BrokerState leader = context.controller().getImage().findBroker(session.getLeaderId());
        if (leader == null) {
            beginFetching();
            return;
        }
        phase = new Downloading();
        // On a full disk, the records that the leader has deleted may occupy the space that the copy needs.
        if (!mayHoldRemovedRecords(snapshot)) {
            leaderLogStartOffset = snapshot.offset();
            applyLeaderLogStart();
        }
        log.downloadSnapshot(snapshot, connectToLeader(leader), () -> !(phase instanceof Downloading), downloaded -> {
            if (downloaded != null) {
                installSnapshot(downloaded);
            } else if (phase instanceof Downloading) {
                beginFetching();
            }
        });
    }

    private void installSnapshot(LogSnapshot snapshot) {
        context.metrics().snapshotInstalls.increment();
        log.installSnapshot(snapshot, requiresQuarantine(snapshot), beginRewrite());
    }

    /**
     * If the leader has pruned all epochs of this log, it is unknown which of its records an election removed (R9). A forced
     * leader of an offsets log can lack the copy of the records below its start.
     */
    private boolean requiresQuarantine(LogSnapshot snapshot) {
        context.metrics().prunedEpochLookups.add(isLastEpochPruned(snapshot) ? 1 : 0);
        return !isReplaceable()
                || (context.isOffsetsLog(log.getPartitionId())
                        && log.getEpochHistory().getLastEpoch() < state.lastForcedEpoch())
                || mayHoldRemovedRecords(snapshot);
    }

    private boolean mayHoldRemovedRecords(LogSnapshot snapshot) {
        return isLastEpochPruned(snapshot)
                && state.requiresQuarantine(log.getEpochHistory().findEpochAt(log.getLogStartOffset()));
    }

    private boolean isLastEpochPruned(LogSnapshot snapshot) {
        return log.getLogEndOffset() > 0
                && log.getEpochHistory().getLastEpoch()
                        < snapshot.history().getFirst().epoch();
    }

    private Searching createSearch() {
        return new Searching(new TruncationSearch(
                log.getEpochHistory(), log.getLogEndOffset(), context.settings().lookupEpochCount()));
    }

    /** Sees only batches that are in memory, which is where an uncommitted tail is. */
    private boolean isInsideBatch(long offset) {
        if (offset < log.getLogStartOffset() || offset >= log.getLogEndOffset()) {
            return false;
        }
        ByteBuffer batch = log.readCached(offset, log.getLogEndOffset(), 0);
        return batch != null
                && !FillerBatches.isFiller(batch, batch.position())
                && BatchHeader.getBaseOffset(batch, batch.position()) != offset;
    }

    /**
     * Deletion evidence: a leader whose epoch start is committed lacks the records after {@code position}. It holds every
     * committed record, unless an election was forced.
     */
    private void truncateLog(LogPosition position) {
        boolean committed = position.offset() < log.getHighWatermark();
        if (committed && !mayTruncateCommitted()) {
            phase = new Stopped();
            LOG.error(
                    "Stopped replica of partition={}: the leader of epoch={} diverges at offset={}, below highWatermark={},"
                            + " and no election was forced since. The data is kept.",
                    log.getPartitionId(),
                    getEpoch(),
                    position.offset(),
                    log.getHighWatermark());
            return;
        }
        phase = new Rewriting();
        boolean emptied = requiresEmptyLog(position);
        // Another registration would start new epochs, each of which can restart the rebuild of another offsets log.
        boolean lossReported = OffsetsLogRebuild.isIncomplete(context, log)
                && context.controller().isLogLost(log.getPartitionId());
        if (emptied && !lossReported && !requestLoss()) {
            return;
        }
        context.metrics().committedTruncations.add(committed ? 1 : 0);
        context.metrics().truncations.increment();

        LOG.debug("Truncating partition={} from {} to {}", log.getPartitionId(), log.getEndPosition(), position);
        if (emptied) {
            replica.replaceLog(position, state, LogSnapshot.EMPTY, this::completeRewrite);
        } else {
            replica.truncateLog(position, state, this::completeRewrite);
        }
    }

    /**
     * An offsets log needs the copy that replaced the records below its start. A truncation can remove a part of that copy, and
     * a forced election can have removed the part that an incomplete log still lacks.
     */
    private boolean requiresEmptyLog(LogPosition position) {
        return position.offset() < log.getLogStartOffset()
                || OffsetsLogRebuild.mayTruncateCopy(context, log, position.offset())
                || (position.epoch() < state.lastForcedEpoch() && OffsetsLogRebuild.isIncomplete(context, log));
    }

    /**
     * R9: only a forced election can remove committed records, and only those written before it. The log's last epoch
     * does not tell: a former ISR member can start a later epoch on its old log before the forced epoch commits.
     */
    private boolean mayTruncateCommitted() {
        return log.getEpochHistory().findEpochAt(log.getHighWatermark() - 1) < state.lastForcedEpoch();
    }

    private Runnable beginRewrite() {
        phase = new Rewriting();
        return replica.beginRewrite(this::completeRewrite);
    }

    private void completeRewrite() {
        if (phase instanceof Rewriting) {
            beginFetching();
        }
    }

    /**
     * R14: a fetch position claims every record below it, and the leader admits this replica to the ISR on that evidence.
     * The files of a restored directory can lack records that its manifest lists.
     */
    private void beginFetching() {
        if (state.isr().contains(context.identity())) {
            sendFetchStart();
            return;
        }
        phase = new Verifying();
        // R12: the log that this one replaces on another shard is deleted first.
        if (context.logHolders().isVerifying(log.getPartitionId()) && !isRequiredForWrites()) {
            context.getLoop().scheduleMs(ReplicationSettings.TICK_INTERVAL_MS, () -> {
                if (phase instanceof Verifying) {
                    beginFetching();
                }
            });
            return;
        }
        context.store()
                .awaitVerifiedLog(
                        log.getPartitionId(),
                        context.controller().isLogLost(log.getPartitionId()),
                        session.getLeaderId(),
                        this::isRequiredForWrites,
                        () -> {
                            if (phase instanceof Verifying) {
                                sendFetchStart();
                            }
                        });
        if (phase instanceof Verifying && !context.isOffsetsLog(log.getPartitionId())) {
            pollLeaderLogStart();
        }
    }

    /** A repair waits for space, which only the leader's log start can free, and that arrives only with a fetch. */
    private void pollLeaderLogStart() {
        if (!(phase instanceof Verifying)) {
            return;
        }
        BrokerState leader = context.controller().getImage().findBroker(session.getLeaderId());
        long startOffset = log.getLogStartOffset();
        if (leader == null || !context.store().isDiskFull() || startOffset == log.getHighWatermark()) {
            context.getLoop().scheduleMs(LOG_START_POLL_INTERVAL_MS, this::pollLeaderLogStart);
            return;
        }
        int epoch = log.getEpochHistory().findEpochAt(startOffset);
        long endOffset = Math.min(
                log.getHighWatermark(),
                log.getEpochHistory().findEpochEnd(epoch, log.getLogEndOffset()).offset());
        connectToLeader(leader)
                .readRange(
                        new RangeRequest(log.getPartitionId(), new OffsetRange(startOffset, endOffset), epoch, true),
                        copy -> {
                            if (phase instanceof Verifying && copy != null && copy.inLog()) {
                                leaderLogStartOffset = copy.deletedEndOffset();
                                applyLeaderLogStart();
                            }
                            context.getLoop()
                                    .scheduleMs(
                                            log.getLogStartOffset() > startOffset ? 0 : LOG_START_POLL_INTERVAL_MS,
                                            this::pollLeaderLogStart);
                        });
    }

    private RemoteRepairSource connectToLeader(BrokerState leader) {
        return new RemoteRepairSource(
                context.runtime(),
                context.controller(),
                context.store(),
                session.getLeaderId(),
                leader.profile().peerEndpoint());
    }

    private boolean isRequiredForWrites() {
        MetadataImage image = context.controller().getImage();
        Topic topic = image.findTopic(log.getPartitionId().topicId());
        PartitionState current = image.findPartition(log.getPartitionId());
        return topic != null
                && current != null
                && current.isr().stream().filter(image::isLive).count()
                        < topic.config().getMinInSyncReplicas();
    }

    private void sendFetchStart() {
        phase = FETCHING;
        session.sendRequest(this);
    }

    private MalformedDataException createPhaseError(String input) {
        return new MalformedDataException(
                "follower of partition=" + log.getPartitionId() + " at position=" + log.getEndPosition() + " received "
                        + input + " in phase=" + phase.getClass().getSimpleName());
    }

    /** Searching, then Rewriting if the log diverges, Verifying outside the ISR, then Fetching. A snapshot leads back to Rewriting, through Downloading if it needs a file or newer metadata. */
    private sealed interface Phase {}

    private record Searching(TruncationSearch search) implements Phase {}

    private record Downloading() implements Phase {}

    private record Rewriting() implements Phase {}

    private record Verifying() implements Phase {}

    private record Fetching() implements Phase {}

    private record Stopped() implements Phase {}

    private record Closed() implements Phase {}
}
