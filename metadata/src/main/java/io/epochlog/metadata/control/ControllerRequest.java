package io.epochlog.metadata.control;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LineageEntry;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.security.Acl;
import io.epochlog.metadata.security.QuotaEntity;
import io.epochlog.metadata.security.ScramVerifier;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import io.epochlog.runtime.network.Endpoint;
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

    /** R17: hides the topic, or with {@code purge} deletes it for good, also if it is hidden. */
    @WireTag(3)
    record DeleteTopic(UUID topicId, @Since(4) boolean purge) implements ControllerRequest {
        public DeleteTopic(UUID topicId) {
            this(topicId, false);
        }
    }

    /** R17: makes a hidden topic visible as {@code name}. If that is a new name, clients get {@code aliasId} as its ID. */
    @WireTag(740)
    @Since(4)
    record UndeleteTopic(UUID topicId, String name, UUID aliasId) implements ControllerRequest {}

    /** Answered with {@code HiddenTopics}. */
    @WireTag(741)
    @Since(4)
    record ListHiddenTopics() implements ControllerRequest {}

    /** R17: makes the hidden records of partitions visible. {@code startOffsets} are their visible log starts. */
    @WireTag(742)
    @Since(4)
    record UndeleteRecords(Map<PartitionId, Long> startOffsets) implements ControllerRequest {}

    /** R17: deletes the hidden records below {@code startOffsets} for good. */
    @WireTag(743)
    @Since(4)
    record PurgeRecords(Map<PartitionId, Long> startOffsets) implements ControllerRequest {}

    /** Adds the ACLs if {@code present}, and removes them otherwise. */
    @WireTag(30)
    record AlterAcls(List<Acl> acls, boolean present) implements ControllerRequest {
        /** The removal of a denial grants access. */
        public boolean onlyRemovesPermissions() {
            return !present && acls.stream().allMatch(Acl::allowed);
        }
    }

    /** Removes and then sets a user's verifiers, by SASL mechanism name. Other mechanisms keep theirs. A password change names the replaced ones as removed. */
    @WireTag(31)
    record AlterUser(String userName, Map<String, ScramVerifier> verifiers, List<String> removedMechanisms)
            implements ControllerRequest {}

    /** Answered with {@code ProducerIdBlock}. */
    @WireTag(4)
    record AllocateProducerIds() implements ControllerRequest {}

    /** Answered with {@code Lineage} or {@code PrunedLineage}. */
    @WireTag(5)
    record GetLineage(PartitionId partitionId, int epoch) implements ControllerRequest {
        /**
         * As {@code epoch}, requests the oldest ancestors of the last started epoch, which pruning retains for an absent replica.
         * Releases up to 0.3.0 answer with no entries.
         */
        public static final int RETAINED_ANCESTORS = -2;

        /**
         * As {@code epoch}, requests a {@code ControllerStatus} whose {@code recoveries} describe only this partition, also if it has a
         * leader. Releases up to 0.3.2 answer with a {@code Lineage} without entries, whereas they cannot decode a new request type.
         */
        public static final int CREDIBLE_MEMBERS = -3;
    }

    /** R8: the incarnation, which must not be live, counts as having reported an empty disk. */
    @WireTag(6)
    record DeclareLost(BrokerIncarnation broker) implements ControllerRequest {}

    /** The operator states that no process of the broker before {@code successor} still runs. */
    @WireTag(540)
    @Since(4)
    record DeclareStopped(BrokerIncarnation successor) implements ControllerRequest {}

    /**
     * R9: elects {@code brokerId}, or with -1 the live replica with the highest position, on a leaderless partition. S19: a leader that waits for
     * the bucket can be named too.
     *
     * @param ignoresUploads whether the elected log prevails over the uploaded records that it lacks
     */
    @WireTag(7)
    record ForceElection(
            PartitionId partitionId, int brokerId, @Since(5) boolean ignoresUploads) implements ControllerRequest {
        /** Like -1, but refused if a live replica is in sync. A controller before 0.5.0 always refuses it. */
        public static final int HIGHEST_WITHOUT_IN_SYNC_REPLICA = -2;

        public ForceElection(PartitionId partitionId, int brokerId) {
            this(partitionId, brokerId, false);
        }
    }

    @WireTag(8)
    record ElectPreferredLeader(PartitionId partitionId) implements ControllerRequest {}

    /**
     * Increases a topic's partition count to {@code newCount}.
     *
     * @param currentCount the count in the sender's image, which makes a resend idempotent
     * @param assignments the replicas of each added partition, or empty for automatic placement
     */
    @WireTag(9)
    record AddPartitions(
            UUID topicId, int currentCount, int newCount, List<List<Integer>> assignments, boolean validateOnly)
            implements ControllerRequest {}

    /** Resets {@code resetKeys} to their defaults, then applies {@code settings}. Other keys keep their values. */
    @WireTag(10)
    record AlterTopicSettings(UUID topicId, Map<String, String> settings, List<String> resetKeys, boolean validateOnly)
            implements ControllerRequest {}

    /** Starts a reassignment (R12), replacing one in progress. The reply does not wait for its completion. */
    @WireTag(11)
    record Reassign(PartitionId partitionId, List<Integer> targetReplicas) implements ControllerRequest {}

    /** Like a {@link Reassign} for each partition, with the shard of each replica. Either all start or none. */
    @WireTag(720)
    @Since(4)
    record ReassignShards(Map<PartitionId, Assignment> targetsByPartition) implements ControllerRequest {
        public static final int MAX_PARTITION_COUNT = 500;
    }

    /** Starts a reassignment back to the replicas that the partition had before the one in progress. */
    @WireTag(12)
    record CancelReassignment(PartitionId partitionId) implements ControllerRequest {}

    /** Sets {@code BrokerState.draining} until the broker's next start, and moves its leaderships. */
    @WireTag(13)
    record SetDraining(int brokerId, boolean draining) implements ControllerRequest {}

    /**
     * Reassigns all of a broker's replicas to other brokers. Once it has none and is not live, its registration is
     * removed.
     */
    @WireTag(14)
    record Decommission(int brokerId) implements ControllerRequest {}

    /** Answered with {@code ControllerStatus}. */
    @WireTag(15)
    record DescribeControllers() implements ControllerRequest {}

    /** The incarnation is about to stop, and counts as failed from now on, although it still sends heartbeats. */
    @WireTag(40)
    record StopBroker(BrokerIncarnation broker) implements ControllerRequest {}

    /** Sets {@code MetadataImage.getReassignmentThrottle}. */
    @WireTag(41)
    record SetReassignmentThrottle(long bytesPerSecond) implements ControllerRequest {}

    /** Answered with {@code OriginalAssignments}. */
    @WireTag(42)
    record ListReassignments() implements ControllerRequest {}

    /**
     * Raises the visible log start to {@code offset}, which the leader of {@code epoch} has committed.
     *
     * @param toHighWatermark whether the leader chose {@code offset} when the client's request arrived
     */
    @WireTag(43)
    record DeleteRecords(
            PartitionId partitionId,
            int epoch,
            long offset,
            @Since(3) boolean toHighWatermark,
            @Since(4) List<String> releasingGroupIds)
            implements ControllerRequest {
        /** For an explicit offset in a topic that no group protects. */
        public DeleteRecords(PartitionId partitionId, int epoch, long offset) {
            this(partitionId, epoch, offset, false, List.of());
        }
    }

    /** Raises the feature version to the controller's latest, if every node supports it. */
    @WireTag(50)
    @Since(2)
    record FinalizeUpgrade() implements ControllerRequest {}

    /** Begins to grow the quorum by the two controllers at {@code endpoints}. {@link DescribeControllers} shows the result. */
    @WireTag(160)
    @Since(2)
    record AddControllers(Map<Integer, Endpoint> endpoints) implements ControllerRequest {}

    /** Ends a {@link Decommission}. The broker keeps every replica that has not left it yet. */
    @WireTag(51)
    @Since(2)
    record CancelDecommission(int brokerId) implements ControllerRequest {}

    /** R16: adds the epochs that the sender's logs hold to the lineages, which a recovered image lacks. */
    @WireTag(100)
    @Since(2)
    record RestoreLineages(Map<PartitionId, List<LineageEntry>> entriesByPartition) implements ControllerRequest {}

    /** Changes the cluster-wide defaults, also for the existing topics that do not override them. */
    @WireTag(440)
    @Since(4)
    record AlterClusterSettings(Map<String, String> settings, List<String> resetKeys, boolean validateOnly)
            implements ControllerRequest {}

    /** R11: starts or ends the protection of a group's unread records in a topic. */
    @WireTag(441)
    @Since(4)
    record SetProtection(UUID topicId, String groupId, boolean enabled) implements ControllerRequest {}

    /** See {@code MetadataRecord.PutQuotas}. Other keys keep their values. */
    @WireTag(460)
    @Since(4)
    record AlterQuotas(QuotaEntity entity, Map<String, String> values, List<String> removedKeys)
            implements ControllerRequest {}

    /** Assigns each principal an index, and those of its producer IDs that have no owner. See {@code ProducerIdOwners}. */
    @WireTag(600)
    @Since(4)
    record BindProducerIds(Map<String, List<Long>> claimedIdsByPrincipal) implements ControllerRequest {}

    /** Supplies the further listeners of an incarnation that registered below feature version 4, which cannot store them. */
    @WireTag(601)
    @Since(4)
    record SetListeners(BrokerIncarnation broker, Map<String, Endpoint> listenerEndpoints)
            implements ControllerRequest {}

    /**
     * R11: confirms that the retention time has reached {@code timeMs}, and executes those of {@code expiries} that are still valid.
     * It needs no barrier, and writes only formats of feature version 1.
     */
    @WireTag(560)
    @Since(4)
    record ExpireRecords(long timeMs, List<Expiry> expiries) implements ControllerRequest {}

    /** The sender has reached this bucket, so topics may enable remote storage. */
    @WireTag(700)
    @Since(4)
    record RegisterBucket(String bucketName) implements ControllerRequest {}

    /** S5: replaces the pointer of {@code parentAttemptId}, if {@code epoch} is still the partition's. */
    @WireTag(701)
    @Since(4)
    record CommitRemotePointer(PartitionId partitionId, int epoch, long parentAttemptId, RemotePointer pointer)
            implements ControllerRequest {}

    /** A deletion that is due under these limits. */
    record Expiry(DeleteRecords deletion, long retentionMs, long retentionBytes) {
        public boolean hasLimitsOf(TopicConfig config) {
            return retentionMs == config.getRetentionMs() && retentionBytes == config.getRetentionBytes();
        }
    }
}
