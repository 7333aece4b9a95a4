package io.epochlog.server.loop;

import io.epochlog.runtime.HostNotReadyException;
import io.epochlog.runtime.OperatorException;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The socket options and the buffer pool that peer and client connections share. */
public final class Sockets {
    public static final int MIN_READ_BYTES = 16 * 1024;
    public static final int MAX_READ_BYTES = 256 * 1024;

    private static final int ACCEPT_BACKLOG = 4096;
    /** After a failover hundreds of consumers connect at once, while an iteration of the loop takes tens of milliseconds. */
    private static final int MAX_ACCEPTS_PER_EVENT = 256;

    private static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

    private Sockets() {}

    /** Returns a pooled direct buffer, which the caller releases. */
    public static ByteBuf allocateBuffer(int sizeBytes) {
        return ALLOCATOR.directBuffer(sizeBytes, sizeBytes);
    }

    /** Configures a channel before its first read. */
    public static void configureChannel(Channel channel) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config().setAllocator(ALLOCATOR);
    }

    /**
     * Binds {@code address} and passes each accepted channel, not yet registered with a loop, to {@code acceptor} on
     * {@code loop}. Blocks, so the caller is not {@code loop}.
     *
     * @param portKey the configuration key of the port, for the error message
     */
    public static Channel bindListener(
            IoLoop loop, InetSocketAddress address, String portKey, Consumer<Channel> acceptor) {
        ChannelFuture binding = new Bootstrap()
                .group(loop.getNettyLoop())
                .channelFactory(loop.getTransport().getServerChannelFactory())
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                // With the default, the epoll transport accepts one connection per event.
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(MAX_ACCEPTS_PER_EVENT))
                .handler(new AcceptHandler(loop, acceptor))
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw describeBindFailure(address, portKey, binding.cause());
        }
        return binding.channel();
    }

    public static OperatorException describeBindFailure(InetSocketAddress address, String portKey, Throwable cause) {
        String reason = String.valueOf(cause.getMessage());
        String message = "cannot listen on listen.host=%s %s=%d: %s"
                .formatted(
                        address.getHostString(),
                        portKey,
                        address.getPort(),
                        reason.substring(reason.lastIndexOf(':') + 1).strip());
        return reason.contains("Cannot assign requested address")
                ? new HostNotReadyException(message, cause)
                : new OperatorException(message, cause);
    }

    /** Closes {@code channel} without waiting for queued output. */
    public static void closeChannel(Channel channel) {
        var _ = channel.close();
    }

    private static final class AcceptHandler extends ChannelInboundHandlerAdapter {
        private static final Logger LOGGER = LoggerFactory.getLogger(Sockets.class);
        private static final long ACCEPT_RETRY_MS = 1000;

        private final IoLoop loop;
        private final Consumer<Channel> acceptor;

        AcceptHandler(IoLoop loop, Consumer<Channel> acceptor) {
            this.loop = loop;
            this.acceptor = acceptor;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            acceptor.accept((Channel) accepted);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException || cause instanceof io.netty.channel.ChannelException)) {
                loop.reportFailure(cause);
                return;
            }
            // Without a free file descriptor the listener stays readable, and the loop would spin.
            LOGGER.warn("Cannot accept on {}: {}", context.channel().localAddress(), cause.toString());
            context.channel().config().setAutoRead(false);
            loop.scheduleMs(ACCEPT_RETRY_MS, () -> context.channel().config().setAutoRead(true));
        }
    }
}
