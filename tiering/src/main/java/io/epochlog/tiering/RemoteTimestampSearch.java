package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.storage.common.TimestampLookup;
import io.epochlog.storage.producer.BatchDigest;
import io.epochlog.storage.producer.ProducerBatch;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RecordCursor;
import io.epochlog.storage.record.RecordFormatException;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.TieringException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * S13: one search by timestamp among the uploaded records from {@code startOffset} to {@code endOffset}. It descends by the largest timestamps,
 * and continues after a miss. Confined to the state thread.
 */
final class RemoteTimestampSearch {
    /** Bounds the work for records with invalid timestamps, as the local search does: no valid record before the answer has the requested time. */
    private static final int MAX_BLOCK_COUNT = 64;

    private final TieringContext context;
    private final PartitionObjects objects;
    private final long startOffset;
    private final long endOffset;
    private TimestampLookup.@Nullable Found result;
    private int blockCount;

    RemoteTimestampSearch(TieringContext context, PartitionObjects objects, long startOffset, long endOffset) {
        this.context = context;
        this.objects = objects;
        this.startOffset = startOffset;
        this.endOffset = endOffset;
    }

    /** Finds the first record from {@code timestampMs} to {@code maxValidTimestampMs}, or else returns {@code fallback}. */
    CompletableFuture<TimestampLookup> findFirst(
            List<IndexEntry> entries, long timestampMs, long maxValidTimestampMs, TimestampLookup fallback) {
        return visitBlocks(
                        entries,
                        false,
                        entry -> result == null && entry.maxTimestampMs() >= timestampMs,
                        (block, batches) -> {
                            long limitMs = ++blockCount > MAX_BLOCK_COUNT ? Long.MAX_VALUE : maxValidTimestampMs;
                            return scanBlock(
                                    block,
                                    batches,
                                    records -> records.filter(record -> record.timestampMs() >= timestampMs
                                                    && record.timestampMs() <= limitMs)
                                            .findFirst());
                        })
                .thenApply(_ -> Objects.requireNonNullElse(result, fallback));
    }

    /** Finds the first record with the largest timestamp, among these records and the {@code later} one. */
    CompletableFuture<TimestampLookup> findLargest(List<IndexEntry> entries, TimestampLookup later) {
        result = later instanceof TimestampLookup.Found found ? found : null;
        return visitBlocks(entries, true, entry -> entry.maxTimestampMs() > getLargestMs(), (block, batches) -> {
                    long largestMs = getLargestMs();
                    return scanBlock(
                            block,
                            batches,
                            records -> records.filter(record -> record.timestampMs() > largestMs)
                                    .max(Comparator.comparingLong(TimestampLookup.Found::timestampMs)));
                })
                .thenCompose(_ -> {
                    TimestampLookup.Found largest = result;
                    result = null;
                    return largest == null
                            ? completedFuture(later)
                            : findFirst(entries, largest.timestampMs(), Long.MAX_VALUE, largest);
                });
    }

    /** P4: finds a batch that differs from {@code batch} only in its position, and with {@code mayHaveNewTimestamps} in those. */
    CompletableFuture<Optional<TimestampLookup.Found>> findCopy(
            List<IndexEntry> entries, ByteBuffer batch, boolean mayHaveNewTimestamps) {
        return findExactCopy(entries, batch)
                .thenCompose(_ -> result == null && mayHaveNewTimestamps
                        ? findRebuiltCopy(entries, batch)
                        : Futures.createCompleted())
                .thenApply(_ -> Optional.ofNullable(result));
    }

    /** No timestamp locates the original, so this searches from the newest block. */
    private CompletableFuture<Void> findRebuiltCopy(List<IndexEntry> entries, ByteBuffer batch) {
        blockCount = 0;
        return visitBlocks(entries, true, _ -> result == null && blockCount < MAX_BLOCK_COUNT, (block, batches) -> {
            blockCount++;
            context.blocks.markConsumed(objects.createKey(block.range()));
            return context.runOnWorker(() -> splitBatches(batches)
                            .filter(stored -> hasSameRecords(stored, batch.duplicate()))
                            .map(RemoteTimestampSearch::describeBatch)
                            .reduce((_, later) -> later))
                    .thenAccept(found -> result = found.orElse(null));
        });
    }

    /** In producer epoch 0, a digest omits the timestamps. */
    private static boolean hasSameRecords(ByteBuffer stored, ByteBuffer received) {
        ProducerBatch storedHeader = ProducerBatch.readFrom(stored);
        ProducerBatch header = ProducerBatch.readFrom(received);
        if (BatchHeader.getProducerId(stored, 0) != BatchHeader.getProducerId(received, 0)
                || BatchHeader.lacksRecords(stored, 0)
                || storedHeader.compareStart(header) != 0
                || storedHeader.recordCount() != header.recordCount()) {
            return false;
        }
        try (RecordCursor storedCursor = new RecordCursor(stored);
                RecordCursor cursor = new RecordCursor(received)) {
            return BatchDigest.computeFrom(storedCursor, header).equals(BatchDigest.computeFrom(cursor, header));
        } catch (RecordFormatException e) {
            throw createMalformedError(stored, e);
        }
    }

    private static TimestampLookup.Found describeBatch(ByteBuffer stored) {
        return new TimestampLookup.Found(
                BatchHeader.getBaseOffset(stored, 0),
                BatchHeader.getMaxTimestampMs(stored, 0),
                BatchHeader.getLeaderEpoch(stored, 0));
    }

    /** Both batches have one timestamp, which excludes all earlier blocks. */
    private CompletableFuture<Void> findExactCopy(List<IndexEntry> entries, ByteBuffer batch) {
        long timestampMs = BatchHeader.getMaxTimestampMs(batch, 0);
        return visitBlocks(
                entries,
                false,
                entry -> result == null && blockCount < MAX_BLOCK_COUNT && entry.maxTimestampMs() >= timestampMs,
                (block, batches) -> {
                    blockCount++;
                    context.blocks.markConsumed(objects.createKey(block.range()));
                    result = splitBatches(batches)
                            .filter(stored -> BatchHeader.hasSameContent(stored, batch))
                            .map(RemoteTimestampSearch::describeBatch)
                            .findFirst()
                            .orElse(null);
                    return Futures.createCompleted();
                });
    }

    private long getLargestMs() {
        return result == null ? Long.MIN_VALUE : result.timestampMs();
    }

    private CompletableFuture<Void> visitBlocks(
            List<IndexEntry> entries,
            boolean backward,
            Predicate<IndexEntry> isCandidate,
            BiFunction<IndexEntry, ByteBuffer, CompletableFuture<Void>> visitor) {
        return Futures.runInOrder(backward ? entries.reversed() : entries, entry -> {
            if (entry.endOffset() <= startOffset || entry.startOffset() >= endOffset || !isCandidate.test(entry)) {
                return Futures.createCompleted();
            }
            return entry.level() == IndexEntry.BLOCK_LEVEL
                    ? objects.loadBatches(entry, ObjectCache.PERMANENT_DEMAND)
                            .thenCompose(batches -> visitor.apply(entry, batches))
                    : objects.loadChildren(entry)
                            .thenCompose(children -> visitBlocks(children, backward, isCandidate, visitor));
        });
    }

    /** Sets the result to the record that {@code selector} picks on the worker thread, if any. */
    private CompletableFuture<Void> scanBlock(
            IndexEntry block,
            ByteBuffer batches,
            Function<Stream<TimestampLookup.Found>, Optional<TimestampLookup.Found>> selector) {
        context.blocks.markConsumed(objects.createKey(block.range()));
        return context.runOnWorker(() -> selector.apply(splitBatches(batches)
                        .flatMap(batch -> listRecords(batch).stream())
                        .filter(record -> record.offset() >= startOffset && record.offset() < endOffset)))
                .thenAccept(found -> found.ifPresent(record -> result = record));
    }

    private static Stream<ByteBuffer> splitBatches(ByteBuffer batches) {
        return IntStream.iterate(
                        0,
                        position -> position < batches.limit(),
                        position -> position + BatchHeader.getBatchSize(batches, position))
                .mapToObj(position -> batches.slice(position, BatchHeader.getBatchSize(batches, position)));
    }

    private static List<TimestampLookup.Found> listRecords(ByteBuffer batch) {
        List<TimestampLookup.Found> records = new ArrayList<>();
        try (RecordCursor cursor = new RecordCursor(batch)) {
            while (cursor.hasRemaining()) {
                cursor.beginRecord();
                records.add(new TimestampLookup.Found(
                        BatchHeader.getBaseOffset(batch, 0) + cursor.getOffsetDelta(),
                        cursor.getTimestampMs(),
                        BatchHeader.getLeaderEpoch(batch, 0)));
                cursor.skipContent();
            }
        } catch (RecordFormatException e) {
            throw createMalformedError(batch, e);
        }
        return records;
    }

    private static TieringException createMalformedError(ByteBuffer batch, RecordFormatException cause) {
        return new TieringException(
                "the batch at offset=" + BatchHeader.getBaseOffset(batch, 0) + " is malformed: " + cause.getMessage());
    }
}
