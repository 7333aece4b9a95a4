package io.epochlog.controller.recovery;

import io.epochlog.controller.common.AbandonedDisks;
import io.epochlog.controller.common.BrokerReports;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerQuorum;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R16: keeps controllers whose disks were all restored or lost from acting. They cannot always tell that from a power
 * loss, so they compare their log with what the brokers have seen. Confined to the state thread.
 */
public final class DescentGuard {
    private static final Logger LOG = LoggerFactory.getLogger(DescentGuard.class);
    private static final String REMEDY = "stop all controllers and run 'epochlog cluster recover'";

    private static final String UNINITIALIZED_REASON =
            "the cluster is not initialized. If it is new, run 'epochlog cluster init'"
                    + " once; if the controllers have lost their data, start the brokers, " + REMEDY;

    /** Running brokers connect several times within this time after a controller's start. */
    private static final long CLUSTER_CREATION_DELAY_MS = 500;

    private final LongSupplier monotonicClockMs;
    private final long startMs;
    private final BrokerReports reports;
    private final Supplier<ControllerState> committedState;
    private final BooleanSupplier isPossiblyRestored;
    private boolean confirmed;
    /** At feature version 1 the log cannot hold the halt, which then lasts until this process ends. */
    private @Nullable String localHaltReason;

    public DescentGuard(
            BrokerReports reports,
            Supplier<ControllerState> committedState,
            BooleanSupplier isPossiblyRestored,
            LongSupplier monotonicClockMs) {
        this.isPossiblyRestored = isPossiblyRestored;
        this.monotonicClockMs = monotonicClockMs;
        startMs = monotonicClockMs.getAsLong();
        this.reports = reports;
        this.committedState = committedState;
    }

    /** A controller that was allowed to act has written an entry since this process started, so the log is current. */
    public void markConfirmed() {
        confirmed = true;
    }

    public boolean isConfirmed() {
        return confirmed;
    }

    /** Follows a recovery or a possible rollback, after which the brokers must confirm the log again. */
    public void resetConfirmation() {
        confirmed = false;
        localHaltReason = null;
    }

    public @Nullable String findHaltReason() {
        return localHaltReason != null ? localHaltReason : committedState.get().getHaltReason();
    }

    /** Returns why the leader of the log must not act, or null if it may. */
    public @Nullable String findInactiveReason() {
        String reason = findReasonForAnyController();
        return reason != null ? reason : findReasonAfterRestore();
    }

    /** Returns whether a controller with the same log, but on its original files, could act. */
    public boolean isWaitingAfterRestore() {
        return findReasonAfterRestore() != null && findReasonForAnyController() == null;
    }

    /**
     * A majority proves nothing about a backup: its brokers can be restored too, or have been declared lost since. So any silent
     * broker can be the only one that has seen later metadata.
     */
    private @Nullable String findReasonAfterRestore() {
        MetadataImage image = committedState.get().getImage();
        // The first activation after a recovery waits for silent brokers itself, and lets an operator declare them
        // lost.
        if (confirmed || isJustRecovered(image) || !isPossiblyRestored.getAsBoolean()) {
            return null;
        }
        Set<Integer> silentIds = new TreeSet<>(listBrokerIdsNotDeclaredLost(image));
        // A broker that has lost its image can have been the only one that knew of newer members.
        silentIds.removeAll(reports.selectConfirmations(image).keySet());
        if (image.getHistory().quorum().equals(BrokerQuorum.EMPTY)) {
            // Without members, brokers keep no image, and no recovery is possible.
            silentIds.removeAll(
                    reports.selectReports(report -> report.clusterId() == null || report.acceptsImage(image))
                            .keySet());
        }
        reports.listVersion1BrokerIds().forEach(silentIds::remove);
        return silentIds.isEmpty()
                ? null
                : "the controllers' files are copies, as after a restore from a backup, and brokers " + silentIds
                        + " may have newer metadata. Start those brokers with their metadata intact"
                        + (image.getFeatureVersion() >= FeatureVersion.V2
                                ? ", or " + REMEDY
                                : ", or on empty data directories if their disks are lost");
    }

    public static boolean isJustRecovered(MetadataImage image) {
        return image.getGeneration() > 0 && image.getHistory().getActivationId() == 0;
    }

    private List<Integer> listBrokerIdsNotDeclaredLost(MetadataImage image) {
        return image.getBrokers().stream()
                .map(broker -> broker.identity().brokerId())
                .filter(brokerId -> !committedState.get().getEvidence(brokerId).declaredLost())
                .toList();
    }

    private @Nullable String findReasonForAnyController() {
        MetadataImage image = committedState.get().getImage();
        if (image.getClusterId() == null) {
            return Objects.requireNonNullElse(findReasonNotToCreateCluster(), UNINITIALIZED_REASON);
        }
        String reason = findHaltReason() != null ? findHaltReason() : findRefusal(image);
        if (reason != null || confirmed) {
            return reason;
        }
        BrokerQuorum quorum = image.getHistory().quorum();
        if (quorum.equals(BrokerQuorum.EMPTY)) {
            return findReasonWithoutMembers(image);
        }
        Set<Integer> confirmingIds = reports.selectConfirmations(image).keySet();
        Set<Integer> emptyDiskIds = reports.selectReports(
                        report -> report.persistedBarrier() == MetadataReport.NO_IMAGE)
                .keySet();
        return quorum.isConfirmedBy(confirmingIds::contains, emptyDiskIds::contains)
                ? null
                : describeWait(quorum.listBrokerIds(), confirmingIds) + REMEDY + " with --lost-brokers";
    }

    /** The log can be a backup from before the first members. Brokers then keep no copy, but know their cluster and index. */
    private @Nullable String findReasonWithoutMembers(MetadataImage image) {
        List<Integer> brokerIds = listBrokerIdsNotDeclaredLost(image);
        Set<Integer> confirmingIds = new TreeSet<>(
                reports.selectReports(report -> report.acceptsImage(image)).keySet());
        confirmingIds.addAll(reports.listVersion1BrokerIds());
        return BrokerQuorum.EMPTY.withDefaultMembers(brokerIds).hasMajority(confirmingIds::contains)
                        || reports.selectReports(_ -> true).keySet().containsAll(brokerIds)
                ? null
                : describeWait(brokerIds, confirmingIds) + "start them on empty data directories";
    }

    private static String describeWait(List<Integer> brokerIds, Set<Integer> confirmingIds) {
        return "all controllers have restarted, and wait until a majority of brokers " + brokerIds
                + " confirms their metadata; so far " + confirmingIds
                + " did. Start the others or, if their disks are lost, ";
    }

    /** A deposed controller also sees refusals, but its batch never commits. */
    public void haltIfRefused(WriteBatch batch) {
        String reason =
                findHaltReason() == null ? findRefusal(committedState.get().getImage()) : null;
        if (reason == null) {
            return;
        }
        if (batch.getImage().getFeatureVersion() >= FeatureVersion.V2) {
            batch.addRecord(new ControllerRecord.Halt(reason));
        }
        batch.addCommitCallback(() -> {
            localHaltReason = reason;
            LOG.error("A broker refused the metadata, and {}", reason);
        });
    }

    private @Nullable String findRefusal(MetadataImage image) {
        Map.Entry<Integer, MetadataReport> refusal = reports.selectBrokerReports((brokerId, report) ->
                        report.refusesImage(image) && !AbandonedDisks.isAbandoned(image, brokerId, report))
                .firstEntry();
        return refusal == null
                ? null
                : "the controllers are halted: their metadata (generation=" + image.getGeneration() + ", index="
                        + image.getIndex()
                        + ") does not descend from that of brokerId=" + refusal.getKey() + " (generation="
                        + refusal.getValue().generation()
                        + ", index=" + refusal.getValue().highestIndex() + "), as after a restore from a backup; "
                        + REMEDY;
    }

    /** A new cluster ID would make every broker of an existing cluster stop as foreign. */
    public @Nullable String findReasonNotToCreateCluster() {
        Map.Entry<Integer, MetadataReport> member =
                reports.selectReports(report -> report.clusterId() != null).firstEntry();
        if (member != null) {
            return "the controllers have no metadata, but brokerId=" + member.getKey() + " belongs to clusterId="
                    + member.getValue().clusterId() + "; " + REMEDY
                    + ", or give that broker an empty data directory if this cluster is new";
        }
        return null;
    }

    /** Returns whether running brokers have had the time to connect, and so to prevent the creation of a cluster. */
    public boolean hasAwaitedBrokers() {
        return monotonicClockMs.getAsLong() - startMs >= CLUSTER_CREATION_DELAY_MS;
    }
}
