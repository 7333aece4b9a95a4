package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.replication.api.LoadDemand;
import io.epochlog.tiering.common.ChecksumException;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexPage;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.ObjectNames;
import io.epochlog.tiering.format.ObjectRange;
import io.epochlog.tiering.format.TieringException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One partition's objects in the bucket, by name. Every read is verified. Confined to the state thread. */
final class PartitionObjects {
    static final int MAX_LISTED_COUNT = 1_000;

    private final TieringContext context;
    private final PartitionId partitionId;
    private final String prefix;

    PartitionObjects(TieringContext context, PartitionId partitionId) {
        this.context = context;
        this.partitionId = partitionId;
        prefix = ObjectNames.formatPartitionPrefix(context.getClusterId(), partitionId);
    }

    PartitionId getPartitionId() {
        return partitionId;
    }

    CompletableFuture<Void> putObject(String name, List<ByteBuffer> parts) {
        long sizeBytes = parts.stream().mapToLong(ByteBuffer::remaining).sum();
        return context.callStore(store -> store.putObject(prefix + name, parts))
                .thenRun(() -> context.metrics.uploadedBytes.add(sizeBytes));
    }

    CompletableFuture<ByteBuffer> readRange(ObjectRange range) {
        return readAdjacentRanges(List.of(range), null).thenApply(List::getFirst);
    }

    /** Reads consecutive ranges of one object in one request, into {@code target} if they fit. */
    CompletableFuture<List<ByteBuffer>> readAdjacentRanges(List<ObjectRange> ranges, byte @Nullable [] target) {
        ObjectRange first = ranges.getFirst();
        int length = ranges.stream().mapToInt(ObjectRange::length).sum();
        return context.callStore(store -> store.readRange(
                        prefix + first.name(),
                        first.position(),
                        length,
                        target != null && length <= target.length ? target : null))
                .thenApply(bytes -> {
                    context.lastReadMs = context.loop.getMonotonicMs();
                    if (bytes.remaining() != length) {
                        throw new ChecksumException("key=" + prefix + first.name() + " is too short");
                    }
                    return ranges.stream()
                            .map(range -> checkContent(
                                    range,
                                    bytes.slice(
                                            bytes.position() + (int) (range.position() - first.position()),
                                            range.length())))
                            .toList();
                });
    }

    CompletableFuture<Boolean> hasObject(String name) {
        return context.callStore(store -> store.findObjectSize(prefix + name)).thenApply(sizeBytes -> sizeBytes >= 0);
    }

    /** Returns whether the object exists, and ends with {@code range}. */
    CompletableFuture<Boolean> hasObjectEndingWith(ObjectRange range) {
        return context.callStore(store -> store.findObjectSize(prefix + range.name()))
                .thenApply(sizeBytes -> sizeBytes == range.position() + range.length());
    }

    /** Returns up to {@link #MAX_LISTED_COUNT} names. */
    CompletableFuture<List<String>> listNames(String startAfterName) {
        return context.callStore(store -> store.listKeys(prefix, prefix + startAfterName, MAX_LISTED_COUNT))
                .thenApply(keys ->
                        keys.stream().map(key -> key.substring(prefix.length())).toList());
    }

    CompletableFuture<Void> deleteObjects(List<String> names) {
        return names.isEmpty()
                ? Futures.createCompleted()
                : context.claims.deleteObjects(
                        names.stream().map(name -> prefix + name).toList());
    }

    /** The root of a limited pointer has entries beyond its end. */
    CompletableFuture<IndexRoot> loadRoot(RemotePointer pointer) {
        return pointer.isEmpty()
                ? completedFuture(IndexRoot.createEmpty(pointer.endOffset()))
                : loadRoot(ObjectNames.locateRoot(pointer));
    }

    CompletableFuture<IndexRoot> loadRoot(ObjectRange range) {
        return context.roots.getOrLoad(
                createKey(range), () -> readRange(range).thenApply(IndexRoot.FORMAT::decodeValue));
    }

    CompletableFuture<List<IndexEntry>> loadChildren(IndexEntry entry) {
        return context.pages
                .getOrLoad(
                        createKey(entry.range()),
                        () -> readRange(entry.range()).thenApply(IndexPage.FORMAT::decodeValue))
                .thenApply(IndexPage::entries);
    }

    /** The buffer is shared, so callers do not change its position. */
    CompletableFuture<ByteBuffer> loadBatches(IndexEntry block, LoadDemand demand) {
        return context.blocks.getOrLoad(
                createKey(block.range()),
                demand,
                () -> readRange(block.range()).thenApply(batches -> {
                    context.metrics.readBytes.add(batches.remaining());
                    return batches;
                }));
    }

    /** Returns whether the batches of {@code block} are loaded or loading. */
    boolean isCached(IndexEntry block) {
        return context.blocks.containsKey(createKey(block.range()));
    }

    /** Descends from {@code entries} to the one of {@code level} that contains {@code offset}. S12: no other entry stands in for it. */
    CompletableFuture<IndexEntry> findEntry(List<IndexEntry> entries, long offset, int level) {
        IndexEntry entry = IndexEntry.findEntryAt(entries, offset);
        if (entry == null) {
            return failedFuture(new TieringException("the index has no entry at offset=" + offset));
        }
        return entry.level() == level
                ? completedFuture(entry)
                : loadChildren(entry).thenCompose(children -> findEntry(children, offset, level));
    }

    ObjectCache.Key createKey(ObjectRange range) {
        return new ObjectCache.Key(partitionId, range);
    }

    private ByteBuffer checkContent(ObjectRange range, ByteBuffer bytes) {
        if (!range.matchesBytes(bytes)) {
            throw new ChecksumException(
                    "key=" + prefix + range.name() + " fails its checksum at position=" + range.position());
        }
        return bytes;
    }
}
