package io.epochlog.controller.client;

import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ClientLoadReport;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.FollowerReport;
import io.epochlog.metadata.control.LoadReport;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.metadata.control.RequestOrigin;
import io.epochlog.metadata.control.RetentionTimeSample;
import io.epochlog.metadata.disk.DiskReport;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's link to the controllers: registration, heartbeats, requests and metadata. Confined to the state thread.
 *
 * <p>A registration passes through three states: requested ({@code attempt} is set), committed ({@code registration}
 * is set too) and visible in the image ({@code identity} replaces {@code attempt}). A refused or superseded broker
 * throws {@link RegistrationException} from a network callback.
 */
public final class ControllerClient implements ControllerChannel {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerClient.class);
    private static final long DRAIN_REQUEST_TIMEOUT_MS = 60_000;
    private static final long WARNING_INTERVAL_MS = 10_000;

    private static final int MAX_WAITING_PUSHES = 64;

    /** A burst of requests raises the batching delay of a quiet broker by less. */
    private static final long BUSY_DELAY_MS = 5;

    /** Above this size only every second heartbeat is sent, which halves the active controller's packets at rest. */
    private static final int MAX_BROKERS_AT_FULL_HEARTBEAT_RATE = 256;

    private final NodeRuntime runtime;
    private final Map<Integer, Endpoint> controllers;
    private final BrokerProfile profile;
    private final ControllerClientSettings settings;
    private final BrokerDiskStatus diskStatus;
    private final UUID processId;
    private final ControllerLinks links;
    private final MetadataStore store;
    private final StopRecord stopRecord;
    private final Metrics.Counter recoveryCounter;
    private final EventLoop decoderLoop;
    private final DecoderQueue decoder;
    private final MetadataReplica replica;
    private final StabilityWaiters stabilityWaiters = new StabilityWaiters();
    private final LogStartWaiters logStartWaiters;
    private final PendingRequests requests;
    private final NewConnectionIndex newConnectionIndex = new NewConnectionIndex();
    private final ProposalWindow proposalWindow = new ProposalWindow();
    private final ElectionWaiters electionWaiters;
    private final List<Consumer<MetadataUpdate>> metadataListeners = new ArrayList<>();
    private final List<ShardChannel> shardChannels = new ArrayList<>();
    private final ShardReports shardReports;
    private @Nullable MetadataFetcher fetcher;
    private Consumer<RetentionTimeSample> retentionTimeListener = _ -> {};
    private Consumer<MetadataUpdate> decoderListener = _ -> {};
    private Runnable recoveryListener = () -> {};
    private int sequence;
    private long tickCount;
    private boolean draining;
    private boolean wasRegistered;
    private @Nullable Attempt attempt;
    private ControllerMessage.@Nullable Registered registration;
    private @Nullable BrokerIncarnation identity;
    /** That of {@code registration}. */
    private @Nullable LossFlagger lossFlagger;

    private long lossReviewIndex;

    /** The oldest heartbeat reply that the image does not reflect yet. */
    private ControllerMessage.@Nullable HeartbeatAck pendingAck;

    /** The monotonic time of the controller with {@code clockActivationIndex}, minus this broker's. */
    private long controllerClockOffsetMs;

    private long clockActivationIndex;
    private long lastConfirmationMs;
    private long lastWarningMs;

    /** Reads the persisted metadata, which blocks. */
    public ControllerClient(
            NodeRuntime runtime,
            Map<Integer, Endpoint> controllers,
            BrokerProfile profile,
            ControllerClientSettings settings,
            BrokerDiskStatus diskStatus) {
        this.runtime = runtime;

        this.profile = profile;
        this.settings = settings;
        this.diskStatus = diskStatus;
        recoveryCounter = runtime.metrics()
                .createCounter(
                        "metadata_recoveries_total",
                        "Incarnations of this broker that a recovery of the metadata ended.");
        processId = runtime.processId();
        electionWaiters = new ElectionWaiters(runtime.loop(), this::getImage);
        requests = new PendingRequests(runtime.loop(), this::describeDelay);
        links = new ControllerLinks(runtime.network(), controllers, settings, new LinkListener());
        this.controllers = links.getEndpoints();
        store = new MetadataStore(runtime, this::reportPersistence);
        stopRecord = new StopRecord(runtime.disk(), store);
        logStartWaiters = new LogStartWaiters(store, links);
        decoderLoop = runtime.threads().startLoop("decoder");
        decoder = new DecoderQueue(runtime.loop(), decoderLoop);
        replica = new MetadataReplica(runtime.nodeId(), store, decoder, this::publishChange);
        lastWarningMs = runtime.loop().getMonotonicMs();
        shardReports = new ShardReports(
                runtime.loop(),
                profile.listOnlineShardIndexes().size(),
                report -> sendAdvisory(new BrokerMessage.ReportFollowers(report), FeatureVersion.V2),
                report -> sendAdvisory(new BrokerMessage.ReportLoad(report), FeatureVersion.V4));
    }

    /** Creates the channel of a shard above 0. Call before {@link #register}. */
    public ShardChannel createShardChannel(NodeRuntime shard) {
        ShardChannel channel = new ShardChannel(shard, runtime.loop(), this, shardReports, captureState());
        shardChannels.add(channel);
        return channel;
    }

    /**
     * Registers a new incarnation (R2), replacing a registration in progress. {@link #getIdentity} is null from this
     * call until {@code onRegistered} runs, which is after the listeners have seen an image that holds the registration.
     * The node must already listen on its peer endpoint.
     *
     * @param reports those of all online shards, by index
     */
    public void register(Map<Integer, DiskReport> reports, Runnable onRegistered) {
        attempt = new Attempt(new TreeMap<>(reports), onRegistered);
        registration = null;
        identity = null;
        postState(null);
        replica.recordDiskReports(reports);
        if (++sequence == 1) {
            runtime.network().listen(PeerService.CONTROL, connection -> new ProbeResponder(connection, processId));
            runtime.network()
                    .listen(
                            PeerService.RECOVERY,
                            connection -> new RecoveryResponder(connection, controllers.keySet(), store));
            runtime.loop().repeatEveryMs(settings.heartbeatIntervalMs(), this::runTick);
            links.runTick();
        }
        sendRegistrationOrHeartbeat();
    }

    /** R16: {@code listener} runs when a recovery has ended this incarnation, and must lead to a call of {@link #register}. */
    public void setRecoveryListener(Runnable listener) {
        recoveryListener = listener;
    }

    /** See {@link StopRecord#addProcess}. Call only once no shard serves, and none ever will again. */
    public void recordStop(Runnable onComplete) {
        stopRecord.addProcess(processId, onComplete);
    }

    public EventLoop getDecoderLoop() {
        return decoderLoop;
    }

    /** {@code listener} receives each published update on the decoder thread, with the records of all partitions. */
    public void setDecoderListener(Consumer<MetadataUpdate> listener) {
        decoderListener = listener;
    }

    @Override
    public void awaitStableMetadata(Runnable task) {
        stabilityWaiters.awaitStability(getImage(), task);
    }

    @Override
    public void awaitStableLogStarts(Runnable task) {
        awaitStableMetadata(() -> awaitDurableLogStarts(task));
    }

    void awaitDurableLogStarts(Runnable task) {
        logStartWaiters.awaitDurableLogStarts(task);
    }

    @Override
    public void awaitElections(Runnable task) {
        electionWaiters.awaitElections(task);
    }

    @Override
    public boolean isLogLost(PartitionId partitionId) {
        return store.getLostLogs().containsLog(partitionId);
    }

    @Override
    public MetadataImage getImage() {
        return replica.getPublishedImage();
    }

    @Override
    public @Nullable BrokerIncarnation getIdentity() {
        return identity;
    }

    @Override
    public void addMetadataListener(Consumer<MetadataUpdate> listener) {
        metadataListeners.add(listener);
    }

    @Override
    public void sendProposals(List<PartitionProposal> proposals) {
        if (identity != null
                && !proposals.isEmpty()
                && proposalWindow.tryAddProposals(
                        proposals.size(), runtime.loop().getMonotonicMs())) {
            links.sendToActive(new BrokerMessage.Propose(identity.incarnation(), proposals));
        }
    }

    @Override
    public void sendFollowerReport(FollowerReport report) {
        shardReports.addFollowerReport(0, report);
    }

    @Override
    public void reportRebuild() {
        sendAdvisory(new BrokerMessage.Rebuilding(), FeatureVersion.V4);
    }

    @Override
    public void reportCutLink(BrokerIncarnation leader) {
        sendAdvisory(new BrokerMessage.ReportCutLink(leader), FeatureVersion.V5);
    }

    @Override
    public void sendLoadReport(LoadReport report) {
        shardReports.addLoadReport(0, report);
    }

    public void sendClientLoadReport(ClientLoadReport report) {
        sendAdvisory(new BrokerMessage.ReportClientLoad(report), FeatureVersion.V5);
    }

    @Override
    public void reportWallClock(long timeMs) {
        sendAdvisory(new BrokerMessage.ReportWallClock(timeMs), FeatureVersion.V4);
    }

    @Override
    public void setRetentionTimeListener(Consumer<RetentionTimeSample> listener) {
        retentionTimeListener = listener;
    }

    /** Sends a message that has no answer, if the controller has {@code firstVersion}. */
    private void sendAdvisory(BrokerMessage message, int firstVersion) {
        if (identity != null
                && getImage().getFeatureVersion() >= FeatureVersion.V2
                && !links.isActiveBelowVersion(firstVersion)) {
            links.sendToActive(message);
        }
    }

    @Override
    public void sendRequest(ControllerRequest request, long timeoutMs, Consumer<ControllerReply> callback) {
        transmitRequest(requests.addRequest(request, null, () -> false, timeoutMs, callback));
    }

    @Override
    public void sendClientChange(
            ControllerRequest request,
            RequestOrigin origin,
            BooleanSupplier isAbandoned,
            long timeoutMs,
            Consumer<ControllerReply> callback) {
        RequestOrigin uniqueOrigin =
                origin.withConnectionId(processId.getLeastSignificantBits() + origin.connectionId());
        BrokerMessage.Request message = requests.addRequest(request, uniqueOrigin, isAbandoned, timeoutMs, callback);
        if (!isAbandoned.getAsBoolean()) {
            transmitRequest(message);
        }
    }

    @Override
    public long getImageIndexForNewConnection() {
        return newConnectionIndex.getIndex();
    }

    @Override
    public long getLastConfirmationMs() {
        return lastConfirmationMs;
    }

    @Override
    public @Nullable String findInactiveReason() {
        return links.findInactiveReason();
    }

    /** During an upgrade, the active controller may run a release that lacks the request. */
    private void transmitRequest(BrokerMessage.Request message) {
        if (registration == null) {
            return;
        }
        Class<?> requestType = message.request().getClass();
        Since since = requestType.getAnnotation(Since.class);
        if (since != null && links.isActiveBelowVersion(since.value())) {
            ControllerReply failure = new ControllerReply.Failure(
                    ControllerError.INVALID_REQUEST,
                    "the active controller runs an earlier release, which lacks " + requestType.getSimpleName());
            runtime.loop().execute(() -> requests.completeRequest(message.requestId(), failure));
        } else if (message.origin() == null) {
            links.sendToActive(message);
        } else {
            transmitClientChange(message, message.origin());
        }
    }

    /** A change waits for the active controller's first acknowledgement, whose time converts its deadline. */
    private void transmitClientChange(BrokerMessage.Request message, RequestOrigin origin) {
        if (origin.isExpired(runtime.loop().getMonotonicMs())) {
            runtime.loop()
                    .execute(() ->
                            requests.completeRequest(message.requestId(), ControllerReply.Failure.reportExpiry()));
        } else if (origin.checkOnly() && links.isActiveBelowVersion(FeatureVersion.V3)) {
            // That controller would not receive the origin, and would execute the request.
            links.sendToActive(
                    new BrokerMessage.Request(message.requestId(), new ControllerRequest.RefreshMetadata(), null));
        } else if (links.isActiveBelowVersion(FeatureVersion.V5)) {
            links.sendToActive(message);
        } else if (clockActivationIndex == links.getActivationIndex()) {
            links.sendToActive(new BrokerMessage.Request(
                    message.requestId(), message.request(), origin.shiftDeadline(controllerClockOffsetMs)));
        }
    }

    /** The time in transit is missing from the offset, so a converted deadline can only be early. */
    private void updateControllerClock(ControllerMessage.HeartbeatAck ack) {
        if (ack.activationIndex() == 0 || ack.activationIndex() != links.getActivationIndex()) {
            return;
        }
        controllerClockOffsetMs = ack.controllerTimeMs() - runtime.loop().getMonotonicMs();
        if (clockActivationIndex != ack.activationIndex()) {
            clockActivationIndex = ack.activationIndex();
            requests.listUnanswered().stream()
                    .filter(message -> message.origin() != null)
                    .forEach(this::transmitRequest);
        }
    }

    private String describeDelay() {
        String reason = links.findInactiveReason();
        if (reason != null) {
            return ": " + reason;
        }
        return links.getActiveId() < 0 || getImage().getHistory().isStable()
                ? ""
                : ": a majority of brokers has not persisted the latest change";
    }

    private void runTick() {
        if (identity != null && lossReviewIndex != getImage().getIndex()) {
            lossReviewIndex = getImage().getIndex();
            boolean isNewBroker = Objects.requireNonNull(lossFlagger).isNewBroker();
            store.putLostLogs(store.getLostLogs().removeResolved(getImage(), identity, isNewBroker));
        }
        store.runTick();
        links.runTick();
        if (links.getActiveId() < 0) {
            postState(null);
        }
        if (isHeartbeatDue()) {
            sendRegistrationOrHeartbeat();
        }
        if (fetcher != null) {
            fetcher.runTick(links.getActiveId(), links.getRoundTripTicks());
        }
        long nowMs = runtime.loop().getMonotonicMs();
        newConnectionIndex.updateIndex(getImage().getIndex(), nowMs);
        if (nowMs - Math.max(lastConfirmationMs, lastWarningMs) >= WARNING_INTERVAL_MS) {
            lastWarningMs = nowMs;
            LOG.warn(
                    "No active controller among {} has confirmed the metadata of brokerId={} for {} ms or more{}",
                    controllers,
                    runtime.nodeId(),
                    WARNING_INTERVAL_MS,
                    describeDelay());
        }
    }

    /** Timeouts count from the last heartbeat, and a stall is reported at the full rate, so no failure is detected later. */
    private boolean isHeartbeatDue() {
        return (++tickCount + runtime.nodeId()) % 2 == 0
                || getImage().getBrokers().size() <= MAX_BROKERS_AT_FULL_HEARTBEAT_RATE
                || diskStatus.getAppendStallMs() > 2 * settings.heartbeatIntervalMs();
    }

    private void sendRegistrationOrHeartbeat() {
        if (registration != null) {
            links.sendToActive(new BrokerMessage.Heartbeat(
                    registration.clusterId(),
                    registration.incarnation(),
                    runtime.loop().getMonotonicMs(),
                    replica.getReceivedIndex(),
                    diskStatus.getDurableWalPosition(),
                    diskStatus.getAppendStallMs(),
                    diskStatus.isDiskFull(),
                    diskStatus.getFurtherStores(),
                    diskStatus.listLowSpaceShardIndexes(),
                    diskStatus.getHiddenDataReport()));
            reportLoad();
        } else if (attempt != null) {
            links.sendToActive(new BrokerMessage.Register(
                    processId,
                    sequence,
                    links.getStatedIncarnation(),
                    profile,
                    Objects.requireNonNull(attempt.reports().get(0)),
                    wasRegistered,
                    runtime.proofDirectory().getHostId(),
                    attempt.reports().tailMap(1),
                    stopRecord.getProcessIds()));
        }
    }

    private void reportPersistence() {
        links.sendChangedReport();
        logStartWaiters.sendChangedReport();
    }

    private void reportLoad() {
        if (runtime.batchingDelay().isAtMaximum()
                || runtime.cpuSaturation().isSaturated()
                || diskStatus.isFurtherShardSaturated()) {
            sendAdvisory(new BrokerMessage.Saturated(), FeatureVersion.V2);
        } else if (Math.max(runtime.batchingDelay().getFetchDelayMs(), diskStatus.getFurtherFetchDelayMs())
                >= BUSY_DELAY_MS) {
            sendAdvisory(new BrokerMessage.Busy(), FeatureVersion.V4);
        }
    }

    private void resumeSession() {
        proposalWindow.removeSentBefore(Long.MAX_VALUE);
        sendRegistrationOrHeartbeat();
        if (registration != null) {
            requests.listUnanswered().forEach(this::transmitRequest);
        }
    }

    private void handleRegistered(ControllerMessage.Registered registered) {
        if (registered.sequence() != sequence || registration != null) {
            return;
        }
        if (store.hasImage() && !registered.clusterId().equals(store.getImage().getClusterId())) {
            throw new RegistrationException(MetadataFile.PATH + " belongs to clusterId="
                    + store.getImage().getClusterId() + ", but the controllers serve clusterId="
                    + registered.clusterId());
        }
        registration = registered;
        lossFlagger = new LossFlagger(
                runtime.nodeId(),
                store,
                this,
                registered,
                Objects.requireNonNull(attempt).reports());
        replica.setRegisteredGeneration(Generations.extractFromIndex(registered.imageIndex()));
        if (fetcher == null) {
            replica.raiseMinimumIndex(registered.imageIndex());
            fetcher = new MetadataFetcher(runtime, controllers, settings, replica, decoder, registered.clusterId());
            fetcher.runTick(links.getActiveId(), links.getRoundTripTicks());
        }
        fetcher.raiseTargetIndex(registered.imageIndex());
        resumeSession();
        checkRegistrationInImage();
        flagLosses();
    }

    private void flagLosses() {
        if (registration != null) {
            Objects.requireNonNull(lossFlagger).flagLosses(this::completeRegistration);
        }
    }

    /** R16: a recovered image holds no running incarnation, so the broker registers again instead of stopping as superseded. */
    private void endRegistrationBefore(int generation) {
        if (registration == null || Generations.extractFromIncarnation(registration.incarnation()) >= generation) {
            return;
        }
        recoveryCounter.increment();
        LOG.warn("The metadata was recovered as generation={}; registering again", generation);
        registration = null;
        identity = null;
        if (attempt == null) {
            recoveryListener.run();
        } else {
            sequence++;
        }
        if (draining) {
            // A drain lasts as long as the process, and recovered controllers do not know which process they drained.
            sendRequest(new ControllerRequest.SetDraining(runtime.nodeId(), true), DRAIN_REQUEST_TIMEOUT_MS, _ -> {});
        }
    }

    private void handleAck(ControllerMessage.HeartbeatAck ack) {
        updateControllerClock(ack);
        links.recordRoundTrip((runtime.loop().getMonotonicMs() - ack.sentMs()) / settings.heartbeatIntervalMs());
        proposalWindow.removeSentBefore(ack.sentMs());
        if (ack.retentionTime() != null) {
            retentionTimeListener.accept(ack.retentionTime());
        }
        if (fetcher != null) {
            fetcher.raiseTargetIndex(ack.imageIndex());
        }
        if (pendingAck == null || ack.imageIndex() <= pendingAck.imageIndex()) {
            pendingAck = ack;
        }
        confirmImage();
        postState(ack.retentionTime());
    }

    private ShardChannel.ClientState captureState() {
        return new ShardChannel.ClientState(identity, lastConfirmationMs, store.getLostLogs(), findInactiveReason());
    }

    private void postState(@Nullable RetentionTimeSample sample) {
        shardChannels.forEach(channel -> channel.postState(captureState(), sample));
    }

    /** A shard that lacks an image can still acknowledge writes that the image forbids. */
    private long countUnappliedIndexes() {
        return shardChannels.stream()
                .mapToLong(channel -> getImage().getIndex() - channel.getAppliedIndex())
                .max()
                .orElse(0);
    }

    private void confirmImage() {
        if (pendingAck != null && pendingAck.imageIndex() <= getImage().getIndex()) {
            lastConfirmationMs = Math.max(lastConfirmationMs, pendingAck.sentMs());
            pendingAck = null;
        }
    }

    /** A push only saves time: the fetcher obtains the deltas of one that is dropped or invalid. */
    private void applyPush(ControllerMessage.Deltas push) {
        if (decoder.getWaitingCount() < MAX_WAITING_PUSHES) {
            replica.applyDeltas(
                    push.copyDeltas(),
                    new DecoderQueue.Completion(
                            () -> {},
                            failure ->
                                    LOG.warn("Invalid metadata from the active controller: {}", failure.getMessage())));
        }
    }

    private void publishChange(DecodedChange change) {
        Consumer<MetadataUpdate> completeListener = decoderListener;
        decoderLoop.execute(() -> completeListener.accept(change.completeUpdate()));
        MetadataUpdate update = change.localUpdate();
        endRegistrationBefore(update.image().getGeneration());
        checkRegistrationInImage();
        confirmImage();
        long startMs = runtime.loop().getMonotonicMs();
        newConnectionIndex.updateIndex(update.image().getIndex(), startMs);
        List.copyOf(metadataListeners).forEach(listener -> listener.accept(update));
        shardChannels.forEach(channel -> channel.postUpdate(update, captureState()));
        LOG.debug(
                "Applied recordCount={} up to metadataIndex={} in {} ms",
                update.records().size(),
                update.image().getIndex(),
                runtime.loop().getMonotonicMs() - startMs);
        stabilityWaiters.handleImage(update.image());
        electionWaiters.reviewWaiters();
        flagLosses();
        completeRegistration();
        requests.handleImage(update.image().getIndex());
    }

    private void checkRegistrationInImage() {
        if (registration == null || getImage().getIndex() < registration.imageIndex()) {
            return;
        }
        BrokerIncarnation expected = new BrokerIncarnation(runtime.nodeId(), registration.incarnation());
        BrokerState broker = getImage().findBroker(runtime.nodeId());
        if (broker == null || !broker.identity().equals(expected)) {
            throw new RegistrationException(ControllerMessage.Refused.describeReplacement(expected, broker));
        }
        draining = broker.draining();
    }

    /** R2: the broker acts only after it has applied metadata through its registration. */
    private void completeRegistration() {
        if (attempt != null
                && registration != null
                && Objects.requireNonNull(lossFlagger).isComplete()
                && getImage().getIndex() >= registration.imageIndex()) {
            Runnable onRegistered = attempt.onRegistered();
            attempt = null;
            identity = new BrokerIncarnation(runtime.nodeId(), registration.incarnation());
            wasRegistered = true;
            postState(null);
            LOG.info("Registered as {} in clusterId={}", identity, registration.clusterId());
            onRegistered.run();
        }
    }

    private record Attempt(SortedMap<Integer, DiskReport> reports, Runnable onRegistered) {}

    private final class LinkListener implements ControllerLinks.Listener {
        @Override
        public MetadataReport createReport() {
            return replica.createReport(countUnappliedIndexes());
        }

        @Override
        public int getMinimumGeneration() {
            return Math.max(store.getGeneration(), links.getActiveGeneration());
        }

        @Override
        public void handleActiveStatus(boolean newSession) {
            endRegistrationBefore(links.getActiveGeneration());
            if (newSession || registration == null) {
                resumeSession();
                logStartWaiters.handleNewSession();
            }
        }

        @Override
        public void handleMessage(ControllerMessage message) {
            switch (message) {
                case ControllerMessage.Registered registered -> handleRegistered(registered);
                case ControllerMessage.HeartbeatAck ack -> handleAck(ack);
                case ControllerMessage.ImageDurable(long imageIndex) -> logStartWaiters.raiseDurableIndex(imageIndex);
                case ControllerMessage.ElectionsExpected expected -> electionWaiters.expectFailure(expected.broker());
                case ControllerMessage.Deltas deltas -> applyPush(deltas);
                case ControllerMessage.Reply reply ->
                    requests.handleReply(reply, getImage().getIndex());
                case ControllerMessage.Refused refused -> {
                    if (refused.incarnation() == ControllerMessage.Refused.ANY_INCARNATION
                            || refused.incarnation() == (registration == null ? 0 : registration.incarnation())) {
                        throw new RegistrationException(refused.reason());
                    }
                }
                default -> throw new MalformedDataException("unexpected message on the CONTROL service");
            }
        }
    }
}
