package io.epochlog.storage.segment;

import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Selects the batches of one read from consecutive chunks, and then assembles them. Confined to a reader thread. */
public final class BatchCollector {
    private final long offset;
    private final long endOffset;
    private final int maxBytes;
    private final List<Part> parts = new ArrayList<>();
    private final List<AppendTime> appendTimes = new ArrayList<>();
    private int totalBytes;

    /** Batches that are already read, and the references that follow them. */
    private record Part(ByteBuffer batches, List<BatchReference> references) {}

    public BatchCollector(long offset, long endOffset, int maxBytes) {
        this.offset = offset;
        this.endOffset = endOffset;
        this.maxBytes = maxBytes;
    }

    public boolean isEmpty() {
        return totalBytes == 0;
    }

    /** Returns whether the limits admit the whole rest of {@code content}, which stays valid until {@link #readResult}. */
    public boolean addChunk(ChunkContent content) {
        appendTimes.addAll(content.appendTimes());
        ByteBuffer bytes = content.bytes();
        int first = content.getFirstPosition();
        while (BatchHeader.getEndOffset(bytes, first) <= offset) {
            first = content.getNextPosition(first);
        }
        List<BatchReference> references = new ArrayList<>();
        int end = first;
        while (content.hasBatchAt(end)
                && BatchHeader.getBaseOffset(bytes, end) < endOffset
                && (totalBytes == 0 || BatchHeader.getBatchSize(bytes, end) <= maxBytes - totalBytes)) {
            totalBytes += BatchHeader.getBatchSize(bytes, end);
            if (content.referenced()) {
                references.add(BatchReference.readFrom(bytes, end));
            }
            end = content.getNextPosition(end);
        }
        if (content.referenced() && !parts.isEmpty()) {
            parts.getLast().references().addAll(references);
        } else {
            parts.add(new Part(bytes.slice(first, content.referenced() ? 0 : end - first), references));
        }
        return !content.hasBatchAt(end);
    }

    /** Returns the stamps that the chunks hold for the result, which ends at {@code resultEndOffset}. */
    public List<AppendTime> listAppendTimes(long resultEndOffset) {
        List<AppendTime> runs = new ArrayList<>();
        for (AppendTime run : appendTimes) {
            if (run.endOffset() > offset && (runs.isEmpty() || runs.getLast().endOffset() < resultEndOffset)) {
                if (!runs.isEmpty() && runs.getLast().timeMs() == run.timeMs()) {
                    runs.removeLast();
                }
                runs.add(new AppendTime(Math.min(run.endOffset(), resultEndOffset), run.timeMs()));
            }
        }
        return runs;
    }

    /** Returns a heap copy. It ends before a damaged batch, which the next read reports. */
    public ByteBuffer readResult(ExtentReader extentReader, ReadBufferPool bufferPool) throws DamagedDataException {
        ByteBuffer result = bufferPool.acquireBuffer(totalBytes);
        try {
            for (Part part : parts) {
                result.put(part.batches());
                extentReader.readVerified(part.references(), result::put);
            }
        } catch (DamagedDataException e) {
            if (result.position() == 0) {
                throw e;
            }
        }
        return result.flip();
    }
}
