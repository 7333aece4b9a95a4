package io.epochlog.groups.api;

/** What the sender's connection knows of one group request. Confined to the state thread. */
public interface GroupClient {
    /** Returns whether the client repeats an OffsetFetch at the coordinator after NOT_COORDINATOR. */
    boolean followsCoordinator();

    /** Returns whether a commit without a member can be a consumer's that repeats an offset without its epoch. It is a reset otherwise. */
    boolean repeatsOffsetsWithoutEpoch();

    /** Returns a value that is equal for all connections of the client, at every broker. */
    String getClientKey();

    /** Returns whether the client sends the requests of a listing to all brokers before it awaits a response. */
    boolean listsConcurrently();

    /** Returns whether the client reports a group once if several brokers list it. */
    boolean mergesListings();

    /** Like {@link #mergesListings}, but false if applications take the broker that lists a group for its coordinator. */
    boolean acceptsClusterListing();
}
