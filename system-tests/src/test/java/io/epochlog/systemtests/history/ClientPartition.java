package io.epochlog.systemtests.history;

/** A map key: one partition as seen by one client or by one group. */
record ClientPartition(String name, int partition) {
    static ClientPartition fromClient(Event event) {
        return new ClientPartition(event.client(), event.partition());
    }

    static ClientPartition fromGroup(Event event) {
        return new ClientPartition(event.getGroup(), event.partition());
    }
}
