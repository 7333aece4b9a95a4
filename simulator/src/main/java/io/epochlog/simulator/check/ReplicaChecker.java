package io.epochlog.simulator.check;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.replica.LocalReplicas;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Inspects every replica after every step: checks P1 and P2 against the {@link CommittedLog}, and feeds the timeline. */
public final class ReplicaChecker {
    private final SimulatedCluster cluster;
    private final DeletionChecker deletionChecker;
    private final BucketChecker bucketChecker;
    private final NameReuseChecker nameReuseChecker = new NameReuseChecker();
    private final Map<PartitionId, ObservedPartition> partitions = new LinkedHashMap<>();

    /** By the result of {@link #computeViewKey}. */
    private final Map<Integer, ShardView> views = new HashMap<>();

    public ReplicaChecker(SimulatedCluster cluster) {
        this.cluster = cluster;
        deletionChecker = new DeletionChecker(cluster.getSimulation()::getNowMs);
        bucketChecker = new BucketChecker(cluster, deletionChecker, this::getCommittedLog);
        cluster.getSimulation().addStepHook(this::checkAllReplicas);
    }

    public CommittedLog getCommittedLog(PartitionId partitionId) {
        return Objects.requireNonNull(partitions.get(partitionId)).committed;
    }

    public DeletionChecker getDeletionChecker() {
        return deletionChecker;
    }

    public BucketChecker getBucketChecker() {
        return bucketChecker;
    }

    public void checkAllReplicas() {
        nameReuseChecker.checkOffsets();
        deletionChecker.recordImage(cluster.getImage());
        bucketChecker.checkChanges();
        for (SimulatedBroker broker : cluster.getRunningBrokers()) {
            for (NodeRuntime runtime : broker.runtimes()) {
                checkShard(broker, runtime.shardIndex());
            }
        }
    }

    /** Each shard is checked against its own image, since it can lag behind the others. */
    private void checkShard(SimulatedBroker broker, int shardIndex) {
        int key = computeViewKey(broker, shardIndex);
        LocalReplicas localReplicas = broker.node().getReplicas(shardIndex);
        if (!localReplicas.isServing()) {
            ShardView lastView = views.remove(key);
            if (lastView != null && lastView.broker().equals(broker)) {
                // One WAL frame can both commit a batch and, by recording damage, end the incarnation.
                lastView.replicas().values().forEach(ObservedReplica::checkState);
            }
            return;
        }
        ShardView view = views.get(key);
        MetadataImage image = broker.node().getController(shardIndex).getImage();
        if (view == null
                || !view.broker().equals(broker)
                || view.metadataIndex() != image.getIndex()
                || view.hasNewLog(shardIndex)) {
            view = createView(
                    broker, shardIndex, image, view != null && view.broker().equals(broker) ? view : null);
            views.put(key, view);
        }
        for (ObservedReplica replica : view.replicas().values()) {
            replica.leader = localReplicas.findLeader(replica.log.getPartitionId());
            replica.checkState();
        }
    }

    private static int computeViewKey(SimulatedBroker broker, int shardIndex) {
        return broker.getBrokerId() * BrokerProfile.MAX_SHARD_COUNT + shardIndex;
    }

    /** R12: returns whether no store but the one that the metadata names has a log of the partition. */
    private static boolean isOnlyInNamedStore(SimulatedBroker broker, PartitionId partitionId) {
        PartitionState state = broker.findState(partitionId);
        int namedIndex = state == null ? -1 : state.getShardIndex(broker.getBrokerId());
        return namedIndex < 0
                || broker.node().listShardIndexes().stream()
                        .allMatch(shardIndex -> shardIndex == namedIndex
                                || broker.node().getStore(shardIndex).findLog(partitionId) == null);
    }

    /**
     * Reads every replica of a quiet, healthy cluster from its log start, from disk where necessary.
     *
     * @return false if a read failed, as when it found damage, a replica does not hold the whole committed log yet, or a
     *     second store of its broker still has a log
     */
    public boolean verifyWholeLogs() {
        Map<PartitionId, List<CompactionChecker.ReplicaContent>> contents = new LinkedHashMap<>();
        for (SimulatedBroker broker : List.copyOf(cluster.getRunningBrokers())) {
            for (PartitionId partitionId : broker.listPartitions()) {
                PartitionLog log = broker.findLog(partitionId);
                if (log == null
                        || !broker.node().isServing()
                        || !isOnlyInNamedStore(broker, partitionId)
                        || !verifyWholeLog(
                                broker, log, contents.computeIfAbsent(partitionId, _ -> new ArrayList<>()))) {
                    return false;
                }
            }
        }
        return contents.entrySet().stream().allMatch(entry -> {
            CommittedLog committed = getCommittedLog(entry.getKey());
            return committed.getCompaction().verifyReplicas(entry.getValue(), committed.getForcedEpoch() >= 0);
        });
    }

    private boolean verifyWholeLog(
            SimulatedBroker broker, PartitionLog log, List<CompactionChecker.ReplicaContent> contents) {
        CommittedLog committed = getCommittedLog(log.getPartitionId());
        CompactionState compaction = log.getCompaction().getState();
        List<ByteBuffer> parts = new ArrayList<>();
        long endOffset = committed.getEndOffset();
        for (long offset = 0; (offset = Math.max(offset, log.getLogStartOffset())) < endOffset; ) {
            if (!broker.node().isServing() || log.getHighWatermark() < endOffset) {
                return false;
            }
            List<ByteBuffer> results = new ArrayList<>();
            log.read(
                    offset,
                    endOffset,
                    1 << 20,
                    ReadPriority.CONSUMER,
                    result -> results.add(result.getBatchesOrEmpty()));
            cluster.getSimulation().tryRunUntil(() -> !results.isEmpty(), 5_000);
            if (results.isEmpty() || !results.getFirst().hasRemaining()) {
                return false;
            }
            ByteBuffer batches = results.getFirst();
            if (BatchHeader.getBaseOffset(batches, batches.position()) > offset) {
                throw committed.createViolation(
                        "P2", "broker=" + broker.getBrokerId() + " has a gap at offset=" + offset);
            }
            committed.recordBatches(batches, "the disk of broker=" + broker.getBrokerId());
            offset = BatchHeader.findEndOffset(batches);
            parts.add(batches);
        }

        contents.add(new CompactionChecker.ReplicaContent(
                "broker=" + broker.getBrokerId(),
                log.getLogStartOffset(),
                endOffset,
                compaction,
                FileIo.concatenateBuffers(parts)));
        return !compaction.isPassDue() && compaction.equals(log.getCompaction().getState());
    }

    private ShardView createView(
            SimulatedBroker broker, int shardIndex, MetadataImage image, @Nullable ShardView previous) {
        List<PartitionId> awaitedIds = new ArrayList<>();
        Map<PartitionId, ObservedReplica> replicas = new LinkedHashMap<>();
        for (Topic topic : image.getTopics()) {
            for (int index = 0; index < topic.partitions().size(); index++) {
                PartitionId partitionId = new PartitionId(topic.id(), index);
                PartitionState state = topic.partitions().get(index);
                ObservedPartition partition =
                        partitions.computeIfAbsent(partitionId, id -> new ObservedPartition(id, !topic.isInternal()));
                partition.recordState(partitionId, state);
                partition.committed.getCompaction().recordSettings(topic.config());
                nameReuseChecker.addPartition(topic, partitionId, partition.committed);
                PartitionLog log = broker.node().getStore(shardIndex).findLog(partitionId);
                if (log == null && state.getShardIndex(broker.getBrokerId()) == shardIndex) {
                    awaitedIds.add(partitionId);
                } else if (log != null) {
                    ObservedReplica replica =
                            previous == null ? null : previous.replicas().get(partitionId);
                    if (replica == null || !replica.log.equals(log)) {
                        replica = new ObservedReplica(broker, shardIndex, log, partition);
                    }
                    replica.state = state;
                    replicas.put(partitionId, replica);
                }
            }
        }
        return new ShardView(broker, image.getIndex(), replicas, awaitedIds);
    }

    /** {@code awaitedIds} are assigned to the shard, which has not created their logs yet. */
    private record ShardView(
            SimulatedBroker broker,
            long metadataIndex,
            Map<PartitionId, ObservedReplica> replicas,
            List<PartitionId> awaitedIds) {
        boolean hasNewLog(int shardIndex) {
            return !awaitedIds.isEmpty()
                    && awaitedIds.stream()
                            .anyMatch(partitionId ->
                                    broker.node().getStore(shardIndex).findLog(partitionId) != null);
        }
    }

    private final class ObservedPartition {
        final CommittedLog committed;

        /** For each epoch and broker, the highest offset that the broker ever held durably in that epoch. */
        final Map<Integer, Map<Integer, Long>> durableOffsets = new HashMap<>();

        private int version = -1;

        ObservedPartition(PartitionId partitionId, boolean hasRecordIds) {
            committed = new CommittedLog(partitionId, hasRecordIds);
        }

        void recordState(PartitionId partitionId, PartitionState state) {
            if (state.version() <= version) {
                return;
            }
            version = state.version();
            cluster.getTimeline()
                    .recordEvent(
                            partitionId,
                            "version=" + version + " epoch=" + state.epoch() + " leader=" + state.leader()
                                    + " isr=" + state.isr() + " replicas=" + state.replicas()
                                    + (state.shardIndexes().isEmpty() ? "" : " shards=" + state.shardIndexes())
                                    + (state.isEpochStarted() ? " " + state.lastStart() : "")
                                    + (state.lastForcedEpoch() == state.epoch() ? " forced" : "") + " committed="
                                    + committed.getEndOffset());
            if (state.isr().stream().map(BrokerIncarnation::brokerId).distinct().count() < 2) {
                throw committed.createViolation(
                        "P1", "the recorded isr=" + state.isr() + " has fewer than two brokers");
            }
        }
    }

    private final class ObservedReplica {
        final PartitionLog log;
        private final SimulatedBroker broker;
        private final int shardIndex;
        private final ObservedPartition partition;
        private final CommittedLog committed;
        private final String name;

        @Nullable
        PartitionState state;

        @Nullable
        PartitionLeader leader;

        private int checkedCommitEpoch = -1;
        private LogPosition end;
        private LogPosition durable = LogPosition.EMPTY;
        private long verifiedOffset;
        private long checkedLogStartOffset;
        private long checkedVisibleStartOffset;

        ObservedReplica(SimulatedBroker broker, int shardIndex, PartitionLog log, ObservedPartition partition) {
            this.broker = broker;
            this.shardIndex = shardIndex;
            this.log = log;
            this.partition = partition;
            committed = partition.committed;
            name = "broker=" + broker.getBrokerId() + (shardIndex == 0 ? "" : " shard=" + shardIndex);
            end = log.getEndPosition();

            recordEvent("opens with history=" + log.getEpochHistory().getEntries() + " logStart="
                    + log.getLogStartOffset() + " highWatermark=" + log.getHighWatermark() + " end=" + end);
        }

        void checkState() {
            LogPosition newEnd = log.getEndPosition();
            LogPosition newDurable = log.getDurablePosition();

            int namedIndex = Objects.requireNonNull(state).getShardIndex(broker.getBrokerId());
            if (namedIndex >= 0 && namedIndex != shardIndex && leader != null) {
                throw committed.createViolation(
                        "P2", name + " leads a log that the metadata assigns to shard=" + namedIndex);
            }
            committed.recordLogStart(log.getLogStartOffset());
            if (leader != null && newEnd.offset() > end.offset()) {
                recordAppends(Math.max(end.offset(), log.getLogStartOffset()));
            }
            committed
                    .getCompaction()
                    .recordState(
                            log.getCompaction().getState(),
                            cluster.getSimulation().getNowMs());
            checkDeletedRecords();
            committed.getRemovedRecords().recordLogStart(log);
            // The other checks take a pruned epoch from the committed history, and so would not notice this.
            if (log.getEpochHistory().getStartOffset() > log.getLogStartOffset()) {
                throw committed.createViolation(
                        "P3", name + " has pruned the epoch at logStartOffset=" + log.getLogStartOffset());
            }
            // After a forced election, an epoch can commit at a high watermark that the leader had before.
            int commitEpoch = leader != null && leader.isEpochCommitted() ? leader.getEpoch() : -1;
            if (newEnd.equals(end)
                    && newDurable.equals(durable)
                    && log.getHighWatermark() == verifiedOffset
                    && commitEpoch == checkedCommitEpoch) {
                return;
            }
            checkedCommitEpoch = commitEpoch;
            if (newEnd.compareTo(end) < 0) {
                recordEvent("truncates from " + end + " to " + newEnd);
                if (Objects.requireNonNull(state).lastForcedEpoch() < 0 && !isCompactionRebuild(newEnd)) {
                    committed.checkTruncation(name, end, newEnd.offset());
                }
            }
            end = newEnd;
            durable = newDurable;
            partition
                    .durableOffsets
                    .computeIfAbsent(durable.epoch(), epoch -> new HashMap<>())
                    .merge(broker.getBrokerId(), durable.offset(), Math::max);
            if (leader != null && leader.getEpoch() == end.epoch()) {
                checkLeader(leader);
            }
            checkCommittedPrefix();
        }

        /** A local start deletes no record that the bucket holds durably, but the start that a leader shows to clients does. */
        private void checkDeletedRecords() {
            PartitionId partitionId = log.getPartitionId();
            long offset = log.getLogStartOffset();
            if (offset <= bucketChecker.getDroppableEndOffset(partitionId)) {
                offset = leader == null ? 0 : leader.getLogStartOffset();
            }
            if (offset != checkedLogStartOffset) {
                checkedLogStartOffset = offset;
                checkDeletedOffset(offset);
            }
            long visibleOffset = leader == null ? 0 : leader.getVisibleStartOffset();
            if (visibleOffset > offset && visibleOffset != checkedVisibleStartOffset) {
                checkedVisibleStartOffset = visibleOffset;
                checkDeletedOffset(visibleOffset);
            }
        }

        private void checkDeletedOffset(long offset) {
            committed.recordDeletedOffset(offset);
            deletionChecker.checkLogStart(
                    name, log.getPartitionId(), offset, committed.findEpochAt(log.getEpochHistory(), offset - 1));
        }

        /** A log that ends below the horizon starts again empty. R2: a recorded ISR member has reported it as lost before. */
        private boolean isCompactionRebuild(LogPosition newEnd) {
            return newEnd.equals(LogPosition.EMPTY)
                    && end.offset() < committed.getCompaction().getHighestHorizon()
                    && (Objects.requireNonNull(state).findIsrMember(broker.getBrokerId()) == null
                            || broker.node().getController().isLogLost(log.getPartitionId()));
        }

        private void recordAppends(long offset) {
            ByteBuffer batches = offset < log.getLogEndOffset()
                    ? log.readCached(offset, log.getLogEndOffset(), Integer.MAX_VALUE)
                    : null;
            if (batches != null) {
                deletionChecker.recordAppends(log, batches);
                committed
                        .getCompaction()
                        .recordAppends(batches, cluster.getSimulation().getNowMs());
            }
        }

        private void checkLeader(PartitionLeader leader) {
            int forcedEpoch = Objects.requireNonNull(state).lastForcedEpoch();
            if (state.getGaps().findLastRestoreEpoch() >= 0) {
                committed.recordRestoreGap();
            }
            if (forcedEpoch > committed.getForcedEpoch()) {
                committed.applyForcedElection(forcedEpoch, log);
                bucketChecker.checkForcedElection(log.getPartitionId(), getShardImage());
                recordEvent("leads after a forced election; committed=" + committed.getEndOffset());
            }
            if (!committed.coversEpoch(leader.getEpoch())) {
                return;
            }
            committed.checkLeader(broker.getBrokerId(), log);
            committed.checkDeletion(broker.getBrokerId(), log, leader.getVisibleStartOffset());
            long highWatermark = log.getHighWatermark();
            if (leader.isEpochCommitted()) {
                Map<Integer, Long> offsets = partition.durableOffsets.getOrDefault(leader.getEpoch(), Map.of());
                if (highWatermark > committed.getEndOffset()
                        && offsets.values().stream()
                                        .filter(offset -> offset >= highWatermark)
                                        .count()
                                < 2) {
                    throw committed.createViolation(
                            "P1", name + " committed offset=" + highWatermark + " with durableOffsets=" + offsets);
                }
                committed.recordCommit(log.getEpochHistory(), highWatermark);
                deletionChecker.recordCommit(log);
                nameReuseChecker.recordCommit(
                        getShardImage().findTopic(log.getPartitionId().topicId()), log.getPartitionId());
            }
        }

        private MetadataImage getShardImage() {
            return broker.node().getController(shardIndex).getImage();
        }

        /** Compares what is newly committed and still in memory; {@link #verifyWholeLogs} reads the rest. */
        private void checkCommittedPrefix() {
            long highWatermark = log.getHighWatermark();
            long offset = Math.max(verifiedOffset, log.getLogStartOffset());
            verifiedOffset = highWatermark;
            // After a forced election, a replica's old high watermark means nothing until a leader confirms it.
            long endOffset =
                    committed.getForcedEpoch() < 0 || highWatermark <= committed.getEndOffset() ? highWatermark : 0;
            while (offset < endOffset && committed.coversEpoch(end.epoch())) {
                ByteBuffer batches = log.readCached(offset, endOffset, 1 << 20);
                if (batches == null) {
                    return;
                }
                committed.recordBatches(batches, name);
                offset = BatchHeader.findEndOffset(batches);
            }
        }

        private void recordEvent(String description) {
            cluster.getTimeline().recordEvent(log.getPartitionId(), name + " " + description);
        }
    }
}
