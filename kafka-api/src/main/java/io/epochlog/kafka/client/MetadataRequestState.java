package io.epochlog.kafka.client;

/** What one connection's Metadata requests need to know of its earlier ones. Confined to the state thread. */
public final class MetadataRequestState {

    private int listedBrokerCount = Integer.MAX_VALUE;
    private boolean transactional;

    /** Returns whether a transactional producer has used the connection. */
    public boolean isTransactional() {
        return transactional;
    }

    public void markTransactional() {
        transactional = true;
    }

    /** Returns the number of brokers in the last response, or {@link Integer#MAX_VALUE} before the first. */
    public int getListedBrokerCount() {
        return listedBrokerCount;
    }

    public void setListedBrokerCount(int count) {
        listedBrokerCount = count;
    }
}
