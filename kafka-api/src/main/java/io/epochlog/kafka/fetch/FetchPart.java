package io.epochlog.kafka.fetch;

import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.codec.FetchRequestReader;
import io.epochlog.kafka.codec.FetchResult;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.kafka.session.Session;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.ReadableReplica;
import io.epochlog.runtime.Prefetchable;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a connection's Fetch requests. A request updates the {@link CursorSet}, passes {@link FetchCursor#checkPosition},
 * and waits in the {@link LongPoll}. The {@link FetchOperation} then has it select its records and complete its results. Any
 * thread may create it; then it is confined to that shard.
 */
final class FetchPart implements FetchCursor.Listener, Prefetchable {
    private final BrokerContext context;
    private final Session connection;
    private final Listener listener;
    private final CursorSet cursors;
    private final RackRouting rackRouting;
    private final LongPoll longPoll;
    private final RecordSelector selector;
    private final CompletionBarrier positionChecks = new CompletionBarrier(this::startWait);
    private final RemoteWindow.Shard remoteWindows;

    /** Null until a cursor reads from the bucket. */
    private @Nullable RemoteWindow remoteWindow;

    private long maxWaitMs;
    private int minBytes;
    private boolean checking;
    private boolean reading;
    private boolean retryAfterRedirect;
    private boolean redirected;
    private boolean ownerChanged;
    private boolean closed;

    /** Gets the events of the current request. */
    interface Listener {
        /** The response is due, or {@link #selectRecords} has to be repeated. */
        void handleReady();

        /** A leadership has ended outside the long poll, possibly between requests. */
        void handleInterruption();

        /** The part has {@code sizeBytes}, which suffice only together with those of other parts. */
        void handleReadableBytes(long sizeBytes);
    }

    /** It uses only what {@code connection} keeps constant, and its diverged positions. */
    FetchPart(FetchHandler owner, Session connection, Listener listener) {
        context = owner.getContext();
        this.connection = connection;
        this.listener = listener;
        remoteWindows = owner.getRemoteWindows();
        cursors = new CursorSet(context, this);
        rackRouting = new RackRouting(context, connection);
        longPoll = new LongPoll(context, listener::handleReady);
        selector =
                new RecordSelector(context.getLoop(), context.budget().diskReads(), owner.getReplayThrottle(), () -> {
                    reading = false;
                    listener.handleReady();
                });
    }

    CursorSet getCursors() {
        return cursors;
    }

    /** See {@link CursorSet#applyRequest} and {@link #isRetryAfterRedirect}. */
    void startRequest(FetchRequestReader request, int @Nullable [] ownerIndexes, long waitMs, boolean followsRedirect) {
        maxWaitMs = waitMs;
        minBytes = request.getMinBytes();
        retryAfterRedirect = followsRedirect;
        redirected = false;
        ownerChanged = false;
        checking = true;
        cursors.applyRequest(request, ownerIndexes);
        rackRouting.setRack(request.readRack());
        if (resolveLeaders()) {
            checkPositions();
        } else {
            context.refresher().refreshImageWithTimeout(_ -> {
                resolveLeaders();
                checkPositions();
            });
        }
    }

    /** Makes the response due as soon as the positions are checked. */
    void endWait() {
        maxWaitMs = 0;
        longPoll.endWait();
    }

    /** Like {@link RecordSelector#selectRecords}. It ends the wait, since another part can have made the response due. */
    long selectRecords(int maxBytes, long deadlineMs) {
        maxWaitMs = 0;
        if (checking || reading) {
            return RecordSelector.READING;
        }
        longPoll.cancelWait();
        // The reads can end inside the call.
        reading = true;
        long sizeBytes = selector.selectRecords(cursors.getPendingCursors(), maxBytes, deadlineMs);
        reading &= sizeBytes == RecordSelector.READING;
        return sizeBytes;
    }

    void discardSelection() {
        selector.discardSelection(cursors.getPendingCursors());
    }

    /** Returns whether the client has to learn of an error. */
    boolean hasFinalResult() {
        return cursors.getPendingCursors().stream().anyMatch(cursor -> cursor.findServingReplica() == null);
    }

    /** Adds the results that the response needs, which refer to the cache. It can be repeated after another selection. */
    void completeResults(short version, boolean incremental, List<FetchResult> results) {
        List<FetchCursor> pendingCursors = cursors.getPendingCursors();
        for (int index = 0; index < pendingCursors.size(); index++) {
            FetchCursor cursor = pendingCursors.get(index);
            cursor.reportDue |= cursor.completeResult(version);
            ownerChanged |= cursor.hasOtherOwner();
            if (cursor.reportDue || !incremental) {
                results.add(cursor);
            }
        }
    }

    /** Returns whether a result sends the client to another leader. */
    boolean isRedirected() {
        return redirected;
    }

    /** Returns whether the fetch session has to end with this response. The client then names all its partitions again. */
    boolean mustEndSession() {
        return ownerChanged || cursors.isTooLarge();
    }

    void completeRequest(long responseBytes, boolean sessionEnded) {
        longPoll.recordResponse(responseBytes);
        if (sessionEnded) {
            cursors.removeCursors();
        } else {
            cursors.completeRequest();
        }
    }

    void closePart() {
        closed = true;
        longPoll.cancelWait();
        selector.releaseDiskReads();
        cursors.removeCursors();
    }

    @Override
    public void handleCommit(FetchCursor cursor, ReadableReplica replica) {
        cursors.markPending(cursor);
        longPoll.handleCommit(cursor, replica);
        reportReadableBytes();
    }

    @Override
    public void handleInterruption(FetchCursor cursor) {
        cursors.markPending(cursor);
        if (longPoll.isWaiting()) {
            longPoll.endWait();
        } else if (!checking) {
            listener.handleInterruption();
        }
    }

    @Override
    public void handleLogStartChange(FetchCursor cursor) {
        cursors.markPending(cursor);
    }

    @Override
    public boolean isRetryAfterRedirect() {
        return retryAfterRedirect;
    }

    @Override
    public boolean restoresLocalState() {
        return connection.getProfile().hasBehavior(ClientBehavior.RESTORES_LOCAL_STATE);
    }

    /** R16: a client drops the records below its position, and OFFSET_OUT_OF_RANGE makes it skip to the log end. */
    @Override
    public Errors selectRangeError(long offset, PartitionLeader leader) {
        OffsetGaps gaps = leader.getGaps();
        if (restoresLocalState()
                || !gaps.isAbandonedPosition(
                        offset, leader.getVisibleStartOffset(), leader.getLog().getLogEndOffset())) {
            return Errors.OFFSET_OUT_OF_RANGE;
        }
        context.refusals()
                .recordRefusal(
                        RefusalLog.Kind.ABANDONED_POSITION,
                        () -> "refused a Fetch of partition=" + leader.getPartitionId() + " at offset=" + offset
                                + ", which is from a history that a restore has abandoned; that history can lack records of the backup, and the"
                                + " records since the restore begin at offset="
                                + Objects.requireNonNull(gaps.findLastRestoreGap())
                                        .endOffset());
        return Errors.POLICY_VIOLATION;
    }

    @Override
    public void handleRedirect() {
        redirected = true;
    }

    @Override
    public int prefetchState() {
        return minBytes + longPoll.prefetchState() + selector.prefetchState() + cursors.prefetchState();
    }

    @Override
    public void handleExpiredPosition(FetchCursor cursor, long recordCount) {
        Topic topic = cursor.getTopicKey().findTopic(context.getImage());
        if (topic != null && !topic.isInternal() && !closed) {
            String client = connection.describeClient();
            context.refusals()
                    .recordRefusal(
                            RefusalLog.Kind.EXPIRED_POSITION,
                            () -> "recordCount=" + recordCount + " records of " + topic.name() + "-"
                                    + cursor.getPartitionIndex() + " were deleted before " + client + " read them");
        }
    }

    @Override
    public RackRouting getRackRouting() {
        return rackRouting;
    }

    @Override
    public RemoteWindow getRemoteWindow() {
        if (remoteWindow == null) {
            remoteWindow = new RemoteWindow(remoteWindows);
        }
        return remoteWindow;
    }

    @Override
    public String getListenerName() {
        return connection.getListener().name();
    }

    /** Returns false if the client may know later metadata than this broker. */
    private boolean resolveLeaders() {
        List<FetchCursor> pendingCursors = cursors.getPendingCursors();
        boolean imageSufficient = true;
        for (int index = 0; index < pendingCursors.size(); index++) {
            pendingCursors.get(index).resolveLeader();
            imageSufficient &= !pendingCursors.get(index).isClientAhead();
        }
        return imageSufficient;
    }

    private void checkPositions() {
        List<FetchCursor> pendingCursors = cursors.getPendingCursors();
        positionChecks.resetParts();
        for (int index = 0; index < pendingCursors.size(); index++) {
            pendingCursors
                    .get(index)
                    .checkPosition(positionChecks, connection.getConsumerState().getDivergedPositions());
        }
        positionChecks.completePart();
    }

    private void startWait() {
        checking = false;
        if (!closed) {
            if (remoteWindow != null) {
                remoteWindow.admitReaders(context.getLoop().getMonotonicMs());
            }
            longPoll.startWait(
                    cursors.getPendingCursors(),
                    minBytes,
                    context.getLoop().getEventMs(),
                    cursors.isFarOverBudget() ? 0 : maxWaitMs);
            reportReadableBytes();
        }
    }

    private void reportReadableBytes() {
        if (minBytes > 1
                && longPoll.isWaiting()
                && longPoll.getReadableBytes() > 0
                && longPoll.getReadableBytes() < minBytes) {
            listener.handleReadableBytes(longPoll.getReadableBytes());
        }
    }
}
