package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.tiering.format.IndexEntry;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the blocks of one leadership by offset. A Fetch takes a block only if its lookup completes at once. Other readers can evict the index pages
 * on its path at any time, so a cached block is found without them. Confined to the state thread.
 */
final class BlockLocations {
    private static final int MIN_PRUNING_SIZE = 16;

    private final PartitionObjects objects;
    private final NavigableMap<Long, IndexEntry> blocksByStartOffset = new TreeMap<>();
    private int pruningSize = MIN_PRUNING_SIZE;

    BlockLocations(PartitionObjects objects) {
        this.objects = objects;
    }

    /** Returns null unless the block is loaded or loading. */
    @Nullable
    IndexEntry findCachedBlock(long offset) {
        Map.Entry<Long, IndexEntry> known = blocksByStartOffset.floorEntry(offset);
        return known != null && offset < known.getValue().endOffset() && objects.isCached(known.getValue())
                ? known.getValue()
                : null;
    }

    CompletableFuture<IndexEntry> findBlock(RemotePointer pointer, long offset) {
        IndexEntry cached = findCachedBlock(offset);
        if (cached != null) {
            return completedFuture(cached);
        }
        return objects.loadRoot(pointer)
                .thenCompose(root -> objects.findEntry(root.entries(), offset, IndexEntry.BLOCK_LEVEL))
                .thenApply(this::recordBlock);
    }

    private IndexEntry recordBlock(IndexEntry block) {
        if (blocksByStartOffset.size() >= pruningSize) {
            blocksByStartOffset.values().removeIf(known -> !objects.isCached(known));
            pruningSize = MIN_PRUNING_SIZE + 2 * blocksByStartOffset.size();
        }
        blocksByStartOffset.put(block.startOffset(), block);
        return block;
    }
}
