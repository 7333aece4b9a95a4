package io.epochlog.storage.segment;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds the intact batches in the bytes of damaged chunks. A batch's CRC omits its base offset, and a record's value can
 * itself contain a batch, so each batch also needs independent evidence for its offset.
 */
public final class ChunkSalvage {
    private final ByteBuffer bytes;
    private final OffsetRange range;

    /** Batches that are consecutive both in bytes and in offsets. */
    private record Run(int position, int endPosition, long baseOffset, long endOffset, int batchCount) {}

    private ChunkSalvage(ByteBuffer bytes, OffsetRange range) {
        this.bytes = bytes;
        this.range = range;
    }

    /** Returns ascending views of the intact batches in {@code bytes}, which were whole chunks with the offsets of {@code range}. */
    public static List<ByteBuffer> findBatches(ByteBuffer bytes, OffsetRange range) {
        return new ChunkSalvage(bytes, range).selectBatches();
    }

    /** Returns whether the first chunk in {@code bytes} lacks its header, or its batches are not intact and consecutive. */
    public static boolean hasDamagedBatch(ByteBuffer bytes) {
        List<Run> runs = new ChunkSalvage(bytes, new OffsetRange(0, 0)).listRuns();
        return runs.isEmpty()
                || runs.getFirst().position() != SegmentChunks.HEADER_BYTES
                || runs.getFirst().endPosition() != SegmentChunks.findContentEnd(bytes);
    }

    /** Returns the offset of the first batch in {@code bytes} if the next batch's header confirms it, or else -1. */
    public static long findConfirmedStartOffset(ByteBuffer bytes) {
        int position = SegmentChunks.HEADER_BYTES;
        if (!BatchHeader.isIntactBatch(bytes, position)) {
            return -1;
        }
        int nextPosition = position + BatchHeader.getBatchSize(bytes, position);
        return nextPosition + BatchHeader.SIZE_BYTES <= Math.min(bytes.limit(), SegmentChunks.findContentEnd(bytes))
                        && BatchHeader.getBaseOffset(bytes, nextPosition) == BatchHeader.getEndOffset(bytes, position)
                ? BatchHeader.getBaseOffset(bytes, position)
                : -1;
    }

    /** Maps the position of each chunk in {@code bytes} to whether it has a damaged batch; false from an unreadable header on. */
    public static NavigableMap<Integer, Boolean> classifyChunks(ByteBuffer bytes) {
        NavigableMap<Integer, Boolean> damageByPosition = new TreeMap<>();
        for (int position = 0; position < bytes.limit(); ) {
            ByteBuffer chunk = bytes.slice(position, bytes.limit() - position);
            if (SegmentChunks.findContentEnd(chunk) < 0) {
                damageByPosition.put(position, false);
                break;
            }
            chunk.limit(Math.min(chunk.limit(), SegmentChunks.getChunkSize(SegmentChunks.readPayloadBytes(chunk))));
            damageByPosition.put(position, hasDamagedBatch(chunk));
            position += chunk.limit();
        }
        return damageByPosition;
    }

    private List<ByteBuffer> selectBatches() {
        List<ByteBuffer> batches = new ArrayList<>();
        Run previous = new Run(0, SegmentChunks.HEADER_BYTES, range.startOffset(), range.startOffset(), 0);
        for (Run run : listRuns()) {
            if (canFollow(previous, run) && hasOffsetEvidence(previous, run)) {
                for (int position = run.position();
                        position < run.endPosition();
                        position += batches.getLast().limit()) {
                    batches.add(bytes.slice(position, BatchHeader.getBatchSize(bytes, position)));
                }
                previous = run;
            }
        }
        return batches;
    }

    private List<Run> listRuns() {
        List<Run> runs = new ArrayList<>();
        for (int position = 0; position < bytes.limit(); ) {
            if (!BatchHeader.isIntactBatch(bytes, position)) {
                position++;
                continue;
            }
            Run run = new Run(
                    position,
                    position + BatchHeader.getBatchSize(bytes, position),
                    BatchHeader.getBaseOffset(bytes, position),
                    BatchHeader.getEndOffset(bytes, position),
                    1);
            if (!runs.isEmpty()
                    && runs.getLast().endPosition() == position
                    && runs.getLast().endOffset() == run.baseOffset()) {
                Run last = runs.removeLast();
                run = new Run(
                        last.position(), run.endPosition(), last.baseOffset(), run.endOffset(), last.batchCount() + 1);
            }
            runs.add(run);
            position = run.endPosition();
        }
        return runs;
    }

    /** Within a chunk, skipped bytes and skipped offsets imply each other. Between chunks there is padding. */
    private boolean canFollow(Run previous, Run run) {
        if (run.baseOffset() < previous.endOffset()
                || run.baseOffset() >= run.endOffset()
                || run.endOffset() > range.endOffset()) {
            return false;
        }
        boolean skipsOffsets = run.baseOffset() > previous.endOffset();
        return run.position() == previous.endPosition()
                ? !skipsOffsets
                : skipsOffsets || run.position() % Disk.BLOCK_SIZE == SegmentChunks.HEADER_BYTES;
    }

    private boolean hasOffsetEvidence(Run previous, Run run) {
        boolean endsRange = run.endOffset() == range.endOffset();
        boolean nextHeaderAgrees = run.endPosition() + Long.BYTES <= bytes.limit()
                && BatchHeader.getBaseOffset(bytes, run.endPosition()) == run.endOffset();
        boolean previousHeaderAgrees = run.position() - previous.endPosition() >= BatchHeader.SIZE_BYTES
                && previous.endOffset() + BatchHeader.getOffsetCount(bytes, previous.endPosition()) == run.baseOffset();
        return run.batchCount() > 1
                || run.baseOffset() == previous.endOffset()
                || endsRange
                || nextHeaderAgrees
                || previousHeaderAgrees
                || followsDamagedBatch(previous, run);
    }

    /** Returns whether a header after {@code previous} describes a batch that ends at both the position and the offset of {@code run}. */
    private boolean followsDamagedBatch(Run previous, Run run) {
        for (int position = run.position() - BatchHeader.SIZE_BYTES; position >= previous.endPosition(); position--) {
            if (BatchHeader.getBatchSize(bytes, position) == run.position() - position
                    && BatchHeader.getBaseOffset(bytes, position) >= previous.endOffset()
                    && BatchHeader.getEndOffset(bytes, position) == run.baseOffset()) {
                return true;
            }
        }
        return false;
    }
}
