package io.epochlog.server.client;

import io.epochlog.runtime.Prefetchable;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelException;
import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A plaintext socket that is registered with the loop's epoll instance without a channel. It reads into and writes from
 * buffers that all connections share, because Netty's pipeline, allocator and outbound queue cost several cache misses per call.
 */
final class EpollSocketIo implements SocketIo, EpollIoHandle, Prefetchable {
    /** TCP's timeout of 40 ms for a delayed ACK, less the time that a request can wait to be read. */
    private static final long DELAYED_ACK_TIMEOUT_NANOS = 30_000_000;

    private static final int IPPROTO_TCP = 6;
    private static final int TCP_QUICKACK = 12;

    private final ReadySockets readySockets;
    private final IoLoop loop;
    private final Socket socket;
    private final ByteBuffer readBuffer;
    private final Listener listener;

    /** Null while everything is sent. */
    private @Nullable Queue<ByteBuf> unsentBuffers;

    private @Nullable IoRegistration registration;
    private long readNanos;
    private boolean reading = true;

    /** The number of a closed descriptor may already belong to another connection. */
    private boolean closed;

    /** The descriptor is open, and belongs to a successor. */
    private boolean detached;

    EpollSocketIo(IoLoop loop, ReadySockets readySockets, Socket socket, ByteBuffer readBuffer, Listener listener) {
        this.readySockets = readySockets;
        this.loop = loop;
        this.socket = socket;
        this.readBuffer = readBuffer;
        this.listener = listener;
    }

    @Override
    public void registerSocket() {
        registration = closed ? null : loop.registerHandle(this);
        if (registration == null) {
            reportDisconnect();
        }
        updateInterest();
    }

    @Override
    public void setReading(boolean newReading) {
        reading = newReading;
        updateInterest();
    }

    @Override
    public void writeBytes(ByteBuffer bytes) {
        if (unsentBuffers == null) {
            restoreDelayedAcks();
            bytes.position(bytes.position() + sendBytes(bytes));
        }
        int sizeBytes = bytes.remaining();
        if (sizeBytes > 0 && !closed) {
            if (unsentBuffers == null) {
                unsentBuffers = new ArrayDeque<>(2);
            }
            unsentBuffers.add(Sockets.allocateBuffer(sizeBytes).writeBytes(bytes));
            updateInterest();
            listener.addUnsentBytes(sizeBytes);
        }
    }

    @Override
    public long countPendingBytes() {
        return unsentBuffers == null
                ? 0
                : unsentBuffers.stream().mapToLong(ByteBuf::readableBytes).sum();
    }

    @Override
    public int prefetchWrite() {
        return socket.intValue();
    }

    @Override
    public int prefetchState() {
        return socket.intValue() + listener.prefetchState();
    }

    @Override
    public void closeSocket() {
        if (closed) {
            return;
        }
        closed = true;
        if (registration != null) {
            registration.cancel();
        }
        if (unsentBuffers != null) {
            unsentBuffers.forEach(ByteBuf::release);
            unsentBuffers = null;
        }
        try {
            socket.close();
        } catch (IOException | NotYetConnectedException _) {
            // Linux frees the descriptor even if close fails.
        }
    }

    @Override
    public void detachSocket(Runnable onDetached) {
        if (!closed) {
            closed = true;
            detached = true;
            Objects.requireNonNull(registration).cancel();
        }
        onDetached.run();
    }

    @Override
    public SocketIo attachSocket(ClientLoop target, Listener newListener) {
        EpollSocketIo successor = target.createEpollIo(socket, newListener);
        successor.closed = !detached;
        return successor;
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    /** Called when the loop stops. */
    @Override
    public void close() {
        closeSocket();
    }

    @Override
    public void handle(IoRegistration eventRegistration, IoEvent event) {
        readySockets.addSocket(this, ((EpollIoEvent) event).ops().value());
    }

    /** An error or a hang-up is reported even while reading is paused, and the read then ends the connection. */
    void handleEvents(int eventMask) {
        if ((eventMask & EpollIoOps.EPOLLOUT.value()) != 0) {
            sendUnsentBuffers();
        }
        if (eventMask != EpollIoOps.EPOLLOUT.value() && !closed) {
            readInput();
        }
    }

    /** Reads once per event, so that one sender cannot lengthen an iteration. */
    private void readInput() {
        int limitBytes = Math.min(readBuffer.capacity(), listener.getReadLimitBytes());
        int sizeBytes;
        try {
            sizeBytes = socket.recv(readBuffer, 0, limitBytes);
        } catch (IOException | NotYetConnectedException _) {
            sizeBytes = -1;
        }
        if (sizeBytes < 0) {
            reportDisconnect();
        } else if (sizeBytes > 0) {
            if (sizeBytes == limitBytes) {
                loop.requestImmediatePoll();
            }
            readNanos = loop.getEventNanos();
            listener.handleInput(readBuffer.clear().limit(sizeBytes));
        }
    }

    /**
     * After one late response, TCP would acknowledge the next request inside {@code recv}, with a packet that costs this
     * thread half as much as a response. The next response, or TCP's timer, sends that ACK instead.
     */
    private void restoreDelayedAcks() {
        if (!closed && loop.getEventNanos() - readNanos >= DELAYED_ACK_TIMEOUT_NANOS) {
            try {
                socket.setIntOpt(IPPROTO_TCP, TCP_QUICKACK, 0);
            } catch (IOException | ChannelException _) {
                // The write that follows reports a broken connection.
            }
        }
    }

    private void sendUnsentBuffers() {
        loop.requestImmediatePoll();
        int totalBytes = 0;
        while (unsentBuffers != null) {
            Queue<ByteBuf> buffers = unsentBuffers;
            ByteBuf buffer = buffers.element();
            int sentBytes = sendBytes(buffer.nioBuffer());
            if (closed || buffer.skipBytes(sentBytes).isReadable()) {
                break;
            }
            // A buffer holds its memory until all of it is sent.
            totalBytes += buffer.writerIndex();
            buffers.remove().release();
            if (buffers.isEmpty()) {
                unsentBuffers = null;
                updateInterest();
            }
        }
        if (totalBytes > 0) {
            listener.addUnsentBytes(-totalBytes);
        }
    }

    /** Returns how many bytes the socket took. */
    private int sendBytes(ByteBuffer bytes) {
        try {
            return closed ? 0 : socket.send(bytes, bytes.position(), bytes.limit());
        } catch (IOException | NotYetConnectedException _) {
            reportDisconnect();
            return 0;
        }
    }

    private void updateInterest() {
        if (registration != null && !closed) {
            EpollIoOps interest = reading ? EpollIoOps.EPOLLERR.with(EpollIoOps.EPOLLIN) : EpollIoOps.EPOLLERR;
            registration.submit(unsentBuffers == null ? interest : interest.with(EpollIoOps.EPOLLOUT));
        }
    }

    private void reportDisconnect() {
        int droppedBytes = unsentBuffers == null
                ? 0
                : unsentBuffers.stream().mapToInt(ByteBuf::writerIndex).sum();
        closeSocket();
        loop.execute(() -> {
            listener.handleDisconnect();
            listener.addUnsentBytes(-droppedBytes);
        });
    }
}
