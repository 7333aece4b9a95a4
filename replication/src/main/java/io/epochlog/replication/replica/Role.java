package io.epochlog.replication.replica;

import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;

/** What a replica does during one leader epoch. A new epoch always gets a new role (R1). */
public interface Role {
    int getEpoch();

    /** Applies a change within the epoch. */
    default void handleMetadata(Topic topic, PartitionState state) {}

    /** Ends the role; {@code knownEpoch} is the partition's latest epoch. The role never changes the log again. */
    void close(int knownEpoch);
}
