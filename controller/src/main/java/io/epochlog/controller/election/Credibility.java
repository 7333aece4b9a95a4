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
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The evidence of R8: which disks still hold everything that they held as ISR members. */
public final class Credibility {
    private Credibility() {}

    /**
     * R8: a report is credible if its broker is in the recorded ISR, and no registration after the recorded one found
     * data of the partition missing. A dead pair keeps its incarnation through a StartEpoch, and so keeps its losses.
     * R16: a recovered member may have left the ISR after the image that names it.
     */
    static boolean isCredible(ControllerState state, PartitionId partitionId, PartitionState partition, int brokerId) {
        BrokerIncarnation member = partition.findIsrMember(brokerId);
        return member != null
                && !Generations.isRecoveredIncarnation(member.incarnation())
                && !state.getEvidence(brokerId).losses().hasLossAfter(partitionId, member.incarnation());
    }

    /** R8: a credible member that has proven each of its restarts holds every committed record. Any other may lack some. */
    static boolean isProven(ControllerState state, PartitionId partitionId, PartitionState partition, int brokerId) {
        BrokerIncarnation member = partition.findIsrMember(brokerId);
        return member != null
                && !member.invalid()
                && !RollbackGuard.isUnconfirmed(state, partition)
                && state.getEvidence(brokerId).isProvenSince(member.incarnation())
                && isCredible(state, partitionId, partition, brokerId);
    }

    /**
     * R8: a restart is proven only if the proof names the last registered process. A proof that ends before it is from a host
     * that the disk has left since. A proven restart does not make up for an earlier unproven one.
     */
    public static long findFirstProvenIncarnation(
            @Nullable BrokerEvidence evidence, BrokerIncarnation identity, DiskReport report) {
        return evidence != null
                        && report.provenProcessIds()
                                .contains(evidence.registration().processId())
                ? evidence.registration().firstProvenIncarnation()
                : identity.incarnation();
    }

    /** R8: returns whether the whole disk is empty, replaced, damaged or older than {@code knownPosition}. */
    static boolean isDiskLost(BrokerEvidence evidence, WalPosition knownPosition, DiskReport report) {
        // A recovered image has no directory IDs; the broker's own flags cover its earlier losses.
        boolean directoryKnown =
                !Generations.isRecoveredIncarnation(evidence.registration().incarnation());
        return (directoryKnown
                        && !report.directoryId().equals(evidence.registration().directoryId()))
                || report.allPartitionsDamaged()
                || report.walPosition().compareTo(knownPosition) < 0;
    }

    /** Returns the broker's losses after it registers as {@code identity} with {@code report}. */
    public static BrokerEvidence.Losses assessLosses(
            ControllerState state, BrokerIncarnation identity, WalPosition knownPosition, DiskReport report) {
        BrokerEvidence evidence = state.findEvidence(identity.brokerId());
        List<BrokerEvidence.ReplacedDirectory> directories =
                evidence == null || state.getImage().getFeatureVersion() < FeatureVersion.V3
                        ? List.of()
                        : assessReplacedDirectories(state, identity, knownPosition, report);
        if (evidence == null || isDiskLost(evidence, knownPosition, report)) {
            return new BrokerEvidence.Losses(identity.incarnation(), Map.of(), directories);
        }
        Map<PartitionId, Long> partitionLosses = new TreeMap<>(evidence.losses().partitionIncarnations());
        report.damagedPartitions().forEach(partitionId -> partitionLosses.put(partitionId, identity.incarnation()));
        partitionLosses.entrySet().removeIf(loss -> {
            PartitionState partition = state.getImage().findPartition(loss.getKey());
            BrokerIncarnation member = partition == null ? null : partition.findIsrMember(identity.brokerId());
            return member == null || member.incarnation() >= loss.getValue();
        });
        return new BrokerEvidence.Losses(evidence.losses().diskIncarnation(), partitionLosses, directories);
    }

    /** No record commits without a recorded member, so a directory that returns intact is as credible as after any restart. */
    private static List<BrokerEvidence.ReplacedDirectory> assessReplacedDirectories(
            ControllerState state, BrokerIncarnation identity, WalPosition knownPosition, DiskReport report) {
        BrokerEvidence evidence = state.getEvidence(identity.brokerId());
        BrokerEvidence.Registration previous = evidence.registration();
        List<BrokerEvidence.ReplacedDirectory> candidates =
                new ArrayList<>(evidence.losses().replacedDirectories());
        if (!previous.directoryId().equals(report.directoryId())) {
            candidates.add(new BrokerEvidence.ReplacedDirectory(
                    previous.directoryId(),
                    knownPosition,
                    evidence.losses().diskIncarnation(),
                    previous.incarnation(),
                    evidence.losses().partitionIncarnations(),
                    true));
        }
        List<BrokerEvidence.ReplacedDirectory> directories = new ArrayList<>();
        for (BrokerEvidence.ReplacedDirectory directory : candidates) {
            WalPosition position = directory.present() ? knownPosition : directory.walPosition();
            boolean present = directory.directoryId().equals(report.directoryId());
            boolean lost = present
                    && (report.allPartitionsDamaged() || report.walPosition().compareTo(position) < 0);
            if (!lost && hasRecordedMember(state, identity.brokerId(), directory)) {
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
            ControllerState state, int brokerId, BrokerEvidence.ReplacedDirectory directory) {
        return state.getPartitionIndex().getLoad(brokerId).partitions().stream()
                .map(partitionId -> Objects.requireNonNull(state.getImage().findPartition(partitionId))
                        .findIsrMember(brokerId))
                .anyMatch(member -> member != null
                        && !Generations.isRecoveredIncarnation(member.incarnation())
                        && directory.containsIncarnation(member.incarnation()));
    }

    /** Raises the position below which the broker's disk counts as old. */
    public static void recordWalPosition(WriteBatch batch, int brokerId, WalPosition position) {
        if (position.compareTo(batch.getState().getWalPosition(brokerId)) > 0) {
            batch.addRecord(new ControllerRecord.PutWalPosition(brokerId, position));
        }
    }
}
