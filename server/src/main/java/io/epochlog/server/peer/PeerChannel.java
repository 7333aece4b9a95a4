package io.epochlog.server.peer;

import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.Timer;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.MessageFraming;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.ProtocolVersions;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Sockets;
import io.epochlog.server.loop.ThrottledLog;
import io.epochlog.server.security.TlsContext;
import io.epochlog.server.security.TlsInputMeter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One peer connection, confined to the state thread. Messages wait in {@code earlyMessages} until the handshake is
 * complete. The listener is null before an accepted connection's handshake and after the connection has ended.
 */
final class PeerChannel implements PeerConnection {
    /** Far above what any protocol's flow control allows; bounds the memory that a frozen peer can hold. */
    private static final int MAX_UNSENT_BYTES = 2 * PeerNetwork.MAX_MESSAGE_BYTES;

    /**
     * A frame of this size is worth a system call. Sent at once, it is still in the CPU cache, and the next one reuses its buffer
     * (journal/backlog-collapse.md).
     */
    private static final int IMMEDIATE_FLUSH_BYTES = 128 * 1024;

    private static final long CLOSE_TIMEOUT_MS = 1000;

    /** The memory that undecrypted input may hold until the other side has shown its certificate. */
    private static final int MAX_HANDSHAKE_INPUT_BYTES = 64 * 1024;

    private final ThrottledLog log;
    private final Consumer<Handshake> handshakeHandler;
    private final ProtocolVersions versions;

    /** Each message in every supported version, from the lowest. */
    private final List<List<ByteBuffer>> earlyMessages = new ArrayList<>();

    private final Runnable flushTask = this::flushMessages;
    private IoLoop loop;
    private @Nullable SocketConnector connector;
    private @Nullable Channel channel;
    private @Nullable PeerListener listener;
    private @Nullable MessageFraming framing;
    private @Nullable Timer handshakeTimer;
    private int remoteNodeId = -1;
    private int protocolVersion;
    private boolean moving;
    private boolean established;
    private boolean closed;
    private boolean flushRequested;
    private boolean plaintext;

    /** The {@code handshakeHandler} calls {@link #establish} or closes the connection. */
    PeerChannel(
            IoLoop loop,
            ThrottledLog log,
            ProtocolVersions versions,
            long timeoutMs,
            BiConsumer<PeerChannel, Handshake> handshakeHandler) {
        this.loop = loop;
        this.log = log;
        this.versions = versions;
        this.handshakeHandler = handshake -> handshakeHandler.accept(this, handshake);
        handshakeTimer = loop.scheduleMs(timeoutMs, () -> abort(CloseReason.CLOSED));
    }

    void setRemoteNodeId(int nodeId) {
        remoteNodeId = nodeId;
    }

    void setListener(PeerListener peerListener) {
        listener = closed ? null : peerListener;
    }

    boolean isConnecting() {
        return !established && !closed;
    }

    boolean isClosed() {
        return closed;
    }

    Channel getChannel() {
        return Objects.requireNonNull(channel);
    }

    /** Closing this connection cancels {@code socketConnector}. */
    void startConnector(SocketConnector socketConnector) {
        connector = socketConnector;
        socketConnector.startNextAttempt();
    }

    void reportConnect() {
        if (listener != null) {
            listener.handleConnect();
        }
    }

    /** Installs the pipeline. */
    void attachChannel(Channel socketChannel, @Nullable TlsContext tls) {
        Sockets.configureChannel(socketChannel);
        PeerInput input = new PeerInput(socketChannel.alloc(), this::decodeInput);
        socketChannel.config().setRecvByteBufAllocator(input.createReadAllocator(tls == null));
        channel = socketChannel;
        plaintext = tls == null;
        socketChannel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_UNSENT_BYTES, MAX_UNSENT_BYTES));
        socketChannel.pipeline().addLast(new InputHandler(input));
        if (tls != null) {
            tls.addHandler(socketChannel, loop);
        }
    }

    /**
     * Passes an accepted connection to {@code target}, where {@code onMoved} runs unless it has closed. Call before the answer to its
     * handshake, without which the other side sends nothing.
     */
    void moveToLoop(IoLoop target, Runnable onMoved) {
        moving = true;
        cancelHandshakeTimer();
        Channel socketChannel = getChannel();
        var _ = socketChannel.deregister().addListener(_ -> {
            if (socketChannel.isOpen()) {
                // Behind the events of the deregistration, which are still queued on this loop.
                loop.execute(() -> target.execute(() -> resumeOnLoop(target, onMoved)));
            }
        });
    }

    private void resumeOnLoop(IoLoop target, Runnable onMoved) {
        loop = target;
        moving = false;
        TlsContext.setLoop(getChannel(), target);
        var _ = target.getNettyLoop().register(getChannel()).addListener(result -> {
            if (result.isSuccess() && !closed) {
                target.runGuarded(onMoved);
            }
        });
    }

    private void cancelHandshakeTimer() {
        if (handshakeTimer != null) {
            handshakeTimer.cancel();
            handshakeTimer = null;
        }
    }

    void sendHandshake(Handshake handshake) {
        writeBuffer(handshake.encode());
    }

    void establish(int negotiatedVersion, MessageFraming messageFraming) {
        framing = messageFraming;
        protocolVersion = negotiatedVersion;
        established = true;
        cancelHandshakeTimer();
        earlyMessages.forEach(encodings -> send(encodings.get(negotiatedVersion - versions.min())));
        earlyMessages.clear();
    }

    @Override
    public int getRemoteNodeId() {
        return remoteNodeId;
    }

    @Override
    public int getProtocolVersion() {
        Invariants.checkState(established, "the protocol version is not negotiated yet");
        return protocolVersion;
    }

    @Override
    public <T> int sendMessage(Codec<T> codec, T message) {
        if (established) {
            return PeerConnection.super.sendMessage(codec, message);
        }
        // Encoded now, because the caller may reuse the collections and buffers of the message.
        List<ByteBuffer> encodings = IntStream.rangeClosed(versions.min(), versions.max())
                .mapToObj(version -> codec.encode(message, version))
                .toList();
        if (!closed) {
            earlyMessages.add(encodings);
        }
        return encodings.getLast().remaining();
    }

    @Override
    public void send(ByteBuffer message) {
        sendInPlace(message.remaining(), target -> target.put(message.duplicate()));
    }

    @Override
    public void sendInPlace(int maxBytes, Consumer<ByteBuffer> encoder) {
        if (maxBytes > PeerNetwork.MAX_MESSAGE_BYTES) {
            throw new IllegalStateException("messageBytes=" + maxBytes + " exceeds the limit");
        }
        if (closed) {
            return;
        }
        Invariants.checkState(established, "an encoded message was sent before its version was negotiated");
        int headerBytes = Objects.requireNonNull(framing).getHeaderBytes();
        ByteBuf frame = Objects.requireNonNull(channel).alloc().directBuffer(headerBytes + maxBytes);
        ByteBuffer message = frame.nioBuffer(headerBytes, maxBytes);
        encoder.accept(message);
        frame.writeBytes(framing.encodeHeader(message.flip()));
        writeBuffer(frame.writerIndex(headerBytes + message.limit()));
    }

    @Override
    public void close() {
        Channel closingChannel = channel;
        if (!markClosed() || closingChannel == null) {
            return;
        }
        if (established) {
            var _ = closingChannel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            loop.scheduleMs(CLOSE_TIMEOUT_MS, () -> Sockets.closeChannel(closingChannel));
        } else {
            Sockets.closeChannel(closingChannel);
        }
    }

    /** Ends the connection and tells the listener. Never called from inside a method of {@link PeerConnection}. */
    void abort(CloseReason reason) {
        PeerListener lastListener = listener;
        markClosed();
        if (channel != null) {
            Sockets.closeChannel(channel);
        }
        if (lastListener != null) {
            loop.runGuarded(() -> lastListener.handleClose(reason));
        }
    }

    private boolean markClosed() {
        boolean wasOpen = !closed;
        closed = true;
        listener = null;
        if (connector != null) {
            connector.cancelAttempts();
        }
        cancelHandshakeTimer();
        return wasOpen;
    }

    private void writeBuffer(ByteBuf buffer) {
        // A TLS handler can report a failure inside a flush, and the listener must not be called here.
        boolean immediate = plaintext && buffer.readableBytes() >= IMMEDIATE_FLUSH_BYTES;
        var _ = Objects.requireNonNull(channel).write(buffer);
        if (immediate) {
            channel.flush();
        }
        if (!flushRequested) {
            flushRequested = true;
            loop.executeAtFlush(flushTask);
        }
    }

    private void flushMessages() {
        flushRequested = false;
        Channel openChannel = Objects.requireNonNull(channel).flush();
        if (openChannel.isActive() && !openChannel.isWritable()) {
            reject("unsent messages exceed " + MAX_UNSENT_BYTES + " bytes");
        }
    }

    void reject(@Nullable String reason) {
        log.logWarning("Closing the peer connection with %s: %s"
                .formatted(Objects.requireNonNull(channel).remoteAddress(), reason));
        abort(CloseReason.CLOSED);
    }

    /** Implements {@link PeerInput.Decoder}. A message is passed on as a view of {@code input}. */
    private int decodeInput(ByteBuf input) {
        int requiredBytes = 0;
        try {
            if (!established && !closed && !moving) {
                Handshake handshake = Handshake.readFrom(input);
                if (handshake != null) {
                    handshakeHandler.accept(handshake);
                }
            }
            if (moving && input.isReadable()) {
                throw new MalformedDataException("a message precedes the answer to the handshake");
            }
            requiredBytes = deliverMessages(input);
        } catch (MalformedDataException failure) {
            reject(failure.getMessage());
        } catch (RuntimeException | Error failure) {
            loop.reportFailure(failure);
        }
        if (closed) {
            input.skipBytes(input.readableBytes());
        }
        return requiredBytes;
    }

    private int deliverMessages(ByteBuf input) {
        ByteBuffer frames = input.nioBuffer();
        while (framing != null && listener != null) {
            ByteBuffer message = framing.readMessage(frames);
            if (message == null) {
                if (frames.hasRemaining()) {
                    listener.handlePartialMessage();
                }
                // With the next header, the next message's buffer can be allocated before its body is read.
                return framing.getIncompleteFrameBytes(frames) + framing.getHeaderBytes();
            }
            input.skipBytes(input.readableBytes() - frames.remaining());
            listener.handleMessage(message);
        }
        return 0;
    }

    private final class InputHandler extends ChannelInboundHandlerAdapter {
        private final PeerInput input;

        InputHandler(PeerInput input) {
            this.input = input;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            input.consumeBytes((ByteBuf) bytes);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            input.releaseBuffer();
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) throws Exception {
            super.channelReadComplete(context);
            if (isConnecting() && TlsInputMeter.getAllocatedBytes(context.channel()) > MAX_HANDSHAKE_INPUT_BYTES) {
                reject("its input before the handshake exceeds " + MAX_HANDSHAKE_INPUT_BYTES + " bytes");
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) throws Exception {
            super.channelInactive(context);

            abort(CloseReason.CLOSED);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {

            String tlsFailure = TlsContext.describeFailure(cause);
            if (tlsFailure != null && !closed) {
                reject(tlsFailure);
            } else if (tlsFailure != null || cause instanceof IOException) {
                Sockets.closeChannel(context.channel());
            } else {
                loop.reportFailure(cause);
            }
        }
    }
}
