package io.epochlog.simulator;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.Assignment;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.cluster.FaultKind;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.testkit.ReadFaults;
import io.epochlog.testkit.SimulatedDisk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * R14: flips a bit in a stored batch on every broker at once, often in neighboring batches. Each batch is damaged on one
 * broker only, or on all but one, so every committed record keeps an intact copy as long as no disk loses data in another way.
 */
final class ReplicaDamage {
    private static final List<FaultKind> CONFLICTING_KINDS = List.of(
            FaultKind.EMPTIED_DISK,
            FaultKind.LOST_MANIFEST,
            FaultKind.ROLLED_BACK_DISK,
            FaultKind.BIT_FLIP,
            FaultKind.DELETED_FILE,
            FaultKind.UNREADABLE_FILE,
            FaultKind.FORCED_ELECTION);

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final boolean enabled;
    private final Set<ByteBuffer> damagedHeaders = new HashSet<>();

    /** A WAL frame survives one flipped bit. */
    private final Set<Integer> walDamagedBrokerIds = new HashSet<>();

    private record StoredBatch(String path, int position, ByteBuffer header) {
        long getBaseOffset() {
            return BatchHeader.getBaseOffset(header, 0);
        }
    }

    ReplicaDamage(SimulatedCluster cluster, List<FaultKind> kinds) {
        this.cluster = cluster;
        random = cluster.getSimulation().getRandom();
        enabled = isCompatibleWith(kinds);
    }

    static boolean isCompatibleWith(List<FaultKind> kinds) {
        return Collections.disjoint(kinds, CONFLICTING_KINDS);
    }

    void damageAllBrokers() {
        if (!enabled || cluster.getImage().getFeatureVersion() < FeatureVersion.V2) {
            return;
        }
        if (cluster.hasShards() && random.nextBoolean() && tryMoveLastCopy()) {
            return;
        }
        long previousOffset = -1;
        for (SimulatedBroker broker : cluster.getRunningBrokers()) {
            SimulatedDisk disk =
                    new StoreFaults(cluster).pickDisk(cluster.getSimulation().getNode(broker.getBrokerId()));
            List<StoredBatch> batches = listIntactBatches(broker, disk);
            if (batches.isEmpty()) {
                continue;
            }
            long targetOffset = previousOffset;
            StoredBatch batch = targetOffset >= 0 && random.nextBoolean()
                    ? Collections.min(
                            batches,
                            Comparator.comparingLong(candidate -> Math.abs(candidate.getBaseOffset() - targetOffset)))
                    : batches.get(random.nextInt(batches.size()));
            previousOffset = batch.getBaseOffset();
            damagedHeaders.add(batch.header());
            if (batch.path().endsWith(".wal")) {
                walDamagedBrokerIds.add(broker.getBrokerId());
            }
            int bitIndex = random.nextInt(BatchHeader.getBatchSize(batch.header(), 0) * Byte.SIZE);
            disk.flipBit(batch.path(), (long) batch.position() * Byte.SIZE + bitIndex);
            if (!batch.path().endsWith(".wal") && random.nextBoolean()) {
                // A checksum can locate one flipped bit, but not two.
                disk.flipBit(batch.path(), (long) batch.position() * Byte.SIZE + (bitIndex ^ 1));
            }
            cluster.getTimeline()
                    .recordEvent(
                            null,
                            "flipped bit=" + bitIndex + " of offset=" + previousOffset + " in " + batch.path()
                                    + " of broker=" + broker.getBrokerId());
        }
    }

    /** R12: damages one batch on all brokers but one, and then moves that broker's replica to another shard. */
    private boolean tryMoveLastCopy() {
        MetadataImage image = cluster.getImage();
        if (image.getFeatureVersion() < FeatureVersion.V4 || !cluster.isHealthy() || hasCompactedTopic()) {
            return false;
        }
        for (Topic topic : image.getTopics()) {
            PartitionId partitionId = new PartitionId(
                    topic.id(), random.nextInt(topic.partitions().size()));
            PartitionState state = topic.partitions().get(partitionId.index());
            int brokerId = state.replicas().get(random.nextInt(state.replicas().size()));
            int shardCount = cluster.getSimulation().getNode(brokerId).getShardCount();
            if (topic.isInternal() || shardCount == 1 || !state.targetReplicas().isEmpty()) {
                continue;
            }
            Optional<StoredBatch> lastCopy = listIntactBatches(
                            Objects.requireNonNull(cluster.findBroker(brokerId)),
                            cluster.getDisk(brokerId, partitionId))
                    .stream()
                    .filter(batch -> batch.path().startsWith(DataDirectory.getPartitionDirectory(partitionId) + "/"))
                    .findFirst();
            if (lastCopy.isPresent()) {
                damageOtherCopies(partitionId, brokerId, lastCopy.get());
                new StoreFaults(cluster)
                        .requestMove(
                                brokerId,
                                partitionId,
                                Assignment.createFrom(
                                        state.replicas(),
                                        id -> id == brokerId
                                                ? (state.getShardIndex(id) + 1) % shardCount
                                                : state.getShardIndex(id)));
                return true;
            }
        }
        return false;
    }

    private void damageOtherCopies(PartitionId partitionId, int intactBrokerId, StoredBatch lastCopy) {
        for (SimulatedBroker broker : cluster.getRunningBrokers()) {
            SimulatedDisk disk = cluster.getDisk(broker.getBrokerId(), partitionId);
            for (StoredBatch batch : listIntactBatches(broker, disk)) {
                if (broker.getBrokerId() != intactBrokerId
                        && batch.header().equals(lastCopy.header())
                        && !batch.path().endsWith(".wal")) {
                    long bitIndex = (long) (batch.position() + BatchHeader.SIZE_BYTES) * Byte.SIZE;
                    disk.flipBit(batch.path(), bitIndex);
                    disk.flipBit(batch.path(), bitIndex + 1);
                }
            }
        }
        damagedHeaders.add(lastCopy.header());
        cluster.getTimeline()
                .recordEvent(
                        partitionId,
                        "damaged offset=" + lastCopy.getBaseOffset() + " except on broker=" + intactBrokerId);
    }

    private boolean hasCompactedTopic() {
        return cluster.getImage().getTopics().stream()
                .anyMatch(topic -> topic.config().isCompacted());
    }

    /** Injects read errors that a running broker must not take for damage. */
    void failNextReads(int nodeId) {
        if (cluster.findBroker(nodeId) != null) {
            ReadFaults faults = new StoreFaults(cluster)
                    .pickDisk(cluster.getSimulation().getNode(nodeId))
                    .getReadFaults();
            faults.failNextReads(random.nextInt(3));
            faults.failNextOpens(random.nextInt(10));
        }
    }

    /** Returns the committed batches in the broker's files that are damaged on no broker. */
    private List<StoredBatch> listIntactBatches(SimulatedBroker broker, SimulatedDisk disk) {
        List<StoredBatch> batches = new ArrayList<>();
        for (String path : disk.listFiles("")) {
            boolean eligible = path.endsWith(".segment")
                    || path.endsWith(".extent")
                    || (path.endsWith(".wal") && !walDamagedBrokerIds.contains(broker.getBrokerId()));
            if (!eligible) {
                continue;
            }
            ByteBuffer content = disk.copyContent(path);
            for (int position = 0; position < content.limit(); position++) {
                if (BatchHeader.isIntactBatch(content, position)) {
                    batches.add(new StoredBatch(path, position, content.slice(position, BatchHeader.SIZE_BYTES)));
                }
            }
        }
        batches.removeIf(batch -> isDamagedOnAnyBroker(batch) || !isCommitted(broker, batch));
        return batches;
    }

    /** After compaction, the copies of a batch have different headers, and only their offsets identify them. */
    private boolean isDamagedOnAnyBroker(StoredBatch batch) {
        return hasCompactedTopic()
                ? damagedHeaders.stream()
                        .anyMatch(header ->
                                BatchHeader.getBaseOffset(header, 0) < BatchHeader.getEndOffset(batch.header(), 0)
                                        && batch.getBaseOffset() < BatchHeader.getEndOffset(header, 0))
                : damagedHeaders.contains(batch.header());
    }

    /** A file does not say which log a batch belongs to, so the offset must be uncommitted in none of them. */
    private static boolean isCommitted(SimulatedBroker broker, StoredBatch batch) {
        return broker.listPartitions().stream()
                .map(broker::findLog)
                .noneMatch(log -> log != null
                        && log.getHighWatermark() <= batch.getBaseOffset()
                        && batch.getBaseOffset() < log.getLogEndOffset());
    }
}
