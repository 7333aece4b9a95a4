package io.epochlog.kafka.fetch;

import io.epochlog.kafka.codec.FetchRequestReader;
import io.epochlog.kafka.codec.TopicKey;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.metadata.SecurityImage;
import io.epochlog.runtime.MemoryAccount;
import io.epochlog.runtime.Prefetchable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The cursors of one connection, and its fetch session (KIP-227) if the client has opened one. A full request reuses the
 * cursors that it names. An incremental request costs time only for the <em>pending</em> cursors: those that it names,
 * and those whose result may have changed. Confined to the state thread.
 */
final class FetchSession implements Prefetchable {
    private static final int NO_SESSION_ID = 0;

    /** The heap that a cursor takes, with its index entry and its subscription. */
    private static final int CURSOR_BYTES = 256;

    /** A session of this size is kept even while larger ones exhaust the budget. */
    private static final int SMALL_SESSION_BYTES = 8 * CURSOR_BYTES;

    /** Clients repeat the order of their partitions, so a cursor is usually among the next few. */
    private static final int MAX_SCANNED_CURSORS = 8;

    /** Waiting requests keep their cursors, up to this multiple of the budget. */
    private static final int MAX_BUDGET_MULTIPLE = 4;

    private final BrokerContext context;
    private final FetchCursor.Listener listener;
    private List<FetchCursor> cursors = new ArrayList<>(4);
    private List<FetchCursor> pendingCursors = new ArrayList<>(4);
    private final Map<CursorKey, FetchCursor> cursorsByKey =
            new TreeMap<>(Comparator.comparingInt(CursorKey::partitionIndex).thenComparing(CursorKey::topicKey));
    private int scanIndex;
    private long sizeBytes;
    private int sessionId;
    private int nextEpoch;
    private boolean usesTopicIds;

    /** The users and ACLs under which the session's partitions were authorized. */
    private @Nullable SecurityImage security;

    private boolean incremental;

    private record CursorKey(TopicKey topicKey, int partitionIndex) {}

    FetchSession(BrokerContext context, FetchCursor.Listener listener) {
        this.context = context;
        this.listener = listener;
    }

    /** A small session's next request and response concern most of its cursors. */
    @Override
    public int prefetchState() {
        List<FetchCursor> likelyCursors = cursors.size() <= MAX_SCANNED_CURSORS ? cursors : pendingCursors;
        int sum = pendingCursors.isEmpty() ? 0 : pendingCursors.getFirst().sessionIndex;
        for (int index = Math.min(likelyCursors.size(), MAX_SCANNED_CURSORS) - 1; index >= 0; index--) {
            sum += likelyCursors.get(index).prefetchState();
        }
        return sum;
    }

    int getSessionId() {
        return sessionId;
    }

    /** Returns whether the response to the current request omits the partitions without news. */
    boolean isIncremental() {
        return incremental;
    }

    /** Returns a live view, which for a full request has all cursors in request order. */
    List<FetchCursor> getPendingCursors() {
        return pendingCursors;
    }

    /**
     * The {@code AccessGate} sees only the partitions that a request names, so a session ends when users or ACLs change.
     * The client then names all partitions again.
     */
    boolean needsAuthorization() {
        return incremental && !context.getImage().getSecurity().equals(security);
    }

    /** Updates the cursors, or returns the error that makes the client send a full request. */
    Errors applyRequest(FetchRequestReader request) {
        int epoch = request.getSessionEpoch();
        incremental = epoch > 0;
        if (!incremental) {
            sessionId = epoch == 0 ? context.runtime().random().nextInt(1, Integer.MAX_VALUE) : NO_SESSION_ID;
            security = context.getImage().getSecurity();
            usesTopicIds = request.usesTopicIds();
            replaceCursors(request);
        } else if (sessionId == NO_SESSION_ID || sessionId != request.getSessionId() || needsAuthorization()) {
            return Errors.FETCH_SESSION_ID_NOT_FOUND;
        } else if (epoch != nextEpoch) {
            return Errors.INVALID_FETCH_SESSION_EPOCH;
        } else if (usesTopicIds != request.usesTopicIds()) {
            // The response could not name the existing cursors' topics, and the client would ignore their records.
            return Errors.FETCH_SESSION_TOPIC_ID_ERROR;
        } else {
            updateCursors(request);
            removeForgottenCursors(request);
        }
        nextEpoch = epoch == Integer.MAX_VALUE ? 1 : epoch + 1;
        return Errors.NONE;
    }

    void markPending(FetchCursor cursor) {
        if (!cursor.pending) {
            cursor.pending = true;
            pendingCursors.add(cursor);
        }
    }

    /** Returns whether the request must not wait, so that {@link #completeRequest} frees its cursors. */
    boolean isFarOverBudget() {
        MemoryAccount account = context.budget().cursors();
        return sizeBytes > SMALL_SESSION_BYTES
                && account.getUsedBytes() > MAX_BUDGET_MULTIPLE * account.getLimitBytes();
    }

    /** Called once the results are complete. Ends the session if it is too large to outlive the request. */
    void completeRequest() {
        if (sizeBytes > SMALL_SESSION_BYTES
                && (context.budget().cursors().getFreeBytes() < 0
                        || cursors.size() > context.settings().maxRequestEntries())) {
            closeSession();
            return;
        }
        int keptCount = 0;
        for (int index = 0; index < pendingCursors.size(); index++) {
            FetchCursor cursor = pendingCursors.get(index);
            cursor.pending = !cursor.isIdle();
            if (cursor.pending) {
                pendingCursors.set(keptCount++, cursor);
            }
        }
        while (pendingCursors.size() > keptCount) {
            pendingCursors.removeLast();
        }
    }

    /** Removes all cursors. The next full request starts anew. */
    void closeSession() {
        sessionId = NO_SESSION_ID;
        cursors.forEach(FetchCursor::cancelSubscription);
        cursors = new ArrayList<>();
        pendingCursors = new ArrayList<>();
        cursorsByKey.clear();
        addSizeBytes(-sizeBytes);
    }

    private void replaceCursors(FetchRequestReader request) {
        while (!pendingCursors.isEmpty()) {
            pendingCursors.removeLast().pending = false;
        }
        updateCursors(request);
        for (int index = cursors.size() - 1; cursors.size() > pendingCursors.size(); index--) {
            if (!cursors.get(index).pending) {
                removeCursor(cursors.get(index));
            }
        }
    }

    private void updateCursors(FetchRequestReader request) {
        while (request.readNextTopic()) {
            while (request.readNextPartition()) {
                FetchCursor cursor = findCursor(request);
                if (cursor == null) {
                    cursor = addCursor(request.getTopicKey(), request.getPartitionIndex());
                }
                cursor.updatePosition(request);
                markPending(cursor);
            }
        }
    }

    private void removeForgottenCursors(FetchRequestReader request) {
        int previousCount = cursors.size();
        request.beginForgottenTopics();
        while (request.readNextTopic()) {
            while (request.readNextPartition()) {
                FetchCursor cursor = findCursor(request);
                if (cursor != null) {
                    removeCursor(cursor);
                }
            }
        }
        if (cursors.size() < previousCount) {
            pendingCursors.removeIf(cursor -> !cursor.pending);
        }
    }

    private @Nullable FetchCursor findCursor(FetchRequestReader request) {
        for (int count = Math.min(cursors.size(), MAX_SCANNED_CURSORS); count > 0; count--) {
            scanIndex = scanIndex + 1 < cursors.size() ? scanIndex + 1 : 0;
            FetchCursor cursor = cursors.get(scanIndex);
            if (cursor.getPartitionIndex() == request.getPartitionIndex()
                    && request.matchesTopic(cursor.getTopicKey())) {
                return cursor;
            }
        }
        FetchCursor cursor = cursorsByKey.get(new CursorKey(request.getTopicKey(), request.getPartitionIndex()));
        scanIndex = cursor == null ? scanIndex : cursor.sessionIndex;
        return cursor;
    }

    private FetchCursor addCursor(TopicKey topicKey, int partitionIndex) {
        FetchCursor cursor = new FetchCursor(context, listener, topicKey, partitionIndex);
        cursor.sessionIndex = cursors.size();
        cursors.add(cursor);
        cursorsByKey.put(new CursorKey(topicKey, partitionIndex), cursor);
        addSizeBytes(computeSizeBytes(cursor));
        return cursor;
    }

    /** The caller removes {@code cursor} from the pending ones. */
    private void removeCursor(FetchCursor cursor) {
        cursor.cancelSubscription();
        cursor.pending = false;
        cursors.getLast().sessionIndex = cursor.sessionIndex;
        cursors.set(cursor.sessionIndex, cursors.getLast());
        cursors.removeLast();
        cursorsByKey.remove(new CursorKey(cursor.getTopicKey(), cursor.getPartitionIndex()));
        addSizeBytes(-computeSizeBytes(cursor));
    }

    private static long computeSizeBytes(FetchCursor cursor) {
        return (long) CURSOR_BYTES + cursor.getTopicKey().name().length();
    }

    private void addSizeBytes(long deltaBytes) {
        sizeBytes += deltaBytes;
        context.budget().cursors().addBytes(deltaBytes);
    }
}
