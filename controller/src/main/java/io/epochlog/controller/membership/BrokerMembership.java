package io.epochlog.controller.membership;

import io.epochlog.controller.admin.WriteFencing;
import io.epochlog.controller.balance.Reassignments;
import io.epochlog.controller.common.AbandonedDisks;
import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.Credibility;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.controller.election.RollbackGuard;
import io.epochlog.controller.health.ExitEvidence;
import io.epochlog.controller.health.FailureDetector;
import io.epochlog.controller.placement.ShardValidation;
import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.state.BrokerEvidence;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.IncarnationRange;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operations that change the state of brokers, each with the elections that follow. Confined to the state thread. */
public final class BrokerMembership {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerMembership.class);

    private final FailureDetector detector;
    private final ExitEvidence exits;
    private final LeaderElections elections;
    private final Reassignments reassignments;
    private final ControllerMetrics metrics;

    public BrokerMembership(
            ControllerMetrics metrics,
            FailureDetector detector,
            ExitEvidence exits,
            LeaderElections elections,
            Reassignments reassignments) {
        this.metrics = metrics;
        this.reassignments = reassignments;
        this.detector = detector;
        this.exits = exits;
        this.elections = elections;
    }

    /** R2: a new incarnation, which is in no ISR and leads nothing that the old one led. */
    public void registerBroker(WriteBatch batch, int brokerId, BrokerMessage.Register message) {
        RollbackGuard.invalidateIfUnconfirmed(batch, elections, brokerId);
        ControllerState state = batch.getState();
        BrokerProfile profile = ShardValidation.getRecordedProfile(batch.getImage(), message.profile());
        SortedMap<Integer, DiskReport> reports = message.getReportsByShard().headMap(profile.shardCount());
        BrokerState previous = batch.getImage().findBroker(brokerId);
        BrokerEvidence evidence = state.findEvidence(brokerId);
        if (previous != null) {
            recordWalPositions(batch, previous);
        }

        // R16: a broker that the recovered image lacks also gets an incarnation of the current generation.
        // After a rollback, its disk can have a later one than the metadata.
        long lastIncarnation = Math.max(
                Math.max(
                        state.getLastIncarnation(brokerId),
                        reports.values().stream()
                                .mapToLong(report -> report.walPosition().incarnation())
                                .max()
                                .orElseThrow()),
                Generations.getRecoveredIncarnation(batch.getImage().getGeneration()));
        BrokerIncarnation identity = new BrokerIncarnation(brokerId, lastIncarnation + 1);
        SortedMap<Integer, BrokerEvidence.Store> stores =
                Credibility.assessStores(state, identity, profile.shardCount(), reports);
        BrokerEvidence.Store firstStore = stores.firstEntry().getValue();
        IncarnationRange endedRange = exits.assessRegistration(state, identity, message);
        long movedIncarnation = ExitEvidence.findMovedIncarnation(state, identity, message, endedRange);
        boolean decommissioning = evidence != null && evidence.decommissioning();
        boolean sameProcess =
                evidence != null && evidence.registration().processId().equals(message.processId());
        boolean draining = decommissioning || (sameProcess && previous != null && previous.draining());

        batch.addRecord(new ControllerRecord.PutEvidence(
                brokerId,
                new BrokerEvidence(
                        new BrokerEvidence.Registration(
                                identity.incarnation(),
                                message.processId(),
                                message.sequence(),
                                firstStore.directoryId(),
                                firstStore.firstProvenIncarnation(),
                                message.hostId()),
                        firstStore.losses(),
                        false,
                        decommissioning,
                        null,
                        movedIncarnation,
                        new TreeMap<>(stores.tailMap(1)))));
        AbandonedDisks.recordAcceptance(batch, brokerId);
        exits.recordRange(batch, brokerId, endedRange);
        reports.forEach((shardIndex, report) -> {
            if (evidence != null
                    && evidence.findStore(shardIndex) != null
                    && Objects.requireNonNull(stores.get(shardIndex)).losses().diskIncarnation()
                            == identity.incarnation()) {
                logLostStore(batch, identity, shardIndex, report);
            }
            batch.addRecord(new ControllerRecord.PutWalPosition(brokerId, report.walPosition(), shardIndex));
        });
        batch.changeImage(new MetadataRecord.PutBroker(new BrokerState(identity, profile, true, draining)));
        elections.reconcileBroker(batch, brokerId);

        if (profile.shardCount() > 1) {
            reassignments.reviewBroker(batch, brokerId);
        }
        batch.addCommitCallback(() -> LOG.info(
                "Registered broker {} with {} and damagedPartitionCount={}",
                identity,
                profile,
                reports.values().stream()
                        .mapToInt(report -> report.damagedPartitions().size())
                        .sum()));
    }

    private void logLostStore(WriteBatch batch, BrokerIncarnation identity, int shardIndex, DiskReport report) {
        WalPosition knownPosition = batch.getState().getWalPosition(identity.brokerId(), shardIndex);
        batch.addCommitCallback(() -> {
            metrics.diskLosses.increment();
            LOG.warn(
                    "The disk of broker {} is empty, damaged or old: shardIndex={} has directoryId={} at {}, expected {} or later",
                    identity,
                    shardIndex,
                    report.directoryId(),
                    report.walPosition(),
                    knownPosition);
        });
    }

    /**
     * Applies the failure detector's verdicts, all before their elections, so that none picks a broker that failed too.
     * Takes no further broker once those taken hold {@code replicaLimit} replicas, and then returns true: the loss of a
     * rack must not occupy the state thread for so long that the controller is deposed.
     */
    public boolean updateLiveness(WriteBatch batch, int replicaLimit) {
        List<Integer> changedIds = new ArrayList<>();
        int replicaCount = 0;
        for (BrokerState broker : batch.getImage().getBrokers()) {
            String reason = detector.findChange(broker);
            if (reason == null) {
                continue;
            }
            int brokerId = broker.identity().brokerId();
            changedIds.add(brokerId);
            replicaCount += batch.getState()
                    .getPartitionIndex()
                    .getLoad(brokerId)
                    .partitions()
                    .size();
            if (broker.live()) {
                detector.recordFailure(broker);
            }
            recordWalPositions(batch, broker);
            exits.replicateEvidence(batch, brokerId);
            batch.changeImage(new MetadataRecord.PutBroker(broker.withLive(!broker.live())));
            BrokerEvidence evidence = batch.getState().getEvidence(brokerId);
            if (evidence.declaredLost()) {
                batch.addRecord(new ControllerRecord.PutEvidence(brokerId, evidence.withDeclaredLost(false)));
            }
            Metrics.Counter counter = !broker.live()
                    ? metrics.brokerRevivals
                    : detector.isStopping(broker) ? metrics.brokerStops : metrics.brokerFailures;
            batch.addCommitCallback(() -> {
                counter.increment();
                LOG.info("Broker {} {}: {}", broker.identity(), broker.live() ? "is down" : "is live again", reason);
            });
            if (replicaCount >= replicaLimit) {
                break;
            }
        }
        for (int brokerId : changedIds) {
            elections.reconcileBroker(batch, brokerId);
            if (batch.getBroker(brokerId).live()) {
                reassignments.reviewBroker(batch, brokerId);
            }
        }
        return replicaCount >= replicaLimit;
    }

    /** Records WAL positions (R8), and removes decommissioned brokers that have stopped. */
    public void runMaintenance(WriteBatch batch) {
        for (BrokerState broker : batch.getImage().getBrokers()) {
            int brokerId = broker.identity().brokerId();
            exits.replicateEvidence(batch, brokerId);
            BrokerEvidence evidence = batch.getState().getEvidence(brokerId);
            recordWalPositions(batch, broker);
            if (evidence.decommissioning()
                    && !broker.live()
                    && !WriteFencing.isAwaitingBroker(batch.getState(), brokerId)
                    && batch.getState()
                            .getPartitionIndex()
                            .getLoad(brokerId)
                            .partitions()
                            .isEmpty()) {
                batch.changeImage(new MetadataRecord.RemoveBroker(brokerId));
                batch.addRecord(new ControllerRecord.PutEvidence(brokerId, evidence.withDecommissioning(false)));
            }
        }
    }

    /** R8: the incarnation counts as having reported an empty disk, until it or a successor is live. */
    public void declareLost(WriteBatch batch, BrokerIncarnation identity) {
        BrokerState broker = RequestException.requireBroker(batch.getImage(), identity.brokerId());
        if (!broker.identity().equals(identity)) {
            throw new RequestException(
                    ControllerError.INVALID_REQUEST,
                    "the latest incarnation is " + broker.identity() + ", not " + identity);
        }
        if (broker.live()) {
            throw new RequestException(
                    ControllerError.INVALID_REQUEST, "broker " + identity + " is live and cannot be declared lost");
        }
        batch.addRecord(new ControllerRecord.PutEvidence(
                identity.brokerId(),
                batch.getState().getEvidence(identity.brokerId()).withDeclaredLost(true)));
        AbandonedDisks.recordAcceptance(batch, identity.brokerId());
        batch.addCommitCallback(() -> LOG.warn("Broker {} was declared lost", identity));
    }

    /** Ending the draining of a broker also ends its decommissioning; reassignments in progress continue. */
    public void setDraining(WriteBatch batch, int brokerId, boolean draining) {
        BrokerState broker = RequestException.requireBroker(batch.getImage(), brokerId);
        if (!draining) {
            setDecommissioning(batch, brokerId, false);
        }
        batch.changeImage(new MetadataRecord.PutBroker(broker.withDraining(draining)));
    }

    public void setDecommissioning(WriteBatch batch, int brokerId, boolean decommissioning) {
        batch.addRecord(new ControllerRecord.PutEvidence(
                brokerId, batch.getState().getEvidence(brokerId).withDecommissioning(decommissioning)));
    }

    private void recordWalPositions(WriteBatch batch, BrokerState broker) {
        detector.getWalPositions(broker)
                .forEach((shardIndex, position) ->
                        Credibility.recordWalPosition(batch, broker.identity().brokerId(), shardIndex, position));
    }
}
