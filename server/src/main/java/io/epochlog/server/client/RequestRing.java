package io.epochlog.server.client;

import io.epochlog.runtime.Prefetchable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A ring buffer that carries undecoded requests from one network thread to the state thread, without allocation. It does
 * not publish them: for each added request, the producer submits one call of {@link #handleNextRequest} to its {@link
 * io.epochlog.runtime.Mailbox}, which also keeps the requests in order with the connection's other tasks.
 *
 * @param <C> the connection of a request
 */
final class RequestRing<C> {
    /** An entry is the request's size and its bytes. It starts a slot, so that two entries never share a cache line. */
    private static final int SLOT_BYTES = 128;

    /** In place of a size: the entry did not fit before the end of the array, and is at its start. */
    private static final int WRAP_MARKER = -1;

    // Indexes into positions, 128 bytes apart, because the threads write them for every request.
    private static final int WRITE_POSITION = 16;
    private static final int CACHED_READ_POSITION = 17;
    private static final int READ_POSITION = 34;
    private static final int PREFETCH_POSITION = 35;
    private static final int PREFETCHED_SUM = 36;
    private static final int PADDED_POSITION_COUNT = 52;

    private static final int PREFETCH_BYTES = 32 * 1024;

    private final AtomicLongArray positions = new AtomicLongArray(PADDED_POSITION_COUNT);
    private final int capacityBytes;
    private final ByteBuffer writeView;
    private final List<@Nullable C> connectionsBySlot;
    private final ByteBuffer readView;
    private final ToIntFunction<C> prefetcher;
    private final BiConsumer<C, ByteBuffer> handler;

    /** {@code capacityBytes} is a power of two. The heap buffer that {@code handler} gets is valid only during its call. */
    RequestRing(int capacityBytes, ToIntFunction<C> prefetcher, BiConsumer<C, ByteBuffer> handler) {
        this.capacityBytes = capacityBytes;
        this.prefetcher = prefetcher;
        this.handler = handler;
        writeView = ByteBuffer.allocate(capacityBytes);
        connectionsBySlot = new ArrayList<>(Collections.<@Nullable C>nCopies(capacityBytes / SLOT_BYTES, null));
        readView = writeView.duplicate();
    }

    /** Copies {@code request} without moving its position, or returns false if the ring is full. Called by the producer. */
    boolean tryAddRequest(C connection, ByteBuffer request) {
        int sizeBytes = request.remaining();
        long position = positions.getPlain(WRITE_POSITION);
        int tailBytes = capacityBytes - computeIndex(position);
        int skippedBytes = computeEntryBytes(sizeBytes) > tailBytes ? tailBytes : 0;
        long endPosition = position + skippedBytes + computeEntryBytes(sizeBytes);
        if (!isWritableUpTo(endPosition)) {
            return false;
        }
        if (skippedBytes > 0) {
            writeView.putInt(computeIndex(position), WRAP_MARKER);
        }
        int index = computeIndex(position + skippedBytes);
        writeView.putInt(index, sizeBytes).put(index + Integer.BYTES, request, request.position(), sizeBytes);
        connectionsBySlot.set(index / SLOT_BYTES, connection);
        positions.setRelease(WRITE_POSITION, endPosition);
        return true;
    }

    /** Passes the oldest request to the handler, and then frees its entry. Called by the consumer. */
    void handleNextRequest() {
        long position = positions.getPlain(READ_POSITION);
        if (position >= positions.getPlain(PREFETCH_POSITION)) {
            prefetchEntries(position);
        }
        if (readView.clear().getInt(computeIndex(position)) == WRAP_MARKER) {
            position += capacityBytes - computeIndex(position);
        }
        int index = computeIndex(position);
        int sizeBytes = readView.getInt(index);
        C connection = Objects.requireNonNull(connectionsBySlot.set(index / SLOT_BYTES, null));
        int requestIndex = index + Integer.BYTES;
        handler.accept(connection, readView.limit(requestIndex + sizeBytes).position(requestIndex));
        positions.setRelease(READ_POSITION, position + computeEntryBytes(sizeBytes));
    }

    /** See {@link Prefetchable}. It visits every slot, because following the sizes would wait for one miss after another. */
    private void prefetchEntries(long startPosition) {
        long endPosition = Math.min(positions.getAcquire(WRITE_POSITION), startPosition + PREFETCH_BYTES);
        int sum = 0;
        readView.clear();
        for (long position = startPosition; position < endPosition; position += SLOT_BYTES) {
            C connection = connectionsBySlot.get(computeIndex(position) / SLOT_BYTES);
            sum += readView.get(computeIndex(position)) + (connection == null ? 0 : prefetcher.applyAsInt(connection));
        }
        positions.setPlain(PREFETCHED_SUM, sum);
        positions.setPlain(PREFETCH_POSITION, endPosition);
    }

    /** Reads the consumer's position about once per pass through the ring, since each such read is a cache miss. */
    private boolean isWritableUpTo(long endPosition) {
        if (endPosition - positions.getPlain(CACHED_READ_POSITION) > capacityBytes) {
            positions.setPlain(CACHED_READ_POSITION, positions.getAcquire(READ_POSITION));
        }
        return endPosition - positions.getPlain(CACHED_READ_POSITION) <= capacityBytes;
    }

    private int computeIndex(long position) {
        return (int) position & (capacityBytes - 1);
    }

    private static int computeEntryBytes(int requestBytes) {
        return Math.ceilDiv(Integer.BYTES + requestBytes, SLOT_BYTES) * SLOT_BYTES;
    }
}
