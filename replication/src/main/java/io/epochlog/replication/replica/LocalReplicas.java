package io.epochlog.replication.replica;

import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.api.PartitionFollower;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.RemoteStorage;
import io.epochlog.replication.retention.RetentionChannel;
import io.epochlog.replication.transaction.Participants;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard's replicas, as request handlers see them. Confined to the state thread. */
public interface LocalReplicas {
    /** Returns the partition's leadership if the metadata assigns it to this incarnation and shard, and null otherwise. */
    @Nullable
    PartitionLeader findLeader(PartitionId partitionId);

    /** F2: returns the partition's follower if it follows {@code epoch} and can ask its leader for leases, and null otherwise. */
    @Nullable
    PartitionFollower findFollower(PartitionId partitionId, int epoch);

    /** F1: returns the followers in {@code rack} that can serve {@code offset} of a partition that this shard leads. */
    List<BrokerState> listReadReplicas(PartitionId partitionId, String rack, long offset);

    /** Adds a listener that gets each new leadership when the metadata assigns it, before its epoch has started. */
    void addLeadershipListener(Consumer<PartitionLeader> listener);

    /** Returns whether this broker has registered and applied metadata through its registration (R2). */
    boolean isServing();

    /** Returns whether any shard of this broker leads a partition. */
    boolean hasLeadership();

    /**
     * R10: returns whether no controller has been heard for 2 s, and either no other broker has, or followers have ended
     * all leaderships. The Kafka layer polls this, and closes client connections while it holds.
     */
    boolean isIsolated();

    /** R10: returns whether clients should ask another broker, because nobody confirms any leadership of this one. */
    boolean shouldRedirectClients();

    /**
     * Runs {@code task} once the metadata names no leader whose connection to this broker has just closed, or after a
     * timeout. Usually there is none, and it runs inside the call.
     */
    void awaitElections(Runnable task);

    Participants getTransactionParticipants();

    RetentionChannel getRetentionChannel();

    /** Returns null on a broker that was assembled without tiered storage. */
    @Nullable
    RemoteStorage findRemoteStorage();
}
