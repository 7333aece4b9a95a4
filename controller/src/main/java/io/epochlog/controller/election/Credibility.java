package io.epochlog.controller.election;

import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.state.BrokerEvidence;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The evidence of R8: which stores still hold everything that they held as ISR members. */
public final class Credibility {
    private Credibility() {}

    /**
     * R8: a report is credible if its broker is in the recorded ISR, and no registration after the recorded one found
     * data of the partition missing. A dead pair keeps its incarnation through a StartEpoch, and so keeps its losses.
     * R16: a recovered member may have left the ISR after the image that names it.
     */
    static boolean isCredible(ControllerState state, PartitionId partitionId, PartitionState partition, int brokerId) {
        BrokerIncarnation member = partition.findIsrMember(brokerId);
        BrokerEvidence.Store store = findStore(state, partition, brokerId);
        return member != null
                && store != null
                && !Generations.isRecoveredIncarnation(member.incarnation())
                && !store.losses().hasLossAfter(partitionId, member.incarnation());
    }

    /** R8: a credible member that has proven each of its restarts holds every committed record. Any other may lack some. */
    static boolean isProven(ControllerState state, PartitionId partitionId, PartitionState partition, int brokerId) {
        BrokerIncarnation member = partition.findIsrMember(brokerId);
        BrokerEvidence.Store store = findStore(state, partition, brokerId);
        return member != null
                && store != null
                && !member.invalid()
                && !RollbackGuard.isUnconfirmed(state, partition)
                && store.isProvenSince(member.incarnation())
                && isCredible(state, partitionId, partition, brokerId);
    }

    private static BrokerEvidence.@Nullable Store findStore(
            ControllerState state, PartitionState partition, int brokerId) {
        return state.getEvidence(brokerId).findStore(partition.getShardIndex(brokerId));
    }

    /**
     * Returns the evidence by shard index once the broker has registered as {@code identity}. An offline store has no report. It
     * keeps its losses, and nothing proves that it stays unchanged.
     */
    public static SortedMap<Integer, BrokerEvidence.Store> assessStores(
            ControllerState state,
            BrokerIncarnation identity,
            int shardCount,
            Map<Integer, DiskReport> reportsByShard) {
        BrokerEvidence evidence = state.findEvidence(identity.brokerId());
        SortedMap<Integer, BrokerEvidence.Store> stores = new TreeMap<>();
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            BrokerEvidence.Store previous = evidence == null ? null : evidence.findStore(shardIndex);
            DiskReport report = reportsByShard.get(shardIndex);
            if (report != null && previous != null) {
                stores.put(
                        shardIndex,
                        new BrokerEvidence.Store(
                                report.directoryId(),
                                findFirstProvenIncarnation(state, identity, previous, report),
                                assessLosses(state, identity, shardIndex, previous, report)));
            } else if (report != null) {
                stores.put(
                        shardIndex,
                        new BrokerEvidence.Store(
                                report.directoryId(),
                                identity.incarnation(),
                                new BrokerEvidence.Losses(identity.incarnation(), Map.of())));
            } else if (previous != null) {
                stores.put(
                        shardIndex,
                        new BrokerEvidence.Store(previous.directoryId(), identity.incarnation(), previous.losses()));
            }
        }
        return stores;
    }

    /**
     * R8: a restart is proven only if the proof names the last registered process. A proof that ends before it is from a host
     * that the disk has left since. A proven restart does not make up for an earlier unproven one.
     */
    private static long findFirstProvenIncarnation(
            ControllerState state, BrokerIncarnation identity, BrokerEvidence.Store previous, DiskReport report) {
        return report.provenProcessIds()
                        .contains(state.getEvidence(identity.brokerId())
                                .registration()
                                .processId())
                ? previous.firstProvenIncarnation()
                : identity.incarnation();
    }

    /** R8: returns whether the whole store is empty, replaced, damaged, or older than {@code knownPosition} or its proof. */
    private static boolean isStoreLost(BrokerEvidence.Store previous, WalPosition knownPosition, DiskReport report) {
        // A recovered image has no directory IDs; the broker's own flags cover its earlier losses.
        // The restore of a backup is a recovery in which every store is behind its proof.
        boolean directoryKnown = !previous.directoryId().equals(BrokerEvidence.Store.UNKNOWN_DIRECTORY_ID);
        return (directoryKnown && (!report.directoryId().equals(previous.directoryId()) || report.behindProof()))
                || report.allPartitionsDamaged()
                || report.walPosition().compareTo(knownPosition) < 0;
    }

    private static BrokerEvidence.Losses assessLosses(
            ControllerState state,
            BrokerIncarnation identity,
            int shardIndex,
            BrokerEvidence.Store previous,
            DiskReport report) {
        List<BrokerEvidence.ReplacedDirectory> directories = state.getImage().getFeatureVersion() < FeatureVersion.V3
                ? List.of()
                : assessReplacedDirectories(state, identity, shardIndex, previous, report);
        if (isStoreLost(previous, state.getWalPosition(identity.brokerId(), shardIndex), report)) {
            return new BrokerEvidence.Losses(identity.incarnation(), Map.of(), directories);
        }
        Map<PartitionId, Long> partitionLosses = new TreeMap<>(previous.losses().partitionIncarnations());
        report.damagedPartitions().forEach(partitionId -> partitionLosses.put(partitionId, identity.incarnation()));
        partitionLosses.entrySet().removeIf(loss -> {
            BrokerIncarnation member = findMember(state, loss.getKey(), identity.brokerId(), shardIndex);
            return member == null || member.incarnation() >= loss.getValue();
        });
        return new BrokerEvidence.Losses(previous.losses().diskIncarnation(), partitionLosses, directories);
    }

    /** Returns the broker's pair in the recorded ISR, if its replica is on {@code shardIndex}. */
    private static @Nullable BrokerIncarnation findMember(
            ControllerState state, PartitionId partitionId, int brokerId, int shardIndex) {
        PartitionState partition = state.getImage().findPartition(partitionId);
        return partition == null || partition.getShardIndex(brokerId) != shardIndex
                ? null
                : partition.findIsrMember(brokerId);
    }

    /** No record commits without a recorded member, so a directory that returns intact is as credible as after any restart. */
    private static List<BrokerEvidence.ReplacedDirectory> assessReplacedDirectories(
            ControllerState state,
            BrokerIncarnation identity,
            int shardIndex,
            BrokerEvidence.Store previous,
            DiskReport report) {
        WalPosition knownPosition = state.getWalPosition(identity.brokerId(), shardIndex);
        List<BrokerEvidence.ReplacedDirectory> candidates =
                new ArrayList<>(previous.losses().replacedDirectories());
        if (!previous.directoryId().equals(report.directoryId())) {
            candidates.add(new BrokerEvidence.ReplacedDirectory(
                    previous.directoryId(),
                    knownPosition,
                    previous.losses().diskIncarnation(),
                    state.getLastIncarnation(identity.brokerId()),
                    previous.losses().partitionIncarnations(),
                    true));
        }
        List<BrokerEvidence.ReplacedDirectory> directories = new ArrayList<>();
        for (BrokerEvidence.ReplacedDirectory directory : candidates) {
            WalPosition position = directory.present() ? knownPosition : directory.walPosition();
            boolean present = directory.directoryId().equals(report.directoryId());
            boolean lost = present
                    && (report.allPartitionsDamaged()
                            || report.behindProof()
                            || report.walPosition().compareTo(position) < 0);
            if (!lost && hasRecordedMember(state, identity.brokerId(), shardIndex, directory)) {
                Map<PartitionId, Long> partitionLosses = new TreeMap<>(directory.partitionIncarnations());
                if (present) {
                    report.damagedPartitions()
                            .forEach(partitionId -> partitionLosses.put(partitionId, identity.incarnation()));
                }
                directories.add(new BrokerEvidence.ReplacedDirectory(
                        directory.directoryId(),
                        position,
                        directory.firstIncarnation(),
                        directory.lastIncarnation(),
                        partitionLosses,
                        present));
            }
        }
        return directories;
    }

    private static boolean hasRecordedMember(
            ControllerState state, int brokerId, int shardIndex, BrokerEvidence.ReplacedDirectory directory) {
        return state.getPartitionIndex().getLoad(brokerId).partitions().stream()
                .map(partitionId -> findMember(state, partitionId, brokerId, shardIndex))
                .anyMatch(member -> member != null
                        && !Generations.isRecoveredIncarnation(member.incarnation())
                        && directory.containsIncarnation(member.incarnation()));
    }

    /** Raises the position below which the shard's store counts as old. */
    public static void recordWalPosition(WriteBatch batch, int brokerId, int shardIndex, WalPosition position) {
        if (position.compareTo(batch.getState().getWalPosition(brokerId, shardIndex)) > 0) {
            batch.addRecord(new ControllerRecord.PutWalPosition(brokerId, position, shardIndex));
        }
    }
}
