package io.epochlog.replication.leader;

import io.epochlog.metadata.LogPosition;
import io.epochlog.replication.common.PrefetchBatch;
import io.epochlog.replication.leader.SendScheduler.SendQueue;
import io.epochlog.replication.protocol.LeaderMessage;
import io.epochlog.replication.protocol.PartitionEntry;
import io.epochlog.storage.api.LogAccess;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.cache.CachedRun;
import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.FillerBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** A follower's fetch of one partition in one epoch, on the leader: the cursor up to which the log has been sent. */
final class Subscription extends PrefetchBatch.Target {

    /** Exceeds the longest wait of a consumer's Fetch request. */
    private static final long PROMPT_BOUNDS_PERIOD_MS = 35_000;

    private final LeaderSession session;
    private final int handle;
    private final Leader leader;
    private final PartitionLog log;
    private final FollowerProgress progress;

    private int cursorEpoch;
    private long cursorOffset;

    private long queuedLag;
    private long sentHighWatermark;
    private long sentLogStartOffset;
    /** F5: until when the follower may have waiting consumers, on the active clock, or 0. */
    private long promptBoundsEndMs;

    private long reportedCleanedOffset = -1;
    private int reportedBaseEpoch = CompactionState.NONE.baseEpoch();

    /** A log start that is known to lie inside the batch at the cursor, or -1. */
    private long coveredLogStartOffset = -1;

    private boolean reachedLogEnd;

    /** Whether it is in a send queue, or reading. Only one send is in progress at a time. */
    private boolean sendPending;

    private boolean boundsPending;
    private boolean sentSinceTick;
    private boolean closed;

    Subscription(LeaderSession session, int handle, Leader leader, LogPosition start) {
        this.session = session;
        this.handle = handle;
        this.leader = leader;
        log = leader.getLog();
        cursorEpoch = start.epoch();
        cursorOffset = start.offset();
        progress = leader.attachFollower(session.getFollower(), this);
        List<Object> workingSet = new ArrayList<>(log.listWorkingSet(LogAccess.CACHED_READ));
        Collections.addAll(workingSet, leader, progress);
        setWorkingSet(workingSet);
        sendCompactionState();
        requestBounds();
    }

    /** Returns whether a log that ends at {@code position} is a prefix of {@code log}. */
    static boolean isPrefix(LogPosition position, PartitionLog log) {
        EpochHistory history = log.getEpochHistory();
        if (position.equals(LogPosition.EMPTY) || history.isEpochPruned(position.epoch())) {
            // A pruned history starts below the log start, so a snapshot replaces that log.
            return position.offset() >= 0 && position.offset() <= history.getStartOffset();
        }
        LogPosition epochEnd = history.findEpochEnd(position.epoch(), log.getLogEndOffset());
        return epochEnd.epoch() == position.epoch()
                && position.offset() <= epochEnd.offset()
                && position.offset()
                        >= history.findEpochEnd(Math.max(position.epoch(), 0) - 1, log.getLogEndOffset())
                                .offset();
    }

    @Override
    public void prefetchReferences(int depth) {
        log.prefetchTail();
    }

    LeaderSession getSession() {
        return session;
    }

    Leader getLeader() {
        return leader;
    }

    boolean isBlockedByFullDisk() {
        return session.isFollowerDiskFull() && !leader.mayUseDiskReserve();
    }

    /** Returns the offsets that were unsent when it entered its send queue. */
    long getQueuedLag() {
        return queuedLag;
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        session.removeSubscription(handle);
        progress.detachSubscription(this);
        leader.handleSubscriptionChange();
    }

    void handleDurablePosition(int epoch, long offset, long nowMs) {
        if (!closed) {
            progress.recordDurablePosition(epoch, offset, log.getLogEndOffset(), nowMs);
            leader.handleFollowerProgress(progress);
        }
    }

    /** Returns -1 until the follower has reported. */
    long getReportedCleanedOffset() {
        return reportedCleanedOffset;
    }

    void recordCompactionReport(CompactionState reported) {
        reportedCleanedOffset = reported.cleanedOffset();
        reportedBaseEpoch = reported.baseEpoch();
    }

    /** Returns false while the follower may still have to copy this log's compacted range, after a forced election. */
    boolean hasLeaderPrefix() {
        int baseEpoch = log.getCompaction().getState().baseEpoch();
        return baseEpoch == CompactionState.NONE.baseEpoch()
                || baseEpoch == reportedBaseEpoch
                || !session.copiesPrefixBeforeCommit();
    }

    void sendCompactionState() {
        CompactionState state = log.getCompaction().getState();
        if (!closed && !state.equals(CompactionState.NONE)) {
            session.sendMessage(new LeaderMessage.Compaction(handle, state));
        }
    }

    void requestRecords() {
        if (!sendPending) {
            sendPending = true;
            queuedLag = log.getLogEndOffset() - cursorOffset;
            session.getScheduler().enqueueRecords(this);
        }
    }

    void handleAppend(int sizeBytes) {
        if (progress.isRequired()) {
            session.getScheduler().recordLiveAppend(sizeBytes);
        }
        requestRecords();
    }

    /** Returns whether commits wait for this follower, or are about to. */
    boolean isLive() {
        return progress.isRequired() || (reachedLogEnd && progress.healthy) || leader.needsAnotherMember();
    }

    /** Returns whether a reassignment is still copying the log to this follower. */
    boolean isThrottled() {
        return !closed
                && !reachedLogEnd
                && !progress.isRequired()
                && leader.isThrottled(session.getFollower().brokerId());
    }

    boolean isHealthyMember() {
        return !closed && progress.isHealthyMember();
    }

    void recordLeaseRequest() {
        promptBoundsEndMs = session.getActiveMs() + PROMPT_BOUNDS_PERIOD_MS;
    }

    void requestBounds() {
        if (promptBoundsEndMs != 0) {
            sendBoundsPromptly();
        }
        if (!boundsPending) {
            boundsPending = true;
            session.getScheduler().enqueueBounds(this);
        }
    }

    /** F5: consumers wait for the high watermark at the follower. */
    private void sendBoundsPromptly() {
        if (session.getActiveMs() > promptBoundsEndMs || !isHealthyMember()) {
            promptBoundsEndMs = 0;
        } else if (sentHighWatermark != log.getHighWatermark()) {
            addEntry();
            session.requestResponse();
        }
    }

    /** On a busy partition the next records carry the bounds, so this waits for a tick without any. */
    void sendBounds() {
        boundsPending = false;
        if (sentSinceTick) {
            sentSinceTick = false;
            requestBounds();
            return;
        }
        if (!closed
                && !leader.requiresSnapshotBeforeBounds(cursorEpoch)
                && (sentHighWatermark != log.getHighWatermark()
                        || sentLogStartOffset != leader.getLogStartForFollower(cursorOffset))) {
            addEntry();
        }
    }

    /**
     * Sends the log start in the next response. A follower below it cannot join the ISR yet, and receives it with its records or
     * a snapshot.
     */
    void sendLogStart() {
        long offset = leader.getLogStartForFollower(cursorOffset);
        if (offset > 0 && offset <= cursorOffset && leader.getConfig().mayHaveExpiredRecords()) {
            addEntry();
            session.requestResponse();
        }
    }

    /** Sends the history entries at the cursor, then batches up to the next entry. */
    void sendNext(SendQueue queue, int maxBytes) {
        if (closed) {
            return;
        }
        long readOffset = Math.max(cursorOffset, log.getLogStartOffset());
        if (readOffset > cursorOffset && readOffset != coveredLogStartOffset) {
            sendSnapshot();
            return;
        }
        long endOffset = cursorEpoch == leader.getEpoch() ? log.getLogEndOffset() : sendEpochStarts();
        if (readOffset >= endOffset) {
            completeSend();
            return;
        }
        if (isBlockedByFullDisk() && !mayUseReserveForBacklog()) {
            endOffset = log.getTransactions().getLastMarkerEndOffset();
            if (!mayUseReserveForMarker(endOffset)) {
                session.getScheduler().enqueueRetry(this);
                return;
            }
            progress.usesDiskReserve = true;
        }
        CachedRun run = session.getScheduler().getCachedRun();
        // The follower's log can end inside a filler, of which only a copy can be clipped.
        if (log.findCachedRun(readOffset, endOffset, maxBytes, run) && run.getBaseOffset() >= cursorOffset) {
            sendCachedRun(queue, run);
            return;
        }
        queue.beginRead();
        log.read(readOffset, endOffset, maxBytes, ReadPriority.REBUILD, result -> {
            queue.endRead();
            sendReadResult(queue, result);
        });
    }

    LeaderMessage.PartitionData createPartData(ByteBuffer part, long appendTimeMs) {
        return new LeaderMessage.PartitionData(
                handle,
                List.of(),
                part,
                log.getHighWatermark(),
                leader.getLogStartForFollower(cursorOffset),
                appendTimeMs);
    }

    void completeLargeBatch(long endOffset) {
        cursorOffset = endOffset;
        recordSentPosition();
        requestBounds();
        completeSend();
    }

    void completeSend() {
        sendPending = false;
        reachedLogEnd = cursorEpoch == leader.getEpoch() && cursorOffset == log.getLogEndOffset();
        if (!reachedLogEnd && !closed) {
            requestRecords();
        }
    }

    /**
     * A full disk takes the records that precede the start entry of an uncommitted epoch. A part of them would commit nothing, so
     * they must all fit. As its space falls, the largest backlogs therefore stop first.
     */
    private boolean mayUseReserveForBacklog() {
        if (cursorEpoch == leader.getEpoch() || leader.isEpochCommitted()) {
            return false;
        }
        return hasSpaceUpTo(log.getEpochHistory()
                .findEpochEnd(leader.getEpoch() - 1, log.getLogEndOffset())
                .offset());
    }

    /** Protected groups and uploads wait at an open transaction, so freeing space can depend on the commit of its marker. */
    private boolean mayUseReserveForMarker(long markerEndOffset) {
        return cursorEpoch == leader.getEpoch()
                && cursorOffset < markerEndOffset
                && progress.isRequired()
                && !leader.hasEnoughReplicas()
                && hasSpaceUpTo(markerEndOffset);
    }

    private boolean hasSpaceUpTo(long endOffset) {
        long retainedCount = log.getLogEndOffset() - log.getLogStartOffset();
        double backlogShare = Math.min(1, (double) (endOffset - cursorOffset) / retainedCount);
        return session.hasBacklogSpace((long) (log.getSizeBytes() * backlogShare));
    }

    /** R3: history entries are replicated in log order, empty epochs included. Returns where the cursor's epoch ends. */
    private long sendEpochStarts() {

        List<Integer> startedEpochs = new ArrayList<>();
        EpochEntry next = log.getEpochHistory().findNextEntry(cursorEpoch);
        while (next != null && next.startOffset() == cursorOffset) {
            startedEpochs.add(next.epoch());
            next = log.getEpochHistory().findNextEntry(next.epoch());
        }
        if (!startedEpochs.isEmpty()) {
            cursorEpoch = startedEpochs.getLast();
            addEntry().setStartedEpochs(startedEpochs);
            recordSentPosition();
        }
        return next == null ? log.getLogEndOffset() : next.startOffset();
    }

    private void sendCachedRun(SendQueue queue, CachedRun run) {
        if (run.getBaseOffset() != cursorOffset) {
            retryRead();
            return;
        }
        if (session.getLargeBatchSender().isLarge(run.getSizeBytes())) {
            sendLargeBatch(
                    queue,
                    run.getSizeBytes(),
                    run.getAppendTimeMs(),
                    target -> log.copyCached(cursorOffset, target.capacity(), target));
            return;
        }
        cursorOffset = run.getEndOffset();
        addEntry().setCachedBatches(log, run.getBaseOffset(), run.getSizeBytes(), run.getAppendTimeMs());
        queue.recordSent(run.getSizeBytes());
        recordSentPosition();
        completeSend();
    }

    private void sendBatches(SendQueue queue, ByteBuffer batches, List<AppendTime> appendTimes) {
        if (batches.hasRemaining()) {
            FillerBatches.clipFiller(batches, batches.position(), cursorOffset, Long.MAX_VALUE);
        }
        if (!batches.hasRemaining() || BatchHeader.getBaseOffset(batches, batches.position()) != cursorOffset) {
            retryRead();
            return;
        }
        if (appendTimes.size() == 1 && session.getLargeBatchSender().isLarge(batches.remaining())) {
            sendLargeBatch(queue, batches.remaining(), appendTimes.getFirst().timeMs(), target -> target.put(batches));
            return;
        }
        // R11: each run of equal stamps is one entry, so that the follower's records keep their age.
        int position = batches.position();
        for (AppendTime run : appendTimes) {
            int runPosition = position;
            while (position < batches.limit() && cursorOffset < run.endOffset()) {
                cursorOffset = BatchHeader.getEndOffset(batches, position);
                position += BatchHeader.getBatchSize(batches, position);
            }
            addEntry().setBatches(batches, runPosition, position - runPosition, run.timeMs());
            queue.recordSent(position - runPosition);
        }
        recordSentPosition();
        completeSend();
    }

    private void sendLargeBatch(SendQueue queue, int sizeBytes, long appendTimeMs, Consumer<ByteBuffer> copier) {
        LargeBatchSender sender = session.getLargeBatchSender();
        if (sender.isBusy()) {
            // The batch is read again later, so that it holds no memory.
            if (queue.isLive()) {
                sender.awaitReservation(() -> session.getScheduler().awaitLiveCredit(() -> sendReservedBatch(queue)));
            } else {
                // The credit bounds how many replicas catch up at once.
                queue.beginRead();
                sender.awaitCompletion(() -> {
                    queue.endRead();
                    completeSend();
                });
            }
            return;
        }
        ByteBuffer batch = ByteBuffer.allocate(sizeBytes);
        copier.accept(batch);
        queue.recordSent(sizeBytes);
        sender.sendBatch(this, batch.flip(), appendTimeMs);
    }

    private void sendReservedBatch(SendQueue queue) {
        LargeBatchSender sender = session.getLargeBatchSender();
        long readOffset = Math.max(cursorOffset, log.getLogStartOffset());
        if (closed || readOffset >= log.getLogEndOffset() || isBlockedByFullDisk()) {
            sender.releaseReservation(this::completeSend);
            return;
        }
        queue.beginRead();
        log.read(readOffset, log.getLogEndOffset(), 1, ReadPriority.REBUILD, result -> {
            queue.endRead();
            sender.releaseReservation(() -> sendReadResult(queue, result));
        });
    }

    private void sendReadResult(SendQueue queue, ReadResult result) {
        if (!closed) {
            sendBatches(
                    queue,
                    result.getBatchesOrEmpty(),
                    result instanceof ReadResult.Batches read ? read.appendTimes() : List.of());
            session.getScheduler().getResponse().releaseOnClear(result);
        }
    }

    private void retryRead() {
        coveredLogStartOffset = -1;
        session.getScheduler().enqueueRetry(this);
    }

    /** R11: the follower is below the log start. */
    private void sendSnapshot() {
        if (!session.getScheduler().tryBeginExport(this)) {
            return;
        }
        long logStartOffset = log.getLogStartOffset();
        log.createSnapshot(snapshot -> {
            session.getScheduler().endExport();
            if (closed) {
                return;
            }
            if (snapshot == null) {
                session.getScheduler().enqueueRetry(this);
            } else if (snapshot.offset() <= cursorOffset) {
                coveredLogStartOffset = logStartOffset;
                completeSend();
            } else {
                // Data of this handle that is still queued must not arrive after the snapshot.
                close();
                session.sendResponse();
                session.sendSnapshot(handle, snapshot);
            }
        });
    }

    private void recordSentPosition() {
        sentSinceTick = true;
        session.recordSentPosition(this, cursorEpoch, cursorOffset);
    }

    /** Adds an entry with the current bounds to the next response. */
    private PartitionEntry addEntry() {
        sentHighWatermark = log.getHighWatermark();
        sentLogStartOffset = leader.getLogStartForFollower(cursorOffset);
        return session.getScheduler().getResponse().addEntry(handle, sentHighWatermark, sentLogStartOffset);
    }
}
