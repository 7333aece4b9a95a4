package io.epochlog.kafka.fetch;

import io.epochlog.kafka.client.ConsumerState;
import io.epochlog.kafka.codec.FetchRequestReader;
import io.epochlog.kafka.codec.FetchResult;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.Session;
import io.epochlog.metadata.SecurityImage;
import io.epochlog.metadata.Topic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The Fetch requests of one connection, one at a time, and its fetch session (KIP-227) if the client has opened one. Each shard
 * that owns some of the partitions has a {@link FetchPart}. Once one of them is ready, the request waits in the response queue,
 * and the records are selected when it leaves that queue. Confined to the connection's shard.
 */
final class FetchOperation implements ConsumerState.FetchState, FetchPart.Listener {
    private static final int NO_SESSION_ID = 0;
    private static final long MAX_WAIT_MS = 30_000;

    /** The default maximum wait. A request with a shorter one still waits this long for a disk read, since it expects records. */
    private static final long MIN_READ_WAIT_MS = 500;

    /**
     * A consumer that looked up a leader or a position is about to add a partition to its requests, as after a failover, and
     * cannot until its long poll returns.
     */
    private static final long WAIT_AFTER_LOOKUP_MS = 20;

    private final BrokerContext context;
    private final FetchHandler handler;
    private final Session connection;
    private final ResponseReservation reservation;
    private final Runnable wakeUpTask = this::endWait;
    private final Runnable responseBuilder = this::buildResponse;

    /** It takes part in every request, also without cursors. */
    private FetchPart localPart;

    private List<PartClient> remoteParts = List.of();

    private int sessionId;
    private int nextEpoch;
    private boolean usesTopicIds;
    private boolean incremental;

    /** The users and ACLs under which the session's partitions were authorized. */
    private @Nullable SecurityImage security;

    private @Nullable Exchange exchange;
    private long readDeadlineMs;
    private int minBytes;
    private int maxBytes;
    private long localReadableBytes;
    private boolean resultsRequested;

    /** Rotates the part that keeps its records if not all fit. */
    private int firstPartIndex;

    /** The version of the latest request if its response sent the client to another leader, or -1. */
    private short redirectedVersion = -1;

    private long responseMs = -1;
    private long minRoundTripMs = Long.MAX_VALUE;

    FetchOperation(BrokerContext context, FetchHandler handler, Session connection) {
        this.context = context;
        this.handler = handler;
        this.connection = connection;
        localPart = new FetchPart(handler, connection, this);
        reservation = new ResponseReservation(context, this::enqueueResponse);
    }

    void startRequest(Exchange newExchange, FetchRequestReader request) {
        exchange = newExchange;
        boolean followsRedirect = redirectedVersion == newExchange.getVersion() && request.getSessionEpoch() <= 0;
        redirectedVersion = -1;
        long nowMs = context.getLoop().getEventMs();
        readDeadlineMs = nowMs + Math.clamp(request.getMaxWaitMs(), MIN_READ_WAIT_MS, MAX_WAIT_MS);
        minBytes = request.getMinBytes();
        maxBytes = Math.clamp(request.getMaxBytes(), 1, context.settings().maxFetchBytes());
        localReadableBytes = 0;
        Errors sessionError = updateSession(request);
        if (sessionError != Errors.NONE) {
            refuseSession(sessionError);
            return;
        }
        if (responseMs >= 0) {
            minRoundTripMs = Math.min(minRoundTripMs, nowMs - responseMs);
            handler.getCongestionDetector().recordQueueingDelay(nowMs - responseMs - minRoundTripMs);
        }
        if (!context.shards().isSharded()
                || (remoteParts.isEmpty() && localPart.getCursors().containsAll(request))) {
            newExchange.setWakeUpTask(wakeUpTask);
            localPart.startRequest(request, null, computeWaitMs(request), followsRedirect);
        } else {
            ByteBuffer body = request.copyBody();
            context.refresher()
                    .runAfterRefreshIf(namesUnknownPartition(request), () -> routeRequest(body, followsRedirect));
        }
    }

    @Override
    public void handleReady() {
        if (!reservation.isWaiting()) {
            enqueueResponse();
        }
    }

    @Override
    public void handleInterruption() {
        reservation.endWait();
    }

    @Override
    public void handleReadableBytes(long sizeBytes) {
        localReadableBytes = sizeBytes;
        checkMinBytes();
    }

    void checkMinBytes() {
        if (!remoteParts.isEmpty()
                && localReadableBytes
                                + remoteParts.stream()
                                        .mapToLong(PartClient::getReadableBytes)
                                        .sum()
                        >= minBytes) {
            handleReady();
        }
    }

    /** Called when a remote part has passed its results. */
    void handleResults() {
        if (hasRemoteResults()) {
            enqueueResponse();
        }
    }

    @Override
    public int prefetchState() {
        return maxBytes + localPart.prefetchState();
    }

    @Override
    public void handleClose() {
        reservation.releaseBytes();
        localPart.closePart();
        remoteParts.forEach(PartClient::closePart);
        remoteParts = List.of();
        resultsRequested = false;
    }

    /** Returns the error that makes the client send a full request, if any. */
    private Errors updateSession(FetchRequestReader request) {
        int epoch = request.getSessionEpoch();
        incremental = epoch > 0;
        if (!incremental) {
            sessionId = epoch == 0 ? context.runtime().random().nextInt(1, Integer.MAX_VALUE) : NO_SESSION_ID;
            security = context.getImage().getSecurity();
            usesTopicIds = request.usesTopicIds();
        } else if (sessionId == NO_SESSION_ID || sessionId != request.getSessionId() || needsAuthorization()) {
            return Errors.FETCH_SESSION_ID_NOT_FOUND;
        } else if (epoch != nextEpoch) {
            return Errors.INVALID_FETCH_SESSION_EPOCH;
        } else if (usesTopicIds != request.usesTopicIds()) {
            // The response could not name the existing cursors' topics, and the client would ignore their records.
            return Errors.FETCH_SESSION_TOPIC_ID_ERROR;
        }
        nextEpoch = epoch == Integer.MAX_VALUE ? 1 : epoch + 1;
        return Errors.NONE;
    }

    /**
     * The {@code AccessGate} sees only the partitions that a request names, so a session ends when users or ACLs change.
     * The client then names all partitions again.
     */
    private boolean needsAuthorization() {
        return incremental && !context.getImage().getSecurity().equals(security);
    }

    private long computeWaitMs(FetchRequestReader request) {
        boolean followsLookup =
                connection.getConsumerState().recordFetch(context.getLoop().getEventMs());
        return connection.isLongPollBlockingRequests()
                ? 0
                : Math.min(request.getMaxWaitMs(), followsLookup ? WAIT_AFTER_LOOKUP_MS : MAX_WAIT_MS);
    }

    /** Returns whether the client may know an owner that this shard's image lacks. */
    private boolean namesUnknownPartition(FetchRequestReader request) {
        while (request.readNextTopic()) {
            Topic topic = request.getTopicKey().findTopic(context.getImage());
            while (request.readNextPartition()) {
                if (context.leaders()
                        .isClientAhead(topic, request.getPartitionIndex(), request.getCurrentLeaderEpoch())) {
                    return true;
                }
            }
        }
        return false;
    }

    private void routeRequest(ByteBuffer body, boolean followsRedirect) {
        if (connection.isClosed()) {
            return;
        }
        Exchange current = Objects.requireNonNull(exchange);
        FetchRequestReader request = handler.openRequest(body, current.getVersion());
        IntArrayList ownerIndexes = new IntArrayList();
        while (request.readNextTopic()) {
            Topic topic = request.getTopicKey().findTopic(context.getImage());
            while (request.readNextPartition()) {
                ownerIndexes.add(context.shards().findOwnerIndex(topic, request.getPartitionIndex()));
                addPart(ownerIndexes.topInt());
            }
        }
        RoutedFetch routed = new RoutedFetch(
                body, current.getVersion(), ownerIndexes.toIntArray(), computeWaitMs(request), followsRedirect);
        current.setWakeUpTask(wakeUpTask);
        remoteParts.forEach(part -> part.startRequest(routed));
        routed.startPart(localPart, handler);
    }

    private void addPart(int ownerIndex) {
        if (ownerIndex == context.shards().getOwnIndex()) {
            return;
        }
        for (int index = 0; index < remoteParts.size(); index++) {
            if (remoteParts.get(index).getOwnerIndex() == ownerIndex) {
                return;
            }
        }
        remoteParts = new ArrayList<>(remoteParts);
        remoteParts.add(new PartClient(this, connection, handler.getShardHandler(ownerIndex)));
    }

    private void endWait() {
        localPart.endWait();
        reservation.endWait();
    }

    private void enqueueResponse() {
        Objects.requireNonNull(exchange).deferResponse(responseBuilder);
    }

    private boolean hasRemoteResults() {
        return remoteParts.stream().allMatch(PartClient::hasResults);
    }

    private void buildResponse() {
        if (needsAuthorization()) {
            refuseSession(Errors.FETCH_SESSION_ID_NOT_FOUND);
            return;
        }
        long grantedBytes = reservation.getGrantedBytes();
        int limitBytes = connection.limitToFetchQuota(
                grantedBytes > 0
                        ? (int) Math.min(grantedBytes, maxBytes)
                        : context.budget().limitFetchBytes(maxBytes));
        // The reservation ends with this request, and the next would have to wait for another.
        long deadlineMs = grantedBytes > 0 ? RecordSelector.NO_DEADLINE : readDeadlineMs;
        int shareBytes = limitBytes;
        if (!remoteParts.isEmpty()) {
            shareBytes = Math.max(
                    1,
                    limitBytes
                            / (remoteParts.size()
                                    + Math.min(1, localPart.getCursors().getCursorCount())));
            if (!hasRemoteResults()) {
                requestResults(shareBytes, deadlineMs);
                return;
            }
        }
        long localBytes = localPart.selectRecords(shareBytes, deadlineMs);
        if (localBytes == RecordSelector.READING) {
            return;
        }
        long recordBytes = remoteParts.isEmpty() ? localBytes : limitParts(localBytes, limitBytes);
        if (grantedBytes == 0 && connection.getUnsentResponses().mustReserveResponse(recordBytes)) {
            localPart.discardSelection();
            if (!reservation.hasWaited() && !isResponseUrgent()) {
                remoteParts.forEach(PartClient::discardResults);
                resultsRequested = false;
                reservation.startWait(connection.getUnsentResponses().selectAccount(recordBytes), recordBytes);
                return;
            }
            remoteParts.forEach(PartClient::omitRecords);
            recordBytes = 0;
        }
        sendResponse(recordBytes);
    }

    private void requestResults(int shareBytes, long deadlineMs) {
        if (!resultsRequested) {
            resultsRequested = true;
            var selection = new PartServer.Selection(
                    shareBytes, deadlineMs, Objects.requireNonNull(exchange).getVersion(), incremental);
            remoteParts.forEach(part -> part.requestResults(selection));
        }
    }

    /** Each part can exceed its share by its first batch, but only one batch may exceed the response. Returns the bytes that remain. */
    private long limitParts(long localBytes, int limitBytes) {
        int partCount = remoteParts.size() + 1;
        int startIndex = firstPartIndex;
        long totalBytes = 0;
        boolean omitted = false;
        for (int count = 0; count < partCount; count++) {
            int index = (startIndex + count) % partCount;
            PartClient part = index < remoteParts.size() ? remoteParts.get(index) : null;
            long sizeBytes = part == null ? localBytes : part.getResults().recordBytes();
            if (totalBytes == 0 || sizeBytes == 0 || totalBytes + sizeBytes <= limitBytes) {
                totalBytes += sizeBytes;
                continue;
            }
            firstPartIndex = omitted ? firstPartIndex : index;
            omitted = true;
            if (part == null) {
                localPart.discardSelection();
            } else {
                part.omitRecords();
            }
        }
        return totalBytes;
    }

    /** Returns whether the client has to learn of an error, or waits for the answer to another request. */
    private boolean isResponseUrgent() {
        return connection.isLongPollBlockingRequests()
                || localPart.hasFinalResult()
                || remoteParts.stream().anyMatch(part -> part.getResults().hasFinalResult());
    }

    private void sendResponse(long recordBytes) {
        Exchange current = takeExchange();
        responseMs = context.getLoop().getMonotonicMs();
        reservation.endRequest(recordBytes);
        connection.getUnsentResponses().recordResponse(recordBytes);
        List<FetchResult> results = handler.beginResponse();
        localPart.completeResults(current.getVersion(), incremental, results);
        boolean redirected = localPart.isRedirected();
        boolean sessionEnded = localPart.mustEndSession();
        if (!remoteParts.isEmpty()) {
            for (PartClient part : remoteParts) {
                results.addAll(part.getResults().partitions());
                redirected |= part.getResults().redirected();
                sessionEnded |= part.getResults().endsSession();
            }
            // Some clients keep only the last entry of a topic.
            results.sort(incremental ? FetchResult.TOPIC_ORDER : Comparator.comparingInt(FetchResult::getRequestIndex));
            sessionEnded |= tryMoveToCursors();
            completeRemoteParts(recordBytes, sessionEnded);
        }
        localPart.completeRequest(recordBytes, sessionEnded);
        redirectedVersion = redirected ? current.getVersion() : -1;
        sessionId = sessionEnded ? NO_SESSION_ID : sessionId;
        handler.sendResponse(current, sessionId, incremental, recordBytes);
    }

    /** Returns whether the connection will move to a shard with the most cursors. Once placed, it stays while its own has any. */
    private boolean tryMoveToCursors() {
        int localCount = localPart.getCursors().getCursorCount();
        if (localCount > 0 && connection.getPlacement().isPlaced()) {
            return false;
        }
        int bestIndex = context.shards().getOwnIndex();
        int bestCount = localCount;
        int tieCount = 1;
        for (PartClient part : remoteParts) {
            int cursorCount = part.getResults().cursorCount();
            tieCount = cursorCount > bestCount ? 1 : tieCount + (cursorCount == bestCount ? 1 : 0);
            if (cursorCount >= bestCount && context.runtime().random().nextInt(tieCount) == 0) {
                bestIndex = part.getOwnerIndex();
                bestCount = cursorCount;
            }
        }
        return bestCount > 0 && connection.getPlacement().tryStartMove(bestIndex);
    }

    private void completeRemoteParts(long recordBytes, boolean sessionEnded) {
        handler.countRemoteResponse();
        resultsRequested = false;
        remoteParts.removeIf(part -> {
            boolean unused = part.getResults().cursorCount() == 0;
            if (unused) {
                part.closePart();
            } else {
                part.completeRequest(recordBytes, sessionEnded);
            }
            return unused;
        });
    }

    /** A part can still be checking positions, so none is used again. */
    private void refuseSession(Errors error) {
        handleClose();
        localPart = new FetchPart(handler, connection, this);
        sessionId = NO_SESSION_ID;
        takeExchange().sendResponse(new FetchResponseData().setErrorCode(error.code()));
    }

    private Exchange takeExchange() {
        Exchange current = Objects.requireNonNull(exchange);
        exchange = null;
        return current;
    }
}
