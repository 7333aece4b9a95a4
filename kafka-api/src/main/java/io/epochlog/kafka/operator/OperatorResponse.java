package io.epochlog.kafka.operator;

import io.epochlog.groups.api.DeletedOffset;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.EarlyRelease;
import io.epochlog.metadata.control.HiddenTopic;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import io.epochlog.storage.api.QuarantineDirectory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The answer to an {@link OperatorRequest}. */
public sealed interface OperatorResponse {
    @WireTag(1)
    record Success() implements OperatorResponse {}

    /** Another response, encoded in {@code version}. {@link OperatorProtocol#decodeResponse} unwraps it. */
    @WireTag(301)
    record Versioned(int version, ByteBuffer body) implements OperatorResponse {}

    /** {@code message} names the cause, for the user. */
    @WireTag(2)
    record Failure(String message) implements OperatorResponse {}

    /** {@code imageCurrent} is false if no controller confirmed the broker's metadata. {@code hiddenTopicNames} are qualified names. */
    @WireTag(3)
    record Cluster(
            boolean imageCurrent,
            List<BrokerState> brokers,
            List<String> topicNames,
            @Since(4) List<String> hiddenTopicNames)
            implements OperatorResponse {}

    @WireTag(4)
    record TopicState(Topic topic) implements OperatorResponse {}

    /** The first of the requested topics, in their order. They end before an absent one, or once the response is large. */
    @WireTag(780)
    record TopicStates(List<Topic> topics) implements OperatorResponse {}

    /** Omits the partitions that have no gap. */
    @WireTag(120)
    record TopicGaps(Map<Integer, OffsetGaps> gapsByPartition) implements OperatorResponse {}

    @WireTag(170)
    record SlowBrokers(List<Integer> brokerIds) implements OperatorResponse {}

    @WireTag(121)
    record QuarantineFiles(List<String> fileNames) implements OperatorResponse {}

    @WireTag(122)
    record QuarantineBytes(QuarantineDirectory.FileRange range) implements OperatorResponse {}

    @WireTag(5)
    record Replicas(List<ReplicaState> replicas) implements OperatorResponse {}

    /** The answer to any request while the broker cannot serve because no controller is active. The connection then closes. */
    @WireTag(160)
    record Unavailable(String reason) implements OperatorResponse {}

    /** {@code failedIds} are those of {@code controllerIds} that the active controller does not count in its quorum. */
    @WireTag(40)
    record Controllers(
            int activeId,
            List<Integer> controllerIds,
            List<Integer> failedIds,
            List<Integer> diskFullBrokerIds,
            @Since(4) boolean balancingLoad,
            @Since(4) List<Integer> declaredLostBrokerIds,
            @Since(4) List<Integer> movedBrokerIds,
            @Since(4) Map<Integer, List<Integer>> fullShardIndexesByBroker,
            @Since(4) @Nullable EarlyRelease lastEarlyRelease)
            implements OperatorResponse {}

    /** The checksum of the batches up to {@code endOffset}, headers included. */
    @WireTag(6)
    record Checksum(long endOffset, long sizeBytes, long checksum) implements OperatorResponse {}

    /**
     * T22: the checksum of the records up to {@code endOffset}, for a range that starts below the replica's compaction {@code point} and
     * ends at most there. It is comparable only with one for the same {@code point} and {@code horizon}.
     */
    @WireTag(403)
    @Since(4)
    record RecordChecksum(long point, long horizon, long endOffset, long recordCount, long sizeBytes, long checksum)
            implements OperatorResponse {}

    /** The range starts below {@code point}, up to which the replica has yet to complete a compaction pass. */
    @WireTag(404)
    @Since(4)
    record Compacting(long point) implements OperatorResponse {}

    /** The range is not, or no longer, readable between the replica's log start and its high watermark. */
    @WireTag(7)
    record RangeUnavailable(long logStartOffset, long highWatermark) implements OperatorResponse {}

    /** The partitions that the broker leads, and in which it can commit a record without a controller. */
    @WireTag(50)
    record WritablePartitions(List<PartitionId> partitionIds) implements OperatorResponse {}

    /** The feature version in the broker's image. */
    @WireTag(300)
    record ClusterVersion(int featureVersion) implements OperatorResponse {}

    /**
     * What a change of settings would delete, by qualified topic name.
     *
     * @param recordCounts how many records of the partitions that the broker leads would expire, or become subject to compaction
     * @param partitionCounts those of all topics whose limit is lowered, or that become compacted
     * @param countedIndexes the partitions that {@code recordCounts} covers
     */
    @WireTag(440)
    record Deletions(
            Map<String, Long> recordCounts,
            @Since(5) Map<String, Integer> partitionCounts,
            @Since(5) Map<String, List<Integer>> countedIndexes)
            implements OperatorResponse {
        public static Deletions mergeParts(List<Deletions> parts) {
            Deletions sum = new Deletions(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());
            for (Deletions part : parts) {
                part.recordCounts.forEach((name, count) -> sum.recordCounts.merge(name, count, Long::sum));
                part.partitionCounts.forEach((name, count) -> sum.partitionCounts.merge(name, count, Math::max));
                part.countedIndexes.forEach((name, indexes) -> sum.countedIndexes
                        .computeIfAbsent(name, _ -> new ArrayList<>())
                        .addAll(indexes));
            }
            return sum;
        }
    }

    @WireTag(442)
    record ReleasedOffsets(Map<PartitionId, Long> offsets) implements OperatorResponse {}

    @WireTag(462)
    record Release(String version) implements OperatorResponse {}

    @WireTag(461)
    record RefusedProducers(List<RefusedProducer> producers) implements OperatorResponse {}

    /** A broker's load since the previous report, with amounts per second. {@code produceP99Ms} is -1 without Produce requests. */
    @WireTag(460)
    record Usage(long usableDiskBytes, long produceP99Ms, List<ClientUsage> busiestClients)
            implements OperatorResponse {}

    /** The oldest deletion is first. */
    @WireTag(740)
    record HiddenTopics(List<HiddenTopic> topics) implements OperatorResponse {}

    @WireTag(745)
    record DeletedOffsets(List<DeletedOffset> offsets) implements OperatorResponse {}

    @WireTag(700)
    record BucketProblems(List<String> problems) implements OperatorResponse {}

    /** The same broker accepts the request after {@code remainingMs}, unless another copy renews its claim meanwhile. */
    @WireTag(701)
    record ClaimPending(long remainingMs) implements OperatorResponse {}
}
