package io.epochlog.kafka.fetch;

import io.epochlog.kafka.client.DivergedPositions;
import io.epochlog.kafka.codec.CurrentLeader;
import io.epochlog.kafka.codec.FetchRequestReader;
import io.epochlog.kafka.codec.FetchResult;
import io.epochlog.kafka.codec.TopicKey;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.common.EpochCommitWaiter;
import io.epochlog.kafka.common.LegacyErrors;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.LeaderListener;
import io.epochlog.replication.api.PartitionFollower;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.ReadableReplica;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.runtime.Prefetchable;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.GapBatches;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One connection's position in one partition, and that partition's part of the next response. It outlives the request,
 * and stays subscribed to its replica. Only a request moves it: sending records does not, because a request that omits
 * the partition means the same offset again. Confined to the state thread.
 */
final class FetchCursor extends FetchResult implements LeaderListener, PartitionFollower.Listener, Prefetchable {
    private final BrokerContext context;
    private final Listener listener;
    private long fetchOffset;

    /** R12: {@link #fetchOffset}, or the log start offset if a position in a deleted topic would be out of range. */
    private long readOffset;

    private int currentLeaderEpoch;
    private int lastFetchedEpoch;
    private int maxBytes;
    private boolean readCommitted;
    private short requestVersion;
    private @Nullable ReadableReplica replica;

    /** The gaps against which the position was checked. */
    private OffsetGaps gaps = OffsetGaps.NONE;

    /** The records of the next response, unless they are copied straight from the cache. */
    private @Nullable ByteBuffer heldBatches;

    /** The disk read that owns the memory of {@link #heldBatches}. */
    private @Nullable ReadResult heldRead;

    /** Null until the cursor reads below the local start of its current leader. */
    private @Nullable RemoteReader remoteReader;

    private long countedBytes;

    /** Whether the request has an error or a divergence as its result. */
    private boolean resultFinal;

    private boolean withheld;

    /** Maintained by the {@link CursorSet}. */
    int sessionIndex;

    boolean pending;
    boolean reportDue;

    /** All that the result of a disk read depends on. */
    record ReadKey(ReadableReplica replica, long offset, int maxBytes, boolean readCommitted, boolean filtered) {}

    /** Gets the events that can change a cursor's result, also between requests. */
    interface Listener {
        void handleCommit(FetchCursor cursor, ReadableReplica replica);

        void handleInterruption(FetchCursor cursor);

        void handleLogStartChange(FetchCursor cursor);

        /** Returns whether this is a full request, and the previous one had the same version and was sent to another leader. */
        boolean isRetryAfterRedirect();

        void handleRedirect();

        /** Returns the name of the broker's listener that the connection uses. */
        String getListenerName();

        RackRouting getRackRouting();

        RemoteWindow getRemoteWindow();

        boolean restoresLocalState();

        Errors selectRangeError(long fetchOffset, PartitionLeader leader);

        /** The consumer asked for a position that is {@code recordCount} records below the log start. */
        void handleExpiredPosition(FetchCursor cursor, long recordCount);
    }

    FetchCursor(BrokerContext context, Listener listener, TopicKey topicKey, int partitionIndex) {
        this.context = context;
        this.listener = listener;
        this.topicKey = topicKey;
        this.partitionIndex = partitionIndex;
    }

    @Override
    public int prefetchState() {
        return partitionIndex + (replica == null ? 0 : (int) replica.getLog().getHighWatermark());
    }

    TopicKey getTopicKey() {
        return topicKey;
    }

    int getPartitionIndex() {
        return partitionIndex;
    }

    /** Returns the offset to read from: a Fetch in a gap continues with the first record after it. */
    long getOffset() {
        return gaps.skipForward(readOffset);
    }

    int getMaxBytes() {
        return maxBytes;
    }

    /** Returns the offset below which this consumer may read {@code log}. */
    long getEndOffset(PartitionLog log) {
        return readCommitted ? log.getStableOffset() : log.getHighWatermark();
    }

    int getRecordBytes() {
        return recordBytes;
    }

    void updatePosition(FetchRequestReader request, int entryIndex) {
        requestIndex = entryIndex;
        fetchOffset = request.getFetchOffset();
        readOffset = fetchOffset;
        readCommitted = request.isReadCommitted();
        requestVersion = request.getVersion();
        currentLeaderEpoch = request.getCurrentLeaderEpoch();
        lastFetchedEpoch = request.getLastFetchedEpoch();
        maxBytes = Math.max(1, request.getPartitionMaxBytes());
    }

    /** Clears the previous result, and looks the replica up unless the subscribed one still serves this cursor. */
    void resolveLeader() {
        if (resultFinal) {
            resultFinal = false;
            errorCode = Errors.NONE.code();
            divergence = null;
            currentLeader = null;
            preferredReadReplica = -1;
        }
        clearRecords();
        if (replica != null
                && replica.isServing()
                && (currentLeaderEpoch < 0 || currentLeaderEpoch == replica.getEpoch())
                && (!(replica instanceof PartitionFollower) || mayReadFollower())) {
            return;
        }
        cancelSubscription();
        Topic topic = findTopic();
        if (topic != null && topic.isInternal()) {
            refuseInternalTopic();
            return;
        }
        replica = context.leaders().findServingLeader(topic, partitionIndex, currentLeaderEpoch);
        if (replica == null && mayReadFollower()) {
            replica = context.leaders().findFollower(topic, partitionIndex, currentLeaderEpoch);
        }
        if (replica instanceof PartitionLeader leader) {
            leader.addListener(this);
        } else if (replica instanceof PartitionFollower follower) {
            follower.addListener(this);
        } else if (topic == null && topicKey.hasId()) {
            setError(Errors.UNKNOWN_TOPIC_ID);
        } else {
            refuseAsNotServing();
        }
    }

    void cancelSubscription() {
        if (remoteReader != null) {
            remoteReader.closeReader();
            remoteReader = null;
        }
        if (replica instanceof PartitionLeader leader) {
            leader.removeListener(this);
        } else if (replica instanceof PartitionFollower follower) {
            follower.removeListener(this);
        }
    }

    private boolean mayReadFollower() {
        return listener.getRackRouting().isLocal() && isPositionValidatedByClient();
    }

    /** F2, F3: such a client validates its position at the leader of each epoch, and not in its Fetch requests. */
    private boolean isPositionValidatedByClient() {
        return currentLeaderEpoch >= 0 && lastFetchedEpoch < 0;
    }

    boolean isClientAhead() {
        return resultFinal && context.leaders().isClientAhead(findTopic(), partitionIndex, currentLeaderEpoch);
    }

    /** Returns whether the result is an error because another shard has become the partition's owner. */
    boolean hasOtherOwner() {
        return resultFinal
                && context.shards().findOwnerIndex(findTopic(), partitionIndex)
                        != context.shards().getOwnIndex();
    }

    /** Returns whether the records at the offset were committed before the previous response, or there was none. */
    boolean isLagging() {
        return highWatermark < 0 || fetchOffset < highWatermark;
    }

    /** Returns whether the result can only change through a request or an event of the leader. F4: each request to a follower needs a lease. */
    boolean isIdle() {
        ReadableReplica servingReplica = recordBytes > 0 || withheld ? null : findServingReplica();
        return servingReplica instanceof PartitionLeader leader
                && leader.isEpochCommitted()
                && gaps.equals(servingReplica.getGaps())
                && getOffset() == Math.max(servingReplica.getLog().getHighWatermark(), gaps.getFirstOffset());
    }

    /** Returns null if the result is final, which it becomes when the leadership stops serving (R1, R10). */
    @Nullable
    ReadableReplica findServingReplica() {
        if (!resultFinal && !Objects.requireNonNull(replica).isServing()) {
            refuseAsNotServing();
        }
        return resultFinal ? null : replica;
    }

    /** P2: returns the log if it has records at the fetch offset below {@link #getEndOffset}, and null otherwise. */
    @Nullable
    PartitionLog findReadableLog() {
        ReadableReplica servingReplica = findServingReplica();
        if (servingReplica == null || withheld || !gaps.equals(servingReplica.getGaps())) {
            return null;
        }
        PartitionLog log = servingReplica.getLog();
        long offset = getOffset();
        return offset >= Math.max(log.getLogStartOffset(), servingReplica.getVisibleStartOffset())
                        && offset < getEndOffset(log)
                ? log
                : null;
    }

    /**
     * Returns whether the deleted records of the first batch have to be removed, which only a {@link ColdReader} does. A client
     * drops only those below its own position, which is lower if it belongs to a deleted topic.
     */
    boolean isFiltered() {
        return readOffset != fetchOffset;
    }

    /** Returns whether a {@link ColdReader} can read the records now. */
    boolean isReadReady() {
        return findReadableLog() != null || (isFiltered() && pollRemoteRecords());
    }

    /** Like {@link PartitionLog#measureCached}, for a cursor with readable records. Returns -1 if they need a {@link ColdReader}. */
    int measureCachedRecords(int limitBytes) {
        PartitionLog log = Objects.requireNonNull(replica).getLog();
        return isFiltered() ? -1 : log.measureCached(getOffset(), getEndOffset(log), limitBytes);
    }

    /** Returns null unless {@link #findReadableLog} returns a log, or the cursor is filtered and its records are in the bucket. */
    @Nullable
    ReadKey findReadKey() {
        return findReadableLog() != null || (isFiltered() && hasRemoteRecords())
                ? new ReadKey(Objects.requireNonNull(replica), getOffset(), maxBytes, readCommitted, isFiltered())
                : null;
    }

    /** Returns the size of the readable batches. Those that have left the cache count as {@code sufficientBytes}: they are overdue. */
    long countReadableBytes(int sufficientBytes) {
        PartitionLog log = findReadableLog();
        if (log == null) {
            countedBytes = pollRemoteRecords() ? sufficientBytes : 0;
        } else {
            long sizeBytes = sufficientBytes <= 1 ? sufficientBytes : log.countCommittedBytes(getOffset());
            countedBytes = sizeBytes < 0 ? sufficientBytes : sizeBytes;
        }
        return countedBytes;
    }

    /** Returns the last result of {@link #countReadableBytes} during this request, or 0. */
    long getCountedBytes() {
        return countedBytes;
    }

    /** P3: decides, as a part of {@code barrier}, whether the consumer has diverged or is out of range. */
    void checkPosition(CompletionBarrier barrier, DivergedPositions divergedPositions) {
        ReadableReplica checkedReplica = findServingReplica();
        if (checkedReplica instanceof PartitionLeader leader) {
            checkAtLeader(leader, barrier, divergedPositions);
        } else if (checkedReplica instanceof PartitionFollower follower) {
            awaitLease(follower, barrier);
        }
    }

    /** F3, F4: a follower serves the position, or sends the consumer back to the leader. */
    private void awaitLease(PartitionFollower follower, CompletionBarrier barrier) {
        gaps = follower.getGaps();
        withheld = false;
        barrier.addPart();
        follower.requestLease(fetchOffset, granted -> {
            if (!granted) {
                refuseAsNotServing();
            }
            barrier.completePart();
        });
    }

    private void checkAtLeader(
            PartitionLeader checkedLeader, CompletionBarrier barrier, DivergedPositions divergedPositions) {
        if (!checkedLeader.isHighWatermarkCurrent()) {
            awaitHighWatermark(checkedLeader, barrier, divergedPositions);
            return;
        }
        if (checkedLeader.isRecentlyConfirmed()) {
            checkDivergence(checkedLeader, barrier, divergedPositions);
            return;
        }
        // R10: a successor may have raised the high watermark.
        barrier.addPart();
        checkedLeader.confirmLeadership(confirmed -> {
            if (confirmed) {
                checkDivergence(checkedLeader, barrier, divergedPositions);
            } else {
                refuseAsNotServing();
            }
            barrier.completePart();
        });
    }

    private void checkDivergence(
            PartitionLeader checkedLeader, CompletionBarrier barrier, DivergedPositions divergedPositions) {
        gaps = checkedLeader.getGaps();
        if (gaps.followsRemovedRecords(fetchOffset) && listener.restoresLocalState()) {
            // The state holds records that the log lacks, so it must be rebuilt.
            setError(Errors.OFFSET_OUT_OF_RANGE);
            setLogBounds(checkedLeader);
            return;
        }
        if (lastFetchedEpoch < 0) {
            withholdIfDiverged(checkedLeader, divergedPositions);
            if (!tryRedirectToFollower(checkedLeader)) {
                checkRange(checkedLeader, barrier);
            }
            return;
        }
        withheld = false;
        barrier.addPart();
        checkedLeader.findDivergence(lastFetchedEpoch, commonEnd -> {
            if (!checkedLeader.isServing()) {
                refuseAsNotServing();
            } else if (commonEnd == null) {
                setError(Errors.OFFSET_NOT_AVAILABLE);
            } else if (commonEnd.offset() < fetchOffset) {
                setLogBounds(checkedLeader);
                divergence = commonEnd;
                resultFinal = true;
            } else {
                checkRange(checkedLeader, barrier);
            }
            barrier.completePart();
        });
    }

    /** F1. */
    private boolean tryRedirectToFollower(PartitionLeader checkedLeader) {
        preferredReadReplica = isPositionValidatedByClient()
                ? listener.getRackRouting().selectFollowerId(checkedLeader, fetchOffset)
                : -1;
        if (preferredReadReplica >= 0) {
            setLogBounds(checkedLeader);
            resultFinal = true;
        }
        return preferredReadReplica >= 0;
    }

    /** Has the response copy {@code sizeBytes}, as just measured by {@link PartitionLog#measureCached}, from the cache. */
    void selectCachedRecords(PartitionLog log, int sizeBytes) {
        if (readCommitted) {
            abortedTransactions = log.getTransactions().listCachedAborts(getOffset(), sizeBytes);
        }
        if (getOffset() >= gaps.getMinRecordOffset() && !needsPlaceholders()) {
            recordBytes = sizeBytes;
        } else {
            holdRecords(Objects.requireNonNull(log.readCached(getOffset(), log.getHighWatermark(), sizeBytes)));
        }
    }

    /** Returns whether the records at the offset are only in the bucket. */
    private boolean hasRemoteRecords() {
        ReadableReplica servingReplica = findServingReplica();
        return servingReplica != null
                && servingReplica.getRemoteLog() != null
                && !withheld
                && gaps.equals(servingReplica.getGaps())
                && getOffset() < getRemoteEndOffset(servingReplica)
                && getOffset() >= servingReplica.getVisibleStartOffset();
    }

    /** Returns whether the records at the offset are only in the bucket, and their read has ended. Otherwise its end counts as a commit. */
    boolean pollRemoteRecords() {
        if (!hasRemoteRecords()) {
            return false;
        }
        if (remoteReader == null) {
            ReadableReplica servingReplica = Objects.requireNonNull(replica);
            remoteReader = new RemoteReader(
                    Objects.requireNonNull(servingReplica.getRemoteLog()),
                    listener.getRemoteWindow(),
                    () -> hasRemoteRecords() ? getOffset() : RemoteReader.NONE,
                    () -> listener.handleCommit(this, servingReplica));
        }
        return remoteReader.pollBlock(getOffset());
    }

    /** Follows {@link #pollRemoteRecords}. S12: a failed read gives a retriable error. */
    void selectRemoteRecords(int freeBytes) {
        holdRead(takeRemoteRecords(Math.min(maxBytes, freeBytes)));
    }

    /** Follows {@link #pollRemoteRecords}. */
    CompletedRead takeRemoteRecords(int limitBytes) {
        RemoteLog.Block block = Objects.requireNonNull(remoteReader).takeBlock(getOffset());
        long endOffset = getRemoteEndOffset(Objects.requireNonNull(replica));
        return RemoteReader.readRecords(block, getOffset(), endOffset, limitBytes, readCommitted);
    }

    private long getRemoteEndOffset(ReadableReplica servingReplica) {
        return Math.min(servingReplica.getLog().getLogStartOffset(), getEndOffset(servingReplica.getLog()));
    }

    void holdRead(CompletedRead read) {
        if (read.aborts() == null) {
            // The data is damaged or unreadable, or the log has changed. The consumer's retry finds out which.
            setError(Errors.KAFKA_STORAGE_ERROR);
            return;
        }
        abortedTransactions = read.aborts();
        holdRecords(read.result().getBatchesOrEmpty());
        heldRead = read.result();
    }

    /** Returns the size of the cached records that were committed since the previous response, or 0 if it is unknown. */
    long countNewBytes(PartitionLog log) {
        return highWatermark < 0 || highWatermark >= log.getHighWatermark()
                ? 0
                : Math.max(0, log.countCommittedBytes(highWatermark));
    }

    /** Omits gap batches, which would move a client's position into the gap. */
    private void holdRecords(ByteBuffer batches) {
        heldBatches =
                EmptyBatches.omitRedundantBatches(gaps.isEmpty() ? batches : GapBatches.sliceBeforeGap(batches, gaps));
        if (needsPlaceholders()) {
            heldBatches = AbortedBatches.replaceWithPlaceholders(heldBatches, abortedTransactions);
        }
        heldBatches = EmptyBatches.preventRewind(heldBatches, requestVersion);
        recordBytes = heldBatches.remaining();
    }

    private boolean needsPlaceholders() {
        return requestVersion <= AbortedBatches.LAST_AFFECTED_VERSION && !abortedTransactions.isEmpty();
    }

    void clearRecords() {
        abortedTransactions = List.of();
        releaseHeldBatches();
        recordBytes = 0;
    }

    void setError(Errors error) {
        resultFinal = true;
        errorCode = error.code();
        highWatermark = -1;
        lastStableOffset = -1;
        logStartOffset = -1;
        clearRecords();
    }

    /**
     * Checks the leadership once more, since reading can take time, and sets the log's bounds. Returns whether the
     * result tells the client anything new.
     */
    boolean completeResult(short version) {
        countedBytes = 0;
        ReadableReplica servingReplica = findServingReplica();
        if (servingReplica != null) {
            if (readCommitted
                    && heldBatches != null
                    && heldBatches.hasRemaining()
                    && BatchHeader.findEndOffset(heldBatches) > getEndOffset(servingReplica.getLog())) {
                // The stable offset has fallen during the read, because the log recomputes its open transactions.
                clearRecords();
            }
            return setLogBounds(servingReplica) || recordBytes > 0;
        }
        if (isFollowerRetry()) {
            errorCode = Errors.NONE.code();
        } else if (errorCode == Errors.NOT_LEADER_OR_FOLLOWER.code()
                || errorCode == Errors.FENCED_LEADER_EPOCH.code()) {
            listener.handleRedirect();
            currentLeader = CurrentLeader.convertHint(
                    context.leaders().findHint(findTopic(), partitionIndex), listener.getListenerName());
        }
        errorCode = LegacyErrors.adaptFetchCode(errorCode, version);
        return true;
    }

    @Override
    protected void writeRecords(ByteBuffer target) {
        if (heldBatches == null) {
            Objects.requireNonNull(replica).getLog().copyCached(getOffset(), recordBytes, target);
        } else {
            target.put(heldBatches);
            releaseHeldBatches();
        }
    }

    private void releaseHeldBatches() {
        heldBatches = null;
        if (heldRead != null) {
            heldRead.releaseBuffer();
            heldRead = null;
        }
    }

    @Override
    public void handleCommit(PartitionLeader committedLeader) {
        listener.handleCommit(this, committedLeader);
    }

    @Override
    public void handleInterruption(PartitionLeader interruptedLeader) {
        listener.handleInterruption(this);
    }

    @Override
    public void handleLogStartChange(PartitionLeader changedLeader) {
        listener.handleLogStartChange(this);
    }

    @Override
    public void handleFollowerCommit(PartitionFollower follower) {
        listener.handleCommit(this, follower);
    }

    @Override
    public void handleFollowerEnd() {
        listener.handleInterruption(this);
    }

    private @Nullable Topic findTopic() {
        return topicKey.findTopic(context.getImage());
    }

    /** Every result without an error states the high watermark, and clients take a stale one for the log's end. */
    private void awaitHighWatermark(
            PartitionLeader checkedLeader, CompletionBarrier barrier, DivergedPositions divergedPositions) {
        barrier.addPart();
        EpochCommitWaiter.awaitEpochCommit(context.getLoop(), checkedLeader, () -> {
            if (checkedLeader.isServing() && !checkedLeader.isHighWatermarkCurrent()) {
                setError(Errors.OFFSET_NOT_AVAILABLE);
            } else {
                checkPosition(barrier, divergedPositions);
            }
            barrier.completePart();
        });
    }

    /** A client that names no leader epoch never validates its position, so it has nothing to wait for. */
    private void withholdIfDiverged(PartitionLeader checkedLeader, DivergedPositions divergedPositions) {
        withheld = currentLeaderEpoch >= 0
                && gaps.isDiverged(fetchOffset)
                && divergedPositions.recordFetch(checkedLeader.getPartitionId(), fetchOffset, checkedLeader.getEpoch());
        if (withheld) {
            checkedLeader.requestNextEpoch();
        }
    }

    /** R10: default clients skip to the log end on OFFSET_OUT_OF_RANGE, so only a confirmed leader answers it. */
    private void checkRange(PartitionLeader checkedLeader, CompletionBarrier barrier) {
        if (!isOutOfRange(checkedLeader)) {
            return;
        }
        if (!checkedLeader.isLogStartCommitted()) {
            awaitLogStart(checkedLeader, barrier);
            return;
        }
        barrier.addPart();
        checkedLeader.confirmLeadership(confirmed -> {
            if (!confirmed || !checkedLeader.isServing()) {
                refuseAsNotServing();
            } else if (isOutOfRange(checkedLeader)) {
                if (fetchOffset >= 0 && getOffset() < checkedLeader.getVisibleStartOffset()) {
                    listener.handleExpiredPosition(
                            this, gaps.countRecords(fetchOffset, checkedLeader.getVisibleStartOffset()));
                }
                if (gaps.isPredecessorPosition(fetchOffset)) {
                    readOffset = checkedLeader.getVisibleStartOffset();
                } else {
                    setError(listener.selectRangeError(fetchOffset, checkedLeader));
                    setLogBounds(checkedLeader);
                }
            }
            barrier.completePart();
        });
    }

    private void awaitLogStart(PartitionLeader checkedLeader, CompletionBarrier barrier) {
        barrier.addPart();
        EpochCommitWaiter.awaitEpochCommit(context.getLoop(), checkedLeader, () -> {
            if (!checkedLeader.isServing()) {
                refuseAsNotServing();
            } else if (checkedLeader.isLogStartCommitted()) {
                checkRange(checkedLeader, barrier);
            } else {
                setError(Errors.OFFSET_NOT_AVAILABLE);
            }
            barrier.completePart();
        });
    }

    /** H23: an offset above the high watermark is in range up to the log end, and nothing is out of range in a new epoch. */
    private boolean isOutOfRange(PartitionLeader checkedLeader) {
        PartitionLog log = checkedLeader.getLog();
        long offset = getOffset();
        return offset < checkedLeader.getVisibleStartOffset()
                || (!withheld
                        && gaps.isAbandonedPosition(
                                fetchOffset, checkedLeader.getVisibleStartOffset(), log.getLogEndOffset()))
                || (offset > log.getHighWatermark()
                        && offset > Math.max(log.getLogEndOffset(), gaps.getMinRecordOffset())
                        && checkedLeader.isEpochCommitted());
    }

    /** Returns whether they differ from those of the previous response. */
    private boolean setLogBounds(ReadableReplica servingReplica) {
        long latestOffset = servingReplica.getLatestOffset();
        long stableOffset = servingReplica.getLastStableOffset();
        long earliestOffset = servingReplica.isLogStartCommitted() ? servingReplica.getEarliestOffset() : -1;
        boolean changed =
                latestOffset != highWatermark || stableOffset != lastStableOffset || earliestOffset != logStartOffset;
        highWatermark = latestOffset;
        lastStableOffset = stableOffset;
        logStartOffset = earliestOffset;
        return changed;
    }

    /**
     * Kafka's followers serve Fetch. Relying on that, {@code @platformatic/kafka} retries at the same broker without an epoch, and
     * looks up the leader only after a success. An empty result provides that without reading a log that may be stale (R1). Every second
     * response still has the error, so no client can wait here unaware.
     */
    private boolean isFollowerRetry() {
        return errorCode == Errors.NOT_LEADER_OR_FOLLOWER.code()
                && topicKey.hasId()
                && currentLeaderEpoch < 0
                && listener.isRetryAfterRedirect();
    }

    /** Of the errors that Fetch may have, only this one is final and makes clients name the topic. */
    private void refuseInternalTopic() {
        setError(Errors.TOPIC_AUTHORIZATION_FAILED);
        context.refusals()
                .recordRefusal(
                        RefusalLog.Kind.AUTHORIZATION,
                        () -> "clients cannot fetch topic=" + Topic.OFFSETS_TOPIC_NAME
                                + ", whose format differs from Kafka's; use OffsetFetch or `epochlog group describe`");
    }

    private void refuseAsNotServing() {
        setError(context.leaders().explainRefusal(findTopic(), partitionIndex, currentLeaderEpoch));
    }
}
