package io.epochlog.replication.api;

/** Events of a {@link PartitionLeader}. A listener may add and remove listeners during a call. */
public interface LeaderListener {
    /** The high watermark advanced, or {@link PartitionLeader#isEpochCommitted} became true. */
    void handleCommit(PartitionLeader leader);

    /** The leadership ended, or {@link PartitionLeader#isServing} became false. */
    void handleInterruption(PartitionLeader leader);

    /** The log start advanced. */
    default void handleLogStartChange(PartitionLeader leader) {}
}
