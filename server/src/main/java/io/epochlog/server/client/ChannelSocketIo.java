package io.epochlog.server.client;

import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Sockets;
import io.epochlog.server.security.TlsContext;
import io.epochlog.server.security.TlsInputMeter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import org.jspecify.annotations.Nullable;

/** A socket behind a Netty pipeline, which TLS and the transports other than epoll need. */
final class ChannelSocketIo extends ChannelInboundHandlerAdapter implements SocketIo {
    /** A queued write of a few bytes holds up to this multiple of the memory that Netty counts for it. */
    private static final int SMALL_WRITE_MEMORY_FACTOR = 4;

    private final Channel channel;
    private IoLoop loop;
    private Listener listener;
    private @Nullable ChannelFutureListener closeListener;

    /** The bytes of {@link #writeBytes} that the socket has not taken. */
    private long unsentBytes;

    ChannelSocketIo(IoLoop loop, Channel channel, Listener listener) {
        this.loop = loop;
        this.channel = channel;
        this.listener = listener;
    }

    @Override
    public void registerSocket() {
        if (closeListener == null) {
            channel.config()
                    .setRecvByteBufAllocator(new ReadBufferAllocator(
                            () -> listener.getReadLimitBytes(), () -> loop.requestImmediatePoll()));
            channel.pipeline().addLast(this);
        }
        IoLoop currentLoop = loop;
        Runnable disconnectTask = listener::handleDisconnect;
        closeListener = _ -> currentLoop.execute(disconnectTask);
        if (channel.isOpen()) {
            var _ = channel.closeFuture().addListener(closeListener);
            var _ = loop.getNettyLoop().register(channel);
            setReading(true);
        } else {
            loop.execute(disconnectTask);
        }
    }

    @Override
    public void detachSocket(Runnable onDetached) {
        setReading(false);
        var _ = channel.closeFuture().removeListener(closeListener);
        var _ = channel.deregister().addListener(_ -> loop.execute(onDetached));
    }

    /** The pipeline keeps this handler, and with it the state of TLS. */
    @Override
    public SocketIo attachSocket(ClientLoop target, Listener newListener) {
        loop = target.getLoop();
        TlsContext.setLoop(channel, loop);
        listener = newListener;
        return this;
    }

    @Override
    public void setReading(boolean reading) {
        channel.config().setAutoRead(reading);
    }

    @Override
    public void writeBytes(ByteBuffer bytes) {
        int sizeBytes = bytes.remaining();
        ChannelFuture write =
                channel.writeAndFlush(Sockets.allocateBuffer(sizeBytes).writeBytes(bytes));
        if (!write.isDone()) {
            unsentBytes += sizeBytes;
            var _ = write.addListener(_ -> {
                unsentBytes -= sizeBytes;
                loop.execute(() -> listener.addUnsentBytes(-sizeBytes));
            });
            listener.addUnsentBytes(sizeBytes);
        }
    }

    @Override
    public long countPendingBytes() {
        ChannelOutboundBuffer output = channel.unsafe().outboundBuffer();
        return output == null ? 0 : output.totalPendingWriteBytes() - output.currentProgress();
    }

    @Override
    public void closeSocket() {
        Sockets.closeChannel(channel);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            listener.handleInput(input.internalNioBuffer(input.readerIndex(), input.readableBytes()));
        } finally {
            input.release();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        // The JDK's TLS answers each key update by itself, also to a client that reads nothing.
        long tlsOutputBytes = SMALL_WRITE_MEMORY_FACTOR * Math.max(0, countPendingBytes() - unsentBytes);
        listener.setEncryptedBytes(
                Math.clamp(TlsInputMeter.getAllocatedBytes(channel) + tlsOutputBytes, 0, Integer.MAX_VALUE));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        String tlsFailure = TlsContext.describeFailure(cause);
        if (tlsFailure != null && TlsContext.isHandshakeFailure(cause)) {
            loop.runGuarded(() -> listener.handleHandshakeFailure(tlsFailure));
        } else if (tlsFailure != null) {
            loop.runGuarded(() -> listener.handleTlsFailure(tlsFailure));
        } else if (cause instanceof IOException || cause instanceof NotYetConnectedException) {
            // Netty reports a socket that the watchdog has reset as not yet connected.
            closeSocket();
        } else {
            loop.reportFailure(cause);
        }
    }
}
