package io.epochlog.storage.segment;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Reuses the result buffers of large reads. A replay or a rebuild would otherwise fill the young generation several times
 * a second. The buffers are on the heap, so one that is never released is only garbage. Thread-safe.
 */
public final class ReadBufferPool {
    /** The default size of a read, for consumers and for followers. */
    static final int BUFFER_BYTES = 1 << 20;

    private static final int MAX_IDLE_BUFFER_COUNT = 4;

    private final Queue<byte[]> idleArrays = new ArrayBlockingQueue<>(MAX_IDLE_BUFFER_COUNT);

    /** Returns a buffer with undefined content and a capacity of {@code sizeBytes}. It holds at most twice that memory. */
    ByteBuffer acquireBuffer(int sizeBytes) {
        if (sizeBytes < BUFFER_BYTES / 2 || sizeBytes > BUFFER_BYTES) {
            return ByteBuffer.allocate(sizeBytes);
        }
        byte[] array = idleArrays.poll();
        return ByteBuffer.wrap(array != null ? array : new byte[BUFFER_BYTES]).slice(0, sizeBytes);
    }

    /** Returns the task that releases a result of {@link #acquireBuffer}. Repeating the task has no effect. */
    @SuppressWarnings("ByteBufferBackingArray")
    public // The whole array belongs to the buffer.
    Runnable createReleaseTask(ByteBuffer buffer) {
        byte[] array = buffer.array();
        AtomicBoolean released = new AtomicBoolean();
        return () -> {
            if (array.length == BUFFER_BYTES && !released.getAndSet(true)) {
                var _ = idleArrays.offer(array);
            }
        };
    }
}
