package io.epochlog.metadata;

import io.epochlog.metadata.security.Acl;
import io.epochlog.metadata.security.QuotaEntity;
import io.epochlog.metadata.security.QuotaType;
import io.epochlog.metadata.security.ScramVerifier;
import io.epochlog.metadata.setting.ClusterSettings;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A change to the {@link MetadataImage}. */
public sealed interface MetadataRecord {
    @WireTag(1)
    record SetClusterId(UUID clusterId) implements MetadataRecord {}

    @WireTag(2)
    record PutBroker(BrokerState broker) implements MetadataRecord {}

    @WireTag(3)
    record RemoveBroker(int brokerId) implements MetadataRecord {}

    /**
     * Creates a topic without partitions, or changes it. Only the creation sets {@link Topic#firstEpoch}.
     *
     * @param undeleteState null keeps the topic's state
     */
    @WireTag(4)
    record PutTopic(
            UUID topicId,
            String name,
            TopicConfig config,
            @Since(3) int firstEpoch,
            @Since(4) @Nullable UndeleteState undeleteState)
            implements MetadataRecord {
        public PutTopic(UUID topicId, String name, TopicConfig config, int firstEpoch) {
            this(topicId, name, config, firstEpoch, null);
        }

        public PutTopic(UUID topicId, String name, TopicConfig config) {
            this(topicId, name, config, 0);
        }
    }

    /** Deletes a topic for good. The image keeps the ID until it is retired, as the explicit order to delete its data (R12). */
    @WireTag(5)
    record RemoveTopic(UUID topicId) implements MetadataRecord {}

    /** Replaces a partition's state, or adds the topic's next partition. */
    @WireTag(6)
    record PutPartition(PartitionId partitionId, PartitionState state) implements MetadataRecord {}

    /** Consecutive {@link PutPartition} records of one topic. {@link PackedPartitions} reads and writes {@code entries}. */
    @WireTag(680)
    @Since(4)
    record PutPartitions(UUID topicId, ByteBuffer entries) implements MetadataRecord {}

    /** Replaces a user's verifiers, which are keyed by SASL mechanism name. An empty map deletes the user. */
    @WireTag(20)
    record PutUser(String userName, Map<String, ScramVerifier> verifiers) implements MetadataRecord {}

    @WireTag(21)
    record PutAcl(Acl acl) implements MetadataRecord {}

    @WireTag(22)
    record RemoveAcl(Acl acl) implements MetadataRecord {}

    /** Sets the bytes per second that each broker may send to the replicas that reassignments add. */
    @WireTag(40)
    record SetReassignmentThrottle(long bytesPerSecond) implements MetadataRecord {}

    /** Raises the {@link io.epochlog.runtime.FeatureVersion}. */
    @WireTag(50)
    @Since(2)
    record SetFeatureVersion(int featureVersion) implements MetadataRecord {}

    /**
     * The first change by a newly active controller, after the image at {@code previousIndex}. See {@link MetadataHistory}.
     *
     * @param number one more than that of the preceding activation, or 0 below feature version 4
     */
    @WireTag(100)
    @Since(2)
    record BeginActivation(
            long activationId, long previousIndex, @Since(4) long number) implements MetadataRecord {
        public BeginActivation(long activationId, long previousIndex) {
            this(activationId, previousIndex, 0);
        }
    }

    /** See {@link GenerationHistory}. */
    @WireTag(103)
    @Since(4)
    record SetAcceptance(int brokerId, long activationNumber) implements MetadataRecord {}

    /** Written by a recovery. */
    @WireTag(104)
    @Since(4)
    record AddEarlierGeneration(GenerationHistory generation) implements MetadataRecord {}

    @WireTag(101)
    @Since(2)
    record SetBrokerQuorum(BrokerQuorum quorum) implements MetadataRecord {}

    @WireTag(102)
    @Since(2)
    record SetBarriers(long lastBarrier, long stableBarrier) implements MetadataRecord {}

    /**
     * No topic will be created with an ID of {@code series} below {@code endIndex} (see {@link TopicIds}). This is the explicit
     * order to delete the data of each such ID, once the image has no topic with it (R12).
     */
    @WireTag(210)
    @Since(2)
    record RetireTopicIds(long series, long endIndex) implements MetadataRecord {}

    /**
     * The deleted topics of {@code topicName} had records only below {@code endOffset}. The last was deleted in the first entry
     * at or after {@code deletionIndex}. The earlier deletions had a lower index than {@code earlierIndexBound}, which is 0 if unknown.
     */
    @WireTag(500)
    @Since(4)
    record PutDeletedName(
            String topicName,
            long endOffset,
            long deletionIndex,
            @Since(5) long earlierIndexBound) implements MetadataRecord {
        public PutDeletedName(String topicName, long endOffset, long deletionIndex) {
            this(topicName, endOffset, deletionIndex, 0);
        }
    }

    /** Removes {@code topicNames} from the {@link DeletedNames}, and makes every new topic start at {@code endOffset} or above. */
    @WireTag(501)
    @Since(4)
    record RetireTopicNames(List<String> topicNames, long endOffset) implements MetadataRecord {}

    /**
     * Sets the defaults of new and existing topics. A record for each topic would not fit in one log entry.
     *
     * @param timeMs the {@link UndeleteState#limitLoweredTimeMs} of the topics whose retention this lowers
     */
    @WireTag(440)
    @Since(4)
    record SetClusterSettings(ClusterSettings settings, long timeMs) implements MetadataRecord {
        public SetClusterSettings(ClusterSettings settings) {
            this(settings, 0);
        }
    }

    /** Replaces an entity's quotas: decimal values by {@link QuotaType#getKey}. An empty map deletes the entity. */
    @WireTag(460)
    @Since(4)
    record PutQuotas(QuotaEntity entity, Map<String, String> values) implements MetadataRecord {}

    /** See {@link ProducerIdOwners}. {@code firstProducerId} is the controller's counter at {@code timeMs}. */
    @WireTag(600)
    @Since(4)
    record StartProducerIdBinding(long firstProducerId, long timeMs) implements MetadataRecord {}

    /** Assigns a unique index, which producer IDs may carry once {@code barrier} is stable. */
    @WireTag(601)
    @Since(4)
    record PutPrincipalIndex(String principal, int index, long barrier) implements MetadataRecord {}

    /** Assigns a producer ID that carries no index to a principal. */
    @WireTag(602)
    @Since(4)
    record ClaimProducerId(long producerId, int principalIndex) implements MetadataRecord {}

    /** Sets {@link SecurityImage#findDecoySecret}. */
    @WireTag(620)
    @Since(4)
    record SetDecoySecret(UUID secret) implements MetadataRecord {}

    /**
     * R11: the retention time at which a recovery resumes, or 0 while the brokers' wall clocks decide the age of records.
     *
     * @param inUse whether leaders stamp by the retention time, which they do only once no recovery can undo its beginning
     */
    @WireTag(560)
    @Since(4)
    record SetRetentionCheckpoint(long timeMs, boolean inUse) implements MetadataRecord {}

    /** P4: the controller's counter when the upgrade was finalized. No leader before 0.4.0 has served a producer ID from there on. */
    @WireTag(603)
    @Since(4)
    record SetFirstFlaggedProducerId(long producerId) implements MetadataRecord {}

    /** Sets {@link RemoteImage#bucketName}. */
    @WireTag(700)
    @Since(4)
    record SetBucket(String bucketName) implements MetadataRecord {}

    /** S5. It leaves the partition's version unchanged. */
    @WireTag(701)
    @Since(4)
    record PutRemotePointer(PartitionId partitionId, RemotePointer pointer) implements MetadataRecord {}
}
