package io.epochlog.controller;

import io.epochlog.controller.admin.ChangeOrder;
import io.epochlog.controller.admin.ControllerAddition;
import io.epochlog.controller.admin.FeatureUpgrade;
import io.epochlog.controller.admin.FirstOffsets;
import io.epochlog.controller.admin.GroupProtections;
import io.epochlog.controller.admin.HiddenDataRelease;
import io.epochlog.controller.admin.ProducerIdBinding;
import io.epochlog.controller.admin.RecordDeletions;
import io.epochlog.controller.admin.RemoteOperations;
import io.epochlog.controller.admin.Revocations;
import io.epochlog.controller.admin.SecurityOperations;
import io.epochlog.controller.admin.TopicDeletions;
import io.epochlog.controller.admin.TopicIdRetirement;
import io.epochlog.controller.admin.TopicOperations;
import io.epochlog.controller.admin.WriteFencing;
import io.epochlog.controller.balance.BrokerDrainer;
import io.epochlog.controller.balance.BusyCoordinators;
import io.epochlog.controller.balance.LeaderBalancer;
import io.epochlog.controller.balance.LoadBalancer;
import io.epochlog.controller.balance.LoadShedder;
import io.epochlog.controller.balance.Reassignments;
import io.epochlog.controller.common.BrokerReports;
import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.common.WriteQueue;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.controller.election.RecoveryElections;
import io.epochlog.controller.election.RollbackGuard;
import io.epochlog.controller.election.UnconfirmedBrokers;
import io.epochlog.controller.health.ExitEvidence;
import io.epochlog.controller.health.FailureDetector;
import io.epochlog.controller.health.SlowBrokerPolicy;
import io.epochlog.controller.membership.BrokerMembership;
import io.epochlog.controller.membership.ProposalHandler;
import io.epochlog.controller.placement.ReplicaPlacer;
import io.epochlog.controller.recovery.BarrierTracker;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.EpochLineage;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ClientLoadReport;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.LoadReport;
import io.epochlog.metadata.control.RequestOrigin;
import io.epochlog.raft.MetadataLog;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything that exists only during one activation, and the dispatch of requests. Confined to the state thread. The
 * controller announces itself to brokers once its first log entry has committed; that entry's index orders activations.
 */
final class ActiveController {
    /** Half a block is what one broker can assign while the controllers are down. */
    private static final int PRODUCER_ID_BLOCK_SIZE = 4_000_000;

    private static final int MAX_LINEAGE_ENTRIES = 4_096;
    private static final int MAX_DESCRIBED_RECOVERIES = 1_000;

    private final NodeRuntime runtime;

    private final ControllerSettings settings;
    private final Supplier<ControllerState> committedState;
    private final MetadataLog log;
    private final WriteQueue queue;
    private final FailureDetector detector;
    private final ExitEvidence exits;
    private final BrokerMembership membership;
    private final SlowBrokerPolicy slowBrokers;
    private final RecoveryElections recoveries;
    private final Reassignments reassignments;
    private final ReassignmentOperations reassignmentOperations;
    private final ProposalHandler proposals;
    private final TopicOperations topics;
    private final TopicDeletions topicDeletions;
    private final RecordDeletions recordDeletions;
    private final HiddenDataRelease hiddenData;
    private final FirstOffsets firstOffsets;
    private final TopicIdRetirement topicIdRetirement;
    private final LeaderBalancer balancer;
    private final LoadBalancer loadBalancer;
    private final LoadShedder shedder;
    private final BrokerDrainer drainer;
    private final FeatureUpgrade upgrade;
    private final BarrierTracker barriers;
    private final WriteFencing fencing;
    private final Revocations revocations;
    private final UnconfirmedBrokers unconfirmedBrokers;
    private final RollbackGuard rollbackGuard;
    private final RetentionTimeSource retentionTime;
    private final ExpiryDurability expiryDurability = new ExpiryDurability();
    private final long activationId;
    private final Runnable barrierTrigger;
    private final Runnable maintenanceTrigger;
    private final Runnable balanceTrigger;
    private final Runnable drainTrigger;
    private final Runnable slowBrokerTrigger;
    private final Runnable reassignmentTrigger;
    private long nextMaintenanceMs;
    private long nextBalanceMs;

    ActiveController(
            NodeRuntime runtime,
            ControllerMetrics metrics,
            ControllerSettings settings,
            MetadataLog log,
            Supplier<ControllerState> committedState,
            BrokerReports reports,
            ExitEvidence exits) {
        this.runtime = runtime;

        this.log = log;
        this.exits = exits;
        this.settings = settings;
        this.committedState = committedState;
        queue = new WriteQueue(runtime, log, committedState, settings.batchRecordLimit());
        detector = new FailureDetector(
                runtime, settings.failureDetection(), committedState, exits, queue.createTrigger(this::updateLiveness));
        BusyCoordinators coordinators = new BusyCoordinators(
                detector::getObservedMs, settings.leaderBalance().movesPerBroker() > 0);
        LeaderElections elections = new LeaderElections(
                metrics,
                brokerId -> detector.isSuspect(brokerId) || detector.hasJustHandedOver(brokerId),
                detector::isDiskFull,
                coordinators);
        reassignments = new Reassignments(
                metrics,
                elections,
                brokerId ->
                        detector.isHealthyFor(brokerId, settings.leaderBalance().delayMs()),
                detector::isDiskFull);
        membership = new BrokerMembership(metrics, detector, exits, elections, reassignments);
        reassignmentOperations = new ReassignmentOperations(
                settings.limits(), this::createPlacer, detector::isDiskFull, reassignments, membership);
        recoveries = new RecoveryElections(elections, runtime.loop()::getWallClockMs);

        firstOffsets = new FirstOffsets(detector::getObservedMs);
        proposals = new ProposalHandler(
                metrics,
                settings.limits().lineageEpochCount(),
                elections,
                recoveries,
                reassignments,
                detector,
                firstOffsets);
        topics = new TopicOperations(settings.limits(), this::createPlacer, detector::isDiskFull, elections);
        topicIdRetirement =
                new TopicIdRetirement(detector::getObservedMs, settings.limits().topicIdLifetimeMs());
        balancer = new LeaderBalancer(elections, detector, settings.leaderBalance());
        loadBalancer = new LoadBalancer(elections, detector, metrics, settings.leaderBalance());
        shedder = new LoadShedder(elections, detector, coordinators, metrics, settings.leaderBalance());
        upgrade = new FeatureUpgrade(log);
        retentionTime = new RetentionTimeSource(runtime.loop());
        topicDeletions = new TopicDeletions(firstOffsets, retentionTime::getTimeOrZeroMs);
        recordDeletions = new RecordDeletions(retentionTime::getTimeOrZeroMs);
        hiddenData = new HiddenDataRelease(
                metrics, detector::getObservedMs, retentionTime::getTimeOrZeroMs, settings.batchRecordLimit());
        barriers = new BarrierTracker(reports, proposals::retryDeferredStarts);
        fencing = new WriteFencing(reports, exits, runtime.loop()::getMonotonicMs);
        revocations = new Revocations(reports, exits, committedState, runtime.loop()::getMonotonicMs);
        unconfirmedBrokers = new UnconfirmedBrokers(reports, elections);
        rollbackGuard = new RollbackGuard(reports, detector, elections, settings.batchRecordLimit());
        activationId = runtime.random().nextLong(1, Long.MAX_VALUE);
        slowBrokers = new SlowBrokerPolicy(metrics, detector::getObservedMs, coordinators::leadsBusyPartition);
        slowBrokerTrigger = queue.createTrigger(slowBrokers::runRound);
        barrierTrigger = queue.createTrigger(batch -> {
            barriers.runRound(batch);
            fencing.runRound(batch);
            unconfirmedBrokers.runRound(batch);
            rollbackGuard.runRound(batch);
        });
        maintenanceTrigger = queue.createTrigger(this::runMaintenance);
        balanceTrigger = queue.createTrigger(batch -> {
            shedder.runRound(batch);
            // A move makes its partition unavailable for several round trips to this controller.
            if (!detector.isBalancePaused()) {
                balancer.runRound(batch);
                loadBalancer.runRound(batch, runtime.loop().getWallClockMs());
            }
        });
        reassignmentTrigger = queue.createTrigger(reassignments::runRound);
        drainer = new BrokerDrainer(elections, detector::getObservedMs);
        drainTrigger = queue.createTrigger(drainer::runRound);
    }

    /** Writes the first entry, which names the cluster if it is new, and runs {@code onCommitted}. */
    void writeFirstEntry(boolean allControllersRestarted, Runnable onCommitted) {
        queue.addOperation(batch -> {
            if (batch.getImage().getClusterId() == null) {
                batch.changeImage(new MetadataRecord.SetClusterId(
                        new UUID(runtime.random().nextLong(), runtime.random().nextLong())));
                FeatureUpgrade.raiseVersion(batch, settings.initialFeatureVersion());
            } else if (batch.getImage().getFeatureVersion() < FeatureVersion.V3) {
                ChangeOrder.recordUnreplicatedChanges(batch);
            }
            recordActivation(batch);
            SecurityOperations.createDecoySecretIfAbsent(batch, runtime.random());
            batch.addRecord(new ControllerRecord.SetNextProducerId(
                    RollbackGuard.selectNextProducerId(batch.getState(), activationId)));
            if (allControllersRestarted) {
                unconfirmedBrokers.recordRestart(batch);
            }
            retentionTime.runRound(batch);
            batch.addCommitCallback(onCommitted);
        });
    }

    NodeRuntime getRuntime() {
        return runtime;
    }

    ControllerSettings getSettings() {
        return settings;
    }

    ControllerState getCommittedState() {
        return committedState.get();
    }

    WriteQueue getQueue() {
        return queue;
    }

    FailureDetector getDetector() {
        return detector;
    }

    BrokerMembership getMembership() {
        return membership;
    }

    LeaderBalancer getBalancer() {
        return balancer;
    }

    void recordLoad(BrokerIncarnation broker, LoadReport report) {
        loadBalancer.recordReport(broker, report);
        shedder.recordReport(committedState.get().getImage(), report);
    }

    void recordClientLoad(BrokerIncarnation broker, ClientLoadReport report) {
        shedder.recordReport(committedState.get().getImage(), broker, report);
    }

    /** Notes that {@code broker} has no CPU time to spare. */
    void recordSaturation(BrokerIncarnation broker) {
        balancer.recordSaturation(broker);
        recordBusyBroker();
    }

    void recordBusyBroker() {
        drainer.recordBusyBroker();
    }

    SlowBrokerPolicy getSlowBrokers() {
        return slowBrokers;
    }

    ProposalHandler getProposalHandler() {
        return proposals;
    }

    FeatureUpgrade getUpgrade() {
        return upgrade;
    }

    RetentionTimeSource getRetentionTime() {
        return retentionTime;
    }

    HiddenDataRelease getHiddenData() {
        return hiddenData;
    }

    ExpiryDurability getExpiryDurability() {
        return expiryDurability;
    }

    boolean isVoter(int nodeId) {
        return log.getControllerEndpoints().containsKey(nodeId);
    }

    void runTick() {
        detector.runTick();
        firstOffsets.finishOverdueDeletions();
        revocations.sendDueReplies();
        expiryDurability.notifyWaitingBrokers(committedState.get().getImage());
        barrierTrigger.run();
        drainTrigger.run();
        reassignmentTrigger.run();
        long nowMs = detector.getObservedMs();
        if (nowMs >= nextMaintenanceMs) {
            nextMaintenanceMs = nowMs + settings.walPositionIntervalMs();
            maintenanceTrigger.run();
            proposals.logIsrChanges();
            recoveries.pruneReports(committedState.get());
        }
        if (nowMs >= nextBalanceMs) {
            nextBalanceMs = nowMs + settings.leaderBalance().intervalMs();
            balanceTrigger.run();
            slowBrokerTrigger.run();
        }
    }

    void close() {
        queue.close();
        detector.close();
    }

    /** Follows a change of a broker's report. */
    void handleReport() {
        revocations.sendDueReplies();
        ControllerState state = committedState.get();
        if (!state.getImage().getHistory().isStable()
                || !state.getPendingDeletions().isEmpty()
                || !state.getUnconfirmedBrokerIds().isEmpty()) {
            barrierTrigger.run();
        }
    }

    /** Adds the request's records to {@code batch}, and calls {@code replySender} once they have taken effect. */
    void executeRequest(
            WriteBatch batch,
            ControllerRequest request,
            @Nullable RequestOrigin origin,
            Consumer<ControllerReply> replySender) {
        if (origin != null && origin.isExpired(runtime.loop().getMonotonicMs())) {
            batch.addCommitCallback(() -> replySender.accept(ControllerReply.Failure.reportExpiry()));
            return;
        }
        if (origin != null && origin.checkOnly()) {
            // No append can be withdrawn, so the broker sends the change only after the log has just committed an
            // entry.
            ControllerReply reply = batch.runAtomically(() -> ChangeOrder.checkConflicts(batch, request, origin));
            batch.requireCommit();
            batch.addCommitCallback(() -> replySender.accept(reply));
            return;
        }
        Runnable retry =
                () -> queue.addOperation(laterBatch -> executeRequest(laterBatch, request, origin, replySender));
        if (firstOffsets.deferCreation(request, retry)) {
            return;
        }
        ControllerRecord.PutPendingDeletion earlierDeletion =
                WriteFencing.findPendingDeletion(batch.getState(), request);
        if (earlierDeletion != null) {
            fencing.awaitFencing(earlierDeletion, retry, replySender);
            return;
        }
        Supplier<ControllerReply> operation =
                () -> barriers.executeRequest(batch, request, () -> dispatchRequest(batch, request));
        ControllerReply reply = batch.runAtomically(() -> ChangeOrder.executeRequest(
                batch, request, origin, () -> fencing.executeRequest(batch, request, operation)));
        ControllerRecord.PutPendingDeletion deletion = WriteFencing.findPendingDeletion(batch.getState(), request);
        Runnable sendReply = () -> revocations.sendReply(request, reply, replySender);
        barriers.scheduleReply(
                batch,
                request,
                reply,
                deletion == null
                        ? sendReply
                        : () -> {
                            fencing.awaitFencing(deletion, sendReply, replySender);
                            barrierTrigger.run();
                        });
    }

    private void runMaintenance(WriteBatch batch) {
        membership.runMaintenance(batch);
        topicIdRetirement.runRound(batch);
        if (BarrierTracker.canAddBarrier(batch.getImage())) {
            hiddenData.runRound(batch);
        }
        retentionTime.runRound(batch);
    }

    private void recordActivation(WriteBatch batch) {
        MetadataImage image = batch.getImage();
        if (image.getFeatureVersion() >= FeatureVersion.V2 && image.getHistory().getActivationId() != activationId) {
            long number = image.getFeatureVersion() < FeatureVersion.V4
                    ? 0
                    : image.getHistory().getActivationNumber() + 1;
            batch.changeImage(new MetadataRecord.BeginActivation(activationId, image.getIndex(), number));
        }
    }

    private void updateLiveness(WriteBatch batch) {
        if (membership.updateLiveness(batch, settings.batchRecordLimit())) {
            queue.addOperation(this::updateLiveness);
        }
    }

    private ControllerReply dispatchRequest(WriteBatch batch, ControllerRequest request) {
        ControllerReply reply = new ControllerReply.Success();
        switch (request) {
            case ControllerRequest.RefreshMetadata _ -> {}
            case ControllerRequest.CreateTopic create -> {
                reply = topics.createTopic(batch, create);
                topicIdRetirement.recordCreation(batch.getImage(), create.topicId());
            }
            case ControllerRequest.DeleteTopic delete -> topicDeletions.deleteTopic(batch, delete);
            case ControllerRequest.UndeleteTopic undelete -> {
                topicDeletions.undeleteTopic(batch, undelete);
                topicIdRetirement.recordCreation(batch.getImage(), undelete.aliasId());
            }
            case ControllerRequest.ListHiddenTopics _ -> reply = topicDeletions.listHiddenTopics(batch.getImage());
            case ControllerRequest.AddPartitions add -> topics.addPartitions(batch, add);
            case ControllerRequest.AlterTopicSettings alter ->
                topics.alterSettings(batch, alter, retentionTime.getTimeOrZeroMs());
            case ControllerRequest.AlterAcls alter -> SecurityOperations.alterAcls(batch, alter);
            case ControllerRequest.AlterQuotas alter -> SecurityOperations.alterQuotas(batch, alter);
            case ControllerRequest.AlterUser alter -> SecurityOperations.alterUser(batch, alter);
            case ControllerRequest.BindProducerIds binding ->
                ProducerIdBinding.bindProducerIds(batch, binding, runtime.loop().getWallClockMs());
            case ControllerRequest.SetListeners listeners -> FeatureUpgrade.setListeners(batch, listeners);
            case ControllerRequest.AllocateProducerIds _ -> reply = allocateProducerIds(batch);
            case ControllerRequest.GetLineage get -> reply = getLineage(batch, get);
            case ControllerRequest.DeclareLost declare -> membership.declareLost(batch, declare.broker());
            case ControllerRequest.DeclareStopped declare -> exits.declareStopped(batch, declare.successor());
            case ControllerRequest.ForceElection force -> recoveries.forceElection(batch, force);
            case ControllerRequest.ElectPreferredLeader elect ->
                balancer.electPreferredLeader(batch, elect.partitionId());
            case ControllerRequest.Reassign move -> reassignmentOperations.reassignPartition(batch, move);
            case ControllerRequest.ReassignShards moves -> reassignmentOperations.reassignShards(batch, moves);
            case ControllerRequest.CancelReassignment cancel ->
                reassignmentOperations.cancelReassignment(batch, cancel.partitionId());
            case ControllerRequest.SetDraining drain ->
                membership.setDraining(batch, drain.brokerId(), drain.draining());
            case ControllerRequest.Decommission decommission ->
                reassignmentOperations.decommissionBroker(batch, decommission.brokerId());
            case ControllerRequest.DescribeControllers _ ->
                reply = describeControllers(
                        batch, batch.getState().getPartitionIndex().leaderless());
            case ControllerRequest.StopBroker stop -> {
                detector.recordStopping(stop.broker());
                updateLiveness(batch);
            }
            case ControllerRequest.SetReassignmentThrottle throttle ->
                reassignments.setThrottle(batch, throttle.bytesPerSecond());
            case ControllerRequest.ListReassignments _ ->
                reply = new ControllerReply.OriginalAssignments(batch.getState().getOriginalAssignments());
            case ControllerRequest.AlterClusterSettings alter ->
                topics.alterClusterSettings(batch, alter, retentionTime.getTimeOrZeroMs());
            case ControllerRequest.SetProtection protection -> GroupProtections.setProtection(batch, protection);
            case ControllerRequest.RegisterBucket register -> RemoteOperations.registerBucket(batch, register);
            case ControllerRequest.CommitRemotePointer commit -> RemoteOperations.commitPointer(batch, commit);
            case ControllerRequest.DeleteRecords delete -> recordDeletions.deleteRecords(batch, delete);
            case ControllerRequest.UndeleteRecords undelete -> RecordDeletions.undeleteRecords(batch, undelete);
            case ControllerRequest.PurgeRecords purge -> RecordDeletions.purgeRecords(batch, purge);
            case ControllerRequest.ExpireRecords expire -> expireRecords(batch, expire);
            case ControllerRequest.CancelDecommission cancel ->
                reassignmentOperations.cancelDecommission(batch, cancel.brokerId());
            case ControllerRequest.FinalizeUpgrade _ -> finalizeUpgrade(batch);
            case ControllerRequest.AddControllers add ->
                ControllerAddition.addControllers(log, committedState.get().getImage(), add.endpoints());
            case ControllerRequest.RestoreLineages restore -> restoreLineages(batch, restore);
        }
        return reply;
    }

    private void expireRecords(WriteBatch batch, ControllerRequest.ExpireRecords request) {
        retentionTime.checkElapsed(request.timeMs());
        if (request.expiries().isEmpty()) {
            return;
        }
        ExpiryDurability.requireSecondLiveBroker(batch.getImage());
        if (upgrade.mayHaveLiveOldBroker(batch.getImage())) {
            batch.addBarrier();
        }
        request.expiries().forEach(expiry -> recordDeletions.expireRecords(batch, expiry));
    }

    private void finalizeUpgrade(WriteBatch batch) {
        int previousVersion = batch.getImage().getFeatureVersion();
        upgrade.finalizeUpgrade(batch);
        recordActivation(batch);
        SecurityOperations.createDecoySecretIfAbsent(batch, runtime.random());
        batch.addBarrier();
        if (previousVersion < FeatureVersion.V4) {
            FirstOffsets.retireUnrecordedNames(batch);
            batch.changeImage(new MetadataRecord.SetFirstFlaggedProducerId(
                    batch.getState().getNextProducerId()));
        }
        if (previousVersion < FeatureVersion.V3) {
            Reassignments.recordOriginalReplicaCounts(batch);
            ChangeOrder.recordUnreplicatedChanges(batch);
        }
    }

    private static ControllerReply allocateProducerIds(WriteBatch batch) {

        long firstProducerId = batch.getState().getNextProducerId();
        batch.addRecord(new ControllerRecord.SetNextProducerId(firstProducerId + PRODUCER_ID_BLOCK_SIZE));
        return new ControllerReply.ProducerIdBlock(firstProducerId, PRODUCER_ID_BLOCK_SIZE);
    }

    private ControllerReply getLineage(WriteBatch batch, ControllerRequest.GetLineage request) {
        RequestException.requirePartition(batch.getImage(), request.partitionId());
        if (request.epoch() == ControllerRequest.GetLineage.CREDIBLE_MEMBERS) {
            return describeControllers(batch, Set.of(request.partitionId()));
        }
        EpochLineage lineage = batch.getState().getLineage(request.partitionId());
        if (request.epoch() == ControllerRequest.GetLineage.RETAINED_ANCESTORS) {
            return new ControllerReply.Lineage(lineage.listRetainedAncestors());
        }
        EpochLineage.PrunedRange pruned = lineage.findPrunedRange();
        return pruned != null && pruned.containsEpoch(request.epoch())
                ? new ControllerReply.PrunedLineage(pruned.pinnedEpoch())
                : new ControllerReply.Lineage(lineage.listAncestry(request.epoch(), MAX_LINEAGE_ENTRIES));
    }

    private static void restoreLineages(WriteBatch batch, ControllerRequest.RestoreLineages request) {
        request.entriesByPartition().forEach((partitionId, entries) -> {
            batch.countInputs(entries.size());
            ByteBuffer union = batch.getImage().findPartition(partitionId) == null
                    ? null
                    : batch.getState().getLineage(partitionId).encodeUnion(entries);
            if (union != null) {
                batch.addRecord(new ControllerRecord.PutLineage(partitionId, union));
            }
        });
    }

    private ControllerReply describeControllers(WriteBatch batch, Set<PartitionId> partitionIds) {
        Map<Integer, Endpoint> voters = new TreeMap<>(log.getControllerEndpoints());
        voters.keySet().retainAll(log.listVoterIds());
        Map<Integer, List<Integer>> fullShardIndexesByBroker = new TreeMap<>();
        batch.getImage().getBrokers().stream()
                .filter(BrokerState::live)
                .map(broker -> broker.identity().brokerId())
                .forEach(brokerId -> fullShardIndexesByBroker.put(brokerId, detector.listFullShardIndexes(brokerId)));
        fullShardIndexesByBroker.values().removeIf(List::isEmpty);
        return new ControllerReply.ControllerStatus(
                runtime.nodeId(),
                voters,
                log.listFailedPeerIds(),
                List.copyOf(fullShardIndexesByBroker.keySet()),
                batch.getImage().getIndex(),
                partitionIds.size(),
                partitionIds.stream()
                        .limit(MAX_DESCRIBED_RECOVERIES)
                        .map(partitionId -> recoveries.describeElection(batch, partitionId))
                        .toList(),
                loadBalancer.isBalancing(),
                batch.getImage().getBrokers().stream()
                        .map(broker -> broker.identity().brokerId())
                        .filter(brokerId ->
                                batch.getState().getEvidence(brokerId).declaredLost())
                        .toList(),
                ExitEvidence.listAwaitedMovedIds(batch.getState()),
                fullShardIndexesByBroker,
                hiddenData.findRecentRelease(batch));
    }

    private ReplicaPlacer createPlacer(ControllerState state) {
        return new ReplicaPlacer(state, settings.peerLimit(), runtime.random());
    }
}
