package io.epochlog.controller;

import io.epochlog.controller.common.AbandonedDisks;
import io.epochlog.controller.common.BrokerReports;
import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.election.RollbackGuard;
import io.epochlog.controller.health.ExitEvidence;
import io.epochlog.controller.protocol.InitializationMessage;
import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.controller.publish.DeltaLog;
import io.epochlog.controller.publish.MetadataService;
import io.epochlog.controller.quorum.CommitLatencyCheck;
import io.epochlog.controller.quorum.ReachabilityCheck;
import io.epochlog.controller.quorum.RestoredLeaderCheck;
import io.epochlog.controller.recovery.DescentGuard;
import io.epochlog.controller.recovery.InitializationResponder;
import io.epochlog.controller.recovery.RunningControllerResponder;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.controller.state.LogEntry;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.raft.MetadataLog;
import io.epochlog.raft.RaftMetadataLog;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.ExitReport;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One controller: it replays the metadata log, serves metadata to brokers, and runs an {@link ActiveController} while
 * it leads the log. Confined to the state thread.
 */
public final class ControllerNode {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerNode.class);
    private static final long WARNING_INTERVAL_MS = 10_000;

    private final NodeRuntime runtime;

    private final ControllerSettings settings;
    private final ControllerMetrics controllerMetrics;
    private final DeltaLog deltaLog;
    private final BrokerReports reports = new BrokerReports();
    private final DescentGuard guard;
    private final ControlService controlService;
    private final MetadataService metadataService;
    private final MetadataLog log;
    private final ReachabilityCheck reachability;
    private final CommitLatencyCheck commitLatency;
    private final RestoredLeaderCheck restoredLeader;
    private final ExitEvidence exits;
    private ControllerState state = new ControllerState();
    private long appliedIndex;
    /** Exists while this node leads the log, but acts only once {@code guard} allows it. */
    private @Nullable ActiveController activeController;

    private boolean active;
    private long nextWarningMs;

    private ControllerNode(
            NodeRuntime runtime, ControllerSettings settings, Function<MetadataLog.Listener, MetadataLog> logFactory) {

        this.runtime = runtime;

        this.settings = settings;
        nextWarningMs = runtime.loop().getMonotonicMs() + WARNING_INTERVAL_MS;
        controllerMetrics = new ControllerMetrics(runtime.metrics());
        deltaLog = new DeltaLog(settings.distribution().retainedDeltaBytes());
        exits = new ExitEvidence();
        guard = new DescentGuard(reports, () -> state, this::isPossiblyRestored, runtime.loop()::getMonotonicMs);
        controlService = new ControlService(settings, deltaLog, reports, this::handleReport);
        metadataService = new MetadataService(
                runtime,
                this::getImage,
                () -> isCaughtUp() && guard.findHaltReason() == null,
                deltaLog,
                settings.distribution().snapshotChunkRecords());
        log = logFactory.apply(new LogListener());
        commitLatency = new CommitLatencyCheck(log, runtime.nodeId(), controllerMetrics.resignations);
        restoredLeader = new RestoredLeaderCheck(log);
        reachability = new ReachabilityCheck(
                runtime, log, this::getImage, controlService::listRecentContacts, controllerMetrics.resignations);
    }

    /** Starts a controller. Call on the state thread. */
    public static ControllerNode start(
            NodeRuntime runtime,
            Map<Integer, Endpoint> voters,
            ControllerSettings settings,
            RaftSettings raftSettings) {
        ControllerNode node = new ControllerNode(
                runtime, settings, listener -> RaftMetadataLog.start(runtime, voters, raftSettings, listener));
        runtime.network().listen(PeerService.CONTROL, node.controlService::acceptConnection);
        runtime.network().listen(PeerService.METADATA, node.metadataService::acceptConnection);
        runtime.network().listen(PeerService.RECOVERY, RunningControllerResponder::new);
        runtime.network().listenForExits(node::handleExit);
        runtime.network()
                .listen(
                        PeerService.INITIALIZATION,
                        connection -> new InitializationResponder(connection, node::initializeCluster));
        runtime.loop().repeatEveryMs(settings.failureDetection().tickIntervalMs(), node::runTick);
        node.registerGauges(runtime.metrics());
        return node;
    }

    /** Returns the committed image. Its index is that of the last log entry that changed it. */
    public MetadataImage getImage() {
        return state.getImage();
    }

    Set<Integer> getUnconfirmedBrokerIds() {
        return state.getUnconfirmedBrokerIds();
    }

    public boolean isActive() {
        return active;
    }

    /** Returns why this controller leads the log but does not act (R16), or null. */
    public @Nullable String findInactiveReason() {
        return activeController == null || active ? null : guard.findInactiveReason();
    }

    /** See {@link MetadataLog#findWaitReason}. */
    public @Nullable String findWaitReason() {
        return log.findWaitReason();
    }

    /** Returns whether this controller has caught up since it started (R13). */
    public boolean isCaughtUp() {
        return log.isCaughtUp();
    }

    public List<Integer> listVoterIds() {
        return log.listVoterIds();
    }

    private boolean isPossiblyRestored() {
        return log.isPossiblyRestored();
    }

    private void registerGauges(Metrics metrics) {
        metrics.registerGauge("controller_active", "1 on the active controller.", () -> isActive() ? 1 : 0);
        metrics.registerGauge(
                "controller_halted",
                "1 if a broker refused the metadata, so that it must be recovered.",
                () -> guard.findHaltReason() == null ? 0 : 1);
        metrics.registerGauge(
                "controller_metadata_index",
                "The index of the committed image.",
                () -> getImage().getIndex());
        metrics.registerGauge(
                "controller_lineage_bytes", "Size of the lineages of all partitions.", () -> state.getLineageBytes());
        metrics.registerGauge(
                "controller_live_brokers",
                "Live brokers.",
                () -> getImage().getBrokers().stream().filter(BrokerState::live).count());
        metrics.registerGauge(
                "controller_slow_brokers",
                "Live brokers that are much slower than their peers.",
                () -> getImage().listSlowBrokerIds().size());
        metrics.registerGauge(
                "controller_shedding_brokers",
                "Live brokers that coordinate a large group or are overloaded, and therefore lead fewer partitions.",
                () -> getImage().getBrokers().stream()
                        .filter(broker -> broker.live() && broker.shedding())
                        .count());
        metrics.registerGauge(
                "controller_heartbeat_delay_milliseconds",
                "The recent delay that the heartbeats of many brokers have had, or 0.",
                () -> activeController == null
                        ? 0
                        : activeController.getDetector().getCongestionDelayMs());
        metrics.registerGauge(
                "controller_offline_partitions",
                "Partitions without a leader.",
                () -> state.getPartitionIndex().leaderless().size());
    }

    private void runTick() {
        controlService.runTick();

        if (activeController != null) {
            reachability.runTick(
                    log.getControllerEndpoints(), activeController.getDetector().isLinkCongested());
        }
        controlService.setControllerEndpoints(log.getControllerEndpoints());
        if (activeController == null) {
            controlService.setInactiveReason(log.findWaitReason());
            if (getImage().getClusterId() == null && isCaughtUp()) {
                warnOfInactivity(guard.findInactiveReason());
            }
        }
        reviewActivation();
        restoredLeader.runTick(
                activeController != null && !active && guard.isWaitingAfterRestore(),
                runtime.loop().getMonotonicMs());
        if (activeController != null && active) {
            activeController.runTick();
            commitLatency.runTick(
                    activeController.getQueue().getSlowCommitCount(),
                    runtime.loop().getMonotonicMs());
        }
    }

    private void handleExit(ExitReport report) {
        if (!exits.recordExit(state, report)) {
            return;
        }
        LOG.info("The watchdog of brokerId={} has reported its exit", report.nodeId());
        if (activeController != null && active) {
            activeController.getDetector().handleExit(report.nodeId());
        }
    }

    /** Returns whether the broker may be served. Only the leader can judge that, since a standby lags. */
    private boolean handleReport(int brokerId, MetadataReport report) {
        if (AbandonedDisks.isAbandoned(getImage(), brokerId, report)) {
            return false;
        }
        if (activeController == null) {
            return true;
        }
        if (report.refusesImage(getImage())) {
            if (guard.findHaltReason() == null) {
                activeController.getQueue().addOperation(guard::haltIfRefused);
            }
            return false;
        }
        if (active) {
            activeController.handleReport();
        }
        return true;
    }

    /** R16: lets the leader of the log begin to act, or halts it. */
    private void reviewActivation() {
        ActiveController controller = activeController;
        if (controller == null || (active && guard.findHaltReason() == null)) {
            return;
        }
        String reason = guard.findInactiveReason();
        controlService.setInactiveReason(reason);
        if (reason == null && log.isPossiblyRestored()) {
            // R16: a restart can commit the first entry, after which a recovered log no longer counts as just
            // recovered.
            // The marker must therefore be gone before any follower has that entry.
            log.clearRestore();
        } else if (reason == null) {
            activateController(controller);
        } else if (active) {
            active = false;
            controller.close();
            controlService.announceDeactivation();
        } else {
            warnOfInactivity(reason);
        }
    }

    private void warnOfInactivity(@Nullable String reason) {
        long nowMs = runtime.loop().getMonotonicMs();
        if (nowMs >= nextWarningMs) {
            nextWarningMs = nowMs + WARNING_INTERVAL_MS;
            LOG.warn("Controller {} is not active: {}", runtime.nodeId(), reason);
        }
    }

    /** Only this creates a cluster ID: empty nodes cannot tell a new cluster from one whose intact brokers are down. */
    private InitializationMessage initializeCluster() {
        UUID clusterId = getImage().getClusterId();
        if (clusterId != null) {
            return new InitializationMessage.Initialized(clusterId);
        }
        if (activeController == null || active || !guard.hasAwaitedBrokers()) {
            return new InitializationMessage.NotReady(log.findWaitReason());
        }
        String refusal = guard.findReasonNotToCreateCluster();
        if (refusal != null) {
            return new InitializationMessage.Refused(refusal);
        }
        controlService.setInactiveReason(null);
        log.clearRestore();
        activateController(activeController);
        return new InitializationMessage.Proposed();
    }

    private void activateController(ActiveController controller) {
        active = true;
        controller.writeFirstEntry(!guard.isConfirmed(), () -> announceActivation(controller));
    }

    private void announceActivation(ActiveController controller) {
        if (active) {
            LOG.info(
                    "Controller {} is active from index={} in clusterId={}",
                    runtime.nodeId(),
                    appliedIndex,
                    getImage().getClusterId());
            controlService.announceActivation(controller, appliedIndex);
        }
    }

    private final class LogListener implements MetadataLog.Listener {
        @Override
        public void applyEntry(long index, ByteBuffer bytes) {
            LogEntry entry = LogEntry.decodeEntry(bytes);
            MetadataImage previousImage = getImage();
            appliedIndex = index;
            state.replayRecords(index, entry.records());

            List<MetadataRecord> changes = entry.listImageRecords();
            if (!changes.isEmpty()) {
                deltaLog.appendDelta(previousImage, getImage(), changes);
                controlService.pushChanges(changes);
                metadataService.answerWaitingFetches();
            }
            if (activeController != null) {
                activeController.getQueue().handleCommit(entry);
                reviewActivation();
            }
        }

        @Override
        public void applyRollbackMarker(long index) {
            // A recovery has invalidated every ISR, and its declarations are current.
            if (getImage().getFeatureVersion() >= FeatureVersion.V4 && !DescentGuard.isJustRecovered(getImage())) {
                state.replayRecords(index, RollbackGuard.listMarkerRecords(state));
                guard.resetConfirmation();
            }
        }

        @Override
        public void handleNewEntry() {
            guard.markConfirmed();
            log.clearRestore();
        }

        @Override
        public Supplier<ByteBuffer> captureSnapshot() {
            ControllerState copy = state.createCopy();
            return () -> copy.encodeSnapshot();
        }

        @Override
        public void restoreSnapshot(long index, ByteBuffer snapshot) {
            int previousGeneration = getImage().getGeneration();
            state = ControllerState.restoreFrom(snapshot);
            if (getImage().getGeneration() != previousGeneration) {
                // Four of five controllers can run on the old log until the recovered one starts and replaces it.
                guard.resetConfirmation();
            }
            appliedIndex = index;
            deltaLog.clearDeltas();
            metadataService.answerWaitingFetches();
        }

        @Override
        public int getFeatureVersion() {
            return getImage().getFeatureVersion();
        }

        @Override
        public int readFormatVersion(ByteBuffer entry) {
            return LogEntry.readFormatVersion(entry);
        }

        @Override
        public @Nullable UUID getClusterId() {
            return getImage().getClusterId();
        }

        @Override
        public void handleActivation() {
            reachability.handleActivation(controlService.wasRecentlyQueried());
            activeController =
                    new ActiveController(runtime, controllerMetrics, settings, log, () -> state, reports, exits);
            nextWarningMs = runtime.loop().getMonotonicMs() + WARNING_INTERVAL_MS;
            reviewActivation();
            if (getImage().getClusterId() == null) {
                LOG.info("Controller {} is not active: {}", runtime.nodeId(), guard.findInactiveReason());
            }
        }

        @Override
        public void handleDeactivation() {
            if (activeController != null) {
                LOG.info("Controller {} is no longer active", runtime.nodeId());
                activeController.close();
                reachability.closeConnections();
                activeController = null;
                active = false;
                controlService.setInactiveReason(null);
                controlService.announceDeactivation();
            }
        }
    }
}
