package io.epochlog.bench.client.light;

/** A client's view of one partition's leader. Its epoch never decreases. Owned by the client's event loop. */
final class PartitionLeader {
    private int nodeId = -1;
    private int epoch = -1;

    int getNodeId() {
        return nodeId;
    }

    int getEpoch() {
        return epoch;
    }

    void update(int newNodeId, int newEpoch) {
        if (newEpoch >= epoch) {
            nodeId = newNodeId;
            epoch = newEpoch;
        }
    }

    /** Applies the new leader that an error response names (KIP-951). */
    void applyHint(int newNodeId, int newEpoch) {
        if (newNodeId >= 0 && newEpoch > epoch) {
            update(newNodeId, newEpoch);
        }
    }
}
