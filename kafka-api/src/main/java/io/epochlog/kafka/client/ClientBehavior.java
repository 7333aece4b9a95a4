package io.epochlog.kafka.client;

/**
 * What a client is known to do. A client without a behavior gets the safe treatment: a harmless guard applies unless a behavior
 * makes it unnecessary, and whatever relies on the client requires one. {@link ClientProfile} assigns them.
 */
public enum ClientBehavior {
    /** Repeats every unanswered request after a disconnect, but only some after an error. */
    REPEATS_AFTER_DISCONNECT,
    /** Never returns to its bootstrap servers in some versions, so it needs a sufficient list of brokers. */
    ABANDONS_BOOTSTRAP_SERVERS,
    /** Retries every batch that fails with a retriable error. */
    RETRIES_EVERY_BATCH,
    /** Neither retries nor expires a batch whose retriable error arrives after Metadata has reported its topic as unknown. */
    HANGS_AFTER_TOPIC_DELETION,
    /** Sends no later batch of a partition while an earlier one waits for its retry. */
    RETRIES_IN_ORDER,
    /** Splits a batch of several records after MESSAGE_TOO_LARGE, and sends the parts. */
    SPLITS_OVERSIZED_BATCHES,
    /** Writes to topics that it names itself, and reports no failure while they do not exist. */
    NEEDS_TOPIC_CREATION,
    /** Reuses sequences, and keeps the timestamps of every retry. docs/internals/producers.md has the rules. */
    KEEPS_TIMESTAMPS,
    /** Like {@link #KEEPS_TIMESTAMPS}, by a client ID, which any application can choose. */
    PRESUMABLY_KEEPS_TIMESTAMPS,
    /** Like {@link #PRESUMABLY_KEEPS_TIMESTAMPS}, in the versions of Produce that KafkaJS never sends. */
    MAY_KEEP_TIMESTAMPS,
    /** Takes no leader epochs from records, and commits epoch 0 or the one that it has fetched, unless the application sets one. */
    COMMITS_EPOCH_ZERO_BY_DEFAULT,
    /** Can commit the unchanged offset of a partition without new records, and omit its epoch. */
    REPEATS_OFFSETS_WITHOUT_EPOCH,
    /** Repeats an OffsetFetch after every temporary error, and looks up the coordinator after NOT_COORDINATOR. */
    FOLLOWS_COORDINATOR,
    /** Reliably continues at the leader if the follower that it reads refuses, fails or becomes the leader. journal/follower-reads.md has the others. */
    RETURNS_TO_LEADER,
    /** Does not request Metadata for each leadership error of OffsetForLeaderEpoch. */
    COALESCES_METADATA_REQUESTS,
    /** Continues if Metadata omits a broker at which it validates a position or commits a transaction's offsets. */
    TOLERATES_OMITTED_BROKERS,
    /** Sends administrative changes over any of its connections, so that its own changes conflict, and repeats none. */
    SPREADS_CHANGES_OVER_CONNECTIONS,
    /** Reports no error in some administrative responses, or repeats a change only after a disconnect. */
    OVERLOOKS_REFUSED_CHANGES,
    /** Sends an administrative change only when the connection has no other request in flight. */
    NEVER_PIPELINES_CHANGES,
    /** Has one request in flight on each connection. Recognized only together with the version of its OffsetCommit. */
    MAY_POOL_CONNECTIONS,
    /** Repeats IncrementalAlterConfigs after NOT_CONTROLLER. */
    REPEATS_REFUSED_SETTINGS,
    /** Sends one administrative request at a time. After a disconnect it discards the response, and does not reconnect. */
    SENDS_CHANGES_SYNCHRONOUSLY,
    /**
     * Repeats some requests only after certain errors. Recognized only together with the version of the
     * request, since other clients send no name either.
     */
    MAY_FAIL_AFTER_DISCONNECT,
    /** Closes the connection of a request that has timed out, so a retry on the same connection follows a response. */
    DISCONNECTS_AFTER_TIMEOUT,
    /** Drops its request after a disconnect from a transaction's coordinator, and then waits indefinitely. It has one in flight, disconnects after a timeout, and never aborts instead of repeating one. */
    HANGS_AFTER_DISCONNECT,
    /** In version 1, repeats neither EndTxn nor AddOffsetsToTxn, and leaves its producer epoch after a failed EndTxn. */
    NEVER_REPEATS_END,
    /**
     * Can confuse two brokers, and then stall for good, if a FIN ends a Produce request while it waits for Metadata. A reset does not
     * cause that. Recognized only together with the version of its Produce request.
     */
    MAY_STALL_AFTER_FIN,
    /**
     * If a leadership leaves and returns while its thread for that broker is busy, it moves the partition to the interim leader, and
     * stays there until it learns another leader ID. It accepts another ID in the same leader epoch.
     */
    MAY_STAY_AT_FORMER_LEADER,
    /** Sends every open batch while {@code buffer.memory} is exhausted, and obeys {@code throttle_time_ms}. */
    SKIPS_LINGER_WITHOUT_BUFFERS,
    /** Can send a Produce request without batches while it waits for other responses, and takes nothing from its response. */
    SENDS_EMPTY_PRODUCE,
    /** Fetches without an epoch from the checkpoint of a local state, and discards that state only after OFFSET_OUT_OF_RANGE. */
    RESTORES_LOCAL_STATE,
    /** Reports a group once if several brokers list it. */
    MERGES_LISTINGS,
    /** Its applications do not take the broker that lists a group for its coordinator. Requires {@link #MERGES_LISTINGS}. */
    ACCEPTS_CLUSTER_LISTING,
    /** Sends ListGroups to all brokers at once, and requests Metadata on each new connection. */
    LISTS_CONCURRENTLY,
    /** Can take a ListGroups response with an error for an empty one. */
    IGNORES_LISTING_ERRORS,
    /** Does not overwrite the error of a ListGroups response of version 0 with the result of another broker's. */
    KEEPS_ERRORS_OF_LISTING_VERSION_0,
    /** Can open a connection with a version probe; see {@code VersionProbeFilter}. */
    PROBES_VERSIONS,
    /** Sends the requests of a version probe only as ordinary requests. Overrides {@link #PROBES_VERSIONS}. */
    NEVER_PROBES_VERSIONS
}
