package io.epochlog.metadata;

import io.epochlog.metadata.security.Acl;
import io.epochlog.metadata.setting.ClusterSettings;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The cluster's committed metadata at one index of the metadata log. Immutable and thread-safe. Images share structure,
 * so a record is applied in logarithmic time and an unchanged {@link Topic} keeps its identity.
 */
public final class MetadataImage {
    public static final long DEFAULT_REASSIGNMENT_THROTTLE = 50 << 20;
    public static final int PARTITIONS_PER_PACKED_RECORD = 64;
    public static final MetadataImage EMPTY = new MetadataImage(
            0,
            null,
            TreePMap.empty(),
            TreePMap.empty(),
            TopicIndex.EMPTY,
            DeletedTopics.EMPTY,
            SecurityImage.EMPTY,
            RemoteImage.EMPTY,
            DEFAULT_REASSIGNMENT_THROTTLE,
            ClusterSettings.DEFAULTS,
            FeatureVersion.V1,
            MetadataHistory.EMPTY,
            new MetadataRecord.SetRetentionCheckpoint(0, false),
            0);

    private final long index;
    private final @Nullable UUID clusterId;
    private final PSortedMap<Integer, BrokerState> brokers;
    private final PSortedMap<UUID, Topic> topics;
    private final TopicIndex topicIndex;
    private final DeletedTopics deletedTopics;
    private final SecurityImage security;
    private final RemoteImage remote;
    private final long reassignmentThrottle;
    private final ClusterSettings clusterSettings;
    private final int featureVersion;
    private final MetadataHistory history;
    private final MetadataRecord.SetRetentionCheckpoint retentionCheckpoint;
    private final long firstFlaggedProducerId;

    private MetadataImage(
            long index,
            @Nullable UUID clusterId,
            PSortedMap<Integer, BrokerState> brokers,
            PSortedMap<UUID, Topic> topics,
            TopicIndex topicIndex,
            DeletedTopics deletedTopics,
            SecurityImage security,
            RemoteImage remote,
            long reassignmentThrottle,
            ClusterSettings clusterSettings,
            int featureVersion,
            MetadataHistory history,
            MetadataRecord.SetRetentionCheckpoint retentionCheckpoint,
            long firstFlaggedProducerId) {
        this.index = index;
        this.clusterId = clusterId;
        this.brokers = brokers;
        this.topics = topics;
        this.topicIndex = topicIndex;
        this.deletedTopics = deletedTopics;
        this.security = security;
        this.remote = remote;
        this.reassignmentThrottle = reassignmentThrottle;
        this.clusterSettings = clusterSettings;
        this.featureVersion = featureVersion;
        this.history = history;
        this.retentionCheckpoint = retentionCheckpoint;
        this.firstFlaggedProducerId = firstFlaggedProducerId;
    }

    public long getIndex() {
        return index;
    }

    public @Nullable UUID getClusterId() {
        return clusterId;
    }

    /** Returns the {@link FeatureVersion} of the cluster. */
    public int getFeatureVersion() {
        return featureVersion;
    }

    public MetadataHistory getHistory() {
        return history;
    }

    public MetadataRecord.SetRetentionCheckpoint getRetentionCheckpoint() {
        return retentionCheckpoint;
    }

    /** Returns the counter value from which on every sequence gap of a producer is flagged in the logs; 0 unless the cluster was upgraded. */
    public long getFirstFlaggedProducerId() {
        return firstFlaggedProducerId;
    }

    /** Returns 0 unless the metadata was recovered from the brokers. */
    public int getGeneration() {
        return Generations.extractFromIndex(index);
    }

    /** R16: returns whether this image equals or continues another. A generation continues every earlier one. */
    public boolean descendsFrom(long activationId, long imageIndex) {
        return Generations.extractFromIndex(imageIndex) < getGeneration()
                || getGenerationHistory().containsImage(activationId, imageIndex, /* acceptsPruned= */ true);
    }

    /** Like {@link #descendsFrom(long, long)}, but false for an image that a recovery has lost, or that is too old to be checked. */
    public boolean containsImage(long activationId, long imageIndex) {
        return listGenerationHistories().stream()
                .anyMatch(generation -> generation.containsImage(activationId, imageIndex, /* acceptsPruned= */ false));
    }

    public GenerationHistory getGenerationHistory() {
        return history.getCurrentGeneration(index);
    }

    /** Returns the histories of all generations that have recorded one, oldest first. */
    public List<GenerationHistory> listGenerationHistories() {
        return Stream.concat(history.earlierGenerations().stream(), Stream.of(getGenerationHistory()))
                .toList();
    }

    public ImageStamp getStamp() {
        return new ImageStamp(index, history.getActivationStamp());
    }

    public boolean descendsFrom(MetadataImage other) {
        return descendsFrom(other.history.getActivationId(), other.index);
    }

    public RemoteImage getRemote() {
        return remote;
    }

    public SecurityImage getSecurity() {
        return security;
    }

    /** Returns the bytes per second that each broker may send to the replicas that reassignments add. */
    public long getReassignmentThrottle() {
        return reassignmentThrottle;
    }

    public ClusterSettings getClusterSettings() {
        return clusterSettings;
    }

    public Collection<BrokerState> getBrokers() {
        return brokers.values();
    }

    public @Nullable BrokerState findBroker(int brokerId) {
        return brokers.get(brokerId);
    }

    /** Returns whether {@code member} is its broker's latest incarnation, and live (R2). */
    public boolean isLive(BrokerIncarnation member) {
        BrokerState broker = brokers.get(member.brokerId());
        return broker != null && broker.live() && broker.identity().equals(member);
    }

    public boolean areAllReplicasInSync(PartitionState partition) {
        return partition.isr().size() == partition.replicas().size()
                && partition.isr().stream().allMatch(this::isLive);
    }

    /** Returns the live brokers that are marked as slow. */
    public List<Integer> listSlowBrokerIds() {
        return brokers.values().stream()
                .filter(broker -> broker.live() && broker.slow())
                .map(broker -> broker.identity().brokerId())
                .toList();
    }

    /** See {@link BrokerState#slow}. */
    public boolean isSlow(BrokerIncarnation member) {
        BrokerState broker = brokers.get(member.brokerId());
        return broker != null && broker.slow() && broker.identity().equals(member);
    }

    /** Includes the hidden topics. */
    public Collection<Topic> getTopics() {
        return topics.values();
    }

    /** Returns the topics that exist for clients. */
    public Collection<Topic> listVisibleTopics() {
        return topicIndex.hiddenIds().isEmpty()
                ? topics.values()
                : topics.values().stream().filter(topic -> !topic.isHidden()).toList();
    }

    public List<Topic> listHiddenTopics() {
        return topicIndex.hiddenIds().stream()
                .map(topicId -> Objects.requireNonNull(topics.get(topicId)))
                .toList();
    }

    /** R16: returns whether a recovery can still undo the topic's last undeletion. */
    public boolean isUndeletionUnstable(Topic topic) {
        return topic.getUndeleteState().undeletionBarrier() > history.stableBarrier();
    }

    /** Returns the {@link Topic#id} of the topic that has or had {@code clientId}, or else {@code clientId}. */
    public UUID resolveClientId(UUID clientId) {
        return topicIndex.idsByAlias().getOrDefault(clientId, clientId);
    }

    /** Finds a topic by an ID from Kafka's protocol. */
    public @Nullable Topic findVisibleTopic(UUID clientId) {
        Topic topic = topics.get(resolveClientId(clientId));
        return topic != null && !topic.isHidden() && topic.getClientId().equals(clientId) ? topic : null;
    }

    /** Like {@link #isTopicDeleted}, but also true if the topic is hidden, or has another client ID by now. */
    public boolean isDeletedForClients(UUID clientId) {
        return topics.containsKey(resolveClientId(clientId))
                ? findVisibleTopic(clientId) == null
                : deletedTopics.containsId(clientId);
    }

    /** Also finds a hidden topic. */
    public @Nullable Topic findTopic(UUID topicId) {
        return topics.get(topicId);
    }

    /** Finds no hidden topic. */
    public @Nullable Topic findTopic(String name) {
        UUID topicId = topicIndex.idsByName().get(name);
        return topicId == null ? null : topics.get(topicId);
    }

    /** Finds a topic by {@link Topic#getQualifiedName}, also if it has been undeleted since. */
    public @Nullable Topic findTopicByQualifiedName(String qualifiedName) {
        int separatorIndex = qualifiedName.indexOf(Topic.ID_SEPARATOR);
        try {
            return separatorIndex < 0
                    ? findTopic(qualifiedName)
                    : findTopic(UUID.fromString(qualifiedName.substring(separatorIndex + 1)));
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    /** R12: returns true only on committed evidence, never for a topic that is hidden, newer than this image or from another history. */
    public boolean isTopicDeleted(UUID topicId) {
        return !topics.containsKey(resolveClientId(topicId)) && deletedTopics.containsId(topicId);
    }

    public DeletedNames getDeletedNames() {
        return deletedTopics.names();
    }

    /** S7: returns the offset below which the partition's replicas may have dropped uploaded records, or 0. */
    public long getDroppableEndOffset(PartitionId partitionId) {
        Topic topic = topics.get(partitionId.topicId());
        return topic != null && topic.config().hasLocalRetention()
                ? remote.getPointer(partitionId).endOffset()
                : 0;
    }

    public @Nullable PartitionState findPartition(PartitionId partitionId) {
        Topic topic = topics.get(partitionId.topicId());
        return topic == null
                        || partitionId.index() < 0
                        || partitionId.index() >= topic.partitions().size()
                ? null
                : topic.partitions().get(partitionId.index());
    }

    /** Returns the offsets partition of a group ID's hash code or of a transactional producer ID, or null without that topic. */
    public @Nullable PartitionId findOffsetsPartition(long key) {
        Topic topic = findTopic(Topic.OFFSETS_TOPIC_NAME);
        return topic == null
                ? null
                : new PartitionId(
                        topic.id(), Math.floorMod(key, topic.partitions().size()));
    }

    /** Returns the image at {@code newIndex}, after {@code records}. */
    public MetadataImage applyRecords(long newIndex, List<? extends MetadataRecord> records) {
        UUID newClusterId = clusterId;
        PSortedMap<Integer, BrokerState> newBrokers = brokers;
        PSortedMap<UUID, Topic> newTopics = topics;
        TopicIndex newTopicIndex = topicIndex;
        DeletedTopics newDeletedTopics = deletedTopics;
        SecurityImage newSecurity = security;
        RemoteImage newRemote = remote;
        long newThrottle = reassignmentThrottle;
        ClusterSettings newSettings = clusterSettings;
        int newFeatureVersion = featureVersion;
        MetadataHistory newHistory = history;
        MetadataRecord.SetRetentionCheckpoint newCheckpoint = retentionCheckpoint;
        long newFirstFlaggedProducerId = firstFlaggedProducerId;
        for (MetadataRecord record : records) {
            switch (record) {
                case MetadataRecord.SetClusterId(UUID id) -> newClusterId = id;
                case MetadataRecord.SetFeatureVersion(int version) -> newFeatureVersion = version;
                case MetadataRecord.BeginActivation activation -> newHistory = newHistory.addActivation(activation);
                case MetadataRecord.SetAcceptance acceptance -> newHistory = newHistory.withAcceptance(acceptance);
                case MetadataRecord.AddEarlierGeneration(GenerationHistory generation) ->
                    newHistory = newHistory.addEarlierGeneration(generation);
                case MetadataRecord.SetBrokerQuorum(BrokerQuorum quorum) -> newHistory = newHistory.withQuorum(quorum);
                case MetadataRecord.SetBarriers barriers -> newHistory = newHistory.withBarriers(barriers);
                case MetadataRecord.SetRetentionCheckpoint checkpoint -> newCheckpoint = checkpoint;
                case MetadataRecord.SetFirstFlaggedProducerId(long producerId) ->
                    newFirstFlaggedProducerId = producerId;
                case MetadataRecord.SetReassignmentThrottle(long bytesPerSecond) -> newThrottle = bytesPerSecond;
                case MetadataRecord.SetClusterSettings(ClusterSettings settings, long timeMs) -> {
                    newSettings = settings;
                    newTopics = applyDefaults(newTopics, settings, timeMs);
                }
                case MetadataRecord.PutBroker(BrokerState broker) ->
                    newBrokers = newBrokers.plus(broker.identity().brokerId(), broker);
                case MetadataRecord.PutUser _,
                        MetadataRecord.StartProducerIdBinding _,
                        MetadataRecord.PutPrincipalIndex _,
                        MetadataRecord.ClaimProducerId _,
                        MetadataRecord.PutQuotas _,
                        MetadataRecord.SetDecoySecret _,
                        MetadataRecord.PutAcl _,
                        MetadataRecord.RemoveAcl _ -> newSecurity = applySecurityRecord(newSecurity, record);
                case MetadataRecord.SetBucket _, MetadataRecord.PutRemotePointer _ ->
                    newRemote = newRemote.applyRecord(record);
                case MetadataRecord.RemoveBroker(int brokerId) -> newBrokers = newBrokers.minus(brokerId);
                case MetadataRecord.PutTopic topic -> {
                    Topic existing = newTopics.get(topic.topicId());
                    Topic changed = putTopic(existing, topic, newSettings);
                    newTopics = newTopics.plus(changed.id(), changed);
                    newTopicIndex =
                            (existing == null ? newTopicIndex : newTopicIndex.removeTopic(existing)).addTopic(changed);
                }
                case MetadataRecord.RemoveTopic(UUID topicId) -> {
                    Topic existing = newTopics.get(topicId);
                    if (existing != null) {
                        newTopics = newTopics.minus(topicId);
                        newTopicIndex = newTopicIndex.removeTopic(existing);
                        newDeletedTopics = newDeletedTopics.addAliases(existing);
                    }
                    newDeletedTopics = newDeletedTopics.addId(topicId);
                    newRemote = newRemote.applyRecord(record);
                }
                case MetadataRecord.RetireTopicIds range -> newDeletedTopics = newDeletedTopics.retireIds(range);
                case MetadataRecord.PutDeletedName entry -> newDeletedTopics = newDeletedTopics.putName(entry);
                case MetadataRecord.RetireTopicNames names ->
                    newDeletedTopics =
                            newDeletedTopics.withNames(newDeletedTopics.names().retireNames(names));
                case MetadataRecord.PutPartition(PartitionId id, PartitionState state) ->
                    newTopics = updatePartitions(newTopics, id.topicId(), list -> list.withState(id.index(), state));
                case MetadataRecord.PutPartitions put ->
                    newTopics = updatePartitions(newTopics, put.topicId(), list -> list.withStates(put));
            }
        }
        return new MetadataImage(
                newIndex,
                newClusterId,
                newBrokers,
                newTopics,
                newTopicIndex,
                newDeletedTopics,
                newSecurity,
                newRemote,
                newThrottle,
                newSettings,
                newFeatureVersion,
                newHistory,
                newCheckpoint,
                newFirstFlaggedProducerId);
    }

    /** Returns records that rebuild this image from {@link #EMPTY}, as a view that decodes partitions on access. */
    public List<MetadataRecord> toRecords() {
        return listRecords(/* packed= */ false);
    }

    /** Like {@link #toRecords}, but with {@link MetadataRecord.PutPartitions}, which needs no decoding. */
    public List<MetadataRecord> toPackedRecords() {
        return listRecords(/* packed= */ true);
    }

    private List<MetadataRecord> listRecords(boolean packed) {
        List<MetadataRecord> records = new ArrayList<>();
        if (clusterId != null) {
            records.add(new MetadataRecord.SetClusterId(clusterId));
        }
        if (featureVersion != FeatureVersion.V1) {
            records.add(new MetadataRecord.SetFeatureVersion(featureVersion));
        }
        if (reassignmentThrottle != DEFAULT_REASSIGNMENT_THROTTLE) {
            records.add(new MetadataRecord.SetReassignmentThrottle(reassignmentThrottle));
        }
        if (!clusterSettings.overrides().isEmpty()) {
            records.add(new MetadataRecord.SetClusterSettings(clusterSettings));
        }
        if (retentionCheckpoint.timeMs() > 0) {
            records.add(retentionCheckpoint);
        }
        if (firstFlaggedProducerId > 0) {
            records.add(new MetadataRecord.SetFirstFlaggedProducerId(firstFlaggedProducerId));
        }
        history.addRecords(records);
        brokers.values().forEach(broker -> records.add(new MetadataRecord.PutBroker(broker)));
        security.addRecords(records);
        remote.addRecords(records);
        deletedTopics.names().addRecords(records);
        deletedTopics.tombstones().forEach(topicId -> records.add(new MetadataRecord.RemoveTopic(topicId)));
        // Retirements come last, so that an incomplete copy of these records never shows an existing topic as deleted
        // (R12).
        return new ImageRecordList(records, List.copyOf(topics.values()), deletedTopics.listRetirements(), packed);
    }

    private static SecurityImage applySecurityRecord(SecurityImage image, MetadataRecord record) {
        return switch (record) {
            case MetadataRecord.PutUser user -> image.putUser(user.userName(), user.verifiers());

            case MetadataRecord.PutQuotas quotas -> image.putQuotas(quotas.entity(), quotas.values());
            case MetadataRecord.SetDecoySecret(UUID secret) -> image.withDecoySecret(secret);
            case MetadataRecord.PutAcl(Acl acl) -> image.setAclPresent(acl, true);
            case MetadataRecord.RemoveAcl(Acl acl) -> image.setAclPresent(acl, false);
            default -> image.withProducerIdOwners(image.getProducerIdOwners().applyRecord(record));
        };
    }

    private static Topic putTopic(@Nullable Topic existing, MetadataRecord.PutTopic record, ClusterSettings defaults) {
        return new Topic(
                record.topicId(),
                record.name(),
                shareDefaults(record.config(), defaults),
                existing == null ? PartitionList.EMPTY : existing.partitions(),
                existing == null ? record.firstEpoch() : existing.firstEpoch(),
                existing == null || record.undeleteState() != null ? record.undeleteState() : existing.undeleteState());
    }

    private static PSortedMap<UUID, Topic> updatePartitions(
            PSortedMap<UUID, Topic> oldTopics, UUID topicId, UnaryOperator<PartitionList> update) {
        Topic topic = Objects.requireNonNull(oldTopics.get(topicId));
        PartitionList partitions = update.apply((PartitionList) topic.partitions());
        return oldTopics.plus(
                topicId,
                new Topic(
                        topic.id(),
                        topic.name(),
                        topic.config(),
                        partitions,
                        topic.firstEpoch(),
                        topic.undeleteState()));
    }

    /** The internal topic inherits nothing: retention would delete committed offsets. */
    private static PSortedMap<UUID, Topic> applyDefaults(
            PSortedMap<UUID, Topic> oldTopics, ClusterSettings defaults, long timeMs) {
        PSortedMap<UUID, Topic> newTopics = oldTopics;
        for (Topic topic : oldTopics.values()) {
            if (!topic.isInternal()) {
                TopicConfig config = topic.config().withDefaults(defaults);
                newTopics = newTopics.plus(
                        topic.id(),
                        new Topic(
                                topic.id(),
                                topic.name(),
                                config,
                                topic.partitions(),
                                topic.firstEpoch(),
                                config.hasLowerLimitThan(topic.config())
                                        ? topic.getUndeleteState().withLoweredLimit(timeMs)
                                        : topic.undeleteState()));
            }
        }
        return newTopics;
    }

    /** Saves a copy of the defaults for each topic. */
    private static TopicConfig shareDefaults(TopicConfig config, ClusterSettings defaults) {
        return defaults.equals(config.inherited())
                ? new TopicConfig(
                        config.overrides(),
                        config.hadRetentionLimit(),
                        defaults,
                        config.protectedGroupIds(),
                        config.hadCompaction())
                : config;
    }

    /**
     * R12: returns the targets that must be in sync before the other replicas leave the ISR. That excludes an original replica whose
     * broker is down, if each replica that leaves has a replacement, and enough targets remain for writes.
     */
    public List<Integer> listRequiredTargets(PartitionState partition, int minInSyncCount) {
        List<Integer> targets = partition.targetReplicas();
        if (targets.size() < partition.originalReplicaCount()
                || targets.stream().anyMatch(id -> partition.getShardIndex(id) != partition.getTargetShardIndex(id))) {
            return targets;
        }
        List<Integer> laggingIds = partition.listLaggingOriginalTargets();
        List<Integer> required = targets.stream()
                .filter(id -> !laggingIds.contains(id)
                        || Objects.requireNonNull(findBroker(id)).live())
                .toList();
        return required.size() >= minInSyncCount ? required : targets;
    }
}
