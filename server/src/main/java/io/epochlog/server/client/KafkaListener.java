package io.epochlog.server.client;

import io.epochlog.kafka.session.ClientConnection;
import io.epochlog.kafka.session.ClientSession;
import io.epochlog.runtime.Metrics;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Sockets;
import io.epochlog.server.loop.ThrottledLog;
import io.epochlog.server.security.TlsContext;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Accepts Kafka connections on the state thread, and assigns them to the network loops in rotation. */
public final class KafkaListener {

    private final IoLoop stateLoop;
    private final ClientLimits limits;
    private final @Nullable TlsContext tls;
    private final Function<ClientConnection, ClientSession> sessionFactory;
    private final List<ClientLoop> clientLoops = new ArrayList<>();
    private final ThrottledLog log = new ThrottledLog(KafkaListener.class);
    private final Metrics.Counter rejections;
    /** In order of arrival. A link that has authenticated meanwhile is removed when it is next examined. */
    private final SequencedSet<SessionLink> unauthenticatedLinks = new LinkedHashSet<>();

    private Function<Channel, Runnable> acceptListener = _ -> () -> {};
    private int connectionCount;
    private int nextLoopIndex;

    /** With no {@code networkLoops}, the state thread carries the connections. */
    public KafkaListener(
            IoLoop stateLoop,
            List<IoLoop> networkLoops,
            ClientLimits limits,
            @Nullable TlsContext tls,
            Metrics metrics,
            Function<ClientConnection, ClientSession> sessionFactory) {
        this.stateLoop = stateLoop;
        this.limits = limits;
        this.tls = tls;
        this.sessionFactory = sessionFactory;
        rejections = metrics.createCounter(
                "client_connections_rejected_total", "Client connections closed for exceeding a limit or a timeout.");
        metrics.registerGauge("client_connections", "Open client connections.", () -> connectionCount);
        List<IoLoop> loops = networkLoops.isEmpty() ? List.of(stateLoop) : networkLoops;
        for (IoLoop loop : loops) {
            clientLoops.add(
                    new ClientLoop(loop, stateLoop, limits, loops.size(), this::sumBufferedBytes, log, rejections));
        }
    }

    /** Sets what runs for each accepted connection; its result runs at the close. Call before {@link #bindPort}. */
    public void setAcceptListener(Function<Channel, Runnable> listener) {
        acceptListener = listener;
    }

    /** Binds the Kafka port and returns its number. Blocks, so the caller is not the state thread. */
    public int bindPort(InetSocketAddress address) {
        Channel listener = Sockets.bindListener(stateLoop, address, "kafka.port", this::acceptChannel);
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    private void acceptChannel(Channel channel) {
        if (connectionCount >= limits.maxConnections() && !evictUnauthenticatedLink()) {
            rejections.increment();
            log.logWarning("Refusing the connection from %s: client.max.connections=%d are open"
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
        Runnable closeListener = acceptListener.apply(channel);
        nextLoopIndex = (nextLoopIndex + 1) % clientLoops.size();
        ClientLoop clientLoop = clientLoops.get(nextLoopIndex);
        if (tls != null) {
            tls.addHandler(channel, clientLoop.getLoop());
        }
        SessionLink link = new SessionLink(clientLoop, channel, address.getAddress(), closedLink -> {
            closeListener.run();
            removeLink(closedLink);
        });
        link.openSession(sessionFactory);
        if (!link.getSession().isAuthenticated()) {
            unauthenticatedLinks.add(link);
        }
    }

    private long sumBufferedBytes() {
        return clientLoops.stream().mapToLong(ClientLoop::getBufferedBytes).sum();
    }

    private void removeLink(SessionLink link) {
        connectionCount--;
        unauthenticatedLinks.remove(link);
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
            return true;
        } catch (ChannelException _) {
            return false;
        }
    }
}
