package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.tiering.common.TaskLimiter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Large arrays of one size for transfers. The garbage collector would copy fresh ones during its pauses; see journal/tiered-storage.md. A {@link
 * TaskLimiter} bounds their number. Confined to the state thread.
 */
final class ArrayPool {
    private final TieringContext context;
    private final int sizeBytes;
    private final Deque<byte[]> freeArrays = new ArrayDeque<>();

    ArrayPool(TieringContext context, int sizeBytes) {
        this.context = context;
        this.sizeBytes = sizeBytes;
    }

    /** A new array is cleared outside the state thread. */
    CompletableFuture<byte[]> acquireArray() {
        return freeArrays.isEmpty()
                ? context.runOnWorker(() -> new byte[sizeBytes])
                : completedFuture(freeArrays.removeLast());
    }

    /** A request that has failed can still access its array, so only that of a successful one may be released. */
    void releaseArray(byte[] array) {
        freeArrays.add(array);
    }
}
