package io.epochlog.replication;

import io.epochlog.metadata.LogPosition;
import io.epochlog.replication.protocol.LeaderMessage.PartitionData;
import io.epochlog.storage.AppendTime;
import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.EpochEntry;
import io.epochlog.storage.EpochHistory;
import io.epochlog.storage.PartitionLog;
import io.epochlog.storage.ReadPriority;
import io.epochlog.storage.ReadResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A follower's fetch of one partition in one epoch, on the leader: the cursor up to which the log has been sent. */
final class Subscription {
    private static final ByteBuffer NO_BATCHES = ByteBuffer.allocate(0);

    private final LeaderSession session;
    private final int handle;
    private final Leader leader;
    private final PartitionLog log;
    private final FollowerProgress progress;

    private int cursorEpoch;
    private long cursorOffset;
    private long sentHighWatermark;
    private long sentLogStartOffset;

    /** A log start that is known to lie inside the batch at the cursor, or -1. */
    private long coveredLogStartOffset = -1;

    private boolean reachedLogEnd;

    /** Whether it is in a lane's queue, or reading. Only one turn is under way at a time. */
    private boolean turnPending;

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
        requestBounds();
    }

    /** Returns whether a log that ends at {@code position} is a prefix of {@code log}. */
    static boolean isPrefix(LogPosition position, PartitionLog log) {
        EpochHistory history = log.getEpochHistory();
        LogPosition epochEnd = history.findEpochEnd(position.epoch(), log.getLogEndOffset());
        return epochEnd.epoch() == position.epoch()
                && position.offset() <= epochEnd.offset()
                && position.offset()
                        >= history.findEpochEnd(Math.max(position.epoch(), 0) - 1, log.getLogEndOffset())
                                .offset();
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

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        session.removeSubscription(handle);
        progress.detachSubscription(this);
        leader.startWatching();
    }

    void handleDurablePosition(LogPosition position) {
        if (!closed) {
            leader.handleFollowerPosition(progress, position);
        }
    }

    void requestRecords() {
        if (!turnPending) {
            turnPending = true;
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
        return progress.isRequired() || (reachedLogEnd && progress.healthy) || !leader.hasEnoughReplicas();
    }

    /** Returns whether a reassignment is still copying the log to this follower. */
    boolean isThrottled() {
        return !closed
                && !reachedLogEnd
                && !progress.isRequired()
                && leader.isThrottled(session.getFollower().brokerId());
    }

    void requestBounds() {
        if (!boundsPending) {
            boundsPending = true;
            session.getScheduler().enqueueBounds(this);
        }
    }

    /** On a busy partition the next records carry the bounds, so this waits for a tick without any. */
    void sendBounds(Consumer<PartitionData> sink) {
        boundsPending = false;
        if (sentSinceTick) {
            sentSinceTick = false;
            requestBounds();
            return;
        }
        if (!closed
                && (sentHighWatermark != log.getHighWatermark()
                        || sentLogStartOffset != leader.getLogStartForFollower(cursorOffset))) {
            sink.accept(createData(List.of(), NO_BATCHES, 0));
        }
    }

    /** Sends the history entries at the cursor, then batches up to the next entry. */
    void takeTurn(SendScheduler.Lane lane, int maxBytes) {
        if (closed) {
            return;
        }
        long readOffset = Math.max(cursorOffset, log.getLogStartOffset());
        if (readOffset > cursorOffset && readOffset != coveredLogStartOffset) {
            sendSnapshot(lane);
            return;
        }
        long endOffset = cursorEpoch == leader.getEpoch() ? log.getLogEndOffset() : sendEpochStarts(lane);
        if (readOffset >= endOffset) {
            endTurn();
            return;
        }
        if (isBlockedByFullDisk() && (cursorEpoch == leader.getEpoch() || leader.isEpochCommitted())) {
            // A full disk takes only the records that precede the start entry of an uncommitted epoch.
            session.getScheduler().enqueueRetry(this);
            return;
        }
        // The response is encoded before the store next changes.
        ByteBuffer batches = log.viewCached(readOffset, endOffset, maxBytes);
        if (batches != null) {
            sendBatches(lane, batches, log.listCachedAppendTimes(readOffset, BatchHeader.findEndOffset(batches)));
            return;
        }
        lane.beginRead();
        log.read(readOffset, endOffset, maxBytes, ReadPriority.REBUILD, result -> {
            lane.endRead();
            if (!closed) {
                sendBatches(
                        lane,
                        result.getBatchesOrEmpty(),
                        result instanceof ReadResult.Batches read ? read.appendTimes() : List.of());
            }
        });
    }

    void endTurn() {
        turnPending = false;
        reachedLogEnd = cursorEpoch == leader.getEpoch() && cursorOffset == log.getLogEndOffset();
        if (!reachedLogEnd && !closed) {
            requestRecords();
        }
    }

    /** R3: history entries are replicated in log order, empty epochs included. Returns where the cursor's epoch ends. */
    private long sendEpochStarts(SendScheduler.Lane lane) {
        List<Integer> startedEpochs = new ArrayList<>();
        EpochEntry next = log.getEpochHistory().findNextEntry(cursorEpoch);
        while (next != null && next.startOffset() == cursorOffset) {
            cursorEpoch = next.epoch();
            startedEpochs.add(cursorEpoch);
            next = log.getEpochHistory().findNextEntry(cursorEpoch);
        }
        if (!startedEpochs.isEmpty()) {
            lane.sendData(createData(startedEpochs, NO_BATCHES, 0));
            recordSentPosition();
        }
        return next == null ? log.getLogEndOffset() : next.startOffset();
    }

    private void sendBatches(SendScheduler.Lane lane, ByteBuffer batches, List<AppendTime> appendTimes) {
        if (!batches.hasRemaining() || BatchHeader.getBaseOffset(batches, batches.position()) != cursorOffset) {
            coveredLogStartOffset = -1;
            session.getScheduler().enqueueRetry(this);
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
            lane.sendData(createData(List.of(), batches.slice(runPosition, position - runPosition), run.timeMs()));
        }
        recordSentPosition();
        endTurn();
    }

    /** R11: the follower is below the log start. */
    private void sendSnapshot(SendScheduler.Lane lane) {
        long logStartOffset = log.getLogStartOffset();
        lane.beginRead();
        log.createSnapshot(snapshot -> {
            lane.endRead();
            if (closed) {
                return;
            }
            if (snapshot == null) {
                session.getScheduler().enqueueRetry(this);
            } else if (snapshot.offset() <= cursorOffset) {
                coveredLogStartOffset = logStartOffset;
                endTurn();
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
        session.recordSentPosition(this, new LogPosition(cursorEpoch, cursorOffset));
    }

    private PartitionData createData(List<Integer> startedEpochs, ByteBuffer batches, long appendTimeMs) {
        sentHighWatermark = log.getHighWatermark();
        sentLogStartOffset = leader.getLogStartForFollower(cursorOffset);
        return new PartitionData(handle, startedEpochs, batches, sentHighWatermark, sentLogStartOffset, appendTimeMs);
    }
}
