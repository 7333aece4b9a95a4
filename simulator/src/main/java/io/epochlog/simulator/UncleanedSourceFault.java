package io.epochlog.simulator;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.PartitionLog;
import io.epochlog.storage.ReadPriority;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.testkit.SimulatedDisk;
import io.epochlog.testkit.Simulation;
import java.util.List;
import java.util.Objects;

/**
 * Makes the leader of a compacted partition repair a range that it has cleaned from followers that have not: their disks are too
 * full for a pass. Requires a healthy cluster, and records above the compaction point.
 */
final class UncleanedSourceFault {
    private static final long FREE_BYTES = 100_000;

    /** Exceeds every {@code max.compaction.lag.ms} of {@link CompactionWorkload} by more than a pass takes. */
    private static final long PASS_DURATION_MS = 4_000;

    private static final long REPAIR_DURATION_MS = 1_000;

    private UncleanedSourceFault() {}

    static void injectFault(SimulatedCluster cluster, PartitionId partitionId) {
        Simulation simulation = cluster.getSimulation();
        BrokerIncarnation leaderIdentity = Objects.requireNonNull(
                        cluster.getImage().findPartition(partitionId))
                .leader();
        int leaderId = Objects.requireNonNull(leaderIdentity).brokerId();
        List<SimulatedDisk> followerDisks = cluster.getBrokerIds().stream()
                .filter(brokerId -> brokerId != leaderId)
                .map(brokerId -> simulation.getNode(brokerId).getDisk())
                .toList();
        cluster.getTimeline().recordEvent(null, "filling all disks but that of broker=" + leaderId);
        followerDisks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + FREE_BYTES));
        simulation.runForMs(PASS_DURATION_MS);
        SimulatedBroker leader = cluster.findBroker(leaderId);
        PartitionLog log = leader == null ? null : leader.findLog(partitionId);
        if (log != null
                && log.getLogStartOffset() < log.getHighWatermark()
                && log.getHighWatermark() == log.getLogEndOffset()) {
            cluster.getTimeline().recordEvent(partitionId, "damaging the segments of broker=" + leaderId);
            SimulatedDisk disk = simulation.getNode(leaderId).getDisk();
            disk.listFiles(DataDirectory.getPartitionDirectory(partitionId) + "/").stream()
                    .filter(path -> path.endsWith(".segment") && disk.getFileSize(path) > 0)
                    .forEach(path -> damageFirstBatch(disk, path));
            log.read(log.getLogStartOffset(), log.getHighWatermark(), 1 << 20, ReadPriority.CONSUMER, _ -> {});
            simulation.runForMs(REPAIR_DURATION_MS);
        }
        followerDisks.forEach(disk -> disk.setCapacityBytes(NodeSettings.DISK_CAPACITY_BYTES));
    }

    /** A checksum can locate one flipped bit, but not two. */
    private static void damageFirstBatch(SimulatedDisk disk, String path) {
        long bitIndex = (long) BatchHeader.SIZE_BYTES * Byte.SIZE;
        disk.flipBit(path, bitIndex);
        disk.flipBit(path, bitIndex + 1);
    }
}
