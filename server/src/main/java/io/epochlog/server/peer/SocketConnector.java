package io.epochlog.server.peer;

import io.epochlog.runtime.Timer;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Sockets;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Connects to the first address of a host that accepts. As in RFC 8305, the next attempt begins once the previous one has failed or
 * is slow, and earlier ones continue. Confined to the state thread.
 */
final class SocketConnector {
    private static final long ATTEMPT_INTERVAL_MS = 100;

    private final IoLoop loop;
    private final Queue<InetSocketAddress> remainingAddresses;
    private final Supplier<@Nullable Channel> channelFactory;
    private final Consumer<Channel> onConnected;
    private final Consumer<CloseReason> onFailed;
    private final List<Channel> pendingChannels = new ArrayList<>(1);
    private @Nullable Timer attemptTimer;
    private boolean refused;

    /**
     * {@code channelFactory} returns a registered channel, or null if none can be created. {@code onFailed} runs once every address has
     * failed, with REFUSED if one has refused.
     */
    SocketConnector(
            IoLoop loop,
            List<InetSocketAddress> addresses,
            Supplier<@Nullable Channel> channelFactory,
            Consumer<Channel> onConnected,
            Consumer<CloseReason> onFailed) {
        this.loop = loop;
        remainingAddresses = new ArrayDeque<>(addresses);
        this.channelFactory = channelFactory;
        this.onConnected = onConnected;
        this.onFailed = onFailed;
    }

    void startNextAttempt() {
        cancelTimer();
        InetSocketAddress address = remainingAddresses.remove();
        Channel channel = channelFactory.get();
        if (channel == null) {
            cancelAttempts();
            onFailed.accept(CloseReason.CLOSED);
            return;
        }
        pendingChannels.add(channel);
        if (!remainingAddresses.isEmpty()) {
            attemptTimer = loop.scheduleMs(ATTEMPT_INTERVAL_MS, this::startNextAttempt);
        }
        var _ = channel.connect(address)
                .addListener(result -> loop.runGuarded(() -> handleResult(channel, result.cause())));
    }

    /** Closes the sockets that are not connected yet. No callback follows. */
    void cancelAttempts() {
        cancelTimer();
        List<Channel> channels = List.copyOf(pendingChannels);
        pendingChannels.clear();
        channels.forEach(Sockets::closeChannel);
    }

    private void handleResult(Channel channel, @Nullable Throwable failure) {
        if (!pendingChannels.remove(channel)) {
            return;
        }
        if (failure == null) {
            cancelAttempts();
            onConnected.accept(channel);
            return;
        }
        Sockets.closeChannel(channel);
        refused |= TcpPeerNetwork.classifyConnectFailure(failure) == CloseReason.REFUSED;
        if (!remainingAddresses.isEmpty()) {
            startNextAttempt();
        } else if (pendingChannels.isEmpty()) {
            onFailed.accept(refused ? CloseReason.REFUSED : CloseReason.CLOSED);
        }
    }

    private void cancelTimer() {
        if (attemptTimer != null) {
            attemptTimer.cancel();
            attemptTimer = null;
        }
    }
}
