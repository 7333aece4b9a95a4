package io.epochlog.server.client;

import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.OperatorException;
import io.epochlog.server.config.ClientLimits;
import io.epochlog.server.loop.CloseOrder;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Sockets;
import io.epochlog.server.loop.ThrottledLog;
import io.epochlog.server.loop.Transport;
import io.epochlog.server.security.TlsContext;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Accepts Kafka connections on the state thread of shard 0. That carries them until they move to another shard, or else assigns them to
 * the network loops in rotation. */
public final class KafkaListener {
    /** Bounds the descriptors that evicted connections take from the broker's reserve. */
    private static final int MAX_CLOSING_COUNT = 256;

    private final IoLoop stateLoop;
    private final ClientLimits limits;
    private final ConnectionShares shares;

    private final Function<ClientConnection, ClientSession> sessionFactory;
    private final List<ClientLoop> clientLoops = new ArrayList<>();
    private final ThrottledLog log = new ThrottledLog(KafkaListener.class);
    private final Metrics.Counter rejections;
    /** In order of arrival. A link that has authenticated meanwhile is removed when it is next examined. */
    private final SequencedSet<SessionLink> unauthenticatedLinks = new LinkedHashSet<>();

    /** Those beyond their principal's share, which can wait for a slot. */
    private final SequencedSet<SessionLink> refusedLinks = new LinkedHashSet<>();

    private Function<Channel, Runnable> connectionTracker = _ -> () -> {};
    private final List<Channel> listenerChannels = new CopyOnWriteArrayList<>();
    private IdleConnectionEvictor idleConnectionEvictor = _ -> false;
    private int connectionCount;
    private int nextLoopIndex;
    private final int acceptingLoopCount;

    /** With no {@code networkLoops}, the state thread carries the connections. */
    public KafkaListener(
            IoLoop stateLoop,
            List<IoLoop> networkLoops,
            ClientLimits limits,
            Metrics metrics,
            Function<ClientConnection, ClientSession> sessionFactory) {
        this(List.of(stateLoop), networkLoops, limits, metrics, sessionFactory);
    }

    /** {@code shardLoops} begins with that of shard 0, where {@code sessionFactory} opens sessions. Several shards have no {@code networkLoops}. */
    public KafkaListener(
            List<IoLoop> shardLoops,
            List<IoLoop> networkLoops,
            ClientLimits limits,
            Metrics metrics,
            Function<ClientConnection, ClientSession> sessionFactory) {
        Invariants.checkState(
                shardLoops.size() == 1 || networkLoops.isEmpty(),
                "shardCount=%s excludes network threads",
                shardLoops.size());
        stateLoop = shardLoops.getFirst();
        if (shardLoops.size() > 1 && stateLoop.getTransport() == Transport.IO_URING) {
            // A socket's operations in flight belong to one thread's ring, so it cannot move
            // (journal/shard-routing.md).
            throw new OperatorException("network.transport=io_uring cannot serve shard.count=" + shardLoops.size()
                    + "; set network.transport=auto");
        }
        acceptingLoopCount = Math.max(1, networkLoops.size());
        this.limits = limits;
        shares = new ConnectionShares(limits.maxConnections());

        this.sessionFactory = sessionFactory;
        rejections = metrics.createCounter(
                "client_connections_rejected_total", "Client connections closed for exceeding a limit or a timeout.");
        metrics.registerGauge("client_connections", "Open client connections.", () -> connectionCount);
        List<IoLoop> loops = networkLoops.isEmpty() ? shardLoops : networkLoops;
        for (IoLoop loop : loops) {
            clientLoops.add(new ClientLoop(
                    loop,
                    networkLoops.isEmpty() ? loop : stateLoop,
                    limits,
                    loops.size(),
                    this::sumBufferedBytes,
                    log,
                    rejections));
        }
    }

    /**
     * Sets what runs for each accepted connection, and returns what runs once that has closed. The channel's close future
     * cannot tell, because a plaintext socket bypasses its channel. Call before {@link #bindPort}.
     */
    public void setConnectionTracker(Function<Channel, Runnable> tracker) {
        connectionTracker = tracker;
    }

    public interface IdleConnectionEvictor {
        /** Closes an idle connection, of the first of {@code principals} that has one unless that is empty, and returns whether there was one. */
        boolean evictConnection(List<String> principals);
    }

    /** Call before {@link #bindPort}. */
    public void setIdleConnectionEvictor(IdleConnectionEvictor evictor) {
        idleConnectionEvictor = evictor;
    }

    /** Binds one port, with which the others share all limits, and returns its number. Blocks, so the caller is not the state thread. */
    public int bindPort(InetSocketAddress address, @Nullable TlsContext tls, ClientListener clientListener) {
        Channel listener = Sockets.bindListener(
                stateLoop, address, "kafka.port", channel -> acceptChannel(channel, tls, clientListener));
        // librdkafka reconnects at once, and refreshes its metadata a second time if that succeeds.
        CloseOrder.closeFirstAtExit(listener);
        listenerChannels.add(listener);
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** Refuses new connections, and keeps the open ones. */
    public void closePort() {
        listenerChannels.forEach(Sockets::closeChannel);
    }

    private void acceptChannel(Channel channel, @Nullable TlsContext tls, ClientListener listener) {
        if (connectionCount >= limits.maxConnections() && !evictConnection()) {
            rejections.increment();
            log.logWarning("Refusing the connection from %s: client.max.connections=%d are open, and none is idle"
                    .formatted(channel.remoteAddress(), limits.maxConnections()));
            channel.unsafe().closeForcibly();
            return;
        }
        // A client that has already reset its connection has no address, and its socket can refuse options.
        if (!(channel.remoteAddress() instanceof InetSocketAddress address) || !tryConfigure(channel)) {
            channel.unsafe().closeForcibly();
            return;
        }
        connectionCount++;
        Runnable onClose = connectionTracker.apply(channel);
        nextLoopIndex = (nextLoopIndex + 1) % acceptingLoopCount;
        ClientLoop clientLoop = clientLoops.get(nextLoopIndex);
        if (tls != null) {
            tls.addHandler(channel, clientLoop.getLoop());
        }
        SessionLink link = new SessionLink(
                clientLoop,
                channel,
                listener,
                address.getAddress(),
                this::findClientLoop,
                this::admitPrincipal,
                closedLink -> {
                    removeLink(closedLink);
                    onClose.run();
                });
        link.openSession(sessionFactory);
        if (!link.getSession().isAuthenticated()) {
            unauthenticatedLinks.add(link);
        }
    }

    long sumBufferedBytes() {
        return clientLoops.stream().mapToLong(ClientLoop::getBufferedBytes).sum();
    }

    private ClientLoop findClientLoop(EventLoop shardLoop) {
        return clientLoops.stream()
                .filter(clientLoop -> clientLoop.getLoop().equals(shardLoop))
                .findFirst()
                .orElseThrow();
    }

    private void removeLink(SessionLink link) {
        connectionCount--;
        unauthenticatedLinks.remove(link);
        refusedLinks.remove(link);
        shares.removeLink(link);
    }

    /** A connection beyond its principal's share can replace an idle one of a principal that has more, or of its own. */
    private boolean admitPrincipal(SessionLink link, String principal) {
        shares.removeLink(link);
        if (shares.isShareExhausted(principal)
                && !idleConnectionEvictor.evictConnection(shares.listEvictablePrincipals(principal))) {
            rejections.increment();
            log.logWarning(
                    "Refusing the connection from %s: principal=%s has connectionCount=%d, and the rest of client.max.connections=%d is in use or reserved for other principals"
                            .formatted(
                                    link.getClientAddress().getHostAddress(),
                                    principal,
                                    shares.getConnectionCount(principal),
                                    limits.maxConnections()));
            refusedLinks.add(link);
            return false;
        }
        refusedLinks.remove(link);
        shares.addLink(link, principal);
        return true;
    }

    /** The evicted connection closes a moment later, on its own loop, and counts until then. */
    private boolean evictConnection() {
        return connectionCount < limits.maxConnections() + MAX_CLOSING_COUNT
                && (evictRefusedLink()
                        || evictUnauthenticatedLink()
                        || idleConnectionEvictor.evictConnection(List.of()));
    }

    private boolean evictRefusedLink() {
        if (refusedLinks.isEmpty()) {
            return false;
        }
        refusedLinks
                .removeFirst()
                .rejectClient("its principal has its share of client.max.connections=" + limits.maxConnections());
        return true;
    }

    /** Clients without credentials cannot lock others out by occupying all connections. */
    private boolean evictUnauthenticatedLink() {
        while (!unauthenticatedLinks.isEmpty()) {
            SessionLink oldest = unauthenticatedLinks.removeFirst();
            if (!oldest.getSession().isAuthenticated()) {
                oldest.rejectClient("it has not authenticated, and client.max.connections=" + limits.maxConnections()
                        + " are open");
                return true;
            }
        }
        return false;
    }

    private static boolean tryConfigure(Channel channel) {
        try {
            Sockets.configureChannel(channel);
            ConnectionExpiry.configureKeepAlive(channel);
            return true;
        } catch (ChannelException _) {
            return false;
        }
    }
}
