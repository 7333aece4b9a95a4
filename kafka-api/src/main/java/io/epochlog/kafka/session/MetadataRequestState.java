package io.epochlog.kafka.session;

/** What one connection's Metadata requests need to know of its earlier ones. Confined to the state thread. */
public final class MetadataRequestState {
    private static final long NO_BACKLOG = Long.MAX_VALUE;

    private int listedBrokerCount = Integer.MAX_VALUE;
    private boolean consumer;
    private long backlogStartMs = NO_BACKLOG;

    /** Returns the number of brokers in the last response, or {@link Integer#MAX_VALUE} before the first. */
    public int getListedBrokerCount() {
        return listedBrokerCount;
    }

    public void setListedBrokerCount(int count) {
        listedBrokerCount = count;
    }

    /** Returns whether a request has named topics without allowing their creation, as a librdkafka consumer's does. */
    public boolean hasConsumerRequest() {
        return consumer;
    }

    public void recordConsumerRequest() {
        consumer = true;
    }

    /** Called for each response. Returns for how long every response has had a backlog of requests behind it. */
    public long updateBacklogMs(boolean backlogged, long nowMs) {
        backlogStartMs = backlogged ? Math.min(backlogStartMs, nowMs) : NO_BACKLOG;
        return backlogged ? nowMs - backlogStartMs : 0;
    }
}
