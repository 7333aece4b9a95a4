package io.epochlog.kafka.fetch;

import io.epochlog.kafka.client.ConsumerState;
import io.epochlog.kafka.codec.FetchRequestReader;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RefusalLog;
import io.epochlog.kafka.session.Session;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The Fetch requests of one connection, one at a time. A request updates the {@link FetchSession}, passes {@link
 * FetchCursor#checkPosition}, and waits in the {@link LongPoll} and then in the response queue. Its records are selected
 * when it leaves that queue. Confined to the state thread.
 */
final class FetchOperation implements ConsumerState.FetchState, FetchCursor.Listener {
    private static final long MAX_WAIT_MS = 30_000;

    /** The default maximum wait. A request with a shorter one still waits this long for a disk read, since it expects records. */
    private static final long MIN_READ_WAIT_MS = 500;

    /**
     * A consumer that looked up a position is about to add a partition to its requests, as after a failover, and cannot
     * until its long poll returns. For this long after a lookup, polls last {@link #WAIT_AFTER_LOOKUP_MS} at most.
     */
    private static final long LOOKUP_WINDOW_MS = 100;

    private static final long WAIT_AFTER_LOOKUP_MS = 20;

    private final BrokerContext context;
    private final FetchHandler handler;
    private final Session connection;
    private final FetchSession session;
    private final LongPoll longPoll;
    private final RecordSelector selector;
    private final ResponseReservation reservation;
    private final CompletionBarrier positionChecks = new CompletionBarrier(this::startWait);
    private final Runnable wakeUpTask;
    private final Runnable responseBuilder = this::buildResponse;
    private @Nullable Exchange exchange;
    private long readDeadlineMs;
    private int maxWaitMs;
    private int minBytes;
    private int maxBytes;

    /** The version of the latest request if its response sent the client to another leader, or -1. */
    private short redirectedVersion = -1;

    private boolean retryAfterRedirect;
    private long responseMs = -1;
    private long minRoundTripMs = Long.MAX_VALUE;

    FetchOperation(BrokerContext context, FetchHandler handler, Session connection) {
        this.context = context;
        this.handler = handler;
        this.connection = connection;
        Runnable enqueueTask = this::enqueueResponse;
        session = new FetchSession(context, this);
        longPoll = new LongPoll(context, enqueueTask);
        selector = new RecordSelector(
                context.getLoop(), context.budget().diskReads(), handler.getReplayThrottle(), enqueueTask);
        reservation = new ResponseReservation(context, enqueueTask);
        wakeUpTask = () -> {
            longPoll.endWait();
            reservation.endWait();
        };
    }

    void startRequest(Exchange newExchange, FetchRequestReader request) {
        exchange = newExchange;
        retryAfterRedirect = redirectedVersion == newExchange.getVersion() && request.getSessionEpoch() <= 0;
        redirectedVersion = -1;
        maxWaitMs = request.getMaxWaitMs();
        readDeadlineMs = context.getLoop().getEventMs() + Math.clamp(maxWaitMs, MIN_READ_WAIT_MS, MAX_WAIT_MS);
        minBytes = request.getMinBytes();
        maxBytes = Math.clamp(request.getMaxBytes(), 1, context.settings().maxFetchBytes());
        Errors sessionError = session.applyRequest(request);
        if (sessionError != Errors.NONE) {
            refuseSession(sessionError);
        } else if (resolveLeaders()) {
            checkPositions();
        } else {
            context.refresher().refreshImage(_ -> {
                resolveLeaders();
                checkPositions();
            });
        }
    }

    @Override
    public void handleCommit(FetchCursor cursor, PartitionLeader leader) {
        session.markPending(cursor);
        longPoll.handleCommit(cursor, leader);
    }

    @Override
    public void handleInterruption(FetchCursor cursor) {
        session.markPending(cursor);
        wakeUpTask.run();
    }

    @Override
    public void handleLogStartChange(FetchCursor cursor) {
        session.markPending(cursor);
    }

    @Override
    public boolean isRetryAfterRedirect() {
        return retryAfterRedirect;
    }

    @Override
    public void handleRedirect(short version) {
        redirectedVersion = version;
    }

    @Override
    public int prefetchState() {
        return maxBytes + longPoll.prefetchState() + selector.prefetchState() + session.prefetchState();
    }

    @Override
    public void handleExpiredPosition(FetchCursor cursor, long recordCount) {
        Topic topic = cursor.getTopicKey().findTopic(context.getImage());
        if (topic != null && !topic.isInternal() && exchange != null) {
            String client = exchange.describeClient();
            context.refusals()
                    .recordRefusal(
                            RefusalLog.Kind.EXPIRED_POSITION,
                            () -> "recordCount=" + recordCount + " records of " + topic.name() + "-"
                                    + cursor.getPartitionIndex() + " were deleted before " + client + " read them");
        }
    }

    @Override
    public String getListenerName() {
        return connection.getListener().name();
    }

    @Override
    public void handleClose() {
        longPoll.cancelWait();
        reservation.releaseBytes();
        selector.releaseDiskReads();
        session.closeSession();
    }

    /** Returns false if the client may know later metadata than this broker. */
    private boolean resolveLeaders() {
        List<FetchCursor> cursors = session.getPendingCursors();
        boolean imageSufficient = true;
        for (int index = 0; index < cursors.size(); index++) {
            cursors.get(index).resolveLeader();
            imageSufficient &= !cursors.get(index).isClientAhead();
        }
        return imageSufficient;
    }

    private void checkPositions() {
        List<FetchCursor> cursors = session.getPendingCursors();
        positionChecks.resetParts();
        for (int index = 0; index < cursors.size(); index++) {
            cursors.get(index)
                    .checkPosition(positionChecks, connection.getConsumerState().getDivergedPositions());
        }
        positionChecks.completePart();
    }

    private void startWait() {
        if (connection.isClosed()) {
            return;
        }
        long nowMs = context.getLoop().getEventMs();
        if (responseMs >= 0) {
            minRoundTripMs = Math.min(minRoundTripMs, nowMs - responseMs);
            handler.getCongestionDetector().recordQueueingDelay(nowMs - responseMs - minRoundTripMs);
        }
        long waitLimitMs = connection.getConsumerState().getPositionLookupMs() > nowMs - LOOKUP_WINDOW_MS
                ? WAIT_AFTER_LOOKUP_MS
                : MAX_WAIT_MS;
        Objects.requireNonNull(exchange).setWakeUpTask(wakeUpTask);
        longPoll.startWait(
                session.getPendingCursors(),
                minBytes,
                nowMs,
                connection.isLongPollBlockingRequests() || session.isFarOverBudget()
                        ? 0
                        : Math.min(maxWaitMs, waitLimitMs));
    }

    private void enqueueResponse() {
        Objects.requireNonNull(exchange).deferResponse(responseBuilder);
    }

    private void buildResponse() {
        if (session.needsAuthorization()) {
            refuseSession(Errors.FETCH_SESSION_ID_NOT_FOUND);
            return;
        }
        List<FetchCursor> cursors = session.getPendingCursors();
        long grantedBytes = reservation.getGrantedBytes();
        long recordBytes = selector.selectRecords(
                cursors,
                connection.limitToFetchQuota(
                        grantedBytes > 0
                                ? (int) Math.min(grantedBytes, maxBytes)
                                : context.budget().limitFetchBytes(maxBytes)),
                // The reservation ends with this request, and the next would have to wait for another.
                grantedBytes > 0 ? RecordSelector.NO_DEADLINE : readDeadlineMs);
        if (recordBytes == RecordSelector.READING) {
            return;
        }
        if (grantedBytes == 0 && context.budget().mustReserveResponse(recordBytes)) {
            selector.discardSelection(cursors);
            if (!reservation.hasWaited() && !isResponseUrgent()) {
                reservation.startWait(recordBytes);
                return;
            }
            recordBytes = 0;
        }
        responseMs = context.getLoop().getMonotonicMs();
        longPoll.recordResponse(recordBytes);
        reservation.releaseBytes();
        handler.sendResponse(takeExchange(), session, recordBytes);
    }

    /** Returns whether the client has to learn of an error, or waits for the answer to another request. */
    private boolean isResponseUrgent() {
        return connection.isLongPollBlockingRequests()
                || session.getPendingCursors().stream().anyMatch(cursor -> cursor.findServingLeader() == null);
    }

    private void refuseSession(Errors error) {
        reservation.releaseBytes();
        selector.releaseDiskReads();
        session.closeSession();
        takeExchange().sendResponse(new FetchResponseData().setErrorCode(error.code()));
    }

    private Exchange takeExchange() {
        Exchange current = Objects.requireNonNull(exchange);
        exchange = null;
        return current;
    }
}
