package io.epochlog.groups.partition;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.log.CoordinatorPartitionTables;
import io.epochlog.groups.log.OffsetMemory;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.DeletionMarker;
import io.epochlog.groups.offsets.KeyCounts;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.groups.offsets.TopicOffsets;
import io.epochlog.metadata.DeletedNames;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.FeatureVersion;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage.TopicMetadata;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.jspecify.annotations.Nullable;

/**
 * R12: a group with a subscription or offsets in a topic at its deletion gets the successor's first offsets. Without them, a
 * consumer that resumes with {@code auto.offset.reset=latest} would skip records. Confined to the group thread.
 *
 * <p>The offsets log holds the index of the last deletion whose markers it has, ahead of every later change of a group. A
 * coordinator therefore adds exactly the markers that a failed one did not commit, and no deletion waits for them.
 *
 * <p>Only the first offsets, an undeletion of the marked topic or DeleteGroups remove a marker. Markers count towards {@link OffsetMemory}, which refuses new state.
 */
public final class SuccessorOffsets {
    private static final long DELETION_INDEX_KEY = 0;

    private final CoordinatorPartition coordinatorPartition;
    private final ActiveGroups groups;
    private final RecordTable<DeletionMarker, DeletionMarker> markers;
    private final RecordTable<Long, Long> deletionIndex;

    /** Below feature version 4, the log cannot hold these markers. */
    private final Map<String, Set<String>> markedNamesByGroupId = new LinkedHashMap<>();

    private final KeyCounts<String> markedNames = new KeyCounts<>();
    private final Set<DeletionMarker> unstoredMarkers = new LinkedHashSet<>();

    /** The catalog of the previous review; null after a load. */
    private @Nullable TopicCatalog reviewedTopics;

    SuccessorOffsets(
            CoordinatorPartition coordinatorPartition, ActiveGroups groups, CoordinatorPartitionTables tables) {
        this.coordinatorPartition = coordinatorPartition;
        this.groups = groups;
        markers = tables.deletionMarkers();
        deletionIndex = tables.deletionIndex();
        markers.getValues().forEach(this::addMarker);
    }

    /** Returns the groups that a recorded deletion has marked. Must precede the removal of deleted topics' offsets. */
    Set<String> markDeletions() {
        Set<String> markedGroupIds = markRecordedDeletions();
        reviewedTopics = coordinatorPartition.getTopics();
        if (coordinatorPartition.getTopics().mayHaveUnrecordedDeletions()) {
            for (String groupId : groups.getGroupIds()) {
                UnrecordedDeletions.selectDeletedNames(
                                coordinatorPartition, groupId, groups.findGroup(groupId), getSubscribedNames(groupId))
                        .forEach(topicName -> addMarker(new DeletionMarker(groupId, topicName)));
            }
        }
        return markedGroupIds;
    }

    /** Must follow {@link #markDeletions}, and precede every operation of a group on the current topics. */
    void reviewMarkers(Set<String> markedGroupIds) {
        markedNames
                .selectElements(this::isUndeletedWithoutPredecessor, this::streamMarkers, DeletionMarker::topicName)
                .forEach(this::removeMarker);
        Set<String> staleGroupIds = new TreeSet<>();
        for (String groupId : markedNamesByGroupId.isEmpty() ? Set.<String>of() : groups.getGroupIds()) {
            for (DeletionMarker marker : listMarkers(groupId)) {
                TopicMetadata successor = findSuccessor(marker);
                if (successor != null) {
                    if (coordinatorPartition.getTopics().mayReuseOffsets(successor)) {
                        staleGroupIds.add(groupId);
                    }
                    tryReplaceMarker(marker);
                }
            }
        }
        if (coordinatorPartition.getTopics().getFeatureVersion() >= FeatureVersion.V4) {
            unstoredMarkers.forEach(marker -> markers.putValue(marker, marker));
            unstoredMarkers.clear();
        }
        staleGroupIds.forEach(groupId ->
                groups.removeMembers(groupId, "their positions may be in a topic that an earlier release recreated"));
        markedGroupIds.stream()
                .filter(groupId -> coordinatorPartition.getOffsetMemory().exceedsMarkerLimit(getMarkerCount(groupId)))
                .forEach(groupId -> groups.removeMembers(
                        groupId, "references to deleted topics exhaust the share of group.offsets.max.bytes"));
    }

    Set<String> getGroupIds() {
        return markedNamesByGroupId.keySet();
    }

    int getMarkerCount(String groupId) {
        return markedNamesByGroupId.getOrDefault(groupId, Set.of()).size();
    }

    /**
     * Must follow the join of a group's first member. Until then, or until a commit, an empty group has only markers, since
     * offsets would keep it from expiring and show a lag if it never returns.
     */
    void handleGroupStart(String groupId) {
        // After a load, the first review replaces the markers that no undeletion has ended.
        if (reviewedTopics != null) {
            listMarkers(groupId).forEach(this::tryReplaceMarker);
        }
    }

    /** Must follow a commit, which shows that a group without members uses the successor. */
    void handleCommit(String groupId, String topicName) {
        if (hasMarker(groupId, topicName)) {
            tryReplaceMarker(new DeletionMarker(groupId, topicName));
        }
    }

    void handleUndeletion(String groupId, String topicName) {
        if (hasMarker(groupId, topicName)) {
            removeMarker(new DeletionMarker(groupId, topicName));
        }
    }

    /** R17: the offsets that the markers imply stay restorable. Must precede the removal of the group's offsets. */
    public void handleGroupDeletion(String groupId) {
        for (DeletionMarker marker : listMarkers(groupId)) {
            OffsetChange commit = findImpliedCommit(marker);
            if (commit != null) {
                coordinatorPartition.getRestorableOffsets().saveDeletedOffsets(commit);
            }
            removeMarker(marker);
        }
    }

    /** Stores the first offsets if the group has a marker and the successor exists. Throws at the memory limit. */
    public void replaceMarker(String groupId, String topicName) {
        DeletionMarker marker = new DeletionMarker(groupId, topicName);
        OffsetChange commit = hasMarker(groupId, topicName) ? findImpliedCommit(marker) : null;
        if (commit == null) {
            return;
        }
        if (!commit.offsets().isEmpty()) {
            coordinatorPartition.getOffsetMemory().checkCommits(KafkaPrincipal.ANONYMOUS, groupId, List.of(commit));
            coordinatorPartition.getWriter().addOffsetChange(commit);
        }
        removeMarker(marker);
    }

    /** Returns null without a successor. */
    private @Nullable OffsetChange findImpliedCommit(DeletionMarker marker) {
        TopicMetadata successor = findSuccessor(marker);
        if (successor == null) {
            return null;
        }
        List<Integer> indexes =
                IntStream.range(0, successor.partitionCount()).boxed().toList();
        return new OffsetChange(
                marker.groupId(),
                marker.topicName(),
                successor.id(),
                listFirstOffsets(marker.groupId(), successor, indexes),
                false);
    }

    /**
     * Returns the offsets that the group's marker implies for those {@code indexes} that have none. KafkaJS commits
     * a negative offset for none.
     */
    public List<CommittedOffset> listFirstOffsets(String groupId, TopicMetadata topic, List<Integer> indexes) {
        if (!hasMarker(groupId, topic.name())) {
            return List.of();
        }
        Map<Integer, CommittedOffset> stored =
                coordinatorPartition.getOffsets().findOffsets(groupId, topic.name(), topic.id(), indexes);
        TopicCatalog topics = coordinatorPartition.getTopics();
        Topic storedTopic = Objects.requireNonNull(topics.findStoredTopic(topics.resolveId(topic.id())));
        return indexes.stream()
                .filter(index -> index >= 0 && index < topic.partitionCount())
                .filter(index -> !stored.containsKey(index) || stored.get(index).offset() < 0)
                .map(index -> createFirstOffset(storedTopic, index))
                .toList();
    }

    /**
     * Has no effect at the memory limit, which counts and logs the refusal, and while a recovery can undo the successor's
     * creation (R16). The marker then still answers OffsetFetch.
     */
    private void tryReplaceMarker(DeletionMarker marker) {
        TopicCatalog topics = coordinatorPartition.getTopics();
        TopicMetadata successor = findSuccessor(marker);
        if (successor != null && topics.getFeatureVersion() >= FeatureVersion.V4 && topics.mayUndoCreation(successor)) {
            return;
        }
        try {
            replaceMarker(marker.groupId(), marker.topicName());
        } catch (ApiException _) {
            // The next review or commit repeats it.
        }
    }

    /** R17: a marker of such a topic is from its own deletion. Release 0.4.0 recorded no consumers, whose markers an undeletion removes. */
    private boolean isUndeletedWithoutPredecessor(String topicName) {
        TopicCatalog topics = coordinatorPartition.getTopics();
        Topic topic = topics.topicMetadata(topicName).isPresent() ? topics.findLastDeletedTopic(topicName) : null;
        return topic != null && topic.getFirstOffset() == 0 && !topics.mayHaveUnrecordedDeletions();
    }

    private @Nullable TopicMetadata findSuccessor(DeletionMarker marker) {
        return coordinatorPartition
                .getTopics()
                .topicMetadata(marker.topicName())
                .orElse(null);
    }

    /**
     * Returns the groups that got a marker. Offsets count like a subscription: their consumer can be stopped, or have unsubscribed
     * because it saw the deletion first.
     */
    private Set<String> markRecordedDeletions() {
        DeletedNames deletedNames = coordinatorPartition.getTopics().getDeletedNames();
        long markedIndex = Objects.requireNonNullElse(deletionIndex.findValue(DELETION_INDEX_KEY), 0L);
        if (deletedNames.lastDeletionIndex() <= markedIndex) {
            return Set.of();
        }
        Set<String> markedGroupIds = new TreeSet<>();
        deletionIndex.putValue(DELETION_INDEX_KEY, deletedNames.lastDeletionIndex());
        Predicate<String> isDeleted = topicName -> deletedNames.getDeletionIndex(topicName) > markedIndex;
        Stream.of(
                        markedNames.selectElements(isDeleted, this::streamMarkers, DeletionMarker::topicName).stream(),
                        groups.getGroupIds().stream()
                                .flatMap(groupId -> getSubscribedNames(groupId).stream()
                                        .filter(isDeleted)
                                        .map(topicName -> new DeletionMarker(groupId, topicName))),
                        coordinatorPartition.getOffsets().selectTopicsByName(isDeleted).stream()
                                .map(topic -> new DeletionMarker(topic.getGroupId(), topic.getTopicName())))
                .flatMap(Function.identity())
                .distinct()
                .forEach(marker -> {
                    prepareUndeletion(marker, markedIndex);
                    addMarker(marker);
                    markedGroupIds.add(marker.groupId());
                });
        return markedGroupIds;
    }

    /** R17: one marker stands for all deletions of a name, so the offsets that an earlier deletion implies move to the hidden topic. */
    private void prepareUndeletion(DeletionMarker marker, long markedIndex) {
        Topic topic = coordinatorPartition.getTopics().findLastDeletedTopic(marker.topicName());
        if (topic != null) {
            int impliedCount = mayHaveConsumedPredecessor(marker, topic, markedIndex)
                    ? topic.partitions().size()
                    : 0;
            coordinatorPartition
                    .getRestorableOffsets()
                    .recordConsumer(
                            marker.groupId(),
                            topic,
                            IntStream.range(0, impliedCount)
                                    .mapToObj(index -> createFirstOffset(topic, index))
                                    .toList());
        }
    }

    /** Returns true also if this coordinator may have missed both the predecessor's deletion and the creation of {@code topic}. */
    private boolean mayHaveConsumedPredecessor(DeletionMarker marker, Topic topic, long markedIndex) {
        if (hasMarker(marker.groupId(), marker.topicName())) {
            return true;
        }
        Uuid clientId = TopicCatalog.toKafkaUuid(topic.getClientId());
        TopicOffsets stored = coordinatorPartition.getOffsets().findTopic(marker.groupId(), marker.topicName());
        if (stored != null) {
            return !stored.getTopicId().equals(clientId);
        }
        return topic.getFirstOffset() > 0
                && coordinatorPartition
                        .getTopics()
                        .getDeletedNames()
                        .mayHaveSeveralDeletionsAbove(marker.topicName(), markedIndex)
                && (reviewedTopics == null || reviewedTopics.findStoredTopic(topic.id()) == null);
    }

    /** Offset 0 is below the first offset, and so follows the log start. */
    private static CommittedOffset createFirstOffset(Topic topic, int partitionIndex) {
        long offset = topic.getFirstOffset() > 0
                ? 0
                : topic.partitions().get(partitionIndex).getVisibleStartOffset();
        return new CommittedOffset(partitionIndex, offset, -1, "");
    }

    Set<String> getSubscribedNames(String groupId) {
        return switch (groups.findGroup(groupId)) {
            case ClassicGroup group -> group.subscribedTopics().orElse(Set.of());
            case ConsumerGroup group -> group.subscribedTopicNames().keySet();
            case null, default -> Set.of();
        };
    }

    public boolean hasMarker(String groupId, String topicName) {
        return markedNamesByGroupId.getOrDefault(groupId, Set.of()).contains(topicName);
    }

    private Stream<DeletionMarker> streamMarkers() {
        return markedNamesByGroupId.keySet().stream().flatMap(groupId -> listMarkers(groupId).stream());
    }

    private List<DeletionMarker> listMarkers(String groupId) {
        return markedNamesByGroupId.getOrDefault(groupId, Set.of()).stream()
                .map(topicName -> new DeletionMarker(groupId, topicName))
                .toList();
    }

    private void addMarker(DeletionMarker marker) {
        Set<String> topicNames = markedNamesByGroupId.computeIfAbsent(marker.groupId(), groupId -> {
            markers.addSharedBytes(DeletionMarker.estimateGroupBytes(groupId));
            return new TreeSet<>();
        });
        if (topicNames.add(marker.topicName())) {
            if (markedNames.addKey(marker.topicName())) {
                markers.addSharedBytes(DeletionMarker.estimateTopicBytes(marker.topicName()));
            }
            if (markers.findValue(marker) == null) {
                unstoredMarkers.add(marker);
            }
        }
    }

    private void removeMarker(DeletionMarker marker) {
        Set<String> topicNames = Objects.requireNonNull(markedNamesByGroupId.get(marker.groupId()));
        topicNames.remove(marker.topicName());
        unstoredMarkers.remove(marker);
        if (markedNames.removeKey(marker.topicName())) {
            markers.addSharedBytes(-DeletionMarker.estimateTopicBytes(marker.topicName()));
        }
        if (topicNames.isEmpty()) {
            markedNamesByGroupId.remove(marker.groupId());
            markers.addSharedBytes(-DeletionMarker.estimateGroupBytes(marker.groupId()));
        }
        if (markers.findValue(marker) != null) {
            markers.putValue(marker, null);
        }
    }
}
