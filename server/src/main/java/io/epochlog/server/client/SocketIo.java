package io.epochlog.server.client;

import io.epochlog.runtime.Prefetchable;
import java.nio.ByteBuffer;

/** The reads and writes of one client socket. Confined to its loop. */
interface SocketIo {
    /** Starts reading. */
    void registerSocket();

    void setReading(boolean reading);

    /** Sends the remaining bytes of the direct buffer {@code bytes}, and copies those that the socket does not take now. */
    void writeBytes(ByteBuffer bytes);

    /** Returns a measure of the kept bytes that falls whenever the socket takes some. */
    long countPendingBytes();

    /** Like {@link Prefetchable#prefetchState}, for {@link #writeBytes}. */
    default int prefetchWrite() {
        return 0;
    }

    /** Closes the socket without waiting for unsent bytes. */
    void closeSocket();

    /** Takes the socket, which has no unsent bytes, off its loop. No event follows {@code onDetached}, which can run inside the call. */
    void detachSocket(Runnable onDetached);

    /** Returns the detached socket for {@code target}, not yet registered. If it has closed, registering reports that. Call on that loop. */
    SocketIo attachSocket(ClientLoop target, Listener newListener);

    /** The events of the socket. */
    interface Listener extends Prefetchable {
        /** Returns how many bytes the next read may take. */
        int getReadLimitBytes();

        /** {@code input} is valid only during the call. */
        void handleInput(ByteBuffer input);

        /** Reports bytes that had to be kept (positive), or that the socket has now taken (negative). */
        void addUnsentBytes(int deltaBytes);

        /** Reports the memory of input before its decryption, and of unsent output that TLS itself has produced. */
        void setEncryptedBytes(int sizeBytes);

        void handleTlsFailure(String description);

        void handleHandshakeFailure(String description);

        /** The client has closed or reset the connection. Never called inside a method of the socket. */
        void handleDisconnect();
    }
}
