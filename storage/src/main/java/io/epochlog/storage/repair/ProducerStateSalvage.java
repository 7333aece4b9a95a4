package io.epochlog.storage.repair;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.checkpoint.ProducerFiles;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.common.RetentionMark;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.SnapshotCapture;
import io.epochlog.storage.producer.ProducerEntry;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.snapshot.ProducerBlocks;
import io.epochlog.storage.snapshot.ProducerCursor;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.storage.snapshot.ProducerRunWriter;
import io.epochlog.storage.snapshot.ProducerSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The last resort once every replica has lost the producer state below its log start, without which the partition could never
 * accept a new producer again. It corrects single flipped bits in the snapshot, and if {@code omitsLostEntries} leaves out the
 * rest. A producer that the manifest lists for a lost block gets a {@link ProducerEntry#createPlaceholder placeholder}.
 * That concerns only batches that retention or an operator has deleted. The constructor runs on the state thread, and
 * {@link #createSnapshot} in a task of {@link ProducerFiles}.
 */
public final class ProducerStateSalvage {
    /** Well below a broker's block of IDs. A wider range can include the unissued rest of a block, which new producers need. */
    private static final int MAX_LISTED_ID_COUNT = 1 << 20;

    private final PartitionId partitionId;
    private final StoredLog storedLog;
    private final long logStartOffset;
    private final SnapshotCapture capture;
    private final boolean omitsLostEntries;
    private boolean lostIdsKnown = true;

    public ProducerStateSalvage(LogState log, boolean omitsLostEntries) {
        this.omitsLostEntries = omitsLostEntries;
        partitionId = log.getPartitionId();
        storedLog = log.getStoredLog();
        logStartOffset = log.getLogStartOffset();
        capture = new SnapshotCapture(log);
    }

    public LogSnapshot createSnapshot(SegmentReader reader, ProducerRunWriter writer)
            throws IOException, DamagedDataException {
        List<ProducerRun> runs = new ArrayList<>();
        for (ProducerRun run : storedLog.startProducers().listRuns()) {
            long startOffset = runs.isEmpty() ? 0 : runs.getLast().offset();
            runs.add(writer.writeTransferableRun(salvageEntries(reader.getDisk(), run, startOffset), run.offset()));
        }
        ProducerSnapshot snapshot =
                ProducerSnapshot.createFrom(storedLog.startProducers().offset(), runs);
        List<Segment> segments = new ArrayList<>();
        for (Segment segment : storedLog.segments()) {
            addReadableParts(reader, segment, segments);
        }
        return capture.createSnapshotFrom(
                reader,
                writer,
                new StoredLog(
                        storedLog.start(),
                        segments,
                        storedLog.batchEpochs(),
                        snapshot,
                        storedLog.recentProducers(),
                        0));
    }

    /** Returns whether {@link #createSnapshot} has given each lost producer a placeholder. */
    public boolean areLostIdsKnown() {
        return lostIdsKnown;
    }

    /** The run holds the effect of the batches from {@code startOffset} on. */
    private ProducerCursor salvageEntries(Disk disk, ProducerRun run, long startOffset) {
        long[] ids =
                omitsLostEntries && run.idRanges() != null ? run.idRanges().listIds(MAX_LISTED_ID_COUNT) : new long[0];
        boolean listsAllIds = run.idRanges() != null && run.idRanges().countIds() == ids.length;
        return new ProducerCursor() {
            private final Deque<ProducerEntry> entries = new ArrayDeque<>();
            private int blockIndex;
            private int idIndex;
            private boolean followsLostBlock;

            @Override
            public @Nullable ProducerEntry readEntry() throws DamagedDataException {
                while (entries.isEmpty() && blockIndex < run.blockCount()) {
                    entries.addAll(salvageBlock(disk, run, blockIndex++));
                    followsLostBlock |= entries.isEmpty();
                    lostIdsKnown &= listsAllIds || !entries.isEmpty();
                }
                ProducerEntry next = entries.peekFirst();
                while (idIndex < ids.length && (next == null || ids[idIndex] <= next.getProducerId())) {
                    long producerId = ids[idIndex++];
                    if (followsLostBlock && (next == null || producerId < next.getProducerId())) {
                        return ProducerEntry.createPlaceholder(producerId, startOffset);
                    }
                }
                followsLostBlock = false;
                return entries.pollFirst();
            }
        };
    }

    private List<ProducerEntry> salvageBlock(Disk disk, ProducerRun run, int index) throws DamagedDataException {
        try {
            ByteBuffer block = run.readBlocks(disk, partitionId, index, 1);
            if (run.content() == null) {
                ProducerBlocks.correctFlippedBit(block, run.offset(), index);
            }
            return ProducerBlocks.parseBlock(block, run.offset(), index);
        } catch (DamagedDataException e) {
            if (!omitsLostEntries) {
                throw e;
            }
            return List.of();
        }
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
            lostIdsKnown = false;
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
