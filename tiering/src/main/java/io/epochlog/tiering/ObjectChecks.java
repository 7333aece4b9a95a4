package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.runtime.objectstore.ObjectStoreException;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.tiering.common.ChecksumException;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexPage;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.ObjectFormat;
import io.epochlog.tiering.format.ObjectNames;
import io.epochlog.tiering.format.ObjectRange;
import io.epochlog.tiering.format.TieringException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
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

    /**
     * An object counts as damaged once this many reads have failed their checksums. It is then overwritten or given up, so a path that
     * corrupts responses must not make an intact one look damaged.
     */
    private static final int MAX_MISMATCH_COUNT = 16;

    /** This many failed requests end a check, which can be long. */
    private static final int MAX_READ_COUNT = 3;

    private static final int MAX_RETRY_COUNT = 20;

    /** {@code entry} is a data object, or a lost page above one. */
    record Result(IndexEntry entry, boolean intact) {}

    /** An empty pointer needs no root. */
    CompletableFuture<Boolean> checkRoot(RemotePointer pointer) {
        return pointer.isEmpty() ? completedFuture(true) : checkRoot(ObjectNames.locateRoot(pointer));
    }

    CompletableFuture<Boolean> checkRoot(ObjectRange range) {
        return readIndexObject(range, context.roots, IndexRoot.FORMAT).thenApply(Optional::isPresent);
    }

    /** The parts of a producer file can be large, so only their sizes are checked. */
    CompletableFuture<Boolean> checkState(IndexRoot root) {
        CompletableFuture<Boolean> intact =
                readLastRange(root.state().getFirst()).thenApply(Optional::isPresent);
        for (ObjectRange part : root.state().subList(1, root.state().size())) {
            intact = intact.thenCompose(
                    previous -> previous ? objects.hasObjectEndingWith(part) : completedFuture(false));
        }
        return intact;
    }

    /** Returns the state of {@code root} without the content of its producer file, and nothing if that is lost. */
    CompletableFuture<Optional<LogSnapshot>> findStateHeader(IndexRoot root) {
        return readLastRange(root.state().getFirst())
                .thenApply(bytes -> bytes.map(IndexRoot.STATE_FORMAT::decodeValue));
    }

    /** Returns the data object that contains {@code offset}, or the first lost page above it, which has a higher level. */
    CompletableFuture<IndexEntry> findObjectOrLostPage(List<IndexEntry> entries, long offset) {
        IndexEntry entry = IndexEntry.findEntryAt(entries, offset);
        if (entry == null) {
            return failedFuture(new TieringException("the index has no entry at offset=" + offset));
        }
        return entry.level() == IndexEntry.OBJECT_LEVEL
                ? completedFuture(entry)
                : readIndexObject(entry.range(), context.pages, IndexPage.FORMAT)
                        .thenCompose(page -> page.map(intact -> findObjectOrLostPage(intact.entries(), offset))
                                .orElseGet(() -> completedFuture(entry)));
    }

    /** Checks the data object that contains {@code offset}, and the pages above it. {@code visitor} can get a block more than once. */
    CompletableFuture<Result> checkObjectAt(IndexRoot root, long offset, BlockReader.Visitor visitor) {
        return findObjectOrLostPage(root.entries(), offset)
                .thenCompose(entry -> entry.level() > IndexEntry.OBJECT_LEVEL
                        ? completedFuture(new Result(entry, false))
                        : readUnlessLost(
                                        entry.range(),
                                        () -> reader.visitBlocks(objects, entry, visitor)
                                                .thenApply(_ -> entry),
                                        1,
                                        1)
                                .thenApply(intact -> new Result(entry, intact.isPresent())));
    }

    /** Like {@link #checkObjectAt}, for a step of a long scan, which an outage of some minutes must not restart. */
    CompletableFuture<Result> checkObjectWithRetries(IndexRoot root, long offset, BlockReader.Visitor visitor) {
        CompletableFuture<Result> result = checkObjectAt(root, offset, visitor);
        for (int retryCount = 1; retryCount <= MAX_RETRY_COUNT; retryCount++) {
            long delayMs = context.computeRetryDelayMs(retryCount);
            result = result.exceptionallyCompose(
                    failure -> Futures.unwrapFailure(failure) instanceof ObjectStoreException
                            ? context.awaitDelay(delayMs).thenCompose(_ -> checkObjectAt(root, offset, visitor))
                            : failedFuture(failure));
        }
        return result;
    }

    /** Returns the blocks of a result of {@link #findObjectOrLostPage}, and none if their index is lost. */
    CompletableFuture<List<IndexEntry>> listBlocks(IndexEntry entry) {
        return entry.level() > IndexEntry.OBJECT_LEVEL
                ? completedFuture(List.of())
                : readLastRange(entry.range())
                        .thenApply(page -> page.map(IndexPage.FORMAT::decodeValue)
                                .map(IndexPage::entries)
                                .orElse(List.of()));
    }

    private <T> CompletableFuture<Optional<T>> readIndexObject(
            ObjectRange range, ObjectCache<T> cache, ObjectFormat<T> format) {
        return readLastRange(range).thenCompose(stored -> {
            T cached = stored.isPresent() ? null : cache.findValue(objects.createKey(range));
            ByteBuffer content = cached == null ? null : format.encodeValue(cached);
            if (content == null || !range.matchesBytes(content)) {
                return completedFuture(stored.map(format::decodeValue));
            }
            LOG.warn(
                    "The bucket has lost object={} of partition={}; storing its cached copy",
                    range.name(),
                    objects.getPartitionId());
            return objects.putObject(range.name(), List.of(content))
                    .thenCompose(_ -> objects.readRange(range))
                    .thenApply(bytes -> {
                        context.metrics.replacedObjects.increment();
                        return Optional.of(format.decodeValue(bytes));
                    });
        });
    }

    /** {@code range} ends its object. The result is empty if that is lost. */
    private CompletableFuture<Optional<ByteBuffer>> readLastRange(ObjectRange range) {
        return readUnlessLost(range, () -> objects.readRange(range), 1, 1);
    }

    /** {@code read} verifies the object that ends with {@code lastRange}. The counts include this read, should it fail in their way. */
    private <T> CompletableFuture<Optional<T>> readUnlessLost(
            ObjectRange lastRange, Supplier<CompletableFuture<T>> read, int mismatchCount, int failureCount) {
        return read.get().thenApply(Optional::of).exceptionallyCompose(failure -> {
            Throwable cause = Futures.unwrapFailure(failure);
            if (cause instanceof ChecksumException) {
                return mismatchCount < MAX_MISMATCH_COUNT
                        ? readUnlessLost(lastRange, read, mismatchCount + 1, failureCount)
                        : completedFuture(Optional.empty());
            }
            if (!(cause instanceof ObjectStoreException)) {
                return failedFuture(cause);
            }
            return failureCount < MAX_READ_COUNT
                    ? readUnlessLost(lastRange, read, mismatchCount, failureCount + 1)
                    : objects.hasObjectEndingWith(lastRange)
                            .thenCompose(present -> present ? failedFuture(cause) : completedFuture(Optional.empty()));
        });
    }
}
