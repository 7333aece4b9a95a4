package io.epochlog.kafka.client;

/** What one connection's Metadata requests need to know of its earlier ones. Confined to the state thread. */
public final class MetadataRequestState {

    private int listedBrokerCount = Integer.MAX_VALUE;
    private boolean coordinatorClient;
    private boolean transactionalClient;

    /** Returns whether a group member or a transactional producer has used the connection. */
    public boolean isCoordinatorClient() {
        return coordinatorClient;
    }

    public void markCoordinatorClient() {
        coordinatorClient = true;
    }

    public boolean isTransactionalClient() {
        return transactionalClient;
    }

    public void markTransactionalClient() {
        coordinatorClient = true;
        transactionalClient = true;
    }

    /** Returns the number of brokers in the last response, or {@link Integer#MAX_VALUE} before the first. */
    public int getListedBrokerCount() {
        return listedBrokerCount;
    }

    public void setListedBrokerCount(int count) {
        listedBrokerCount = count;
    }
}
