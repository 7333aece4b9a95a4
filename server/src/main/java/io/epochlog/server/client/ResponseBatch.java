package io.epochlog.server.client;

import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.runtime.Prefetchable;
import io.epochlog.server.loop.Sockets;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serialized responses for the sockets of one loop, in one direct buffer. The state thread fills it, and then passes it to
 * that loop, which writes it. Reusable.
 */
final class ResponseBatch {
    private final ByteBuffer ownBuffer;
    private final List<ClientSocket> sockets = new ArrayList<>();
    private final IntArrayList endPositions = new IntArrayList();
    private ByteBuffer buffer;

    /** The memory of {@code buffer} while the batch has outgrown its own. */
    private @Nullable ByteBuf pooledBuffer;

    @SuppressWarnings("unused")
    private int prefetchedSum;

    ResponseBatch(int capacityBytes) {
        ownBuffer = ByteBuffer.allocateDirect(capacityBytes);
        buffer = ownBuffer;
    }

    /** Returns whether {@code sizeBytes} more fit without copying the batch to a larger buffer. */
    boolean hasSpace(int sizeBytes) {
        return buffer.remaining() >= sizeBytes;
    }

    /** If {@code response} throws, the batch is unchanged. Consecutive responses to one socket share a write. */
    void addResponse(ClientSocket socket, ResponseFrame response, int maxSizeBytes) {
        int startPosition = endPositions.isEmpty() ? 0 : endPositions.topInt();
        buffer.position(startPosition);
        if (buffer.remaining() < maxSizeBytes) {
            growBuffer(Math.max(Math.addExact(startPosition, maxSizeBytes), 2 * startPosition));
        }
        response.writeTo(buffer);
        if (!sockets.isEmpty() && sockets.getLast().equals(socket)) {
            endPositions.popInt();
        } else {
            sockets.add(socket);
        }
        endPositions.add(buffer.position());
    }

    /** See {@link Prefetchable}. Called by a network thread; the state thread prefetches its sockets with their sessions. */
    void prefetchSockets() {
        int sum = 0;
        for (int index = 0; index < sockets.size(); index++) {
            sum += sockets.get(index).prefetchWrite();
        }
        prefetchedSum = sum;
    }

    /** Writes to the sockets, and empties the batch. */
    void writeResponses() {
        int startPosition = 0;
        for (int index = 0; index < sockets.size(); index++) {
            int endPosition = endPositions.getInt(index);
            sockets.get(index).writeBytes(buffer.limit(endPosition).position(startPosition));
            startPosition = endPosition;
        }
        sockets.clear();
        endPositions.clear();
        if (pooledBuffer != null) {
            pooledBuffer.release();
            pooledBuffer = null;
            buffer = ownBuffer;
        }
        buffer.clear();
    }

    private void growBuffer(int capacityBytes) {
        ByteBuf larger = Sockets.allocateBuffer(capacityBytes);
        buffer = larger.nioBuffer(0, capacityBytes).put(buffer.flip());
        if (pooledBuffer != null) {
            pooledBuffer.release();
        }
        pooledBuffer = larger;
    }
}
