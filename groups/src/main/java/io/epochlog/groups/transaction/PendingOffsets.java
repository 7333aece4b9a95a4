package io.epochlog.groups.transaction;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.transaction.ProducerIdentity;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The offsets of open transactions in one offsets partition. They are kept apart from the committed ones until their marker.
 * Of two commits for a partition, the one that arrived later wins, whichever takes effect first. Confined to the group thread.
 */
public final class PendingOffsets {
    private final RecordTable<Long, PendingOffset> table;
    private final Map<Position, Set<PendingOffset>> offsetsByPosition = new HashMap<>();
    private final Map<Owner, Set<PendingOffset>> offsetsByOwner = new LinkedHashMap<>();
    private long nextSequence;

    /** The transaction of some offsets. */
    public record Owner(ProducerIdentity producer, long transactionNumber) {}

    private record Position(String groupId, String topicName, int partitionIndex) {}

    public PendingOffsets(RecordTable<Long, PendingOffset> table) {
        this.table = table;
        table.sortValues(Comparator.comparingLong(PendingOffset::sequence));
        table.getValues().forEach(this::addToIndexes);
    }

    public static long estimateHeapBytes(OffsetChange commit) {
        return commit.offsets().stream()
                .mapToLong(offset -> PendingOffset.estimateHeapBytes(commit.groupId(), commit.topicName(), offset))
                .sum();
    }

    public boolean isPending(String groupId, String topicName, int partitionIndex) {
        return !offsetsByPosition.isEmpty()
                && streamOffsets(groupId, topicName, partitionIndex).anyMatch(pending -> !pending.deleted());
    }

    public List<PendingOffset> listOffsets(String groupId) {
        return table.getValues().stream()
                .filter(pending -> pending.groupId().equals(groupId))
                .toList();
    }

    /** Returns {@code Long.MAX_VALUE} if none is pending. */
    public long findLowestOffset(String groupId, String topicName, int partitionIndex) {
        return streamOffsets(groupId, topicName, partitionIndex)
                .filter(pending -> !pending.deleted())
                .mapToLong(pending -> pending.offset().offset())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    public List<Owner> listOwners() {
        return List.copyOf(offsetsByOwner.keySet());
    }

    public boolean hasOffsets(Owner owner) {
        return offsetsByOwner.containsKey(owner);
    }

    public void addCommit(Owner owner, OffsetChange commit) {
        UUID topicId = TopicCatalog.toUuid(commit.topicId());
        removeOffsets(commit, other -> getOwner(other).equals(owner));
        for (CommittedOffset offset : commit.offsets()) {
            PendingOffset pending = new PendingOffset(
                    nextSequence,
                    owner.producer(),
                    owner.transactionNumber(),
                    commit.groupId(),
                    commit.topicName(),
                    topicId,
                    offset,
                    false);
            table.putValue(pending.sequence(), pending);
            addToIndexes(pending);
        }
    }

    /** Overrides the pending offsets by {@code change}, which is outside any transaction. A removal spares those of a hidden topic. */
    public void removeSuperseded(OffsetChange change, TopicCatalog topics) {
        if (!change.removal()) {
            removeOffsets(change, _ -> true);
            return;
        }
        change.listPartitionIndexes().stream()
                .flatMap(index -> streamOffsets(change.groupId(), change.topicName(), index))
                .filter(pending -> topics.topicMetadata(TopicCatalog.toKafkaUuid(pending.topicId()))
                        .isPresent())
                .distinct()
                .toList()
                .forEach(this::markDeleted);
    }

    /** R17: moves the offsets of each topic that was undeleted under another name to that name, once that is stable. */
    public void renameTopics(TopicCatalog topics) {
        for (PendingOffset pending : List.copyOf(table.getValues())) {
            Topic topic = topics.findStoredTopic(topics.resolveId(TopicCatalog.toKafkaUuid(pending.topicId())));
            if (topic != null
                    && !topics.isUndeletionUnstable(topic)
                    && !topic.getClientId().equals(pending.topicId())) {
                replaceOffset(pending, pending.withTopic(topic));
            }
        }
    }

    public void removeGroup(String groupId) {
        listOffsets(groupId).forEach(this::markDeleted);
    }

    /** Removes the transaction's offsets, and returns those that it commits. */
    public List<PendingOffset> endTransaction(Owner owner, boolean committed) {
        List<PendingOffset> offsets = List.copyOf(offsetsByOwner.getOrDefault(owner, Set.of()));
        offsets.forEach(this::removeOffset);
        if (!committed) {
            return List.of();
        }
        offsets.forEach(pending -> removeOffsets(pending.toChange(), other -> other.sequence() < pending.sequence()));
        return offsets;
    }

    private Stream<PendingOffset> streamOffsets(String groupId, String topicName, int partitionIndex) {
        return offsetsByPosition.getOrDefault(new Position(groupId, topicName, partitionIndex), Set.of()).stream();
    }

    private void removeOffsets(OffsetChange commit, Predicate<PendingOffset> condition) {
        if (!offsetsByPosition.isEmpty()) {
            for (CommittedOffset offset : commit.offsets()) {
                streamOffsets(commit.groupId(), commit.topicName(), offset.partitionIndex())
                        .filter(other -> other.topicId().equals(TopicCatalog.toUuid(commit.topicId())))
                        .filter(condition)
                        .toList()
                        .forEach(this::removeOffset);
            }
        }
    }

    private void markDeleted(PendingOffset pending) {
        if (!pending.deleted()) {
            replaceOffset(pending, pending.withDeletion());
        }
    }

    private void replaceOffset(PendingOffset previous, PendingOffset next) {
        table.putValue(next.sequence(), next);
        addToIndexes(next);
        removeFromIndex(offsetsByPosition, getPosition(previous), previous);
        removeFromIndex(offsetsByOwner, getOwner(previous), previous);
    }

    private void addToIndexes(PendingOffset pending) {
        nextSequence = Math.max(nextSequence, pending.sequence() + 1);
        offsetsByPosition
                .computeIfAbsent(getPosition(pending), _ -> new LinkedHashSet<>(2))
                .add(pending);
        offsetsByOwner
                .computeIfAbsent(getOwner(pending), _ -> new LinkedHashSet<>())
                .add(pending);
    }

    private void removeOffset(PendingOffset pending) {
        table.putValue(pending.sequence(), null);
        removeFromIndex(offsetsByPosition, getPosition(pending), pending);
        removeFromIndex(offsetsByOwner, getOwner(pending), pending);
    }

    private static <K> void removeFromIndex(Map<K, Set<PendingOffset>> index, K key, PendingOffset pending) {
        Set<PendingOffset> offsets = Objects.requireNonNull(index.get(key));
        offsets.remove(pending);
        if (offsets.isEmpty()) {
            index.remove(key);
        }
    }

    private static Position getPosition(PendingOffset pending) {
        return new Position(
                pending.groupId(), pending.topicName(), pending.offset().partitionIndex());
    }

    private static Owner getOwner(PendingOffset pending) {
        return new Owner(pending.producer(), pending.transactionNumber());
    }
}
