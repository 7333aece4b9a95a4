package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The last resort once every replica has lost the producer state below its log start, without which the partition could never
 * accept a new producer again. It corrects single flipped bits in the snapshot, and if {@code omitsLostEntries} leaves out the
 * rest. That concerns only batches that retention or an operator has deleted. The constructor runs on the state thread, and
 * {@link #createSnapshot} on a reader thread.
 */
final class ProducerStateSalvage {
    private final PartitionId partitionId;
    private final StoredLog storedLog;
    private final long logStartOffset;
    private final SnapshotCapture capture;
    private final boolean omitsLostEntries;

    ProducerStateSalvage(LogState log, boolean omitsLostEntries) {
        this.omitsLostEntries = omitsLostEntries;
        partitionId = log.getPartitionId();
        storedLog = log.getStoredLog();
        logStartOffset = log.getLogStartOffset();
        capture = new SnapshotCapture(log);
    }

    LogSnapshot createSnapshot(SegmentReader reader) throws DamagedDataException {
        ProducerSnapshot snapshot = salvageSnapshot(reader.getDisk(), storedLog.startProducers());
        List<Segment> segments = new ArrayList<>();
        for (Segment segment : storedLog.segments()) {
            addReadableParts(reader, segment, segments);
        }
        return capture.createSnapshotFrom(
                reader,
                new StoredLog(
                        storedLog.start(),
                        segments,
                        storedLog.batchEpochs(),
                        snapshot,
                        storedLog.recentProducers(),
                        0));
    }

    private ProducerSnapshot salvageSnapshot(Disk disk, ProducerSnapshot snapshot) throws DamagedDataException {
        if (!snapshot.hasFile()) {
            return snapshot;
        }
        ProducerBlocks.Builder builder = new ProducerBlocks.Builder();
        for (int index = 0; index < snapshot.blockCount(); index++) {
            try {
                ByteBuffer block = FileIo.readRange(
                        disk,
                        snapshot.getPath(partitionId),
                        false,
                        ByteBuffer.allocate(ProducerBlocks.BLOCK_BYTES),
                        (long) index * ProducerBlocks.BLOCK_BYTES);
                ProducerBlocks.correctFlippedBit(block, snapshot.offset(), index);
                ProducerBlocks.parseBlock(block, snapshot.offset(), index).forEach(builder::addEntry);
            } catch (DamagedDataException e) {
                if (!omitsLostEntries) {
                    throw e;
                }
            }
        }
        return ProducerSnapshot.createInMemory(snapshot.offset(), builder.buildContent(snapshot.offset()));
    }

    private void addReadableParts(SegmentReader reader, Segment segment, List<Segment> segments)
            throws DamagedDataException {
        try {
            reader.getIndexReader()
                    .visitProducerBatches(partitionId, segment, 0, logStartOffset, (_, _, _, _, _) -> {});
            segments.add(segment);
        } catch (DamagedDataException e) {
            OffsetRange range = Objects.requireNonNull(e.getRange());
            if (!omitsLostEntries || range.endOffset() > logStartOffset) {
                throw e;
            }
            if (range.startOffset() > segment.baseOffset()) {
                segments.add(segment.truncateTo(new RetentionMark(range.startOffset(), 0, 0)));
            }
            if (range.endOffset() < segment.endOffset()) {
                addReadableParts(
                        reader, segment.slice(range.endOffset(), segment.marks().getLast()), segments);
            }
        }
    }
}
