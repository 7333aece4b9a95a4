package io.epochlog.storage.snapshot;

import io.epochlog.runtime.codec.Since;
import io.epochlog.storage.producer.DroppedTimestamps;
import io.epochlog.storage.segment.IndexCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log's producer state as of {@code offset}. Feature version 1 and the WAL hold it as one run, which {@code fileId},
 * {@code blockCount} and {@code content} describe. Otherwise it consists of {@code runs}, oldest first.
 *
 * @param indexCursor where the batches from {@code offset} begin in the index of the segment that contains it
 * @param content the blocks of an installed snapshot until a checkpoint writes them to a file, else null
 * @param droppedTimestamps of the batches below {@code offset}, or null if unknown; read only at the start of a log
 */
public record ProducerSnapshot(
        long offset,
        long fileId,
        int blockCount,
        IndexCursor indexCursor,
        @Nullable ByteBuffer content,
        @Since(2) List<ProducerRun> runs,
        @Since(3) @Nullable DroppedTimestamps droppedTimestamps) {
    private static final long ESTIMATED_ENTRIES_PER_BLOCK = 200;

    public static ProducerSnapshot createInMemory(long offset, ByteBuffer content) {
        int blockCount = content.remaining() / ProducerBlocks.BLOCK_BYTES;
        return new ProducerSnapshot(
                offset, 0, blockCount, IndexCursor.START, blockCount == 0 ? null : content.slice(), List.of(), null);
    }

    public static ProducerSnapshot createFrom(long offset, List<ProducerRun> runs) {
        return new ProducerSnapshot(offset, 0, 0, IndexCursor.START, null, List.copyOf(runs), null);
    }

    public ProducerSnapshot withDroppedTimestamps(@Nullable DroppedTimestamps timestamps) {
        return new ProducerSnapshot(offset, fileId, blockCount, indexCursor, content, runs, timestamps);
    }

    /** Returns this snapshot, which has at most one run, in the form that feature version 1 persists. */
    public ProducerSnapshot convertToSingleFile(IndexCursor newIndexCursor) {
        return new ProducerSnapshot(
                offset,
                runs.isEmpty() ? 0 : runs.getFirst().fileId(),
                runs.isEmpty() ? 0 : runs.getFirst().blockCount(),
                newIndexCursor,
                null,
                List.of(),
                null);
    }

    public List<ProducerRun> listRuns() {
        return blockCount == 0
                ? runs
                : List.of(new ProducerRun(
                        offset, fileId, blockCount, blockCount * ESTIMATED_ENTRIES_PER_BLOCK, null, content));
    }

    /** Counts a producer once for each run that has it. */
    public long countEntries() {
        return listRuns().stream().mapToLong(ProducerRun::entryCount).sum();
    }

    /** Returns the same state with {@code merged} in place of {@code inputs}, if it consists of those. */
    public ProducerSnapshot replaceRuns(List<ProducerRun> inputs, ProducerRun merged) {
        List<ProducerRun> newRuns = new ArrayList<>(listRuns());
        int index = Collections.indexOfSubList(newRuns, inputs);
        if (index < 0) {
            return this;
        }
        newRuns.subList(index, index + inputs.size()).clear();
        newRuns.add(index, merged);
        return createFrom(offset, newRuns).withDroppedTimestamps(droppedTimestamps);
    }
}
