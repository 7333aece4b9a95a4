package io.epochlog.groups.common;

import io.epochlog.metadata.DeletedNames;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.PartitionView;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataDelta;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage.TopicMetadata;
import org.jspecify.annotations.Nullable;

/** The names, IDs and partition counts of the topics in one metadata image, as Kafka's state machine reads them. Confined to the group thread. */
public final class TopicCatalog implements CoordinatorMetadataImage {
    private final MetadataImage image;
    private final Map<String, TopicMetadata> topicsByName;
    private final Map<Uuid, TopicMetadata> topicsById;
    private final Map<String, UUID> lastHiddenIdsByName;
    private final int hiddenTopicCount;

    /** For the lookups of every commit and of every scraped offset, which need no whole {@link PartitionState}. */
    private final PartitionView view = new PartitionView();

    private record TopicEntry(String name, Uuid id, int partitionCount) implements TopicMetadata {
        /** The built-in assignors ignore racks. Kafka sorts the result in place. */
        @Override
        public List<String> partitionRacks(int partitionIndex) {
            return Collections.emptyList();
        }
    }

    /** The step from {@code image} to a later catalog. Changed topics include the created ones. */
    public record Delta(
            List<Uuid> createdTopicIds, List<Uuid> changedTopicIds, Set<Uuid> deletedTopicIds, TopicCatalog image)
            implements CoordinatorMetadataDelta {
        public boolean isEmpty() {
            return changedTopicIds.isEmpty() && deletedTopicIds.isEmpty();
        }
    }

    /**
     * Leaves out hidden and internal topics, so that no regular expression matches them. R16: a topic counts as hidden until its
     * undeletion is stable, since a recovery would leave offsets under an ID that no topic has.
     */
    public TopicCatalog(MetadataImage image) {
        this.image = image;
        topicsByName = new LinkedHashMap<>();
        topicsById = new LinkedHashMap<>();
        lastHiddenIdsByName = new LinkedHashMap<>();
        for (Topic topic : image.listVisibleTopics()) {
            if (!topic.isInternal() && !image.isUndeletionUnstable(topic)) {
                Uuid topicId = toKafkaUuid(topic.getClientId());
                TopicEntry entry =
                        new TopicEntry(topic.name(), topicId, topic.partitions().size());
                topicsByName.put(topic.name(), entry);
                topicsById.put(topicId, entry);
            }
        }
        List<Topic> hiddenTopics = image.listHiddenTopics();
        hiddenTopicCount = hiddenTopics.size();
        hiddenTopics.stream()
                .filter(topic -> topic.getUndeleteState().deletionIndex()
                        == getDeletedNames().getDeletionIndex(topic.name()))
                .forEach(topic -> lastHiddenIdsByName.put(topic.name(), topic.id()));
    }

    private TopicCatalog(MetadataImage image, TopicCatalog previous) {
        this.image = image;
        topicsByName = previous.topicsByName;
        topicsById = previous.topicsById;
        lastHiddenIdsByName = previous.lastHiddenIdsByName;
        hiddenTopicCount = previous.hiddenTopicCount;
    }

    /** Returns the catalog of {@code nextImage}. Most images change only partitions, brokers or uploads, and share this one's maps. */
    public TopicCatalog createNext(MetadataImage nextImage) {
        return hasSameTopics(nextImage) ? new TopicCatalog(nextImage, this) : new TopicCatalog(nextImage);
    }

    @SuppressWarnings("ReferenceEquality")
    private boolean hasSameTopics(MetadataImage other) {
        if (other.getDeletedNames() != getDeletedNames()
                || other.getHistory().stableBarrier() != image.getHistory().stableBarrier()
                || other.getTopics().size() != image.getTopics().size()) {
            return false;
        }
        Iterator<Topic> otherTopics = other.getTopics().iterator();
        for (Topic topic : image.getTopics()) {
            Topic otherTopic = otherTopics.next();
            if (topic != otherTopic
                    && !(topic.id().equals(otherTopic.id())
                            && topic.name().equals(otherTopic.name())
                            && topic.getUndeleteState().equals(otherTopic.getUndeleteState())
                            && topic.partitions().size()
                                    == otherTopic.partitions().size())) {
                return false;
            }
        }
        return true;
    }

    @SuppressWarnings("ReferenceEquality")
    public Delta computeDelta(TopicCatalog next) {
        if (next.topicsById == topicsById) {
            return new Delta(List.of(), List.of(), Set.of(), this);
        }
        Delta delta = new Delta(new ArrayList<>(), new ArrayList<>(), new LinkedHashSet<>(topicsById.keySet()), this);
        next.topicsById.forEach((topicId, topic) -> {
            if (!delta.deletedTopicIds().remove(topicId)) {
                delta.createdTopicIds().add(topicId);
            }
            if (!topic.equals(topicsById.get(topicId))) {
                delta.changedTopicIds().add(topicId);
            }
        });
        return delta;
    }

    /** Finds a topic of a request, which names it by {@code topicId}, or by {@code name} if the ID is zero. */
    public @Nullable TopicMetadata findTopic(Uuid topicId, String name) {
        return topicId.equals(Uuid.ZERO_UUID) ? topicsByName.get(name) : topicsById.get(topicId);
    }

    /** Returns whether {@link #findTopic} has the same result in {@code other}, with the same settings and partition states. */
    @SuppressWarnings("ReferenceEquality")
    public boolean hasSameTopic(TopicCatalog other, Uuid topicId, String name) {
        TopicMetadata topic = findTopic(topicId, name);
        return Objects.equals(topic, other.findTopic(topicId, name))
                && (topic == null
                        || findStoredTopic(resolveId(topic.id())) == other.findStoredTopic(resolveId(topic.id())));
    }

    /** Like {@link #hasSameTopic}, but false for an absent topic, which can have been created and deleted between the two. */
    public boolean hasSameExistingTopic(TopicCatalog other, Uuid topicId, String name) {
        return findTopic(topicId, name) != null && hasSameTopic(other, topicId, name);
    }

    public boolean hasSameExistingTopics(TopicCatalog other, Collection<String> names) {
        return names.stream().allMatch(name -> hasSameExistingTopic(other, Uuid.ZERO_UUID, name));
    }

    /** Returns 0 for an unknown topic. */
    public int getPartitionCount(String topicName) {
        return topicMetadata(topicName).map(TopicMetadata::partitionCount).orElse(0);
    }

    /** Returns the {@link Topic#firstEpoch} of a topic of this catalog. */
    public int getFirstEpoch(TopicMetadata topic) {
        return Objects.requireNonNull(image.findTopic(resolveId(topic.id()))).firstEpoch();
    }

    /** Returns -1 if the partition is unknown or has had no forced election. */
    public int getLastForcedEpoch(PartitionId partitionId) {
        PartitionState state = image.findPartition(partitionId);
        return state == null ? -1 : state.lastForcedEpoch();
    }

    /** Returns -1 if the partition is unknown. */
    public int getLeaderEpoch(Uuid topicId, int partitionIndex) {
        return view.wrapPartition(image.findTopic(resolveId(topicId)), partitionIndex) ? view.getEpoch() : -1;
    }

    /** Like {@link #getLastForcedEpoch}, but a restore gap counts too. */
    public int getLastLossEpoch(PartitionId partitionId) {
        PartitionState state = image.findPartition(partitionId);
        return state == null
                ? -1
                : Math.max(state.lastForcedEpoch(), state.getGaps().findLastRestoreEpoch());
    }

    /** Also finds internal topics, but no hidden ones. */
    public @Nullable String findTopicName(UUID topicId) {
        Topic topic = image.findTopic(topicId);
        return topic == null || topic.isHidden() ? null : topic.name();
    }

    public boolean isProtectedBy(String topicName, String groupId) {
        Topic topic = image.findTopic(topicName);
        return topic != null && topic.config().protectedGroupIds().contains(groupId);
    }

    public int getFeatureVersion() {
        return image.getFeatureVersion();
    }

    /** Returns the most offsets partitions that a replica of offsets partition {@code partitionIndex} can come to lead. */
    public int countColocatedOffsetsPartitions(int partitionIndex) {
        List<PartitionState> partitions = Objects.requireNonNull(image.findTopic(Topic.OFFSETS_TOPIC_NAME))
                .partitions();
        return partitions.get(partitionIndex).replicas().stream()
                .mapToInt(brokerId -> (int) partitions.stream()
                        .filter(state -> state.replicas().contains(brokerId))
                        .count())
                .max()
                .orElse(1);
    }

    /** Also true for a topic that is hidden, or has another client ID by now. */
    public boolean isTopicDeleted(Uuid topicId) {
        return image.isDeletedForClients(toUuid(topicId));
    }

    /** Returns whether the topic that clients knew by {@code topicId} is deleted for them, but still stored. */
    public boolean isHiddenOrRenamed(Uuid topicId) {
        return !topicsById.containsKey(topicId) && image.findTopic(resolveId(topicId)) != null;
    }

    /** R17: returns whether the topic is deleted for clients, and an undeletion can return it with {@code topicId}. */
    public boolean isHidden(Uuid topicId) {
        Topic topic = image.findTopic(resolveId(topicId));
        return topic != null
                && !topicsById.containsKey(topicId)
                && topic.getClientId().equals(toUuid(topicId));
    }

    /** Returns the topic that was last deleted under {@code topicName}, if it is hidden or undeleted, and has had no successor. */
    public @Nullable Topic findLastDeletedTopic(String topicName) {
        Topic topic = image.findTopic(topicName);
        if (topic == null) {
            UUID hiddenId = lastHiddenIdsByName.get(topicName);
            return hiddenId == null ? null : image.findTopic(hiddenId);
        }
        // R12: a successor begins at the end offset of its name or above it, and every deleted topic below it.
        MetadataRecord.PutDeletedName entry = getDeletedNames().entriesByName().get(topicName);
        return entry != null && topic.getFirstOffset() < entry.endOffset() ? topic : null;
    }

    /** R16: returns whether no recovery can undo a change that this catalog shows. */
    public boolean isStable() {
        return image.getHistory().isStable();
    }

    public boolean isPurgeStable(UUID topicId) {
        return isStable() && image.isTopicDeleted(topicId);
    }

    /** Returns whether the topic is purged, and a recovery may still undo that. Deletions need feature version 4. */
    public boolean mayUndoPurge(Uuid topicId) {
        return !isStable() && getFeatureVersion() >= FeatureVersion.V4 && image.isTopicDeleted(toUuid(topicId));
    }

    /** R16: a topic's first epoch starts only once its creation is stable. */
    public boolean mayUndoCreation(TopicMetadata topic) {
        PartitionState state = Objects.requireNonNull(image.findPartition(new PartitionId(resolveId(topic.id()), 0)));
        return !isStable() && state.lastStart() == null;
    }

    public boolean isUndeletionUnstable(Topic topic) {
        return image.isUndeletionUnstable(topic);
    }

    /** Returns whether other requests already show a topic of that name, which this catalog omits. */
    public boolean isUndeletionUnstable(String topicName) {
        Topic topic = image.findTopic(topicName);
        return topic != null && isUndeletionUnstable(topic);
    }

    /** Also finds a hidden topic. */
    public @Nullable Topic findStoredTopic(UUID topicId) {
        return image.findTopic(topicId);
    }

    public int getHiddenTopicCount() {
        return hiddenTopicCount;
    }

    /** Returns the {@link Topic#id} for an ID from Kafka's protocol. */
    public UUID resolveId(Uuid topicId) {
        return image.resolveClientId(toUuid(topicId));
    }

    /** Returns a lower bound of the retention time, or 0 before that has begun. */
    public long getRetentionCheckpointMs() {
        return image.getRetentionCheckpoint().timeMs();
    }

    /** Returns the first replica of the partition's final assignment, or {@link LeaderShard#UNKNOWN}. */
    public LeaderShard findPreferredLeader(Uuid topicId, int partitionIndex) {
        PartitionState state = image.findPartition(new PartitionId(resolveId(topicId), partitionIndex));
        if (state == null) {
            return LeaderShard.UNKNOWN;
        }
        int brokerId = state.getFinalReplicas().getFirst();
        return new LeaderShard(brokerId, state.getFinalShardIndex(brokerId));
    }

    /** Returns the offset below which a partition of this catalog has no records. */
    public long getStartOffset(Uuid topicId, int partitionIndex) {
        PartitionState state =
                Objects.requireNonNull(image.findPartition(new PartitionId(resolveId(topicId), partitionIndex)));
        return Math.max(state.getVisibleStartOffset(), state.getGaps().getFirstOffset());
    }

    /**
     * R12: returns the offset at which a group with {@code storedOffset} resumes. A position in a deleted topic follows the log
     * start, since {@code auto.offset.reset=latest} would skip the remaining records if it were out of range.
     */
    public long resolveOffset(Uuid topicId, int partitionIndex, long storedOffset) {
        PartitionState state = image.findPartition(new PartitionId(resolveId(topicId), partitionIndex));
        return state != null && state.getGaps().isPredecessorPosition(storedOffset)
                ? getStartOffset(topicId, partitionIndex)
                : storedOffset;
    }

    public DeletedNames getDeletedNames() {
        return image.getDeletedNames();
    }

    /** Returns whether topics may have been deleted below feature version 4, which recorded no names. */
    public boolean mayHaveUnrecordedDeletions() {
        return getFeatureVersion() < FeatureVersion.V4
                || getDeletedNames().minFirstOffset() >= DeletedNames.UNRECORDED_NAME_OFFSET;
    }

    /** Returns whether a release before 0.4.0 may have created {@code topic} at offset 0 after deleting one of its name. */
    public boolean mayReuseOffsets(TopicMetadata topic) {
        return mayHaveUnrecordedDeletions() && getGaps(topic.name(), 0).getFirstOffset() == 0;
    }

    public OffsetGaps getGaps(String topicName, int partitionIndex) {
        return view.wrapPartition(image.findTopic(topicName), partitionIndex) ? view.getGaps() : OffsetGaps.NONE;
    }

    public static Uuid toKafkaUuid(UUID topicId) {
        return new Uuid(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
    }

    public static UUID toUuid(Uuid topicId) {
        return new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
    }

    @Override
    public Set<Uuid> topicIds() {
        return topicsById.keySet();
    }

    @Override
    public Set<String> topicNames() {
        return topicsByName.keySet();
    }

    @Override
    public Optional<TopicMetadata> topicMetadata(String topicName) {
        return Optional.ofNullable(topicsByName.get(topicName));
    }

    @Override
    public Optional<TopicMetadata> topicMetadata(Uuid topicId) {
        return Optional.ofNullable(topicsById.get(topicId));
    }

    @Override
    public CoordinatorMetadataDelta emptyDelta() {
        return new Delta(List.of(), List.of(), Set.of(), this);
    }

    @Override
    public long version() {
        return image.getIndex();
    }

    @Override
    public boolean isEmpty() {
        return topicsById.isEmpty();
    }
}
