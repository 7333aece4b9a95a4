package io.epochlog.storage.reader;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.common.AppendTime;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.producer.ProducerBatch;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.FillerBatches;
import io.epochlog.storage.segment.BatchReference;
import io.epochlog.storage.segment.ChunkContent;
import io.epochlog.storage.segment.ChunkSalvage;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentChunks;
import io.epochlog.storage.segment.SegmentIndex;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Copies the intact batches of one range of a segment, also from damaged chunks. Confined to a reader thread; blocks. */
public final class SegmentSalvage {
    /** Bounds the memory for a run of damaged chunks whose index entries are lost too. */
    private static final int MAX_DAMAGED_BYTES = 64 << 20;

    private final SegmentReader reader;
    private final PartitionId partitionId;
    private final StoredLog log;
    private final Segment segment;
    private final long startOffset;
    private final long endOffset;
    private final List<BatchCopy> batches = new ArrayList<>();
    private final List<DamagedDataException> damage = new ArrayList<>();

    /** The batches, and the damage that was found between them. */
    public record Result(RangeCopy copy, List<DamagedDataException> damage) {}

    /** Reads from the segment of {@code log} that holds the start of {@code range}. */
    public SegmentSalvage(SegmentReader reader, PartitionId partitionId, StoredLog log, OffsetRange range) {
        this.reader = reader;
        this.partitionId = partitionId;
        this.log = log;
        segment = log.listSegmentsFrom(range.startOffset()).getFirst();
        startOffset = range.startOffset();
        endOffset = Math.min(range.endOffset(), segment.endOffset());
    }

    /** Returns the producer's batch if it is intact itself or corrected, or null. The damage of its chunk is usually in another batch. */
    public static @Nullable BatchCopy findProducerBatch(
            SegmentReader reader, PartitionId partitionId, StoredLog log, long producerId, ProducerBatch expected) {
        OffsetRange range = new OffsetRange(expected.baseOffset(), expected.getEndOffset());
        for (BatchCopy copy : new SegmentSalvage(reader, partitionId, log, range)
                .readBatches()
                .copy()
                .batches()) {
            if (BatchHeader.getProducerId(copy.bytes(), 0) == producerId
                    && expected.equals(ProducerBatch.readFrom(copy.bytes()))) {
                return copy;
            }
        }
        return null;
    }

    public Result readBatches() {
        long examinedEndOffset = endOffset;
        try {
            for (SegmentIndex.Entry chunk :
                    reader.selectChunks(partitionId, segment, startOffset, endOffset, SegmentInspector.READ_BYTES)) {
                addChunk(chunk);
                examinedEndOffset = Math.min(endOffset, chunk.endOffset());
            }
        } catch (DamagedDataException e) {
            damage.add(e);
        }
        return new Result(new RangeCopy(true, examinedEndOffset, batches), damage);
    }

    private void addChunk(SegmentIndex.Entry chunk) {
        try {
            addContent(chunk, reader.readChunk(partitionId, segment, chunk));
        } catch (DamagedDataException e) {
            damage.add(e);
            addDamagedChunk(chunk, readAvailableBlocks(chunk));
        }
    }

    private void addContent(SegmentIndex.Entry chunk, ChunkContent content) {
        List<AppendTime> appendTimes =
                content.appendTimes().isEmpty() ? estimateAppendTimes(chunk) : content.appendTimes();
        if (content.referenced()) {
            content.listReferences()
                    .forEach(reference -> addReferencedBatch(reference, appendTimes, BatchCopy.Evidence.VERIFIED));
            return;
        }
        for (int position = 0; content.hasBatchAt(position); position = content.getNextPosition(position)) {
            addBatch(
                    content.bytes().slice(position, content.getNextPosition(position) - position),
                    appendTimes,
                    BatchCopy.Evidence.VERIFIED);
        }
    }

    private void addDamagedChunk(SegmentIndex.Entry chunk, ByteBuffer bytes) {
        ByteBuffer correctedBytes = ByteBuffer.allocate(bytes.limit()).put(0, bytes, 0, bytes.limit());
        boolean corrected = SegmentChunks.correctFlippedBit(
                        correctedBytes, segment.getChecksumSalt(partitionId), chunk.position())
                && SegmentChunks.getChunkSize(SegmentChunks.readPayloadBytes(correctedBytes)) == chunk.sizeBytes();
        if (chunk.referenced() || SegmentChunks.hasReferences(correctedBytes)) {
            addDamagedReferences(
                    chunk, correctedBytes, corrected ? BatchCopy.Evidence.SALVAGED : BatchCopy.Evidence.UNEXPLAINED);
        } else if (corrected && !ChunkSalvage.hasDamagedBatch(correctedBytes)) {
            addCorrectedChunk(chunk, correctedBytes, correctedBytes.mismatch(bytes));
        } else {
            // Without an index entry, the bounds of a file's first and last chunk are known only from an unsliced
            // segment.
            OffsetRange range = segment.truncated()
                    ? new OffsetRange(findStartOffset(chunk, bytes), chunk.endOffset())
                    : new OffsetRange(
                            Math.max(chunk.baseOffset(), segment.baseOffset()),
                            Math.min(chunk.endOffset(), segment.endOffset()));
            List<ByteBuffer> found = ChunkSalvage.findBatches(bytes, range);
            Predicate<ByteBuffer> isLocated = locateDamage(chunk, bytes, found);
            boolean corroborated =
                    !found.stream().allMatch(isLocated) && found.stream().anyMatch(this::hasVerifiedReplacement);
            found.forEach(batch -> addBatch(
                    batch,
                    estimateAppendTimes(chunk),
                    corroborated || isLocated.test(batch)
                            ? BatchCopy.Evidence.SALVAGED
                            : BatchCopy.Evidence.UNEXPLAINED));
        }
    }

    /**
     * Returns whether an earlier repair has replaced this batch of a damaged chunk by an equal one. Like an equal copy on another
     * replica, that shows that the chunk is this log's. No later request includes the batch, so its requester cannot tell.
     */
    private boolean hasVerifiedReplacement(ByteBuffer header) {
        long offset = BatchHeader.getBaseOffset(header, 0);
        boolean inSegment = offset >= segment.baseOffset() && offset < segment.endOffset();
        if (inSegment || offset < log.start().offset() || offset >= log.getEndOffset()) {
            return false;
        }
        try {
            ByteBuffer replacement = reader.readBatches(partitionId, log, offset, offset + 1, 0);
            // The damage can be in this batch's leader epoch, which its CRC omits.
            return BatchHeader.getBaseOffset(replacement, replacement.position()) == offset
                    && BatchHeader.hasSameContent(
                            replacement.slice(replacement.position(), BatchHeader.SIZE_BYTES),
                            header.slice(0, BatchHeader.SIZE_BYTES));
        } catch (DamagedDataException e) {
            return false;
        }
    }

    /** A rebuilt index gives a damaged first chunk the base offset 0, which is only a lower bound. */
    private long findStartOffset(SegmentIndex.Entry chunk, ByteBuffer bytes) {
        long offset = chunk.isUnreadable() && chunk.position() == 0 ? ChunkSalvage.findConfirmedStartOffset(bytes) : -1;
        return offset > chunk.baseOffset() && offset <= segment.baseOffset() ? offset : chunk.baseOffset();
    }

    /** Other damage in a batch can look like one flipped bit, so another replica must confirm the corrected batch. */
    private void addCorrectedChunk(SegmentIndex.Entry chunk, ByteBuffer bytes, int correctedPosition) {
        for (int position = SegmentChunks.HEADER_BYTES;
                position < SegmentChunks.findContentEnd(bytes);
                position += BatchHeader.getBatchSize(bytes, position)) {
            int endPosition = position + BatchHeader.getBatchSize(bytes, position);
            boolean corrected = correctedPosition >= position && correctedPosition < endPosition;
            addBatch(
                    bytes.slice(position, endPosition - position),
                    estimateAppendTimes(chunk),
                    corrected ? BatchCopy.Evidence.CORRECTED : BatchCopy.Evidence.SALVAGED);
        }
    }

    /**
     * Tells batches in a damaged chunk of this log from those in a chunk of another log, which are all intact unless it is
     * cut off. A rebuilt index has one entry for adjacent damaged chunks, and damage in one is no evidence for another.
     */
    private Predicate<ByteBuffer> locateDamage(SegmentIndex.Entry chunk, ByteBuffer bytes, List<ByteBuffer> found) {
        if (!chunk.isUnreadable()) {
            boolean located = ChunkSalvage.hasDamagedBatch(bytes) && matchesIndex(chunk, bytes, found);
            return _ -> located;
        }
        NavigableMap<Integer, Boolean> damageByPosition = ChunkSalvage.classifyChunks(bytes);
        return batch -> Objects.requireNonNull(damageByPosition.floorEntry(batch.arrayOffset()))
                .getValue();
    }

    /** Returns whether the size, timestamps and producer fields in the index, which has its own checksums, fit {@code found}. */
    private boolean matchesIndex(SegmentIndex.Entry chunk, ByteBuffer bytes, List<ByteBuffer> found) {
        Map<Long, ProducerFields> fieldsByOffset = new HashMap<>();
        try {
            reader.getIndexReader()
                    .visitProducerBatches(
                            partitionId,
                            segment,
                            chunk.baseOffset(),
                            chunk.endOffset(),
                            (producerId, _, firstSequence, _, baseOffset) ->
                                    fieldsByOffset.put(baseOffset, new ProducerFields(producerId, firstSequence)));
        } catch (DamagedDataException e) {
            return false;
        }
        int payloadBytes = SegmentChunks.readPayloadBytes(bytes);
        return (payloadBytes < 0 || SegmentChunks.getChunkSize(payloadBytes) == chunk.sizeBytes())
                && found.stream()
                        .filter(this::isInRange)
                        .allMatch(batch -> BatchHeader.getMaxTimestampMs(batch, 0) <= chunk.maxTimestampMs()
                                && Objects.equals(
                                        fieldsByOffset.get(BatchHeader.getBaseOffset(batch, 0)),
                                        ProducerFields.readFrom(batch)));
    }

    private record ProducerFields(long producerId, int firstSequence) {
        static @Nullable ProducerFields readFrom(ByteBuffer batch) {
            long producerId = BatchHeader.getProducerId(batch, 0);
            return producerId < 0 ? null : new ProducerFields(producerId, BatchHeader.getFirstSequence(batch, 0));
        }
    }

    /** A reference is intact if the extent has a batch with the same header, which includes the offset, at its position. */
    private void addDamagedReferences(SegmentIndex.Entry chunk, ByteBuffer bytes, BatchCopy.Evidence evidence) {
        List<BatchReference> references = new ArrayList<>();
        for (int position = SegmentChunks.HEADER_BYTES;
                position + BatchReference.SIZE_BYTES <= Disk.BLOCK_SIZE;
                position += BatchReference.SIZE_BYTES) {
            BatchReference reference = BatchReference.readFrom(bytes, position + BatchReference.HEADER_POSITION);
            if (reference.position() > 0
                    && reference.getBatchSize() >= BatchHeader.SIZE_BYTES
                    && reference.getBatchSize() <= Math.min(segment.referencedBytes(), MAX_DAMAGED_BYTES)
                    && reference.position() < Integer.MAX_VALUE - 2 * MAX_DAMAGED_BYTES) {
                references.add(reference);
            }
        }
        boolean corroborated = references.stream().map(BatchReference::header).anyMatch(this::hasVerifiedReplacement);
        references.forEach(reference -> addReferencedBatch(
                reference, estimateAppendTimes(chunk), corroborated ? BatchCopy.Evidence.SALVAGED : evidence));
    }

    private void addReferencedBatch(
            BatchReference reference, List<AppendTime> appendTimes, BatchCopy.Evidence evidence) {
        if (!isInRange(reference.header())) {
            return;
        }
        try {
            reader.getExtentReader().readVerified(List.of(reference), batch -> addBatch(batch, appendTimes, evidence));
        } catch (DamagedDataException e) {
            if (evidence == BatchCopy.Evidence.VERIFIED) {
                damage.add(e.locateIn(
                        segment.getOffsetRange(),
                        BatchHeader.getBaseOffset(reference.header(), 0),
                        BatchHeader.getEndOffset(reference.header(), 0)));
            }
        }
    }

    private void addBatch(ByteBuffer batch, List<AppendTime> appendTimes, BatchCopy.Evidence evidence) {
        ByteBuffer copy = ByteBuffer.allocate(batch.limit()).put(0, batch, 0, batch.limit());
        FillerBatches.clipFiller(copy, 0, segment.baseOffset(), endOffset);
        if (isInRange(copy)) {
            batches.add(BatchCopy.createCopy(copy, appendTimes, evidence));
        }
    }

    private boolean isInRange(ByteBuffer header) {
        return BatchHeader.getEndOffset(header, 0) > startOffset && BatchHeader.getEndOffset(header, 0) <= endOffset;
    }

    /** Returns upper bounds, which can only delay retention. */
    private List<AppendTime> estimateAppendTimes(SegmentIndex.Entry chunk) {
        return chunk.appendTimeMs() != 0
                ? List.of(new AppendTime(chunk.endOffset(), chunk.appendTimeMs()))
                : segment.marks().stream()
                        .map(mark -> new AppendTime(mark.offset(), mark.appendTimeMs()))
                        .toList();
    }

    /** Returns the chunk's bytes, with zeros for each block that is missing or unreadable. */
    private ByteBuffer readAvailableBlocks(SegmentIndex.Entry chunk) {
        ByteBuffer bytes = ByteBuffer.allocate(
                chunk.isUnreadable() ? Math.min(chunk.sizeBytes(), MAX_DAMAGED_BYTES) : chunk.sizeBytes());
        for (int position = 0; position < bytes.limit(); position += Disk.BLOCK_SIZE) {
            ByteBuffer block = tryReadBlock(chunk.position() + position);
            bytes.put(position, block, 0, block.limit());
        }
        return bytes;
    }

    private ByteBuffer tryReadBlock(int position) {
        try {
            return reader.getChunkReader().readRange(segment.getPath(partitionId), position, Disk.BLOCK_SIZE);
        } catch (DamagedDataException e) {
            return ByteBuffer.allocate(0);
        }
    }
}
