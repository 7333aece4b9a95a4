package io.epochlog.replication;

import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.protocol.FollowerMessage;
import io.epochlog.replication.protocol.PartitionEntry;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.CompactionState;
import io.epochlog.storage.EpochsNotLoadedException;
import io.epochlog.storage.FillerBatches;
import io.epochlog.storage.LogAccess;
import io.epochlog.storage.LogSnapshot;
import io.epochlog.storage.PartitionLog;
import io.epochlog.storage.RepairSource;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A partition's follower in one epoch. It first truncates to the prefix that it shares with the leader (R6, R9), and only
 * then fetches. Confined to the state thread.
 */
final class Follower extends PrefetchBatch.Target implements Role {
    private static final Logger LOG = LoggerFactory.getLogger(Follower.class);
    private static final Phase FETCHING = new Fetching();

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
    }

    boolean isStopped() {
        return phase instanceof Stopped;
    }

    /** Adds the request that the current phase calls for, after a change of phase or on a new connection. */
    void addRequest(List<FollowerMessage.EpochLookup> lookups, List<FollowerMessage.FetchStart> starts) {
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

    /** Runs {@code step}, which handles a message from the leader. While its old epochs are being read, the follower sends no request. */
    void runWithEpochHistory(Runnable step) {
        Phase stepPhase = phase;
        try {
            step.run();
        } catch (EpochsNotLoadedException e) {
            phase = new LoadingEpochs();
            repeatStep(stepPhase, step);
        }
    }

    private void repeatStep(Phase stepPhase, Runnable step) {
        SessionSteps.runWithEpochHistory(
                context.getLoop(), log, () -> phase instanceof LoadingEpochs, session::disconnect, () -> {
                    log.getEpochHistory().checkLoaded();
                    phase = stepPhase;
                    step.run();
                });
    }

    void handleAnswer(List<LogPosition> epochEnds) {
        if (!(phase instanceof Searching(TruncationSearch search))) {
            throw createPhaseError("an epoch answer");
        }
        search.applyAnswers(epochEnds);
        if (!search.isComplete()) {
            session.sendRequest(this);
        } else if (search.getResult().equals(log.getEndPosition())) {
            beginFetching();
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
        // No commit waits for a log that ends below the high watermark, so it can pause.
        if (log.getLogEndOffset() < entry.getHighWatermark() && log.canRestoreSegments() && tryRestoreSegments()) {
            return;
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
            log.append(batches, entry.getAppendTimeMs() > 0 ? entry.getAppendTimeMs() : context.getAppendTimeMs());
            // A reassignment has its own throttle, and can involve every broker for days.
            if (entry.getHighWatermark() > log.getLogEndOffset()
                    && state.targetReplicas().isEmpty()) {
                session.getRebuildReporter().recordProgress();
            }
        }
        log.advanceHighWatermark(Math.min(entry.getHighWatermark(), log.getLogEndOffset()));
        leaderLogStartOffset = entry.getLogStartOffset();
        applyLeaderLogStart();
    }

    void handleCompactionState(CompactionState leaderState) {
        if (phase instanceof Fetching) {
            getOrCreateCompaction().handleLeaderState(leaderState);
        }
    }

    Runnable createCompactionReport(CompactionState ownState) {
        return session.prepareMessage(new FollowerMessage.CompactionReport(handle, ownState));
    }

    /** Ends the fetch for a rewrite of the log, and returns the completion callback, which starts the next. */
    Runnable interruptFetch() {
        handle = session.replaceHandle(handle, getEpoch());
        return beginRewrite();
    }

    private FollowerCompaction getOrCreateCompaction() {
        if (compaction == null) {
            compaction = new FollowerCompaction(context, this, log);
        }
        return compaction;
    }

    /** Ends the fetch, and begins a new search once the segments that match the leader's log are restored. */
    private boolean tryRestoreSegments() {
        RepairSource source = findLeaderSource();
        if (source == null) {
            return false;
        }
        phase = new Restoring();
        handle = session.replaceHandle(handle, getEpoch());
        log.restoreSegments(source, getEpoch(), () -> !(phase instanceof Restoring), () -> {
            if (phase instanceof Restoring) {
                phase = createSearch();
                session.sendRequest(this);
            }
        });
        return true;
    }

    private @Nullable RepairSource findLeaderSource() {
        BrokerState leader = context.controller().getImage().findBroker(session.getLeaderId());
        return leader == null
                ? null
                : new RemoteRepairSource(
                        context.runtime(),
                        session.getLeaderId(),
                        leader.profile().peerEndpoint());
    }

    /** The leader's log start can arrive before the metadata that allows it. */
    @Override
    public void handleMetadata(Topic topic, PartitionState newState) {
        if (phase instanceof Fetching) {
            applyLeaderLogStart();
        }
    }

    /** Deletion evidence: the leader has deleted these committed records, and the metadata shows a cause for that. */
    private void applyLeaderLogStart() {
        if (leaderLogStartOffset > log.getLogStartOffset()) {
            log.advanceLogStart(Math.min(leaderLogStartOffset, Math.min(log.getHighWatermark(), getLogStartLimit())));
        }
    }

    /**
     * Feature version 1 does not record that a topic had a retention limit, so a follower that missed an expiry keeps records
     * that no replica can repair. Deletion evidence: the leader has deleted the lost batch at {@code offset}, and no other
     * replica has it either, which a wrong log start of the leader could not cause.
     */
    void handleLostBatch(long offset) {
        if (phase instanceof Fetching && offset >= log.getLogStartOffset() && offset < leaderLogStartOffset) {
            log.advanceLogStart(Math.min(leaderLogStartOffset, log.getHighWatermark()));
        }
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
        if (snapshot.producerFile() == null) {
            installSnapshot(snapshot);
        } else {
            downloadSnapshot(snapshot);
        }
    }

    /** After a failure the follower fetches again, and the leader offers its current snapshot. */
    private void downloadSnapshot(LogSnapshot snapshot) {
        RepairSource source = findLeaderSource();
        if (source == null) {
            beginFetching();
            return;
        }
        phase = new Downloading();
        // On a full disk, the records that the leader has deleted may occupy the space that the copy needs.
        leaderLogStartOffset = snapshot.offset();
        applyLeaderLogStart();
        log.downloadSnapshot(snapshot, source, () -> !(phase instanceof Downloading), downloaded -> {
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

    /** If the leader has pruned all epochs of this log, it is unknown which of its records an election removed (R9). */
    private boolean requiresQuarantine(LogSnapshot snapshot) {
        boolean pruned = log.getLogEndOffset() > 0
                && log.getEpochHistory().getLastEpoch()
                        < snapshot.history().getFirst().epoch();
        context.metrics().prunedEpochLookups.add(pruned ? 1 : 0);
        return log.getLogEndOffset() > getLogStartLimit()
                || (pruned && state.requiresQuarantine(log.getEpochHistory().findMinEpochAt(log.getLogStartOffset())));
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
        if (position.offset() < log.getHighWatermark()) {
            if (!mayTruncateCommitted()) {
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
            context.metrics().committedTruncations.increment();
        }
        context.metrics().truncations.increment();

        LOG.debug("Truncating partition={} from {} to {}", log.getPartitionId(), log.getEndPosition(), position);
        phase = new Rewriting();
        replica.truncateLog(position, state, LogSnapshot.EMPTY, this::completeRewrite);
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

    private void beginFetching() {
        phase = FETCHING;
        session.sendRequest(this);
    }

    private MalformedDataException createPhaseError(String input) {
        return new MalformedDataException(
                "follower of partition=" + log.getPartitionId() + " at position=" + log.getEndPosition() + " received "
                        + input + " in phase=" + phase.getClass().getSimpleName());
    }

    /** Searching, then Rewriting if the log diverges, then Fetching. A snapshot leads back to Rewriting, a large one through Downloading. */
    private sealed interface Phase {}

    private record Searching(TruncationSearch search) implements Phase {}

    private record Downloading() implements Phase {}

    private record Restoring() implements Phase {}

    private record LoadingEpochs() implements Phase {}

    private record Rewriting() implements Phase {}

    private record Fetching() implements Phase {}

    private record Stopped() implements Phase {}

    private record Closed() implements Phase {}
}
