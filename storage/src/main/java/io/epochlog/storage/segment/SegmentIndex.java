package io.epochlog.storage.segment;

import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.storage.transaction.TransactionEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The format of a segment's index: for each chunk its position, offsets and largest timestamp, and the producer fields
 * of its batches. The index is a function of the segment, so it is never synced. Its checksums form a chain whose end is
 * in the checkpoint, which exposes a stale entry as well as a lost one.
 */
public final class SegmentIndex {
    private static final int MAGIC = 0x454C4958;
    private static final int FILE_HEADER_BYTES = 8;
    private static final int ENTRY_HEADER_BYTES = 8;

    /** The bits above a producer epoch hold the batch's {@link TransactionBatches.Kind}. */
    private static final int KIND_SHIFT = Short.SIZE;

    private static final List<TransactionBatches.Kind> KINDS = List.of(TransactionBatches.Kind.values());

    private SegmentIndex() {}

    /**
     * One chunk. In the file, a negative {@code batchBytes} stands for {@code referenced}.
     *
     * @param sizeBytes the size of the chunk in the segment file
     * @param appendTimeMs the stamp of the last batch; 0 in format 1
     */
    public record Entry(
            int position,
            int sizeBytes,
            int batchBytes,
            boolean referenced,
            long baseOffset,
            long endOffset,
            long maxTimestampMs,
            long appendTimeMs,
            ByteBuffer producerFields) {
        private static final ByteBuffer NO_FIELDS = ByteBuffer.allocate(0);

        /** Returns the placeholder for damaged chunks whose entries are lost too. It is never written. */
        static Entry createUnreadable(int position, int endPosition, long baseOffset, long endOffset) {
            return new Entry(
                    position, endPosition - position, 0, false, baseOffset, endOffset, Long.MAX_VALUE, 0, NO_FIELDS);
        }

        public boolean isUnreadable() {
            return batchBytes == 0;
        }

        public int getEndPosition() {
            return position + sizeBytes;
        }

        boolean overlapsRange(long startOffset, long limitOffset) {
            return Math.max(baseOffset, startOffset) < Math.min(endOffset, limitOffset);
        }

        Entry dropProducerFields() {
            return new Entry(
                    position,
                    sizeBytes,
                    batchBytes,
                    referenced,
                    baseOffset,
                    endOffset,
                    maxTimestampMs,
                    appendTimeMs,
                    NO_FIELDS);
        }

        void visitProducerBatches(ProducerBatchVisitor visitor) {
            visitFields((producerId, epochAndKind, firstSequence, recordCount, offset) -> {
                if (firstSequence >= 0) {
                    visitor.visitBatch(producerId, (short) epochAndKind, firstSequence, recordCount, offset);
                }
            });
        }

        public void visitTransactionEvents(Consumer<TransactionEvent> visitor) {
            visitFields((producerId, epochAndKind, _, _, offset) -> {
                if (epochAndKind >> KIND_SHIFT > 0) {
                    visitor.accept(new TransactionEvent(
                            KINDS.get(epochAndKind >> KIND_SHIFT), producerId, (short) epochAndKind, offset));
                }
            });
        }

        private void visitFields(FieldVisitor visitor) {
            WireReader reader = new WireReader(producerFields);
            while (reader.hasRemaining()) {
                visitor.visitFields(
                        reader.readLong(),
                        reader.readInt(),
                        reader.readInt(),
                        reader.readInt(),
                        baseOffset + reader.readLong());
            }
        }
    }

    /** Consecutive entries, and the cursor after them. */
    record Prefix(List<Entry> entries, IndexCursor end) {}

    private interface FieldVisitor {
        void visitFields(long producerId, int epochAndKind, int firstSequence, int recordCount, long baseOffset);
    }

    /** Receives the batches that have a producer ID and sequences, in log order. */
    public interface ProducerBatchVisitor {
        void visitBatch(long producerId, short producerEpoch, int firstSequence, int recordCount, long baseOffset);
    }

    /** Encodes consecutive entries, and their part of the summary. */
    public static final class Builder {
        private final WireWriter writer;
        private final IndexCursor start;
        private final int formatVersion;
        private final IndexSummary summary;
        private IndexCursor end;
        private long maxTimestampMs;

        /** Returns a builder for the entries that follow the last of {@code segment}. It uses the empty {@code writer}. */
        public static Builder createForAppend(Segment segment, WireWriter writer) {
            SegmentDetails details = segment.details();
            return new Builder(
                    segment,
                    segment.indexEnd(),
                    details == null ? IndexCursor.START : details.summaryEnd(),
                    segment.maxTimestampMs(),
                    writer);
        }

        /** Returns a builder for the entries from {@code start}. Its summary is valid only if those are all entries. */
        static Builder createForRebuild(Segment segment, IndexCursor start) {
            return new Builder(segment, start, IndexCursor.START, Long.MIN_VALUE, new WireWriter(0));
        }

        private Builder(
                Segment segment, IndexCursor start, IndexCursor summaryStart, long maxTimestampMs, WireWriter writer) {
            this.writer = writer;
            SegmentDetails details = segment.details();
            // An index in format 1 is a single page.
            summary = new IndexSummary(summaryStart, details == null ? Integer.MAX_VALUE : details.indexPageBytes());
            formatVersion = segment.getFormatVersion();
            this.maxTimestampMs = maxTimestampMs;
            this.start = start;
            end = start;
            if (start.position() == 0) {
                writer.skipBytes(FILE_HEADER_BYTES).toBuffer().putInt(MAGIC).putInt(formatVersion);
                end = new IndexCursor(FILE_HEADER_BYTES, 0);
            }
        }

        public void addEntry(Entry entry) {
            int entryPosition = end.position();
            int headerPosition = writer.getSize();
            writer.skipBytes(ENTRY_HEADER_BYTES)
                    .writeLong(entry.position())
                    .writeLong(entry.referenced() ? -entry.batchBytes() : entry.batchBytes())
                    .writeLong(entry.baseOffset())
                    .writeLong(entry.endOffset())
                    .writeLong(entry.maxTimestampMs())
                    .writeBytes(entry.producerFields());
            if (formatVersion > 1) {
                writer.writeLong(entry.sizeBytes()).writeLong(entry.appendTimeMs());
            }

            ByteBuffer body = writer.toBuffer().position(headerPosition + ENTRY_HEADER_BYTES);
            int checksum = FileIo.computeChecksum(end.checksum(), body);
            body.putInt(headerPosition, body.remaining()).putInt(headerPosition + Integer.BYTES, checksum);
            end = new IndexCursor(start.position() + writer.getSize(), checksum);
            maxTimestampMs = Math.max(maxTimestampMs, entry.maxTimestampMs());
            summary.addEntry(
                    entryPosition,
                    new IndexPage.Boundary(end, entry.getEndPosition(), entry.endOffset(), maxTimestampMs));
        }

        public IndexSummary getSummary() {
            return summary;
        }

        IndexCursor getEnd() {
            return end;
        }

        public void writeTo(DiskFile file) throws IOException {
            file.write(writer.toBuffer(), start.position());
        }
    }

    /** The result refers to the bytes that this writes to the empty {@code fields}. */
    public static Entry describeChunk(
            int chunkPosition, int chunkSize, ChunkContent content, long appendTimeMs, WireWriter fields) {
        ByteBuffer batches = content.bytes();
        int batchBytes = 0;
        long baseOffset = BatchHeader.getBaseOffset(batches, content.getFirstPosition());
        long endOffset = baseOffset;
        long maxTimestampMs = Long.MIN_VALUE;
        for (int position = content.getFirstPosition();
                content.hasBatchAt(position);
                position = content.getNextPosition(position)) {
            batchBytes += BatchHeader.getBatchSize(batches, position);
            if (BatchHeader.getProducerId(batches, position) >= 0) {
                fields.writeLong(BatchHeader.getProducerId(batches, position))
                        .writeLong(BatchHeader.getProducerEpoch(batches, position)
                                | KINDS.indexOf(TransactionBatches.getKind(batches, position)) << KIND_SHIFT)
                        .writeLong(BatchHeader.getFirstSequence(batches, position))
                        .writeLong(BatchHeader.getOffsetCount(batches, position))
                        .writeLong(BatchHeader.getBaseOffset(batches, position) - baseOffset);
            }
            endOffset = BatchHeader.getEndOffset(batches, position);
            maxTimestampMs = Math.max(maxTimestampMs, BatchHeader.getOriginalMaxTimestampMs(batches, position));
        }
        return new Entry(
                chunkPosition,
                chunkSize,
                batchBytes,
                content.referenced(),
                baseOffset,
                endOffset,
                maxTimestampMs,
                appendTimeMs,
                fields.toBuffer());
    }

    /** Parses the valid entries at the start of {@code content}, the bytes of an index file from {@code start} on. */
    static Prefix parsePrefix(ByteBuffer content, IndexCursor start, int formatVersion) {
        List<Entry> entries = new ArrayList<>();
        IndexCursor end = start;
        boolean validHeader = start.position() > 0
                || (content.remaining() >= FILE_HEADER_BYTES
                        && content.getInt() == MAGIC
                        && content.getInt() == formatVersion);
        while (validHeader && content.remaining() >= ENTRY_HEADER_BYTES) {
            int length = content.getInt();
            int checksum = content.getInt();
            if (length <= 0
                    || length > content.remaining()
                    || checksum != FileIo.computeChecksum(end.checksum(), content.slice(content.position(), length))) {
                break;
            }
            entries.add(parseEntry(new WireReader(content.slice(content.position(), length)), formatVersion));
            content.position(content.position() + length);
            end = new IndexCursor(start.position() + content.position(), checksum);
        }
        return new Prefix(entries, end);
    }

    /** Ignores trailing bytes, where a later version can add fields such as the chunk's aborted transactions. */
    private static Entry parseEntry(WireReader body, int formatVersion) {
        int position = body.readInt();
        int signedBatchBytes = body.readInt();
        boolean referenced = signedBatchBytes < 0;
        long baseOffset = body.readLong();
        long endOffset = body.readLong();
        long maxTimestampMs = body.readLong();
        ByteBuffer producerFields = body.readBytes();
        int sizeBytes = referenced ? Disk.BLOCK_SIZE : SegmentChunks.getChunkSize(signedBatchBytes);
        long appendTimeMs = 0;
        if (formatVersion > 1) {
            sizeBytes = body.readInt();
            appendTimeMs = body.readLong();
        }
        return new Entry(
                position,
                sizeBytes,
                Math.abs(signedBatchBytes),
                referenced,
                baseOffset,
                endOffset,
                maxTimestampMs,
                appendTimeMs,
                producerFields);
    }
}
