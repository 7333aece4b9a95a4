package io.epochlog.simulator;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.record.BatchHeader;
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
                .flatMap(brokerId -> simulation.getNode(brokerId).listDisks().stream())
                .toList();
        cluster.getTimeline().recordEvent(null, "filling all disks but that of broker=" + leaderId);
        followerDisks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + FREE_BYTES));
        simulation.runForMs(PASS_DURATION_MS);
        cluster.getTimeline().recordEvent(partitionId, "damaging the segments of broker=" + leaderId);
        SimulatedDisk leaderDisk = cluster.getDisk(leaderId, partitionId);
        leaderDisk.listFiles(DataDirectory.getPartitionDirectory(partitionId) + "/").stream()
                .filter(path -> path.endsWith(".segment"))
                .forEach(path -> damageEveryBatch(leaderDisk, path));
        SimulatedBroker leader = cluster.findBroker(leaderId);
        PartitionLog log = leader == null ? null : leader.findLog(partitionId);
        if (log != null) {
            detectDamage(log);
        }
        simulation.runForMs(REPAIR_DURATION_MS);
        followerDisks.forEach(disk -> disk.setCapacityBytes(NodeSettings.DISK_CAPACITY_BYTES));
    }

    /** Reads near the log end, where the last pass has removed most, and at doubling distances from it. */
    private static void detectDamage(PartitionLog log) {
        long endOffset = log.getHighWatermark();
        for (long distance = 1; endOffset - distance >= log.getLogStartOffset(); distance *= 2) {
            log.read(endOffset - distance, endOffset, 1, ReadPriority.CONSUMER, _ -> {});
        }
    }

    /** A repair takes only those batches from another replica that it cannot salvage. */
    private static void damageEveryBatch(SimulatedDisk disk, String path) {
        for (long position = 0; position < disk.getFileSize(path); position += BatchHeader.SIZE_BYTES / 2) {
            disk.flipBit(path, position * Byte.SIZE);
        }
    }
}
