package io.epochlog.simulator.cluster;

/** The faults that a run can draw. Each run enables a random subset, so that rare combinations occur densely. */
public enum FaultKind {
    KILL,
    /** No exit is reported, as when a container is killed. */
    KILL_WITH_WATCHDOG,
    POWER_LOSS,
    /** All nodes, or all brokers, or all controllers at once. */
    MASS_POWER_LOSS,
    /** Like {@link #MASS_POWER_LOSS}, but the proof files survive. */
    MASS_KILL,
    /** A crash at one of the next file operations, also during the recovery that follows. */
    CRASH_AT_FILE_OPERATION,
    PAUSE,
    SLOW_DISK,
    /** A broker reports no spare CPU time, which delays its joining of ISRs and paces planned moves. */
    CPU_SATURATION,
    FAILED_FSYNC,
    FULL_DISK,
    ONE_WAY_PARTITION,
    ISOLATION,
    /** A TCP proxy between a running node and the controllers closes its connections, and refuses new ones. */
    STOPPED_PROXY,
    /** Resets connections or makes them silent, losing what is in flight. */
    MESSAGE_LOSS,
    MESSAGE_DELAY,
    /** Successive leaders are cut off from their followers and then die, leaving tails of several epochs. */
    LEADER_CHURN,
    /** H4, H15: two successive leaders die with tails that only some followers hold; a power loss may follow. */
    DIVERGING_TAILS,
    /** Flips bits in the messages of one node. */
    MESSAGE_CORRUPTION,
    CLOCK_JUMP,
    /** One broker's clock is wrong by up to a day, for a while. */
    TEMPORARY_CLOCK_JUMP,
    /** Sets or removes the topic's retention limits, often while a leader cannot learn of it. */
    RETENTION_CHANGE,
    /** Deletes a file or a directory under a running broker. */
    DELETED_FILE,
    /** EIO on a file that a node reads at its start. */
    UNREADABLE_FILE,
    /** Both copies of a broker's manifest, after which it restores the segments that match the leaders' logs. */
    LOST_MANIFEST,
    EMPTIED_DISK,
    ROLLED_BACK_DISK,
    /** Begins the run with {@code UndetectedRollbacks}. Later it reboots a host without a loss of unsynced writes. */
    UNDETECTED_ROLLBACKS,
    BIT_FLIP,
    /** R14: a flipped bit on every broker at once, each in another batch. */
    DAMAGE_ON_ALL_BROKERS,
    /** EIO that does not repeat, or EMFILE, on a broker's next reads. */
    TRANSIENT_READ_ERROR,
    REASSIGNMENT,
    /** SIGTERM: the broker hands over, and then its process ends. */
    GRACEFUL_STOP,
    DRAIN,
    THROTTLE_CHANGE,
    RECORD_DELETION,
    /** Adds partitions, or deletes and recreates a second topic. */
    TOPIC_CHANGE,
    /** Restores all controllers from a backup, or empties them, and recovers the metadata from the brokers. */
    CONTROLLER_RESTORE,
    /** Stops both members of an ISR and forces the election of the replica that is behind. This loses data. */
    FORCED_ELECTION
}
