package io.epochlog.groups.partition;

import io.epochlog.groups.api.DeletedOffset;
import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.log.CoordinatorPartitionTables;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.KeyCounts;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.groups.offsets.SavedOffsets;
import io.epochlog.groups.offsets.TopicOffsets;
import io.epochlog.groups.transaction.PendingOffset;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.RetentionTimeSample;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;

/**
 * R17: keeps the offsets of hidden topics, and those that a request has deleted. The former follow the metadata, not its changes,
 * so a coordinator can miss a deletion or an undeletion, and a recovery can undo either. R16: the offsets of a purged topic count
 * as hidden until the purge is stable. Confined to the group thread.
 */
public final class RestorableOffsets {
    private final CoordinatorPartition coordinatorPartition;
    private final RecordTable<SavedOffsets.Key, SavedOffsets> hiddenOffsets;
    private final RecordTable<SavedOffsets.Key, SavedOffsets> deletedOffsets;
    private final KeyCounts<UUID> hiddenTopicIds;
    private final KeyCounts<UUID> deletedTopicIds;

    RestorableOffsets(CoordinatorPartition coordinatorPartition, CoordinatorPartitionTables tables) {
        this.coordinatorPartition = coordinatorPartition;
        hiddenOffsets = tables.hiddenOffsets();
        deletedOffsets = tables.deletedOffsets();
        hiddenTopicIds = hiddenOffsets.countKeys(SavedOffsets.Key::topicId);
        deletedTopicIds = deletedOffsets.countKeys(SavedOffsets.Key::topicId);
        deletedOffsets.sortValues(Comparator.comparingLong(SavedOffsets::checkpointMs));
    }

    /** Must precede every commit on the current topics, since one for a successor replaces the offsets under its name. */
    void reviewTopics() {
        TopicCatalog topics = coordinatorPartition.getTopics();
        coordinatorPartition.getOffsets().selectTopicsById(this::mayBeRestored).forEach(this::hideOffsets);
        selectHiddenOffsets(topicId ->
                        !topics.resolveId(TopicCatalog.toKafkaUuid(topicId)).equals(topicId))
                .forEach(this::resolveAlias);
        for (SavedOffsets saved : selectHiddenOffsets(topicId -> isUndeleted(topics, topicId))) {
            hiddenOffsets.putValue(saved.key(), null);
            restoreOffsets(
                    saved,
                    Objects.requireNonNull(topics.findStoredTopic(saved.key().topicId())));
        }
        // Deletion evidence: the stable removal of the topic ID.
        selectHiddenOffsets(topics::isPurgeStable).forEach(saved -> hiddenOffsets.putValue(saved.key(), null));
        coordinatorPartition.getTransactions().getPendingOffsets().renameTopics(topics);
    }

    /** Returns how many pairs of group and topic a review of {@code nextTopics} would hide, restore or remove. */
    long countAffectedEntries(TopicCatalog nextTopics) {
        return coordinatorPartition.getOffsets().countTopicsById(nextTopics::isTopicDeleted)
                + hiddenTopicIds.countElements(
                        topicId -> isUndeleted(nextTopics, topicId) || nextTopics.isPurgeStable(topicId));
    }

    /** Applies an offset of a committed transaction, which, like its topic, can have been deleted since it arrived. */
    void applyPendingCommit(PendingOffset pending) {
        OffsetChange commit = pending.toChange();
        if (pending.deleted()) {
            saveDeletedOffsets(commit);
        } else if (mayBeRestored(commit.topicId())) {
            saveOffsets(hiddenOffsets, createKey(commit.groupId(), commit.topicId()), commit.offsets());
        } else if (!coordinatorPartition.getTopics().isTopicDeleted(commit.topicId())) {
            coordinatorPartition.getWriter().addOffsetChange(commit);
        }
    }

    /**
     * Records that the group consumed the deleted {@code topic}, so that an undeletion removes its marker. Each of {@code
     * defaultOffsets} then applies unless its partition has an offset. Must precede {@link #reviewTopics}.
     */
    void recordConsumer(String groupId, Topic topic, List<CommittedOffset> defaultOffsets) {
        SavedOffsets.Key key = new SavedOffsets.Key(groupId, topic.id());
        Map<Integer, CommittedOffset> offsets = findHiddenOffsets(key);
        TopicOffsets stored = coordinatorPartition.getOffsets().findTopic(groupId, topic.name());
        if (stored != null && stored.getTopicId().equals(TopicCatalog.toKafkaUuid(topic.getClientId()))) {
            offsets.putAll(indexCommittedOffsets(stored.listOffsets()));
        }
        saveOffsets(
                hiddenOffsets,
                key,
                defaultOffsets.stream()
                        .filter(entry -> !offsets.containsKey(entry.partitionIndex()))
                        .toList());
    }

    /** Returns the offsets that an undeletion would restore, by partition index. */
    Map<Integer, CommittedOffset> findHiddenOffsets(SavedOffsets.Key key) {
        SavedOffsets saved = hiddenOffsets.findValue(key);
        return indexCommittedOffsets(saved == null ? List.of() : saved.listOffsets());
    }

    /** Returns whether the group has committed or pending offsets that an undeletion would return. */
    public boolean hasHiddenOffsets(String groupId) {
        return !listSavedOffsets(hiddenOffsets, hiddenTopicIds, groupId).isEmpty()
                || listPendingOffsets(groupId).stream()
                        .anyMatch(pending -> mayBeRestored(TopicCatalog.toKafkaUuid(pending.topicId())));
    }

    /** Returns the groups with hidden offsets whose topic has returned in {@code nextTopics}, which a postponed review has yet to restore. */
    Set<String> listReturningGroupIds(TopicCatalog nextTopics) {
        return selectHiddenOffsets(topicId -> {
                    Topic topic = nextTopics.findStoredTopic(topicId);
                    return topic != null && !topic.isHidden();
                })
                .stream()
                .map(saved -> saved.key().groupId())
                .collect(Collectors.toSet());
    }

    /** Returns whether an open transaction can still change the group's deleted offsets. */
    public boolean hasDeletedPendingOffsets(String groupId) {
        return listPendingOffsets(groupId).stream().anyMatch(PendingOffset::deleted);
    }

    /** Must precede {@code removal}. */
    void saveRemovedOffsets(OffsetChange removal) {
        TopicOffsets stored = coordinatorPartition.getOffsets().findTopic(removal.groupId(), removal.topicName());
        if (stored != null) {
            List<Integer> indexes = removal.listPartitionIndexes();
            Map<Integer, CommittedOffset> offsets = stored.findOffsets(indexes);
            saveDeletedOffsets(
                    createKey(removal.groupId(), stored.getTopicId()),
                    indexes.stream()
                            .filter(offsets::containsKey)
                            .map(offsets::get)
                            .toList());
        }
    }

    /** The group's offsets no longer return with their topics. */
    public void handleGroupDeletion(String groupId) {
        for (SavedOffsets saved : listSavedOffsets(hiddenOffsets, hiddenTopicIds, groupId)) {
            hiddenOffsets.putValue(saved.key(), null);
            saveDeletedOffsets(saved.key(), saved.listOffsets());
        }
        limitMemory();
    }

    /** Omits the topics that are hidden. */
    public List<DeletedOffset> listDeletedOffsets(String groupId) {
        List<DeletedOffset> result = new ArrayList<>();
        for (SavedOffsets saved : listSavedOffsets(deletedOffsets, deletedTopicIds, groupId)) {
            Topic topic =
                    coordinatorPartition.getTopics().findStoredTopic(saved.key().topicId());
            if (topic != null && !topic.isHidden()) {
                saved.listOffsets()
                        .forEach(entry -> result.add(new DeletedOffset(
                                topic.name(),
                                entry.partitionIndex(),
                                entry.offset(),
                                entry.leaderEpoch(),
                                entry.metadata())));
            }
        }
        return result;
    }

    /** Deleted offsets take only the memory that nothing else uses, so they never cause a refusal. The oldest go first. */
    void limitMemory() {
        while (deletedOffsets.getHeapBytes() > 0
                && deletedOffsets.getHeapBytes()
                        > coordinatorPartition.getOffsetMemory().getUnusedBytes()) {
            deletedOffsets.putValue(deletedOffsets.getValues().iterator().next().key(), null);
        }
    }

    /** Deletion evidence: a request removed these offsets, and {@code undelete.retention.ms} has passed or their topic is purged. */
    void removeExpiredOffsets() {
        TopicCatalog topics = coordinatorPartition.getTopics();
        if (!topics.isStable()) {
            return;
        }
        for (SavedOffsets saved : List.copyOf(deletedOffsets.getValues())) {
            Topic topic = topics.findStoredTopic(saved.key().topicId());
            long minAgeMs = topics.getRetentionCheckpointMs()
                    - saved.checkpointMs()
                    - RetentionTimeSample.CHECKPOINT_INTERVAL_MS;
            if (saved.checkpointMs() == 0 && topics.getRetentionCheckpointMs() > 0) {
                saveOffsets(deletedOffsets, saved.key(), List.of());
            } else if (topic == null
                    ? topics.isPurgeStable(saved.key().topicId())
                    : minAgeMs >= topic.config().getUndeleteRetentionMs()) {
                deletedOffsets.putValue(saved.key(), null);
            }
        }
    }

    void saveDeletedOffsets(OffsetChange commit) {
        saveDeletedOffsets(createKey(commit.groupId(), commit.topicId()), commit.offsets());
        limitMemory();
    }

    private List<PendingOffset> listPendingOffsets(String groupId) {
        return coordinatorPartition.getTransactions().getPendingOffsets().listOffsets(groupId);
    }

    private List<SavedOffsets> selectHiddenOffsets(Predicate<UUID> topicCondition) {
        return hiddenTopicIds.selectElements(
                topicCondition,
                hiddenOffsets.getValues()::stream,
                saved -> saved.key().topicId());
    }

    private static boolean isUndeleted(TopicCatalog topics, UUID topicId) {
        Topic topic = topics.findStoredTopic(topicId);
        return topic != null && !topic.isHidden() && !topics.isUndeletionUnstable(topic);
    }

    private boolean mayBeRestored(Uuid clientTopicId) {
        TopicCatalog topics = coordinatorPartition.getTopics();
        return topics.isHiddenOrRenamed(clientTopicId) || topics.mayUndoPurge(clientTopicId);
    }

    /** The metadata drops a topic's aliases with it, so the offsets that were saved after a purge, and last, can have one as their key. */
    private void resolveAlias(SavedOffsets saved) {
        hiddenOffsets.putValue(saved.key(), null);
        saveOffsets(
                hiddenOffsets,
                createKey(
                        saved.key().groupId(),
                        TopicCatalog.toKafkaUuid(saved.key().topicId())),
                saved.listOffsets());
    }

    /** The topic is not its own successor, so the marker of its deletion implies no offsets in it. */
    private void restoreOffsets(SavedOffsets saved, Topic topic) {
        String groupId = saved.key().groupId();
        List<CommittedOffset> offsets = saved.listOffsets();
        if (!offsets.isEmpty()) {
            coordinatorPartition
                    .getWriter()
                    .addOffsetChange(new OffsetChange(
                            groupId, topic.name(), TopicCatalog.toKafkaUuid(topic.getClientId()), offsets, false));
        }
        coordinatorPartition.getSuccessorOffsets().handleUndeletion(groupId, topic.name());
    }

    /** KafkaJS commits a negative offset for none. */
    private static Map<Integer, CommittedOffset> indexCommittedOffsets(List<CommittedOffset> offsets) {
        Map<Integer, CommittedOffset> offsetsByIndex = new TreeMap<>();
        offsets.stream()
                .filter(entry -> entry.offset() >= 0)
                .forEach(entry -> offsetsByIndex.put(entry.partitionIndex(), entry));
        return offsetsByIndex;
    }

    private void hideOffsets(TopicOffsets stored) {
        List<CommittedOffset> offsets = stored.listOffsets();
        SavedOffsets.Key key = createKey(stored.getGroupId(), stored.getTopicId());
        Set<Integer> impliedIndexes = findHiddenOffsets(key).keySet();
        saveOffsets(
                hiddenOffsets,
                key,
                offsets.stream()
                        .filter(entry -> entry.offset() >= 0 || !impliedIndexes.contains(entry.partitionIndex()))
                        .toList());
        coordinatorPartition
                .getWriter()
                .addOffsetChange(OffsetChange.createRemoval(
                        stored.getGroupId(),
                        stored.getTopicName(),
                        offsets.stream().map(CommittedOffset::partitionIndex).toList()));
        // The hidden offsets and the marker take the memory of a group that has no other topic.
        coordinatorPartition.getOffsets().removeGroupIfEmpty(stored.getGroupId());
    }

    private void saveDeletedOffsets(SavedOffsets.Key key, List<CommittedOffset> offsets) {
        TopicCatalog topics = coordinatorPartition.getTopics();
        Topic topic = topics.findStoredTopic(key.topicId());
        if (!offsets.isEmpty()
                && topics.getFeatureVersion() >= FeatureVersion.V4
                && topic != null
                && topic.config().getUndeleteRetentionMs() > 0) {
            saveOffsets(deletedOffsets, key, offsets);
        }
    }

    /** Keeps the saved offsets of other partitions. */
    private void saveOffsets(
            RecordTable<SavedOffsets.Key, SavedOffsets> table, SavedOffsets.Key key, List<CommittedOffset> offsets) {
        SavedOffsets previous = table.findValue(key);
        List<CommittedOffset> merged = new ArrayList<>(previous == null ? List.of() : previous.listOffsets());
        merged.addAll(offsets);
        table.putValue(
                key,
                SavedOffsets.createFrom(
                        previous == null ? key : previous.key(),
                        coordinatorPartition.getTopics().getRetentionCheckpointMs(),
                        merged));
    }

    private SavedOffsets.Key createKey(String groupId, Uuid clientTopicId) {
        return new SavedOffsets.Key(groupId, coordinatorPartition.getTopics().resolveId(clientTopicId));
    }

    private static List<SavedOffsets> listSavedOffsets(
            RecordTable<SavedOffsets.Key, SavedOffsets> table, KeyCounts<UUID> topicIds, String groupId) {
        return topicIds.streamKeys()
                .map(topicId -> table.findValue(new SavedOffsets.Key(groupId, topicId)))
                .filter(Objects::nonNull)
                .toList();
    }
}
