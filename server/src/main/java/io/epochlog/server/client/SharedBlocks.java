package io.epochlog.server.client;

import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.LongConsumer;

/** The blocks that the {@link ResponseBacklog}s of one loop refer to. Each counts once. Confined to that loop. */
final class SharedBlocks {
    /** The header of an array, and its entry in the table. */
    private static final int BLOCK_OVERHEAD_BYTES = 32;

    private static final int REFERENCE_BYTES = 8;

    private final IdentityHashMap<byte[], Integer> referenceCounts = new IdentityHashMap<>();

    private final LongConsumer memoryListener;

    /** {@code memoryListener} gets each change of the bytes that the blocks and the references to them take. */
    SharedBlocks(LongConsumer memoryListener) {
        this.memoryListener = memoryListener;
    }

    void retainBlocks(List<byte[]> blocks) {
        long addedBytes = (long) REFERENCE_BYTES * blocks.size();
        for (byte[] block : blocks) {
            if (referenceCounts.merge(block, 1, Integer::sum) == 1) {
                addedBytes += BLOCK_OVERHEAD_BYTES + block.length;
            }
        }
        memoryListener.accept(addedBytes);
    }

    void releaseBlocks(List<byte[]> blocks) {
        long freedBytes = (long) REFERENCE_BYTES * blocks.size();
        for (byte[] block : blocks) {
            if (referenceCounts.merge(block, -1, Integer::sum) == 0) {
                referenceCounts.remove(block);
                freedBytes += BLOCK_OVERHEAD_BYTES + block.length;
            }
        }
        memoryListener.accept(-freedBytes);
    }
}
