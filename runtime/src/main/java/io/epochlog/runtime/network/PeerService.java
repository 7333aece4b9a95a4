package io.epochlog.runtime.network;

/** The protocols between nodes. A connection carries one. Ordinals are sent in the handshake: append only. */
public enum PeerService {
    /** Controller to controller. */
    RAFT,
    /** Broker to controller: registration, heartbeats and requests. */
    CONTROL,
    /** Broker to a source of metadata deltas. */
    METADATA,
    /** Follower to leader. */
    REPLICATION,
    /** The command {@code cluster recover}, in the name of a controller, to any node. */
    RECOVERY,
    /** Any replica to any other: copies of damaged ranges. */
    REPAIR,
    /** Broker to broker: the requests between transaction coordinators and partition leaders. */
    TRANSACTION,
    /** Broker to broker: the requests between group coordinators and the leaders that expire records. */
    RETENTION,
    /** Broker to broker: the groups of an offsets partition. */
    GROUP_LISTING,
    /** The command {@code cluster init}, in the name of any node, to a controller. */
    INITIALIZATION,
    /** Broker to broker: an OffsetFetch for the group's coordinator. */
    OFFSET_FETCH,
    /** Leader to follower: the verification of an upload. */
    TIERING
}
