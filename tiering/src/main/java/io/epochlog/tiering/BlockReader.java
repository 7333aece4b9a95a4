package io.epochlog.tiering;

import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.common.TaskLimiter;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexPage;
import io.epochlog.tiering.format.ObjectRange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;

/** Reads whole data objects for checks, without the cache and in bounded memory. One shard has one. Confined to the state thread. */
final class BlockReader {
    private static final int MAX_OBJECT_COUNT = 2;
    private static final int BLOCKS_PER_READ = 8;

    private final TaskLimiter limiter;
    private final ArrayPool arrays;

    /** Gets a block and its batches, which are valid until the result completes. */
    interface Visitor extends BiFunction<IndexEntry, ByteBuffer, CompletableFuture<Void>> {}

    BlockReader(TieringContext context) {
        limiter = new TaskLimiter(context.loop, MAX_OBJECT_COUNT);
        arrays = new ArrayPool(context, BLOCKS_PER_READ * context.settings.blockBytes());
    }

    /** Verifies the checksums of {@code object}, and passes its blocks to {@code visitor} in order. */
    CompletableFuture<Void> visitBlocks(PartitionObjects objects, IndexEntry object, Visitor visitor) {
        return limiter.runTask(() -> objects.readRange(object.range())
                .thenCompose(page -> Futures.runInOrder(
                        IndexPage.FORMAT.decodeValue(page).entries().stream()
                                .gather(Gatherers.windowFixed(BLOCKS_PER_READ))
                                .toList(),
                        blocks -> visitAdjacentBlocks(objects, blocks, visitor))));
    }

    private CompletableFuture<Void> visitAdjacentBlocks(
            PartitionObjects objects, List<IndexEntry> blocks, Visitor visitor) {
        List<ObjectRange> ranges = blocks.stream().map(IndexEntry::range).toList();
        return arrays.acquireArray()
                .thenCompose(array -> objects.readAdjacentRanges(ranges, array)
                        .thenCompose(contents -> Futures.runInOrder(
                                        blocks, block -> visitor.apply(block, contents.get(blocks.indexOf(block))))
                                .whenComplete((_, _) -> arrays.releaseArray(array))));
    }
}
