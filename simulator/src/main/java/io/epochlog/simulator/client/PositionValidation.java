package io.epochlog.simulator.client;

/** How a consumer learns that its position has diverged from the log. */
public enum PositionValidation {
    /** By {@code lastFetchedEpoch} in every Fetch. */
    IN_FETCH,
    /** By OffsetForLeaderEpoch in each leader epoch, as the Java client does. */
    IN_EACH_EPOCH,
    /** By OffsetForLeaderEpoch, but not in the leader epoch in which it resumes from a stored position, as librdkafka does. */
    AFTER_EPOCH_INCREASE,
    /** Never: it sends no epoch. */
    NEVER
}
