package io.epochlog.controller;

import io.epochlog.controller.common.AbandonedDisks;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.RecoveryElections;
import io.epochlog.controller.election.UnconfirmedBrokers;
import io.epochlog.controller.membership.ProposalInbox;
import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.controller.publish.DeltaLog;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.control.ClientLoadReport;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.FollowerReport;
import io.epochlog.metadata.control.LoadReport;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.metadata.control.RetentionTimeSample;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.PeerConnection;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One broker connection during one activation. Confined to the state thread. */
final class BrokerSession {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerSession.class);

    /** Bounds the metadata that the answer to a heartbeat can queue behind. A broker's failure takes about 70 KB. */
    private static final int MAX_UNCONFIRMED_PUSH_BYTES = 256 << 10;

    private final ActiveController controller;
    private final DeltaLog deltaLog;
    private final PeerConnection connection;
    private final long activationIndex;
    private final int brokerId;
    private final RegistrationHandler registrationHandler;

    private final ProposalInbox inbox;

    /** Set by the first valid heartbeat. */
    private @Nullable BrokerIncarnation identity;

    private long pushedIndex;

    /** The index that the broker's last heartbeat reported. */
    private long receivedIndex;

    private boolean incompatibilityLogged;

    BrokerSession(ActiveController controller, DeltaLog deltaLog, PeerConnection connection, long activationIndex) {
        this.controller = controller;
        this.deltaLog = deltaLog;
        this.connection = connection;
        this.activationIndex = activationIndex;
        brokerId = connection.getRemoteNodeId();
        inbox = new ProposalInbox(connection.getProtocolVersion());
        registrationHandler = new RegistrationHandler(controller, this, brokerId);
    }

    void handleMessage(BrokerMessage message) {
        switch (message) {
            case BrokerMessage.Ping _ -> sendStatus();
            case BrokerMessage.Register register -> registrationHandler.handleRegister(register);
            case BrokerMessage.Heartbeat heartbeat -> handleHeartbeat(heartbeat);
            case BrokerMessage.Request request -> queueRequest(request);
            case BrokerMessage.Busy _ -> controller.recordBusyBroker();
            case BrokerMessage.Saturated _ -> {
                if (identity != null) {
                    controller.recordSaturation(identity);
                }
            }
            case BrokerMessage.Rebuilding _ -> {
                if (identity != null) {
                    controller.getBalancer().recordRebuild(identity);
                }
            }
            case BrokerMessage.ReportCutLink(BrokerIncarnation leader) -> {
                if (identity != null
                        && controller.getCommittedState().getImage().isLive(leader)) {
                    controller.getBalancer().recordCutLink(identity, leader);
                    controller.getDetector().recordCutLink(identity, leader);
                }
            }
            case BrokerMessage.ReportLoad(LoadReport report) -> {
                if (identity != null) {
                    controller.recordLoad(identity, report);
                }
            }
            case BrokerMessage.ReportClientLoad(ClientLoadReport report) -> {
                if (identity != null) {
                    controller.recordClientLoad(identity, report);
                }
            }
            case BrokerMessage.ReportWallClock(long timeMs) -> {
                if (identity != null) {
                    controller.getRetentionTime().recordWallClock(identity, timeMs);
                }
            }
            case BrokerMessage.ReportPersistence report -> recordPersistence(report);
            case BrokerMessage.ReportFollowers(FollowerReport report) -> handleFollowerReport(report);
            default -> throw new MalformedDataException("unexpected message on the CONTROL service");
        }
    }

    void handleClose() {
        controller.getExpiryDurability().removeSession(this);
        if (identity != null) {
            controller.getDetector().handleDisconnect(identity);
        }
    }

    @Nullable
    BrokerIncarnation findIdentity() {
        return identity;
    }

    /** Returns the incarnation on this connection if the metadata has it as live, and otherwise null. */
    @Nullable
    BrokerIncarnation findLiveIdentity() {
        return identity != null && controller.getCommittedState().getImage().isLive(identity) ? identity : null;
    }

    void sendStatus() {
        sendMessage(new ControllerMessage.Status(
                activationIndex, controller.getCommittedState().getLastIncarnation(brokerId), null));
    }

    void sendMessage(ControllerMessage message) {
        connection.sendMessage(ControllerMessage.CODEC, message);
    }

    /** Sends the deltas that the broker may lack. If they are too many, or the link is congested, its metadata source supplies them. Returns their size. */
    long pushDeltas() {
        if (identity == null
                || pushedIndex == 0
                || isLinkCongested()
                || deltaLog.countBytesAfter(receivedIndex) > MAX_UNCONFIRMED_PUSH_BYTES) {
            return 0;
        }
        List<ControllerMessage.Delta> deltas = deltaLog.listDeltasAfter(pushedIndex);
        if (deltas.isEmpty()) {
            return 0;
        }
        pushedIndex = deltas.getLast().index();
        return connection.sendMessage(ControllerMessage.CODEC, new ControllerMessage.Deltas(deltas));
    }

    boolean isLinkCongested() {
        return controller.getDetector().isLinkCongested();
    }

    /** Refuses a broker of another cluster or an old release, and does not serve one that has seen newer metadata (R13). */
    boolean checkCompatibility(@Nullable UUID clusterId, long metadataIndex, long incarnation) {
        MetadataImage image = controller.getCommittedState().getImage();
        String problem;
        if (clusterId != null && !clusterId.equals(image.getClusterId())) {
            problem = "the data directory of brokerId=" + brokerId + " belongs to clusterId=" + clusterId
                    + ", but the controllers serve clusterId=" + image.getClusterId();
            sendMessage(new ControllerMessage.Refused(incarnation, problem));
        } else if (connection.getProtocolVersion() < image.getFeatureVersion()) {
            problem = "brokerId=" + brokerId + " supports featureVersion=" + connection.getProtocolVersion()
                    + ", but the cluster has featureVersion=" + image.getFeatureVersion() + "; upgrade this broker";
            sendMessage(new ControllerMessage.Refused(incarnation, problem));
        } else if (metadataIndex > image.getIndex()
                || incarnation > controller.getCommittedState().getLastIncarnation(brokerId)) {
            problem = "brokerId=" + brokerId + " has seen metadataIndex=" + metadataIndex
                    + ", but this controller is at index=" + image.getIndex()
                    + ": it was deposed, or all controllers have old disks";
            sendMessage(ControllerMessage.Status.STANDBY);
        } else {
            return true;
        }
        if (!incompatibilityLogged) {
            incompatibilityLogged = true;
            LOG.warn("Not serving a broker: {}", problem);
        }
        return false;
    }

    /** Stops the sender of {@code report} if its disk is abandoned. */
    void refuseAbandonedDisk(MetadataReport report) {
        if (!AbandonedDisks.isAbandoned(controller.getCommittedState().getImage(), brokerId, report)) {
            return;
        }
        String reason = AbandonedDisks.describeRefusal(brokerId);
        LOG.warn("Refused a broker: {}", reason);
        // After a recovery, the broker drops the messages of a controller that has not announced its generation.
        sendStatus();
        sendMessage(new ControllerMessage.Refused(ControllerMessage.Refused.ANY_INCARNATION, reason));
    }

    private void handleHeartbeat(BrokerMessage.Heartbeat heartbeat) {
        if (!checkCompatibility(heartbeat.clusterId(), heartbeat.imageIndex(), heartbeat.incarnation())) {
            return;
        }
        MetadataImage image = controller.getCommittedState().getImage();
        BrokerIncarnation sender = new BrokerIncarnation(brokerId, heartbeat.incarnation());
        BrokerState broker = image.findBroker(brokerId);
        if (broker == null || !broker.identity().equals(sender)) {
            sendMessage(new ControllerMessage.Refused(
                    sender.incarnation(), ControllerMessage.Refused.describeReplacement(sender, broker)));
            return;
        }
        boolean firstHeartbeat = !sender.equals(identity);
        identity = sender;
        pushedIndex = Math.max(pushedIndex, heartbeat.imageIndex());
        receivedIndex = heartbeat.imageIndex();
        controller.getDetector().recordHeartbeat(broker, heartbeat.getStoresByShard(), heartbeat.walStallMs());
        controller.getDetector().recordSendTime(broker, heartbeat.sentMs());
        controller.getHiddenData().recordSpace(sender, heartbeat.lowSpaceShardIndexes(), heartbeat.hiddenData());
        if (firstHeartbeat) {
            controller.getUpgrade().recordProtocolVersion(sender, connection.getProtocolVersion());
            if (connection.getProtocolVersion() < FeatureVersion.V4) {
                recordPersistence(ExpiryDurability.OLD_RELEASE_REPORT);
            }
            inbox.clearMessages();
            pushDeltas();
        }
        // R10: the confirmation must end before this broker can time out.
        long maxValidityMs = controller.getDetector().mayConfirm(heartbeat.walStallMs())
                ? controller.getSettings().failureDetection().sessionTimeoutMs() * 4 / 5
                : 0;
        long confirmedMs = heartbeat.sentMs() - Math.max(0, ControllerChannel.RECENT_CONFIRMATION_MS - maxValidityMs);
        RetentionTimeSample retentionTime = image.getRetentionCheckpoint().inUse()
                ? new RetentionTimeSample(
                        activationIndex,
                        heartbeat.sentMs(),
                        controller.getRetentionTime().getTimeMs())
                : null;
        sendMessage(new ControllerMessage.HeartbeatAck(
                confirmedMs,
                image.getIndex(),
                retentionTime,
                activationIndex,
                controller.getRuntime().loop().getMonotonicMs()));
    }

    private void recordPersistence(BrokerMessage.ReportPersistence report) {
        controller.getExpiryDurability().putReport(this, report);
        controller
                .getExpiryDurability()
                .notifyWaitingBrokers(controller.getCommittedState().getImage());
    }

    private void handleFollowerReport(FollowerReport report) {
        if (identity != null) {
            controller.getSlowBrokers().recordReport(identity, report);
        }
    }

    /** {@code message} is an encoded {@link BrokerMessage.Propose}. */
    void queueProposals(ByteBuffer message) {
        if (identity == null) {
            return;
        }
        if (inbox.isEmpty()) {
            controller.getQueue().addOperation(this::decideProposals);
        }
        inbox.offerMessage(message, controller.getRuntime().loop().getMonotonicMs());
    }

    private void decideProposals(WriteBatch batch) {
        BrokerIncarnation sender = Objects.requireNonNull(identity);
        Collection<PartitionProposal> proposals;
        try {
            proposals = inbox.takeProposals(sender.incarnation());
        } catch (MalformedDataException e) {
            LOG.warn("Ignoring malformed proposals of broker {}: {}", sender, e.getMessage());
            return;
        }
        batch.countInputs(proposals.size());
        for (PartitionProposal proposal : proposals) {
            if (RecoveryElections.isReport(batch.getImage(), proposal)
                    || UnconfirmedBrokers.listAwaitedReplicas(batch.getState(), proposal.partitionId())
                            .isEmpty()) {
                controller.getProposalHandler().handleProposal(batch, sender, proposal);
            }
        }
    }

    /** A superseded process could otherwise drain its successor when it stops. A process that registers again resends. */
    private void queueRequest(BrokerMessage.Request message) {
        if (identity == null
                || identity.incarnation() != controller.getCommittedState().getLastIncarnation(brokerId)) {
            return;
        }
        controller.getQueue().addOperation(batch -> {
            batch.countInputs(1);
            controller.executeRequest(batch, message.request(), message.origin(), reply -> {
                pushDeltas();
                sendMessage(new ControllerMessage.Reply(
                        message.requestId(),
                        controller.getCommittedState().getImage().getIndex(),
                        reply));
            });
        });
    }
}
