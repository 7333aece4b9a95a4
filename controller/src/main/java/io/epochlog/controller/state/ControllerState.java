package io.epochlog.controller.state;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.PersistentByteArrays;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.EarlyRelease;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Invariants;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * The controllers' replicated state. Only {@link #replayRecords} changes it. An instance is confined to one thread, but
 * all fields are persistent structures, so {@link #createCopy} takes constant time.
 *
 * <p>The image's index is that of the last log entry that changed the image. Entries that hold only WAL positions
 * therefore cause no traffic to brokers.
 */
public final class ControllerState {
    private static final WalPosition NO_WAL_POSITION = new WalPosition(0, 0);

    private static final int RESTORE_BATCH_RECORDS = 16_384;

    private MetadataImage image = MetadataImage.EMPTY;
    private PartitionIndex partitionIndex = PartitionIndex.EMPTY;
    private PSortedMap<Integer, BrokerEvidence> evidence = TreePMap.empty();
    /** By broker ID and shard index. */
    private PSortedMap<Integer, PSortedMap<Integer, WalPosition>> walPositions = TreePMap.empty();
    /** By topic ID and partition index. */
    private PSortedMap<UUID, PersistentByteArrays> lineages = TreePMap.empty();

    private PSortedMap<PartitionId, List<Integer>> originalReplicas = TreePMap.empty();
    /** The barrier that each partition's creation, offset gap, forced election, reassignment target or move between shards waits for (R16). */
    private PSortedMap<PartitionId, Long> awaitedBarriers = TreePMap.empty();

    private RecentChanges recentChanges = RecentChanges.EMPTY;
    private PSortedMap<String, ControllerRecord.PutPendingDeletion> pendingDeletions = TreePMap.empty();
    private Set<Integer> unconfirmedBrokerIds = Set.of();
    private @Nullable String haltReason;
    private @Nullable EarlyRelease lastEarlyRelease;
    private long lineageBytes;
    private int partitionCount;
    private long nextProducerId;
    private long retentionTimeMs;
    private int firstEpoch;

    /** Restores the result of {@link #encodeSnapshot}. */
    public static ControllerState restoreFrom(ByteBuffer snapshot) {
        ControllerState state = new ControllerState();
        LogEntry.decodeInParts(
                snapshot, RESTORE_BATCH_RECORDS, part -> state.replayRecords(part.label(), part.records()));
        return state;
    }

    public ControllerState createCopy() {
        ControllerState copy = new ControllerState();
        copy.image = image;
        copy.partitionIndex = partitionIndex;
        copy.evidence = evidence;
        copy.walPositions = walPositions;
        copy.lineages = lineages;
        copy.lineageBytes = lineageBytes;
        copy.partitionCount = partitionCount;
        copy.originalReplicas = originalReplicas;
        copy.nextProducerId = nextProducerId;
        copy.retentionTimeMs = retentionTimeMs;
        copy.firstEpoch = firstEpoch;
        copy.awaitedBarriers = awaitedBarriers;
        copy.haltReason = haltReason;
        copy.lastEarlyRelease = lastEarlyRelease;
        copy.recentChanges = recentChanges;
        copy.pendingDeletions = pendingDeletions;
        copy.unconfirmedBrokerIds = unconfirmedBrokerIds;
        return copy;
    }

    public ByteBuffer encodeSnapshot() {
        List<ControllerRecord> records = new ArrayList<>();
        (image.getFeatureVersion() >= FeatureVersion.V4 ? image.toPackedRecords() : image.toRecords())
                .forEach(record -> records.add(new ControllerRecord.ChangeImage(record)));
        evidence.forEach((brokerId, value) -> records.add(new ControllerRecord.PutEvidence(brokerId, value)));
        walPositions.forEach((brokerId, positions) -> positions.forEach(
                (shardIndex, value) -> records.add(new ControllerRecord.PutWalPosition(brokerId, value, shardIndex))));
        lineages.forEach((topicId, topicLineages) -> {
            for (int index = 0; index < topicLineages.getLength(); index++) {
                byte[] bytes = topicLineages.getElement(index);
                if (bytes.length > 0) {
                    records.add(new ControllerRecord.PutLineage(
                            new PartitionId(topicId, index),
                            ByteBuffer.wrap(bytes).asReadOnlyBuffer()));
                }
            }
        });
        originalReplicas.forEach(
                (partitionId, value) -> records.add(new ControllerRecord.PutOriginalReplicas(partitionId, value)));
        records.add(new ControllerRecord.SetNextProducerId(nextProducerId));
        records.add(new ControllerRecord.SetFirstEpoch(firstEpoch));
        if (retentionTimeMs > 0) {
            records.add(new ControllerRecord.SetRetentionTime(retentionTimeMs));
        }
        if (lastEarlyRelease != null) {
            records.add(new ControllerRecord.SetEarlyRelease(lastEarlyRelease));
        }
        if (haltReason != null) {
            records.add(new ControllerRecord.Halt(haltReason));
        }
        if (image.getFeatureVersion() >= FeatureVersion.V3) {
            recentChanges.addRecords(records);
            records.addAll(pendingDeletions.values());
            records.add(new ControllerRecord.SetUnconfirmedBrokers(unconfirmedBrokerIds));
        }
        return new LogEntry(image.getIndex(), records).encodeEntry(image.getFeatureVersion());
    }

    public MetadataImage getImage() {
        return image;
    }

    public int getPartitionCount() {
        return partitionCount;
    }

    public PartitionIndex getPartitionIndex() {
        return partitionIndex;
    }

    public @Nullable BrokerEvidence findEvidence(int brokerId) {
        return evidence.get(brokerId);
    }

    /** Returns the evidence of a broker that has registered. */
    public BrokerEvidence getEvidence(int brokerId) {
        return Objects.requireNonNull(evidence.get(brokerId));
    }

    /** Returns 0 for a broker that never registered. */
    public long getLastIncarnation(int brokerId) {
        BrokerEvidence found = evidence.get(brokerId);
        return found == null ? 0 : found.registration().incarnation();
    }

    public WalPosition getWalPosition(int brokerId, int shardIndex) {
        return getWalPositions(brokerId).getOrDefault(shardIndex, NO_WAL_POSITION);
    }

    private PSortedMap<Integer, WalPosition> getWalPositions(int brokerId) {
        return walPositions.getOrDefault(brokerId, TreePMap.empty());
    }

    public EpochLineage getLineage(PartitionId partitionId) {
        return partitionId.index() < 0
                ? EpochLineage.EMPTY
                : new EpochLineage(getTopicLineages(partitionId).getElement(partitionId.index()));
    }

    /** Returns the size of all lineages. */
    public long getLineageBytes() {
        return lineageBytes;
    }

    /** Returns an empty list unless a reassignment is in progress. */
    public List<Integer> getOriginalReplicas(PartitionId partitionId) {
        return originalReplicas.getOrDefault(partitionId, List.of());
    }

    public Map<PartitionId, List<Integer>> getOriginalAssignments() {
        return originalReplicas;
    }

    public long getNextProducerId() {
        return nextProducerId;
    }

    /** R11: returns the last recorded retention time, or 0 if it has not begun. */
    public long getRetentionTimeMs() {
        return Math.max(retentionTimeMs, image.getRetentionCheckpoint().timeMs());
    }

    public int getFirstEpoch() {
        return firstEpoch;
    }

    public RecentChanges getRecentChanges() {
        return recentChanges;
    }

    /** Returns the deletions that an ISR may not have applied, by topic name. */
    public Map<String, ControllerRecord.PutPendingDeletion> getPendingDeletions() {
        return pendingDeletions;
    }

    public Set<Integer> getUnconfirmedBrokerIds() {
        return unconfirmedBrokerIds;
    }

    public @Nullable EarlyRelease findLastEarlyRelease() {
        return lastEarlyRelease;
    }

    public @Nullable String getHaltReason() {
        return haltReason;
    }

    /** R16: returns whether a recovery could still undo the partition's creation, forced election, target or move between shards. */
    public boolean isAwaitingBarrier(PartitionId partitionId) {
        return awaitedBarriers.containsKey(partitionId);
    }

    /** Applies records of the log entry at {@code index}. Many records in one call cost less than one in each. */
    public void replayRecords(long index, List<? extends ControllerRecord> records) {
        PartitionIndex.Update indexUpdate = new PartitionIndex.Update(partitionIndex);
        for (ControllerRecord record : records) {
            replayRecord(index, record, indexUpdate);
        }
        partitionIndex = indexUpdate.createIndex();
    }

    private void replayRecord(long index, ControllerRecord record, PartitionIndex.Update indexUpdate) {
        switch (record) {
            case ControllerRecord.ChangeImage(MetadataRecord change) -> {
                updateDerivedState(change, indexUpdate);
                image = image.applyRecords(index, List.of(change));
            }
            case ControllerRecord.PutEvidence(int brokerId, BrokerEvidence value) ->
                evidence = evidence.plus(brokerId, value);
            case ControllerRecord.PutWalPosition(int brokerId, WalPosition position, int shardIndex) ->
                walPositions =
                        walPositions.plus(brokerId, getWalPositions(brokerId).plus(shardIndex, position));
            case ControllerRecord.SetNextProducerId(long producerId) -> nextProducerId = producerId;
            case ControllerRecord.SetRetentionTime(long timeMs) -> retentionTimeMs = timeMs;
            case ControllerRecord.SetFirstEpoch(int epoch) -> firstEpoch = epoch;
            case ControllerRecord.SetEarlyRelease(EarlyRelease release) -> lastEarlyRelease = release;
            case ControllerRecord.Halt(String reason) -> haltReason = reason;
            case ControllerRecord.SetUnconfirmedBrokers(Set<Integer> brokerIds) -> unconfirmedBrokerIds = brokerIds;
            case ControllerRecord.PutPendingDeletion deletion ->
                pendingDeletions = deletion.isrs().isEmpty()
                        ? pendingDeletions.minus(deletion.topicName())
                        : pendingDeletions.plus(deletion.topicName(), deletion);
            case ControllerRecord.AddChange change -> recentChanges = recentChanges.addChange(change);
            case ControllerRecord.AddUnknownChanges changes -> recentChanges = recentChanges.addUnknownChanges(changes);
            case ControllerRecord.PutOriginalReplicas(PartitionId partitionId, List<Integer> replicas) ->
                originalReplicas = replicas.isEmpty()
                        ? originalReplicas.minus(partitionId)
                        : originalReplicas.plus(partitionId, replicas);
            case ControllerRecord.PutLineage(PartitionId partitionId, ByteBuffer entries) ->
                putLineage(partitionId, EpochLineage.copyFrom(entries));
            case ControllerRecord.PruneLineage(PartitionId partitionId, int keptCount) -> {
                int lastForcedEpoch =
                        Objects.requireNonNull(image.findPartition(partitionId)).lastForcedEpoch();
                putLineage(partitionId, getLineage(partitionId).pruneEntries(keptCount, lastForcedEpoch));
            }
        }
    }

    private PersistentByteArrays getTopicLineages(PartitionId partitionId) {
        return lineages.getOrDefault(partitionId.topicId(), PersistentByteArrays.EMPTY);
    }

    private void putLineage(PartitionId partitionId, EpochLineage lineage) {
        lineageBytes += lineage.getBytes().length - getLineage(partitionId).getBytes().length;
        lineages = lineages.plus(
                partitionId.topicId(),
                getTopicLineages(partitionId).withElement(partitionId.index(), lineage.getBytes()));
    }

    private void updateDerivedState(MetadataRecord change, PartitionIndex.Update indexUpdate) {
        if (change instanceof MetadataRecord.PutPartition(PartitionId partitionId, PartitionState after)) {
            PartitionState before = image.findPartition(partitionId);
            checkTransition(partitionId, before, after);
            indexUpdate.addChange(partitionId, before, after);
            partitionCount += before == null ? 1 : 0;
            // A snapshot does not say which partitions its last barrier concerns, so all of them wait.
            if (!image.getHistory().isStable()
                    && (before == null
                            || before.lastForcedEpoch() != after.lastForcedEpoch()
                            || before.offsetGaps().size() != after.offsetGaps().size()
                            || !before.targetReplicas().equals(after.targetReplicas())
                            || !before.targetShardIndexes().equals(after.targetShardIndexes())
                            || hasMovedReplica(before, after))) {
                awaitedBarriers =
                        awaitedBarriers.plus(partitionId, image.getHistory().lastBarrier());
            }
            if (after.lastStart() != null
                    && (before == null || !after.lastStart().equals(before.lastStart()))) {
                putLineage(partitionId, getLineage(partitionId).addEntry(after.lastStart()));
            }
        } else if (change instanceof MetadataRecord.SetBarriers barriers
                && barriers.stableBarrier() > image.getHistory().stableBarrier()) {
            awaitedBarriers = awaitedBarriers.minusAll(awaitedBarriers.entrySet().stream()
                    .filter(entry -> entry.getValue() <= barriers.stableBarrier())
                    .map(Map.Entry::getKey)
                    .toList());
        } else if (change instanceof MetadataRecord.RemoveTopic(UUID topicId)) {
            Topic topic = image.findTopic(topicId);
            for (int index = 0; topic != null && index < topic.partitions().size(); index++) {
                PartitionId partitionId = new PartitionId(topicId, index);
                indexUpdate.addChange(partitionId, topic.partitions().get(index), null);
                originalReplicas = originalReplicas.minus(partitionId);
                partitionCount--;
                lineageBytes -= getLineage(partitionId).getBytes().length;
            }
            lineages = lineages.minus(topicId);
        }
    }

    private static boolean hasMovedReplica(PartitionState before, PartitionState after) {
        return !before.shardIndexes().equals(after.shardIndexes())
                && after.replicas().stream().anyMatch(brokerId -> hasChangedShard(before, after, brokerId));
    }

    private static boolean hasChangedShard(PartitionState before, PartitionState after, int brokerId) {
        if (before.shardIndexes().isEmpty() && after.shardIndexes().isEmpty()) {
            return false;
        }
        int previousIndex = before.getShardIndex(brokerId);
        return previousIndex >= 0 && previousIndex != after.getShardIndex(brokerId);
    }

    /** The active controller replays each record before it appends it, so a violation never reaches the log. */
    private static void checkTransition(
            PartitionId partitionId, @Nullable PartitionState before, PartitionState after) {
        boolean valid = after.isr().size() >= 2;
        for (BrokerIncarnation member : after.isr()) {
            valid &= after.replicas().contains(member.brokerId())
                    && (before == null || !hasChangedShard(before, after, member.brokerId()));
        }
        if (before != null) {
            boolean sameAssignment = Objects.equals(before.leader(), after.leader())
                    && before.replicas().equals(after.replicas())
                    && before.shardIndexes().equals(after.shardIndexes());
            valid &= after.version() > before.version() && after.epoch() >= before.epoch() + (sameAssignment ? 0 : 1);
        }
        Invariants.checkState(
                valid,
                "illegal change of partition=%s from %s to %s",
                partitionId,
                Objects.requireNonNullElse(before, "null"),
                after);
    }
}
