package io.epochlog.kafka.fetch;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.kafka.codec.FetchRequestReader;
import io.epochlog.kafka.codec.TopicKey;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.runtime.MemoryAccount;
import io.epochlog.runtime.Prefetchable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cursors of one connection on one shard. A full request reuses the
 * cursors that it names. An incremental request costs time only for the <em>pending</em> cursors: those that it names,
 * and those whose result may have changed. Confined to the state thread.
 */
final class CursorSet implements Prefetchable {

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

    private record CursorKey(TopicKey topicKey, int partitionIndex) {}

    CursorSet(BrokerContext context, FetchCursor.Listener listener) {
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

    /** Returns a live view, which for a full request has all cursors in request order. */
    List<FetchCursor> getPendingCursors() {
        return pendingCursors;
    }

    int getCursorCount() {
        return cursors.size();
    }

    /** Returns whether each partition of {@code request} has a cursor here, and rewinds it. */
    boolean containsAll(FetchRequestReader request) {
        boolean found = true;
        int startIndex = scanIndex;
        while (found && request.readNextTopic()) {
            while (found && request.readNextPartition()) {
                found = findCursor(request) != null;
            }
        }
        scanIndex = startIndex;
        request.rewindTopics();
        return found;
    }

    /** {@code ownerIndexes} has the shard of each partition of {@code request}, or is null if this one has all. */
    void applyRequest(FetchRequestReader request, int @Nullable [] ownerIndexes) {
        if (request.getSessionEpoch() <= 0) {
            replaceCursors(request, ownerIndexes);
            return;
        }
        boolean moved = updateCursors(request, ownerIndexes);
        if (removeForgottenCursors(request) || moved) {
            pendingCursors.removeIf(cursor -> !cursor.pending);
        }
    }

    void markPending(FetchCursor cursor) {
        if (!cursor.pending) {
            cursor.pending = true;
            pendingCursors.add(cursor);
        }
    }

    /** Returns whether the request must not wait, so that its cursors are freed. */
    boolean isFarOverBudget() {
        MemoryAccount account = context.budget().cursors();
        return sizeBytes > SMALL_SESSION_BYTES
                && account.getUsedBytes() > MAX_BUDGET_MULTIPLE * account.getLimitBytes();
    }

    /** Returns whether the cursors must not outlive the request. */
    boolean isTooLarge() {
        return sizeBytes > SMALL_SESSION_BYTES
                && (context.budget().cursors().getFreeBytes() < 0
                        || cursors.size() > context.settings().maxRequestEntries());
    }

    /** Called once the response has the results. */
    void completeRequest() {
        int keptCount = 0;
        for (int index = 0; index < pendingCursors.size(); index++) {
            FetchCursor cursor = pendingCursors.get(index);
            cursor.reportDue = false;
            cursor.pending = !cursor.isIdle();
            if (cursor.pending) {
                pendingCursors.set(keptCount++, cursor);
            }
        }
        while (pendingCursors.size() > keptCount) {
            pendingCursors.removeLast();
        }
    }

    void removeCursors() {
        cursors.forEach(FetchCursor::cancelSubscription);
        cursors = new ArrayList<>();
        pendingCursors = new ArrayList<>();
        cursorsByKey.clear();
        addSizeBytes(-sizeBytes);
    }

    private void replaceCursors(FetchRequestReader request, int @Nullable [] ownerIndexes) {
        while (!pendingCursors.isEmpty()) {
            pendingCursors.removeLast().pending = false;
        }
        updateCursors(request, ownerIndexes);
        for (int index = cursors.size() - 1; cursors.size() > pendingCursors.size(); index--) {
            if (!cursors.get(index).pending) {
                removeCursor(cursors.get(index));
            }
        }
    }

    /** Returns whether it has removed a cursor, because its partition has another owner now. */
    @CanIgnoreReturnValue
    private boolean updateCursors(FetchRequestReader request, int @Nullable [] ownerIndexes) {
        boolean removed = false;
        for (int entryIndex = 0; request.readNextTopic(); ) {
            for (; request.readNextPartition(); entryIndex++) {
                FetchCursor cursor = findCursor(request);
                if (ownerIndexes == null
                        || ownerIndexes[entryIndex] == context.shards().getOwnIndex()) {
                    cursor = cursor != null ? cursor : addCursor(request.getTopicKey(), request.getPartitionIndex());
                    cursor.updatePosition(request, entryIndex);
                    markPending(cursor);
                } else if (cursor != null) {
                    removeCursor(cursor);
                    removed = true;
                }
            }
        }
        return removed;
    }

    /** Returns whether there were any. */
    private boolean removeForgottenCursors(FetchRequestReader request) {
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
        return cursors.size() < previousCount;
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
