package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.runtime.objectstore.ObjectStoreException;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexPage;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.ObjectFormat;
import io.epochlog.tiering.format.ObjectNames;
import io.epochlog.tiering.format.ObjectRange;
import io.epochlog.tiering.format.TieringException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * S7: finds out whether one partition's objects are intact, without the cache. An object is <i>lost</i> if it is missing or damaged. A lost root or
 * page that the cache still holds is stored again. A failed request fails the check, and never counts as a loss. Confined to the state thread.
 */
record ObjectChecks(TieringContext context, PartitionObjects objects, BlockReader reader) {
    private static final Logger LOG = LoggerFactory.getLogger(ObjectChecks.class);

    /** An object counts as damaged once this many reads have failed their checksums. */
    private static final int MAX_READ_COUNT = 3;

    /** {@code entry} is a data object, or a lost page above one. */
    record Result(IndexEntry entry, boolean intact) {}

    /** An empty pointer needs no root. */
    CompletableFuture<Boolean> checkRoot(RemotePointer pointer) {
        return pointer.isEmpty() ? completedFuture(true) : checkRoot(ObjectNames.locateRoot(pointer));
    }

    CompletableFuture<Boolean> checkRoot(ObjectRange range) {
        return checkIndexObject(range, context.roots, IndexRoot.FORMAT);
    }

    /** The parts of a producer file can be large, so only their sizes are checked. */
    CompletableFuture<Boolean> checkState(IndexRoot root) {
        CompletableFuture<Boolean> intact = checkSmallObject(root.state().getFirst());
        for (ObjectRange part : root.state().subList(1, root.state().size())) {
            intact = intact.thenCompose(
                    previous -> previous ? objects.hasObjectEndingWith(part) : completedFuture(false));
        }
        return intact;
    }

    /** Returns the data object that contains {@code offset}, or the first lost page above it, which has a higher level. */
    CompletableFuture<IndexEntry> findObjectOrLostPage(List<IndexEntry> entries, long offset) {
        IndexEntry entry = IndexEntry.findEntryAt(entries, offset);
        if (entry == null) {
            return failedFuture(new TieringException("the index has no entry at offset=" + offset));
        }
        return entry.level() == IndexEntry.OBJECT_LEVEL
                ? completedFuture(entry)
                : checkIndexObject(entry.range(), context.pages, IndexPage.FORMAT)
                        .thenCompose(intact -> intact
                                ? objects.loadChildren(entry)
                                        .thenCompose(children -> findObjectOrLostPage(children, offset))
                                : completedFuture(entry));
    }

    /** Checks the data object that contains {@code offset}, and the pages above it. {@code visitor} can get a block more than once. */
    CompletableFuture<Result> checkObjectAt(IndexRoot root, long offset, BlockReader.Visitor visitor) {
        return findObjectOrLostPage(root.entries(), offset)
                .thenCompose(entry -> entry.level() > IndexEntry.OBJECT_LEVEL
                        ? completedFuture(new Result(entry, false))
                        : checkObject(entry.range(), () -> reader.visitBlocks(objects, entry, visitor), MAX_READ_COUNT)
                                .thenApply(intact -> new Result(entry, intact)));
    }

    /** Returns the blocks of a result of {@link #findObjectOrLostPage}, and none if their index is lost. */
    CompletableFuture<List<IndexEntry>> listBlocks(IndexEntry entry) {
        List<IndexEntry> blocks = new ArrayList<>();
        return entry.level() > IndexEntry.OBJECT_LEVEL
                ? completedFuture(blocks)
                : checkObject(
                                entry.range(),
                                () -> objects.readRange(entry.range())
                                        .thenAccept(page -> blocks.addAll(IndexPage.FORMAT
                                                .decodeValue(page)
                                                .entries())),
                                MAX_READ_COUNT)
                        .thenApply(_ -> blocks);
    }

    private <T> CompletableFuture<Boolean> checkIndexObject(
            ObjectRange range, ObjectCache<T> cache, ObjectFormat<T> format) {
        return checkSmallObject(range).thenCompose(intact -> {
            T cached = intact ? null : cache.findValue(objects.createKey(range));
            ByteBuffer content = cached == null ? null : format.encodeValue(cached);
            if (content == null || !range.matchesBytes(content)) {
                return completedFuture(intact);
            }
            LOG.warn(
                    "The bucket has lost object={} of partition={}; storing its cached copy",
                    range.name(),
                    objects.getPartitionId());
            return objects.putObject(range.name(), List.of(content))
                    .thenCompose(_ -> objects.readRange(range))
                    .thenApply(_ -> {
                        context.metrics.replacedObjects.increment();
                        return true;
                    });
        });
    }

    private CompletableFuture<Boolean> checkSmallObject(ObjectRange range) {
        return checkObject(range, () -> objects.readRange(range).thenAccept(_ -> {}), MAX_READ_COUNT);
    }

    /** {@code read} verifies the object that ends with {@code lastRange}. */
    private CompletableFuture<Boolean> checkObject(
            ObjectRange lastRange, Supplier<CompletableFuture<Void>> read, int readCount) {
        return read.get().thenApply(_ -> true).exceptionallyCompose(failure -> {
            Throwable cause = Futures.unwrapFailure(failure);
            if (cause instanceof ChecksumException) {
                return readCount == 1 ? completedFuture(false) : checkObject(lastRange, read, readCount - 1);
            }
            return cause instanceof ObjectStoreException
                    ? objects.hasObjectEndingWith(lastRange)
                            .thenCompose(present -> present ? failedFuture(cause) : completedFuture(false))
                    : failedFuture(cause);
        });
    }
}
