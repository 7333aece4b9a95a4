package io.epochlog.groups;

import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.DeletionMarker;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.groups.offsets.TopicOffsets;
import io.epochlog.metadata.DeletedNames;
import io.epochlog.runtime.FeatureVersion;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage.TopicMetadata;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R12: a group that has members at a topic's deletion gets the successor's first offsets. Without them, a
 * member that rejoins with {@code auto.offset.reset=latest} would skip records. Confined to the group thread.
 *
 * <p>The offsets log holds the index of the last deletion whose markers it has, ahead of every later change of a group. A
 * coordinator therefore adds exactly the markers that a failed one did not commit, and no deletion waits for them.
 */
final class SuccessorOffsets {
    private static final Logger LOG = LoggerFactory.getLogger(SuccessorOffsets.class);
    private static final long DELETION_INDEX_KEY = 0;

    private final Shard shard;
    private final ActiveGroups groups;
    private final RecordTable<DeletionMarker, DeletionMarker> markers;
    private final RecordTable<Long, Long> deletionIndex;

    /** Below feature version 4, the log cannot hold these markers. */
    private final Map<String, Set<String>> markedNamesByGroupId = new LinkedHashMap<>();

    SuccessorOffsets(Shard shard, ActiveGroups groups, ShardTables tables) {
        this.shard = shard;
        this.groups = groups;
        markers = tables.deletionMarkers();
        deletionIndex = tables.deletionIndex();
        markers.getValues().forEach(marker -> addMarker(marker.groupId(), marker.topicName()));
    }

    /** Must precede the removal of deleted topics' offsets, and every operation of a group on the current topics. */
    void reviewTopics() {
        markRecordedDeletions();
        if (shard.getTopics().mayHaveUnrecordedDeletions()) {
            for (String groupId : groups.getGroupIds()) {
                UnrecordedDeletions.selectDeletedNames(
                                shard, groupId, groups.findGroup(groupId), getSubscribedNames(groupId))
                        .forEach(topicName -> addMarker(groupId, topicName));
            }
        }
        Set<String> staleGroupIds = new TreeSet<>();
        for (DeletionMarker marker : listMarkers()) {
            TopicMetadata successor = groups.getGroupIds().contains(marker.groupId()) ? replaceMarker(marker) : null;
            if (successor != null) {
                if (shard.getTopics().mayReuseOffsets(successor)) {
                    staleGroupIds.add(marker.groupId());
                }
            } else if (shard.getTopics().getFeatureVersion() >= FeatureVersion.V4
                    && markers.findValue(marker) == null) {
                markers.putValue(marker, marker);
            }
        }
        limitMarkerBytes();
        staleGroupIds.forEach(groupId ->
                groups.removeMembers(groupId, "their positions may be in a topic that an earlier release recreated"));
    }

    /**
     * Must follow the join of a group's first member. An empty group keeps its markers, because KafkaJS leaves and restarts while
     * its topic is absent. It gets no offsets meanwhile, which would show a lag if it never returns.
     */
    void handleGroupStart(String groupId) {
        listMarkers(groupId).forEach(this::replaceMarker);
    }

    void handleGroupDeletion(String groupId) {
        listMarkers(groupId).forEach(this::removeMarker);
    }

    /** Returns the successor whose first offsets have replaced {@code marker}, or null if it does not exist yet. */
    private @Nullable TopicMetadata replaceMarker(DeletionMarker marker) {
        TopicMetadata successor =
                shard.getTopics().topicMetadata(marker.topicName()).orElse(null);
        if (successor != null) {
            storeFirstOffsets(marker.groupId(), successor);
            removeMarker(marker);
        }
        return successor;
    }

    /** Offsets count like a subscription, since a client that sees the deletion first can have unsubscribed because of it. */
    private void markRecordedDeletions() {
        DeletedNames deletedNames = shard.getTopics().getDeletedNames();
        long markedIndex = Objects.requireNonNullElse(deletionIndex.findValue(DELETION_INDEX_KEY), 0L);
        if (deletedNames.lastDeletionIndex() <= markedIndex) {
            return;
        }
        deletionIndex.putValue(DELETION_INDEX_KEY, deletedNames.lastDeletionIndex());
        for (String groupId : groups.getGroupIds()) {
            Stream.concat(
                            getSubscribedNames(groupId).stream(),
                            shard.getOffsets().listTopics(groupId).stream().map(TopicOffsets::getTopicName))
                    .filter(topicName -> deletedNames.getDeletionIndex(topicName) > markedIndex)
                    .forEach(topicName -> addMarker(groupId, topicName));
        }
    }

    private Set<String> getSubscribedNames(String groupId) {
        return switch (groups.findGroup(groupId)) {
            case ClassicGroup group -> group.subscribedTopics().orElse(Set.of());
            case ConsumerGroup group -> group.subscribedTopicNames().keySet();
            case null, default -> Set.of();
        };
    }

    /** Offset 0 is below the first offset, and so follows the log start. KafkaJS commits a negative offset for none. */
    private void storeFirstOffsets(String groupId, TopicMetadata topic) {
        List<Integer> indexes =
                IntStream.range(0, topic.partitionCount()).boxed().toList();
        Map<Integer, CommittedOffset> stored =
                shard.getOffsets().findOffsets(groupId, topic.name(), topic.id(), indexes);
        boolean hasInitialGap = shard.getTopics().getGaps(topic.name(), 0).getFirstOffset() > 0;
        List<CommittedOffset> offsets = indexes.stream()
                .filter(index -> !stored.containsKey(index) || stored.get(index).offset() < 0)
                .map(index -> new CommittedOffset(
                        index, hasInitialGap ? 0 : shard.getTopics().getStartOffset(topic.id(), index), -1, ""))
                .toList();
        if (offsets.isEmpty()) {
            return;
        }
        OffsetChange commit = new OffsetChange(groupId, topic.name(), topic.id(), offsets, false);
        try {
            shard.getOffsetMemory().checkCommits(List.of(commit));
        } catch (ApiException _) {
            // The refusal is counted and logged, and the group's own commits in this topic get it too.
            return;
        }
        shard.getWriter().addOffsetChange(commit);
    }

    /** R15: a group with a regular expression can outlive any number of topics that are never recreated. */
    private void limitMarkerBytes() {
        long maxBytes = shard.getOffsetMemory().getMaxMarkerBytes();
        int removedCount = 0;
        for (; markers.getHeapBytes() > maxBytes; removedCount++) {
            removeMarker(markers.getValues().iterator().next());
        }
        if (removedCount > 0) {
            LOG.warn(
                    "Removed the oldest markerCount={} subscriptions to deleted topics above maxBytes={}, a share of"
                            + " group.offsets.max.bytes; auto.offset.reset applies if those topics are recreated",
                    removedCount,
                    maxBytes);
        }
    }

    private List<DeletionMarker> listMarkers() {
        return markedNamesByGroupId.keySet().stream()
                .flatMap(groupId -> listMarkers(groupId).stream())
                .toList();
    }

    private List<DeletionMarker> listMarkers(String groupId) {
        return markedNamesByGroupId.getOrDefault(groupId, Set.of()).stream()
                .map(topicName -> new DeletionMarker(groupId, topicName))
                .toList();
    }

    private void addMarker(String groupId, String topicName) {
        markedNamesByGroupId.computeIfAbsent(groupId, _ -> new TreeSet<>()).add(topicName);
    }

    private void removeMarker(DeletionMarker marker) {
        Set<String> topicNames = Objects.requireNonNull(markedNamesByGroupId.get(marker.groupId()));
        topicNames.remove(marker.topicName());
        if (topicNames.isEmpty()) {
            markedNamesByGroupId.remove(marker.groupId());
        }
        if (markers.findValue(marker) != null) {
            markers.putValue(marker, null);
        }
    }
}
