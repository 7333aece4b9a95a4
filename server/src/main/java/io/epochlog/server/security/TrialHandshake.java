package io.epochlog.server.security;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A handshake in memory, which shows whether two contexts accept each other. */
final class TrialHandshake {
    private @Nullable Throwable failure;

    private TrialHandshake() {}

    /** Returns the root cause if the handshake fails. */
    static Optional<String> findFailure(SslContext server, SslContext client) {
        return new TrialHandshake().runHandshake(server, client);
    }

    private Optional<String> runHandshake(SslContext server, SslContext client) {
        SslHandler serverHandler = server.newHandler(UnpooledByteBufAllocator.DEFAULT);
        SslHandler clientHandler = client.newHandler(UnpooledByteBufAllocator.DEFAULT);
        EmbeddedChannel serverChannel = openChannel(serverHandler);
        EmbeddedChannel clientChannel = openChannel(clientHandler);
        boolean progressed = true;
        while (progressed && failure == null) {
            progressed = transferOutput(clientChannel, serverChannel);
            progressed |= transferOutput(serverChannel, clientChannel);
        }
        boolean complete = Stream.of(serverHandler, clientHandler)
                .allMatch(handler -> handler.handshakeFuture().isSuccess());
        Throwable cause = failure;
        serverChannel.finishAndReleaseAll();
        clientChannel.finishAndReleaseAll();
        while (cause != null && cause.getCause() != null) {
            cause = cause.getCause();
        }
        return complete
                ? Optional.empty()
                : Optional.of(cause == null ? "it stalls" : String.valueOf(cause.getMessage()));
    }

    private EmbeddedChannel openChannel(SslHandler handler) {
        handler.setHandshakeTimeoutMillis(0);
        return new EmbeddedChannel(handler, new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                if (failure == null) {
                    failure = cause;
                }
            }
        });
    }

    private static boolean transferOutput(EmbeddedChannel source, EmbeddedChannel target) {
        source.runPendingTasks();
        boolean transferred = false;
        for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
            transferred = true;
            if (target.isOpen()) {
                target.writeInbound(bytes);
            } else {
                ReferenceCountUtil.release(bytes);
            }
        }
        return transferred;
    }
}
