package io.epochlog.server.peer;

import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.ExitReport;
import io.epochlog.runtime.network.MessageFraming;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.network.ProtocolVersions;
import io.epochlog.server.loop.CloseOrder;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Sockets;
import io.epochlog.server.loop.ThrottledLog;
import io.epochlog.server.security.PeerTls;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link PeerNetwork} over TCP. All of its sockets belong to the state thread of one shard, so a message needs no hand-off.
 * Shard 0 accepts all connections, and passes each on to the shard that its handshake names. */
public final class TcpPeerNetwork implements PeerNetwork {
    private static final int MAX_PENDING_CONNECTIONS = 2_048;

    private final int localNodeId;
    private final ProtocolVersions versions;
    private final IoLoop loop;
    private final long connectTimeoutMs;
    private final int maxAcceptedCount;
    private final @Nullable PeerTls tls;
    /** Accepted connections before their handshake, in order of arrival. */
    private final SequencedSet<PeerChannel> pendingConnections = new LinkedHashSet<>();

    private final Map<Integer, Function<PeerConnection, PeerListener>> acceptorsByServiceIndex = new HashMap<>();
    private final ThrottledLog log = new ThrottledLog(TcpPeerNetwork.class);
    private final HostResolver resolver;
    private final int shardIndex;
    private final Map<Integer, TcpPeerNetwork> furtherShards = new ConcurrentHashMap<>();

    private int maxPendingCount = MAX_PENDING_CONNECTIONS;
    private int acceptedCount;
    private Consumer<ExitReport> exitListener = _ -> {};
    private BiConsumer<Integer, InetSocketAddress> controlAddressListener = (_, _) -> {};

    /** The {@code connectTimeoutMs} covers name resolution, the TCP connect and the handshake. */
    public TcpPeerNetwork(
            int localNodeId,
            ProtocolVersions versions,
            IoLoop loop,
            long connectTimeoutMs,
            int maxAcceptedCount,
            @Nullable PeerTls tls) {
        this(localNodeId, versions, loop, connectTimeoutMs, maxAcceptedCount, tls, new HostResolver(loop));
    }

    TcpPeerNetwork(
            int localNodeId,
            ProtocolVersions versions,
            IoLoop loop,
            long connectTimeoutMs,
            int maxAcceptedCount,
            @Nullable PeerTls tls,
            HostResolver resolver) {
        this.localNodeId = localNodeId;
        this.versions = versions;
        this.loop = loop;
        this.connectTimeoutMs = connectTimeoutMs;
        this.maxAcceptedCount = maxAcceptedCount;
        this.tls = tls;
        this.resolver = resolver;
        shardIndex = 0;
    }

    private TcpPeerNetwork(TcpPeerNetwork first, int shardIndex, IoLoop loop) {
        localNodeId = first.localNodeId;
        versions = first.versions;
        connectTimeoutMs = first.connectTimeoutMs;
        maxAcceptedCount = 0;
        tls = first.tls;
        resolver = first.resolver.createForLoop(loop);
        this.shardIndex = shardIndex;
        this.loop = loop;
    }

    /** Creates the network of a shard above 0, which shares this one's port. Any thread may call this. */
    public PeerNetwork createShardNetwork(int index, IoLoop shardLoop) {
        TcpPeerNetwork network = new TcpPeerNetwork(this, index, shardLoop);
        furtherShards.put(index, network);
        return network;
    }

    /**
     * Lets connections without a handshake take only a quarter of the descriptors that clients cannot. Call before {@link #bindPort}.
     */
    public void limitPendingConnections(long reservedDescriptorCount) {
        maxPendingCount = Math.clamp(reservedDescriptorCount / 4, 1, MAX_PENDING_CONNECTIONS);
    }

    /** Looks {@code endpoint} up in the background, so that a first connection to it needs no name server. */
    public void prefetchAddress(Endpoint endpoint) {
        resolver.prefetchAddress(endpoint.host());
    }

    /** Binds the peer port and returns its number. Blocks, so the caller is not the state thread. */
    public int bindPort(InetSocketAddress address) {
        Channel listener = Sockets.bindListener(loop, address, "peer.port", this::acceptChannel);
        CloseOrder.closeFirstAtExit(listener);
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    @Override
    public void listen(PeerService service, Function<PeerConnection, PeerListener> acceptor) {
        acceptorsByServiceIndex.put(Handshake.getServiceIndex(service, shardIndex), acceptor);
    }

    @Override
    public void listenForExits(Consumer<ExitReport> listener) {
        exitListener = listener;
    }

    /** {@code listener} gets the node ID and address of each CONTROL connection that this node establishes. Call before the first. */
    public void setControlAddressListener(BiConsumer<Integer, InetSocketAddress> listener) {
        controlAddressListener = listener;
    }

    @Override
    public PeerConnection connectToShard(
            int nodeId, int targetShardIndex, Endpoint endpoint, PeerService service, PeerListener listener) {
        Handshake offer = Handshake.createOffer(versions, service, localNodeId, nodeId, targetShardIndex);
        PeerChannel connection = new PeerChannel(
                loop, log, versions, connectTimeoutMs, (peer, answer) -> handleAnswer(peer, offer, answer));
        connection.setRemoteNodeId(nodeId);
        connection.setListener(listener);
        resolver.resolveEndpoint(
                endpoint,
                addresses -> connectSocket(connection, endpoint, addresses, offer),
                connection::isConnecting,
                () -> connection.abort(CloseReason.CLOSED));
        return connection;
    }

    private void connectSocket(
            PeerChannel connection, Endpoint endpoint, List<InetSocketAddress> addresses, Handshake offer) {
        if (connection.isClosed()) {
            return;
        }
        if (addresses.isEmpty()) {
            log.logWarning("Cannot resolve host=" + endpoint.host() + " of node.id=" + offer.receiverId());
            connection.abort(CloseReason.CLOSED);
            return;
        }
        connection.startConnector(new SocketConnector(
                loop,
                addresses,
                this::createChannel,
                channel -> {
                    connection.attachChannel(channel, tls == null ? null : tls.initiator());
                    connection.sendHandshake(offer);
                    connection.reportConnect();
                },
                connection::abort));
    }

    private @Nullable Channel createChannel() {
        Channel channel;
        try {
            channel = loop.getTransport().getChannelFactory().newChannel();
        } catch (ChannelException failure) {
            log.logWarning("Cannot create a socket: " + failure.getCause());
            return null;
        }
        registerChannel(channel);
        return channel;
    }

    /**
     * REFUSED triggers an election at once, so it means ECONNREFUSED and nothing else. Timeouts are also {@code
     * ConnectException}s; only the message tells them apart. The native transports include the Linux error number.
     */
    static CloseReason classifyConnectFailure(Throwable cause) {
        String message = String.valueOf(cause.getMessage());
        boolean refused = cause instanceof ConnectException
                && (message.contains("Connection refused") || message.contains("error(-111)"));
        return refused ? CloseReason.REFUSED : CloseReason.CLOSED;
    }

    private void acceptChannel(Channel channel) {
        if (pendingConnections.size() >= maxPendingCount) {
            pendingConnections.removeFirst().reject(maxPendingCount + " connections wait for their handshake");
        }
        if (acceptedCount >= maxAcceptedCount) {
            String reason = "peer.max.connections=" + maxAcceptedCount + " are open";
            if (pendingConnections.isEmpty()) {
                log.logWarning("Refusing the peer connection from " + channel.remoteAddress() + ": " + reason);
                channel.unsafe().closeForcibly();
                return;
            }
            pendingConnections.removeFirst().reject(reason);
        }
        PeerChannel connection = new PeerChannel(loop, log, versions, connectTimeoutMs, this::handleOffer);
        acceptedCount++;
        pendingConnections.add(connection);
        var _ = channel.closeFuture()
                .addListener(_ -> loop.execute(() -> {
                    acceptedCount--;
                    pendingConnections.remove(connection);
                }));
        connection.attachChannel(channel, tls == null ? null : tls.acceptor());
        channel.pipeline().addFirst(new ExitReportDecoder(report -> {
            connection.abort(CloseReason.CLOSED);
            loop.runGuarded(() -> exitListener.accept(report));
        }));
        registerChannel(channel);
    }

    private void registerChannel(Channel channel) {
        var _ = loop.getNettyLoop().register(channel);
        CloseOrder.closeFirstAtExit(channel);
    }

    private void verifySender(PeerChannel connection, Handshake handshake) {
        if (tls != null) {
            tls.verifyNodeId(connection.getChannel(), handshake.senderId());
        }
    }

    private void handleOffer(PeerChannel connection, Handshake offer) {
        verifySender(connection, offer);
        pendingConnections.remove(connection);
        Handshake answer = offer.negotiateAnswer(versions, localNodeId);
        TcpPeerNetwork target = furtherShards.get(offer.getShardIndex());
        if (target == null) {
            acceptConnection(connection, answer);
        } else {
            connection.moveToLoop(target.loop, () -> target.acceptConnection(connection, answer));
        }
    }

    private void acceptConnection(PeerChannel connection, Handshake answer) {
        Function<PeerConnection, PeerListener> acceptor = acceptorsByServiceIndex.get(answer.serviceIndex());
        if (acceptor == null) {
            connection.close();
            return;
        }
        connection.setRemoteNodeId(answer.receiverId());
        connection.sendHandshake(answer);
        establishConnection(connection, answer);
        connection.setListener(acceptor.apply(connection));
    }

    private void handleAnswer(PeerChannel connection, Handshake offer, Handshake answer) {
        verifySender(connection, answer);
        Handshake confirmed = answer.negotiateAnswer(versions, localNodeId);
        if (answer.minVersion() != answer.maxVersion()
                || confirmed.receiverId() != offer.receiverId()
                || confirmed.serviceIndex() != offer.serviceIndex()) {
            throw new MalformedDataException("answer=" + answer + " does not match offer=" + offer);
        }
        if (offer.serviceIndex() == Handshake.getServiceIndex(PeerService.CONTROL, 0)
                && connection.getChannel().remoteAddress() instanceof InetSocketAddress address) {
            controlAddressListener.accept(offer.receiverId(), address);
        }
        establishConnection(connection, answer);
    }

    private void establishConnection(PeerChannel connection, Handshake answer) {
        connection.establish(
                answer.maxVersion(),
                new MessageFraming(
                        answer.maxVersion(), answer.serviceIndex(), localNodeId, connection.getRemoteNodeId()));
    }
}
