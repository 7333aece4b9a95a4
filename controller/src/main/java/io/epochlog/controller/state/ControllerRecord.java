package io.epochlog.controller.state;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.EarlyRelease;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** A change to the {@link ControllerState}. Brokers receive only the content of {@link ChangeImage}. */
public sealed interface ControllerRecord {
    /** Replay also adds a partition's new {@code lastStart} to its lineage, and drops a deleted topic's state. */
    @WireTag(1)
    record ChangeImage(MetadataRecord record) implements ControllerRecord {}

    @WireTag(2)
    record PutEvidence(int brokerId, BrokerEvidence evidence) implements ControllerRecord {}

    @WireTag(3)
    record PutWalPosition(
            int brokerId, WalPosition position, @Since(4) int shardIndex) implements ControllerRecord {}

    @WireTag(4)
    record SetNextProducerId(long producerId) implements ControllerRecord {}

    /** Sets the epoch at which new partitions begin (R12). */
    @WireTag(5)
    record SetFirstEpoch(int epoch) implements ControllerRecord {}

    /** The assignment before the reassignment in progress, or an empty list when it has ended. */
    @WireTag(6)
    record PutOriginalReplicas(PartitionId partitionId, List<Integer> replicas) implements ControllerRecord {}

    /** Replaces an {@link EpochLineage}. Used by snapshots. */
    @WireTag(7)
    record PutLineage(PartitionId partitionId, ByteBuffer entries) implements ControllerRecord {}

    /** R16: a broker refused this log, so no controller acts on it again. */
    @WireTag(100)
    @Since(2)
    record Halt(String reason) implements ControllerRecord {}

    /** Removes the epochs of an {@link EpochLineage} that are neither pinned nor among the newest {@code keptCount}. */
    @WireTag(210)
    @Since(2)
    record PruneLineage(PartitionId partitionId, int keptCount) implements ControllerRecord {}

    /**
     * Adds to the {@link RecentChanges}: the client connection set a resource to a value, in the first entry after the image at
     * {@code previousIndex}.
     */
    @WireTag(300)
    @Since(3)
    record AddChange(UUID resourceHash, UUID valueHash, long connectionId, int clientHash, long previousIndex)
            implements ControllerRecord {}

    /** Like {@link AddChange}, for changes whose resources are unknown. */
    @WireTag(301)
    @Since(3)
    record AddUnknownChanges(long connectionId, long previousIndex) implements ControllerRecord {}

    /** R16: the brokers that have not compared their metadata with this log since all controllers restarted. */
    @WireTag(302)
    @Since(3)
    record SetUnconfirmedBrokers(Set<Integer> brokerIds) implements ControllerRecord {}

    /**
     * A topic was deleted, or its records were undeleted, in the first entry after the image at {@code previousIndex}, and its partitions had the distinct
     * {@code isrs}. An empty list means that none of them can acknowledge writes any more.
     */
    @WireTag(303)
    @Since(3)
    record PutPendingDeletion(String topicName, UUID topicId, long previousIndex, List<List<BrokerIncarnation>> isrs)
            implements ControllerRecord {}

    /** R11: the retention time at which the next activation resumes. */
    @WireTag(560)
    @Since(4)
    record SetRetentionTime(long timeMs) implements ControllerRecord {}

    /** R17: the latest release of hidden data for lack of space, which {@code cluster health} reports. */
    @WireTag(740)
    @Since(4)
    record SetEarlyRelease(EarlyRelease release) implements ControllerRecord {}
}
