package io.epochlog.controller;

import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerQuorum;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionState;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R16: keeps controllers whose disks were all restored or lost from acting. They cannot tell that from a power loss, so
 * they compare their log with what the brokers have seen. Confined to the state thread.
 */
final class DescentGuard {
    private static final Logger LOG = LoggerFactory.getLogger(DescentGuard.class);
    private static final String REMEDY = "stop all controllers and run 'epochlog cluster recover'";

    /** Running brokers connect several times within this time after a controller's start. */
    private static final long CLUSTER_CREATION_DELAY_MS = 500;

    private final LongSupplier monotonicClockMs;
    private final long startMs;
    private final BrokerReports reports;
    private final Supplier<ControllerState> committedState;
    private boolean confirmed;
    /** At feature version 1 the log cannot hold the halt, which then lasts until this process ends. */
    private @Nullable String localHaltReason;

    DescentGuard(BrokerReports reports, Supplier<ControllerState> committedState, LongSupplier monotonicClockMs) {
        this.monotonicClockMs = monotonicClockMs;
        startMs = monotonicClockMs.getAsLong();
        this.reports = reports;
        this.committedState = committedState;
    }

    /** A controller that was allowed to act has written an entry since this process started, so the log is current. */
    void markConfirmed() {
        confirmed = true;
    }

    /** Four of five controllers can run on the old log until the recovered one starts and replaces it. */
    void handleRecovery() {
        confirmed = false;
        localHaltReason = null;
    }

    @Nullable
    String findHaltReason() {
        return localHaltReason != null ? localHaltReason : committedState.get().getHaltReason();
    }

    /** Returns why the leader of the log must not act, or null if it may. */
    @Nullable
    String findInactiveReason() {
        MetadataImage image = committedState.get().getImage();
        if (image.getClusterId() == null) {
            return findReasonNotToCreateCluster();
        }
        String reason = findHaltReason() != null ? findHaltReason() : findRefusal(image);
        if (reason != null || confirmed) {
            return reason;
        }
        BrokerQuorum quorum = image.getHistory().quorum();
        Set<Integer> confirmingIds = reports.selectConfirmations(image).keySet();
        Set<Integer> emptyDiskIds = reports.selectReports(
                        report -> report.persistedBarrier() == MetadataReport.NO_IMAGE)
                .keySet();
        return quorum.isConfirmedBy(confirmingIds::contains, emptyDiskIds::contains)
                ? null
                : "all controllers have restarted, and wait until a majority of brokers " + quorum.listBrokerIds()
                        + " confirms their metadata; so far " + confirmingIds
                        + " did. Start the others or, if their disks are lost, " + REMEDY + " with --lost-brokers";
    }

    /** Returns whether the cluster has too few brokers for a topic. It may then consist of an older cluster's emptied disks. */
    static boolean isProvisional(MetadataImage image) {
        return image.getBrokers().size() < PartitionState.MIN_REPLICA_COUNT
                && image.getTopics().isEmpty();
    }

    static boolean requiresHalt(MetadataReport report, MetadataImage image) {
        return report.refusesImage(image) || (report.isForeignTo(image) && isProvisional(image));
    }

    /** A deposed controller also sees refusals, but its batch never commits. */
    void haltIfRefused(WriteBatch batch) {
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
        Map.Entry<Integer, MetadataReport> refusal =
                reports.selectReports(report -> requiresHalt(report, image)).firstEntry();
        if (refusal != null && refusal.getValue().isForeignTo(image)) {
            return describeForeignBroker(image, refusal.getKey(), refusal.getValue());
        }
        return refusal == null
                ? null
                : "the controllers are halted: their metadata (generation=" + image.getGeneration() + ", index="
                        + image.getIndex()
                        + ") does not descend from that of brokerId=" + refusal.getKey() + " (generation="
                        + refusal.getValue().generation()
                        + ", index=" + refusal.getValue().highestIndex() + "), as after a restore from a backup; "
                        + REMEDY;
    }

    private static String describeForeignBroker(MetadataImage image, int brokerId, MetadataReport report) {
        List<Integer> newBrokerIds = image.getBrokers().stream()
                .map(broker -> broker.identity().brokerId())
                .toList();
        return "the controllers are halted: they and brokers " + newBrokerIds + " formed the new clusterId="
                + image.getClusterId() + ", which has no topic, but brokerId=" + brokerId + " belongs to clusterId="
                + report.clusterId() + ". To return to that cluster, stop the new one's nodes and move their data"
                + " directories away, with any users and ACLs in them. To keep the new one, stop that broker. Then "
                + REMEDY;
    }

    /** A new cluster would have to be discarded before the existing one can be recovered. */
    private @Nullable String findReasonNotToCreateCluster() {
        Map.Entry<Integer, MetadataReport> member =
                reports.selectReports(report -> report.clusterId() != null).firstEntry();
        if (member != null) {
            return "the controllers have no metadata, but brokerId=" + member.getKey() + " belongs to clusterId="
                    + member.getValue().clusterId() + "; " + REMEDY
                    + ", or give that broker an empty data directory if this cluster is new";
        }
        // A broker with an emptied disk looks like the first of a new cluster, and can connect before the others.
        return reports.selectReports(_ -> true).isEmpty()
                        || monotonicClockMs.getAsLong() - startMs < CLUSTER_CREATION_DELAY_MS
                ? "the controllers wait for the first brokers"
                : null;
    }
}
