package io.epochlog.raft.peer;

import io.epochlog.raft.common.Membership;
import io.epochlog.raft.common.QuorumConfig;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two connections to one other voter, confined to the state thread. Messages may be lost but keep their order.
 *
 * <p>A voter receives on the connection that it opened and sends on the one that it accepted. It opens one connection
 * at a time, so after the first message from a new process of the peer, no delayed message from an earlier process can
 * arrive. R13 depends on this.
 */
public final class PeerLink {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);
    private static final int WINDOW_BYTES = 8 * 1024 * 1024;
    private static final int CONGESTION_BYTES = 512 * 1024;
    private static final int CONNECTION_TIMEOUT_INTERVALS = 10;
    private static final int MAX_TIMEOUT_MULTIPLIER = 8;

    private final NodeRuntime runtime;
    private final QuorumConfig config;
    private final int peerId;
    private final Endpoint configuredEndpoint;

    private final Listener listener;
    private final Set<Long> retiredIncarnations = new HashSet<>();
    private @Nullable PeerConnection inbound;
    private @Nullable PeerConnection outbound;
    private Endpoint endpoint;
    private Endpoint advertisedEndpoint;
    private String inboundState = "connecting";
    private boolean established;
    private long localIncarnation;
    private long peerIncarnation;
    private long helloIncarnation;
    private long sentBytes;
    private long acknowledgedBytes;
    private long receivedBytes;
    private long lastStatusSentBytes;
    private int silentIntervalCount;
    private int timeoutMultiplier = 1;
    private int unacknowledgedIntervalCount;

    public PeerLink(
            NodeRuntime runtime,
            QuorumConfig config,
            int peerId,
            Endpoint configuredEndpoint,
            long localIncarnation,
            Listener listener) {
        this.runtime = runtime;
        this.config = config;
        this.peerId = peerId;
        this.localIncarnation = localIncarnation;
        this.listener = listener;
        this.configuredEndpoint = configuredEndpoint;
        endpoint = configuredEndpoint;
        advertisedEndpoint = endpoint;
    }

    /** Sends the heartbeat and replaces a closed or silent connection. Called once per heartbeat interval. */
    public void handleTick() {
        unacknowledgedIntervalCount++;
        if (inbound == null) {
            reconnectPeer();
        } else if (++silentIntervalCount > CONNECTION_TIMEOUT_INTERVALS * timeoutMultiplier) {
            timeoutMultiplier = Math.min(2 * timeoutMultiplier, MAX_TIMEOUT_MULTIPLIER);
            inboundState = "no response";
            reconnectPeer();
        }
        sendStatus();
    }

    void changeIncarnation(long incarnation) {
        localIncarnation = incarnation;
        reconnectPeer();
    }

    /** Sends {@code message}, unless the window is full. Raft retransmits what is dropped. */
    public void sendMessage(PeerMessage message) {
        if (outbound != null && sentBytes - acknowledgedBytes < WINDOW_BYTES) {
            writeMessage(outbound, message);
        }
    }

    /** Sends the status. Behind a large message it would be late, so it then takes the other connection. */
    public void sendStatus() {
        if (sentBytes - acknowledgedBytes < CONGESTION_BYTES) {
            sendMessage(listener.createStatus());
        } else if (inbound != null) {
            writeMessage(inbound, listener.createStatus());
        }
    }

    /** Returns whether messages have recently passed in both directions. */
    public boolean isResponsive() {
        return established && unacknowledgedIntervalCount <= config.settings().missedHeartbeatLimit();
    }

    /** Returns the version that the peer negotiated, or 0 while it is not connected. */
    public int getProtocolVersion() {
        return outbound == null ? 0 : outbound.getProtocolVersion();
    }

    public Endpoint getAdvertisedEndpoint() {
        return advertisedEndpoint;
    }

    public String describeState() {
        return "controller " + peerId + " at " + endpoint + " (" + inboundState + ")";
    }

    public PeerListener acceptConnection(PeerConnection connection) {
        return new PeerListener() {
            @Override
            public void handleMessage(ByteBuffer bytes) {
                Envelope envelope = Envelope.decodeCopy(bytes, connection.getProtocolVersion());
                if (envelope.message() instanceof PeerMessage.Hello hello) {
                    handleHello(connection, envelope.senderIncarnation(), hello);
                } else if (envelope.message() instanceof PeerMessage.Status
                        && envelope.senderIncarnation() == peerIncarnation) {
                    // The peer is sending a large message on the inbound connection.
                    timeoutMultiplier = MAX_TIMEOUT_MULTIPLIER;
                    deliverMessage(envelope);
                }
            }

            @Override
            public void handleClose(CloseReason reason) {
                if (connection.equals(outbound)) {
                    outbound = null;
                }
            }
        };
    }

    private void handleHello(PeerConnection connection, long incarnation, PeerMessage.Hello hello) {
        if (retiredIncarnations.contains(incarnation)
                && !isResponsive()
                && connection.getProtocolVersion() >= FeatureVersion.V2) {
            sentBytes += connection.sendMessage(
                    Envelope.CODEC,
                    new Envelope(localIncarnation, incarnation, sentBytes, 0, new PeerMessage.Rejoin()));
            return;
        }
        checkIncarnation(incarnation);
        // Release 0.1.0 would join and vote, while it skips the entries that it cannot decode.
        if (connection.getProtocolVersion() < listener.getFeatureVersion()) {
            throw new MalformedDataException("voterId=" + peerId + " supports featureVersion="
                    + connection.getProtocolVersion() + ", but the cluster has featureVersion="
                    + listener.getFeatureVersion() + "; upgrade this controller");
        }
        checkMemberIds(hello.memberIds(), connection.getProtocolVersion());
        if (outbound != null) {
            outbound.close();
        }
        outbound = connection;
        acknowledgedBytes = sentBytes;
        if (!hello.endpoint().equals(advertisedEndpoint)) {
            advertisedEndpoint = hello.endpoint();
            LOGGER.info("voterId={} listens at {}, configured as {}", peerId, advertisedEndpoint, configuredEndpoint);
        }
        // An attempt that began while the peer's host was down may be waiting for a SYN retransmission.
        if (inbound == null || incarnation != (established ? peerIncarnation : helloIncarnation)) {
            connectToEndpoint(incarnation == helloIncarnation ? selectEndpoint() : advertisedEndpoint);
        }
        helloIncarnation = incarnation;
        sendStatus();
        listener.handleReconnect(peerId);
    }

    /** A peer may be before or after a growth of the quorum, unless its release predates that. */
    private void checkMemberIds(List<Integer> peerMemberIds, int protocolVersion) {
        List<Integer> memberIds = listener.listMemberIds();
        boolean compatible = protocolVersion < FeatureVersion.V2
                ? peerMemberIds.equals(memberIds)
                : memberIds.stream().filter(peerMemberIds::contains).count() >= Membership.SMALL_SIZE;
        if (!compatible) {
            throw new MalformedDataException(
                    "voterId=" + peerId + " has controllerIds=" + peerMemberIds + ", expected " + memberIds);
        }
    }

    /** After a failed attempt, alternates between the configured endpoint and the one that the peer advertises. */
    private Endpoint selectEndpoint() {
        if (established) {
            return endpoint;
        }
        return endpoint.equals(advertisedEndpoint) ? configuredEndpoint : advertisedEndpoint;
    }

    private void reconnectPeer() {
        connectToEndpoint(selectEndpoint());
    }

    private void connectToEndpoint(Endpoint target) {
        if (inbound != null) {
            inbound.close();
        }
        endpoint = target;
        established = false;
        silentIntervalCount = 0;
        inbound = runtime.network().connect(peerId, endpoint, PeerService.RAFT, new InboundListener());
        writeMessage(inbound, new PeerMessage.Hello(listener.listMemberIds(), config.getEndpoint(config.localId())));
    }

    private void writeMessage(PeerConnection connection, PeerMessage message) {
        sentBytes += connection.sendMessage(
                Envelope.CODEC, new Envelope(localIncarnation, peerIncarnation, sentBytes, receivedBytes, message));
    }

    private void checkIncarnation(long incarnation) {
        if (retiredIncarnations.contains(incarnation)) {
            throw new MalformedDataException("a newer process has replaced this process of voterId=" + peerId);
        }
    }

    private void deliverMessage(Envelope envelope) {
        if (envelope.recipientIncarnation() != localIncarnation) {
            return;
        }
        if (envelope.receivedBytes() > acknowledgedBytes) {
            acknowledgedBytes = envelope.receivedBytes();
            unacknowledgedIntervalCount = 0;
        }
        if (!(envelope.message() instanceof PeerMessage.Status status)) {
            listener.handleMessage(peerId, envelope.message());
        } else if (envelope.sentBytes() >= lastStatusSentBytes) {
            lastStatusSentBytes = envelope.sentBytes();
            listener.handleStatus(peerId, status);
        }
    }

    private final class InboundListener implements PeerListener {
        @Override
        public void handleMessage(ByteBuffer bytes) {
            int sizeBytes = bytes.remaining();
            Envelope envelope =
                    Envelope.decodeCopy(bytes, Objects.requireNonNull(inbound).getProtocolVersion());
            boolean newIncarnation = envelope.senderIncarnation() != peerIncarnation;
            if (newIncarnation) {
                checkIncarnation(envelope.senderIncarnation());
                retiredIncarnations.add(peerIncarnation);
                peerIncarnation = envelope.senderIncarnation();
                lastStatusSentBytes = 0;
            }
            established = true;
            inboundState = "connected, but it has not connected back";
            silentIntervalCount = 0;
            timeoutMultiplier = 1;
            receivedBytes = envelope.sentBytes() + sizeBytes;
            if (newIncarnation) {
                sendStatus();
            }
            deliverMessage(envelope);
        }

        @Override
        public void handleClose(CloseReason reason) {
            inbound = null;
            inboundState = reason == CloseReason.REFUSED ? "connection refused" : "connection closed";
            if (established) {
                reconnectPeer();
            } else if (reason == CloseReason.REFUSED) {
                listener.handleRefusal(peerId);
            }
        }
    }

    /** The local voter. */
    public interface Listener {
        List<Integer> listMemberIds();

        int getFeatureVersion();

        PeerMessage.Status createStatus();

        /** Handles a status that the peer created after it stopped accepting messages from earlier local processes. */
        void handleStatus(int peerId, PeerMessage.Status status);

        void handleMessage(int peerId, PeerMessage message);

        /** Messages to the peer may have been lost. */
        void handleReconnect(int peerId);

        /** No process listens at the peer's endpoint. */
        void handleRefusal(int peerId);
    }
}
