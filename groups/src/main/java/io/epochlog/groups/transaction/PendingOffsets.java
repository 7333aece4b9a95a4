package io.epochlog.groups.transaction;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.RecordTable;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.transaction.ProducerIdentity;
import java.util.ArrayList;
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
import org.apache.kafka.common.Uuid;

/**
 * The offsets of open transactions in one offsets partition. They are kept apart from the committed ones until their marker.
 * Of two commits for a partition, the one that arrived later wins, whichever takes effect first. Confined to the group thread.
 */
public final class PendingOffsets {
    private final RecordTable<Long, PendingOffset> table;
    private final Map<Position, Set<PendingOffset>> offsetsByPosition = new HashMap<>();
    private final Map<Owner, Set<PendingOffset>> offsetsByOwner = new LinkedHashMap<>();
    private final ConnectionOrder<Owner> connectionOrder;
    private long nextSequence;

    /** The transaction of some offsets. */
    public record Owner(ProducerIdentity producer, long transactionNumber) {}

    private record Position(String groupId, String topicName, int partitionIndex) {}

    public PendingOffsets(RecordTable<Long, PendingOffset> table, long loadNanos) {
        this.table = table;
        connectionOrder = new ConnectionOrder<>(loadNanos);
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
                && offsetsByPosition.containsKey(new Position(groupId, topicName, partitionIndex));
    }

    public boolean hasOffsets(String groupId, Predicate<Uuid> topicFilter) {
        return table.getValues().stream()
                .anyMatch(pending -> pending.groupId().equals(groupId)
                        && topicFilter.test(TopicCatalog.toKafkaUuid(pending.topicId())));
    }

    /** Returns {@code Long.MAX_VALUE} if none is pending. */
    public long findLowestOffset(String groupId, String topicName, int partitionIndex) {
        return offsetsByPosition.getOrDefault(new Position(groupId, topicName, partitionIndex), Set.of()).stream()
                .mapToLong(pending -> pending.offset().offset())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    public List<Owner> listOwners() {
        return List.copyOf(offsetsByOwner.keySet());
    }

    /** Returns whether a commit from that connection can be a delayed copy, which would replace the transaction's later offsets. */
    public boolean isConnectionOutdated(Owner owner, long connectionOpenNanos) {
        return offsetsByOwner.containsKey(owner) && connectionOrder.isOutdated(owner, connectionOpenNanos);
    }

    public void addCommit(Owner owner, OffsetChange commit, long connectionOpenNanos) {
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
                    offset);
            table.putValue(pending.sequence(), pending);
            addToIndexes(pending);
            connectionOrder.recordAddition(owner, connectionOpenNanos);
        }
    }

    /** Drops the pending offsets that {@code change}, which is outside any transaction, overrides. */
    public void removeSuperseded(OffsetChange change) {
        removeOffsets(change, _ -> true);
    }

    /** R17: moves the offsets of each topic that was undeleted under another name to that name, once that is stable. */
    public void renameTopics(TopicCatalog topics) {
        for (PendingOffset pending : List.copyOf(table.getValues())) {
            Topic topic = topics.findStoredTopic(topics.resolveId(TopicCatalog.toKafkaUuid(pending.topicId())));
            if (topic != null
                    && !topics.isUndeletionUnstable(topic)
                    && !topic.getClientId().equals(pending.topicId())) {
                PendingOffset renamed = pending.withTopic(topic);
                table.putValue(renamed.sequence(), renamed);
                addToIndexes(renamed);
                removeFromIndex(offsetsByPosition, getPosition(pending), pending);
                removeFromIndex(offsetsByOwner, getOwner(pending), pending);
            }
        }
    }

    public void removeGroup(String groupId) {
        table.getValues().stream()
                .filter(pending -> pending.groupId().equals(groupId))
                .toList()
                .forEach(this::removeOffset);
    }

    /** Removes the transaction's offsets, and returns those that take effect. */
    public List<OffsetChange> endTransaction(Owner owner, boolean committed) {
        List<OffsetChange> changes = new ArrayList<>();
        for (PendingOffset pending : List.copyOf(offsetsByOwner.getOrDefault(owner, Set.of()))) {
            removeOffset(pending);
            if (committed) {
                changes.add(pending.toChange());
                removeOffsets(changes.getLast(), other -> other.sequence() < pending.sequence());
            }
        }
        return changes;
    }

    private void removeOffsets(OffsetChange change, Predicate<PendingOffset> condition) {
        if (!offsetsByPosition.isEmpty()) {
            for (CommittedOffset offset : change.offsets()) {
                offsetsByPosition
                        .getOrDefault(
                                new Position(change.groupId(), change.topicName(), offset.partitionIndex()), Set.of())
                        .stream()
                        .filter(other ->
                                change.removal() || other.topicId().equals(TopicCatalog.toUuid(change.topicId())))
                        .filter(condition)
                        .toList()
                        .forEach(this::removeOffset);
            }
        }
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
        if (!offsetsByOwner.containsKey(getOwner(pending))) {
            connectionOrder.removeKey(getOwner(pending));
        }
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
