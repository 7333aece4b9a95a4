package io.epochlog.metadata.control;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.WireTag;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A broker's request to the active controller. Each is answered with {@code Success} unless stated otherwise. */
public sealed interface ControllerRequest {
    /** Answered once the broker's image holds everything that was committed before the request. */
    @WireTag(1)
    record RefreshMetadata() implements ControllerRequest {}

    /**
     * Answered with {@code TopicCreated}. The broker chooses {@code topicId} at random, which makes a resend idempotent.
     *
     * @param partitionCount -1 for the default, or with {@code assignments}; likewise {@code replicationFactor}
     * @param assignments the replicas of each partition, or empty for automatic placement
     */
    @WireTag(2)
    record CreateTopic(
            UUID topicId,
            String name,
            int partitionCount,
            int replicationFactor,
            List<List<Integer>> assignments,
            Map<String, String> settings,
            boolean validateOnly)
            implements ControllerRequest {}

    @WireTag(3)
    record DeleteTopic(UUID topicId) implements ControllerRequest {}

    /** Answered with {@code ProducerIdBlock}. */
    @WireTag(4)
    record AllocateProducerIds() implements ControllerRequest {}

    /** Answered with {@code Lineage}. */
    @WireTag(5)
    record GetLineage(PartitionId partitionId, int epoch) implements ControllerRequest {}

    /** R8: the incarnation, which must not be live, counts as having reported an empty disk. */
    @WireTag(6)
    record DeclareLost(BrokerIncarnation broker) implements ControllerRequest {}

    /** R9: elects {@code brokerId}, or with -1 the live replica with the highest position, on a leaderless partition. */
    @WireTag(7)
    record ForceElection(PartitionId partitionId, int brokerId) implements ControllerRequest {}

    @WireTag(8)
    record ElectPreferredLeader(PartitionId partitionId) implements ControllerRequest {}
}
