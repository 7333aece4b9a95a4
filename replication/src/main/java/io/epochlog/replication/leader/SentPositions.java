package io.epochlog.replication.leader;

import io.epochlog.replication.common.PrefetchBatch;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The log positions that one session has sent and its follower has not acknowledged, in a ring of primitives in the order
 * of sending. The follower's credit bounds their number. Confined to the state thread.
 */
final class SentPositions {
    private static final int RESPONSE_NUMBER = 0;
    private static final int SENT_TIME = 1;
    private static final int EPOCH = 2;
    private static final int OFFSET = 3;
    private static final int FIELD_COUNT = 4;
    private static final int MIN_CAPACITY = 16;
    private static final int MAX_IDLE_CAPACITY = 4096;

    private @Nullable Subscription[] subscriptions = new Subscription[MIN_CAPACITY];
    /** The leaders of {@code subscriptions}, which a prefetch thus reaches with one cache miss less. */
    private @Nullable Leader[] leaders = new Leader[MIN_CAPACITY];

    private long[] fields = new long[MIN_CAPACITY * FIELD_COUNT];
    private int start;
    private int count;

    boolean isEmpty() {
        return count == 0;
    }

    long getOldestSentMs() {
        return fields[start * FIELD_COUNT + SENT_TIME];
    }

    void addPosition(long responseNumber, long sentMs, Subscription subscription, int epoch, long offset) {
        if (count == subscriptions.length) {
            resizeRing(2 * count);
        }
        int slot = getSlot(count++);
        subscriptions[slot] = subscription;
        leaders[slot] = subscription.getLeader();
        fields[slot * FIELD_COUNT + RESPONSE_NUMBER] = responseNumber;
        fields[slot * FIELD_COUNT + SENT_TIME] = sentMs;
        fields[slot * FIELD_COUNT + EPOCH] = epoch;
        fields[slot * FIELD_COUNT + OFFSET] = offset;
    }

    /** Returns whether the oldest position was sent in one of the first {@code responseCount} responses. */
    boolean hasPositionWithin(long responseCount) {
        return count > 0 && fields[start * FIELD_COUNT + RESPONSE_NUMBER] <= responseCount;
    }

    /** Prefetches the leaders of the oldest positions within {@code responseCount} responses, and returns how many. */
    int prefetchLeaders(long responseCount, PrefetchBatch batch) {
        int index = 0;
        while (index < count
                && !batch.isFull()
                && fields[getSlot(index) * FIELD_COUNT + RESPONSE_NUMBER] <= responseCount) {
            batch.addTarget(Objects.requireNonNull(leaders[getSlot(index++)]));
        }
        batch.loadTargets(Leader.COMMIT_PREFETCH_DEPTH);
        return index;
    }

    /** Removes the oldest position, and reports it to its subscription as durable. */
    void acknowledgeOldest(long nowMs) {
        Subscription subscription = Objects.requireNonNull(subscriptions[start]);
        int base = start * FIELD_COUNT;
        subscriptions[start] = null;
        leaders[start] = null;
        start = getSlot(1);
        count--;
        subscription.handleDurablePosition((int) fields[base + EPOCH], fields[base + OFFSET], nowMs);
        if (count == 0 && subscriptions.length > MAX_IDLE_CAPACITY) {
            resizeRing(MAX_IDLE_CAPACITY);
        }
    }

    private void resizeRing(int capacity) {
        @Nullable Subscription[] newSubscriptions = new Subscription[capacity];
        @Nullable Leader[] newLeaders = new Leader[capacity];
        long[] newFields = new long[capacity * FIELD_COUNT];
        for (int index = 0; index < count; index++) {
            newSubscriptions[index] = subscriptions[getSlot(index)];
            newLeaders[index] = leaders[getSlot(index)];
            System.arraycopy(fields, getSlot(index) * FIELD_COUNT, newFields, index * FIELD_COUNT, FIELD_COUNT);
        }
        subscriptions = newSubscriptions;
        leaders = newLeaders;
        fields = newFields;
        start = 0;
    }

    private int getSlot(int index) {
        return (start + index) & (subscriptions.length - 1);
    }
}
