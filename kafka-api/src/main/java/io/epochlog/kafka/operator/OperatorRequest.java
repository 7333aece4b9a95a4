package io.epochlog.kafka.operator;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.runtime.codec.WireTag;
import io.epochlog.runtime.network.Endpoint;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A request of the {@link OperatorProtocol}. Any of them can be answered with {@link OperatorResponse.Failure}. */
public sealed interface OperatorRequest {
    /** Answered with {@code Cluster}. */
    @WireTag(1)
    record DescribeCluster() implements OperatorRequest {}

    /** Answered with {@code TopicState}. Both name a hidden topic by its qualified name. */
    @WireTag(2)
    record DescribeTopic(String name) implements OperatorRequest {}

    /** Answered by {@link OperatorResponse.TopicStates}. A broker before release 0.5.0 closes the connection. */
    @WireTag(780)
    record DescribeTopics(List<String> names) implements OperatorRequest {}

    /** Answered with {@code Replicas}, for those of the partitions that the receiving broker holds. */
    @WireTag(3)
    record DescribeReplicas(List<PartitionId> partitionIds) implements OperatorRequest {}

    /**
     * Checksums whole committed batches of the receiving broker's replica, from the one that contains {@code startOffset}
     * to the one that reaches {@code endOffset} or {@code maxBytes}. Identical replicas give identical answers: {@code
     * Checksum}, or {@code RangeUnavailable}. A compacted range is answered with {@code RecordChecksum} or {@code Compacting}.
     */
    @WireTag(4)
    record ChecksumRange(PartitionId partitionId, long startOffset, long endOffset, int maxBytes)
            implements OperatorRequest {}

    /** Answered with {@code Controllers}, or with {@code Failure} if no controller is active within {@code timeoutMs}. */
    @WireTag(40)
    record DescribeControllers(int timeoutMs) implements OperatorRequest {}

    /** R8. Answered with {@code Success}. */
    @WireTag(5)
    record DeclareLost(BrokerIncarnation broker) implements OperatorRequest {}

    /** No process of the broker before {@code successor} still runs. Answered with {@code Success}. */
    @WireTag(540)
    record DeclareStopped(BrokerIncarnation successor) implements OperatorRequest {}

    /** R9; a {@code brokerId} of -1 selects the live replica with the highest position. Answered with {@code Success}. */
    @WireTag(6)
    record ForceElection(PartitionId partitionId, int brokerId) implements OperatorRequest {}

    /** S19: like {@link ForceElection}, but the elected log prevails over the uploaded records that it lacks. */
    @WireTag(702)
    record ForceElectionIgnoringUploads(PartitionId partitionId, int brokerId) implements OperatorRequest {}

    /** Answered with {@code TopicGaps}. {@code TopicState} omits the gaps, so that 0.1.0's command line can read it. */
    @WireTag(120)
    record DescribeGaps(String topicName) implements OperatorRequest {}

    /** Answered with {@code SlowBrokers}. {@code Cluster} omits the marks, so that 0.1.0's command line can read it. */
    @WireTag(170)
    record ListSlowBrokers() implements OperatorRequest {}

    /** Answered with the receiving broker's {@code QuarantineFiles}. */
    @WireTag(121)
    record ListQuarantineFiles() implements OperatorRequest {}

    /** Answered with {@code QuarantineBytes}. */
    @WireTag(122)
    record ReadQuarantineFile(String fileName, long position) implements OperatorRequest {}

    /** Answered with {@code Success}. Ending the draining also ends a decommissioning. */
    @WireTag(20)
    record SetDraining(int brokerId, boolean draining) implements OperatorRequest {}

    /** Answered with {@code Success} once the reassignments have started. */
    @WireTag(21)
    record Decommission(int brokerId) implements OperatorRequest {}

    /** Answered with {@code Success} once all the reassignments have started. See {@code ControllerRequest.ReassignShards}. */
    @WireTag(720)
    record ReassignShards(Map<PartitionId, Assignment> targetsByPartition) implements OperatorRequest {}

    /** Answered with {@code Success} once the cluster has the latest feature version. */
    @WireTag(50)
    record FinalizeUpgrade() implements OperatorRequest {}

    /** Answered with {@code Success} once the active controller has begun to add the controllers at {@code endpoints}. */
    @WireTag(160)
    record AddControllers(Map<Integer, Endpoint> endpoints) implements OperatorRequest {}

    /** Answered with {@code Success} once no replica is moving off the broker. */
    @WireTag(51)
    record CancelDecommission(int brokerId) implements OperatorRequest {}

    /** Answered with {@code WritablePartitions}, from the receiving broker's own state. */
    @WireTag(52)
    record ListWritablePartitions() implements OperatorRequest {}

    /** Answered with {@code ClusterVersion}. */
    @WireTag(300)
    record DescribeFeatureVersion() implements OperatorRequest {}

    /** Asks what a change of a topic's settings, or with null of the defaults, would delete. Answered with {@code Deletions}. */
    @WireTag(440)
    record PreviewSettings(@Nullable String topicName, Map<String, String> settings, List<String> resetKeys)
            implements OperatorRequest {}

    /** R11. Answered with {@code Success}. */
    @WireTag(441)
    record SetProtection(UUID topicId, String groupId, boolean enabled) implements OperatorRequest {}

    /** R11: raises a protected group's released offsets where it has committed that far. Answered with {@code ReleasedOffsets}. */
    @WireTag(442)
    record ReleaseOffsets(UUID topicId, String groupId, Map<Integer, Long> offsetsByPartition)
            implements OperatorRequest {}

    /** Asks for the receiver's {@link OperatorResponse.Usage}. */
    @WireTag(460)
    record DescribeUsage() implements OperatorRequest {}

    /** Asks for the receiver's {@link OperatorResponse.RefusedProducers}. */
    @WireTag(461)
    record ListRefusedProducers() implements OperatorRequest {}

    /** Asks for the receiver's {@link OperatorResponse.Release}. */
    @WireTag(462)
    record DescribeRelease() implements OperatorRequest {}

    /** R17. Answered with {@code HiddenTopics}. */
    @WireTag(740)
    record ListHiddenTopics() implements OperatorRequest {}

    /** Makes a hidden topic visible as {@code name}. Answered with {@code Success}. */
    @WireTag(741)
    record UndeleteTopic(UUID topicId, String name) implements OperatorRequest {}

    /** Deletes a visible or hidden topic for good. Answered with {@code Success}. */
    @WireTag(742)
    record PurgeTopic(UUID topicId) implements OperatorRequest {}

    /** Makes the hidden records below the visible {@code startOffsets} visible. Answered with {@code Success}. */
    @WireTag(743)
    record UndeleteRecords(Map<PartitionId, Long> startOffsets) implements OperatorRequest {}

    /** Deletes the hidden records below {@code startOffsets} for good. Answered with {@code Success}. */
    @WireTag(744)
    record PurgeRecords(Map<PartitionId, Long> startOffsets) implements OperatorRequest {}

    /** Answered with {@code DeletedOffsets}, by the group's coordinator only. */
    @WireTag(745)
    record ListDeletedOffsets(String groupId) implements OperatorRequest {}

    /** Answered with the receiver's {@code BucketProblems}. */
    @WireTag(700)
    record ListBucketProblems() implements OperatorRequest {}

    /** S18: no other copy of the cluster uses the bucket any more. Answered with {@code Success}, or with {@code ClaimPending}. */
    @WireTag(701)
    record ClaimBucket() implements OperatorRequest {}
}
