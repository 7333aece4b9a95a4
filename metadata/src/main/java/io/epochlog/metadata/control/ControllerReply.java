package io.epochlog.metadata.control;

import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import io.epochlog.runtime.network.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link ControllerRequest}. Any request can be answered with {@link Failure}. */
public sealed interface ControllerReply {
    @WireTag(1)
    record Success() implements ControllerReply {}

    /** {@code message} names the cause, for the user. */
    @WireTag(2)
    record Failure(ControllerError error, String message) implements ControllerReply {
        /** See {@link RequestOrigin#deadlineMs}. */
        public static Failure reportExpiry() {
            return new Failure(
                    ControllerError.TIMED_OUT, "the request's deadline passed before a controller confirmed it");
        }
    }

    @WireTag(3)
    record TopicCreated(UUID topicId, int partitionCount, int replicationFactor) implements ControllerReply {}

    @WireTag(4)
    record ProducerIdBlock(long firstProducerId, int count) implements ControllerReply {}

    /** The requested epoch, its parent and so on, for a bounded number of steps. Empty if the epoch never started. */
    @WireTag(5)
    record Lineage(List<LineageEntry> entries) implements ControllerReply {}

    /**
     * The requested epoch is too old to be known. Every election that was forced after it has an offset gap.
     *
     * @param pinnedEpoch -1, or a known epoch that started after every forced election that has no offset gap
     */
    @WireTag(210)
    @Since(2)
    record PrunedLineage(int pinnedEpoch) implements ControllerReply {}

    /** {@code recoveries} lists the leaderless partitions, up to 1,000 of {@code recoveryCount}. {@code diskFullBrokerIds} have a full shard. */
    @WireTag(6)
    record ControllerStatus(
            int activeControllerId,
            Map<Integer, Endpoint> controllers,
            List<Integer> failedControllerIds,
            List<Integer> diskFullBrokerIds,
            long metadataIndex,
            int recoveryCount,
            List<RecoveryStatus> recoveries,
            @Since(4) boolean balancingLoad,
            @Since(4) List<Integer> declaredLostBrokerIds,
            @Since(4) List<Integer> movedBrokerIds,
            @Since(4) Map<Integer, List<Integer>> fullShardIndexesByBroker,
            @Since(4) @Nullable EarlyRelease lastEarlyRelease)
            implements ControllerReply {}

    /**
     * A pending recovery election (R8).
     *
     * @param positions the reports so far, by broker ID
     * @param credibleBrokerIds the replicas whose report is, or would be, credible
     * @param missingBrokerIds the replicas that have neither reported nor been declared lost
     * @param provenBrokerIds the credible replicas that are proven to hold every committed record
     */
    record RecoveryStatus(
            PartitionId partitionId,
            Map<Integer, LogPosition> positions,
            List<Integer> credibleBrokerIds,
            List<Integer> missingBrokerIds,
            @Since(4) List<Integer> provenBrokerIds) {}

    /** The replicas that each partition had before its reassignment in progress. */
    @WireTag(40)
    record OriginalAssignments(Map<PartitionId, List<Integer>> replicasByPartition) implements ControllerReply {}

    /** The oldest deletion is first. */
    @WireTag(741)
    @Since(4)
    record HiddenTopics(List<HiddenTopic> topics) implements ControllerReply {}
}
