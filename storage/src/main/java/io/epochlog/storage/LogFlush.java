package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One log's part of a checkpoint: appends its cached batches to segments, drops expired segments and renews producer
 * snapshots. It writes only bytes that the previous checkpoint does not use, and the same ones when it is repeated.
 * Confined to one writer thread; blocks.
 */
final class LogFlush {
    private static final int ESTIMATED_ENTRIES_PER_BLOCK = 200;
    private static final int MAX_SNAPSHOT_INTERVAL_FACTOR = 16;
    private static final int SEGMENTS_PER_RETAINED_LOG = 4;

    private final StoreContext context;
    private final DiskThreads.Worker worker;
    private final LogImage image;
    private final PartitionId partitionId;
    private final List<String> unsyncedPaths = new ArrayList<>();
    private StoredLog log;
    private long nextFileId;
    private @Nullable DamagedDataException damage;

    /** The new image, the files to sync before it is durable, and any damage that prevented an optional step. */
    record Result(
            LogImage image,
            List<String> unsyncedPaths,
            @Nullable DamagedDataException damage) {}

    LogFlush(StoreContext context, DiskThreads.Worker worker, LogImage image, long checkpointNumber) {
        this.context = context;
        this.worker = worker;
        this.image = image;
        partitionId = image.partitionId();
        log = image.storedLog();
        nextFileId = checkpointNumber << DataDirectory.FILE_COUNTER_BITS;
    }

    Result writeFiles(CachedBatches batches, CacheView view) throws IOException {
        ByteBuffer installedState = log.startProducers().content();
        if (installedState != null) {
            ProducerSnapshot snapshot = writeSnapshot(log.start().offset(), IndexCursor.START, installedState);
            log = new StoredLog(log.start(), log.segments(), log.batchEpochs(), snapshot, snapshot, 0);
        }
        try {
            renewRecentSnapshot();
        } catch (DamagedDataException e) {
            damage = e;
        }
        for (int index = 0; index < batches.getCount(); ) {
            index = appendToSegment(batches, view, index);
        }
        try {
            dropExpiredSegments();
        } catch (DamagedDataException e) {
            damage = e;
        }
        return new Result(
                new LogImage(partitionId, image.logStartOffset(), image.highWatermark(), image.history(), log),
                unsyncedPaths,
                damage);
    }

    /** Snapshots only committed state, which an ordinary truncation cannot invalidate. */
    private void renewRecentSnapshot() throws IOException, DamagedDataException {
        long baseInterval = context.settings().producerSnapshotIntervalBatches();
        long interval = Math.clamp(
                (long) log.recentProducers().blockCount() * ESTIMATED_ENTRIES_PER_BLOCK / 2,
                baseInterval,
                baseInterval * MAX_SNAPSHOT_INTERVAL_FACTOR);
        // Logs with equal rates must not all write their snapshots in the same checkpoint.
        long jitter = Math.floorMod(partitionId.topicId().hashCode() + partitionId.index() * 7919L, interval);
        long offset = log.getEndOffset();
        if (log.recentBatchCount() < interval / 2 + jitter
                || log.segments().isEmpty()
                || offset > image.highWatermark()) {
            return;
        }
        ProducerSnapshot snapshot =
                writeSnapshot(offset, log.segments().getLast().indexEnd(), encodeProducers(offset));
        log = new StoredLog(log.start(), log.segments(), log.batchEpochs(), log.startProducers(), snapshot, 0);
    }

    private void dropExpiredSegments() throws IOException, DamagedDataException {
        List<Segment> keptSegments = List.copyOf(log.listSegmentsFrom(image.logStartOffset()));
        int droppedCount = log.segments().size() - keptSegments.size();
        if (droppedCount == 0) {
            return;
        }
        RetentionMark start = log.segments().get(droppedCount - 1).marks().getLast();
        ProducerSnapshot snapshot = writeSnapshot(start.offset(), IndexCursor.START, encodeProducers(start.offset()));
        List<EpochEntry> epochs = log.batchEpochs();
        int firstEpochIndex =
                Search.countPrefix(epochs.size(), index -> epochs.get(index).startOffset() <= start.offset()) - 1;
        List<EpochEntry> keptEpochs = new ArrayList<>();
        if (!keptSegments.isEmpty()) {
            keptEpochs.addAll(epochs.subList(firstEpochIndex, epochs.size()));
            keptEpochs.set(0, new EpochEntry(keptEpochs.getFirst().epoch(), start.offset()));
        }
        ProducerSnapshot recent = log.recentProducers().offset() > start.offset() ? log.recentProducers() : snapshot;
        log = new StoredLog(start, keptSegments, keptEpochs, snapshot, recent, log.recentBatchCount());
    }

    /** Writes batches from {@code firstIndex} on to one segment, and returns the index of the first that remains. */
    private int appendToSegment(CachedBatches batches, CacheView view, int firstIndex) throws IOException {
        StorageSettings settings = context.settings();
        List<Segment> segments = new ArrayList<>(log.segments());
        Segment segment =
                canExtendLastSegment() ? segments.removeLast() : Segment.createEmpty(nextFileId++, log.getEndOffset());
        List<EpochEntry> epochs = new ArrayList<>(log.batchEpochs());
        SegmentIndex.Builder indexBuilder = new SegmentIndex.Builder(segment.indexEnd());
        String path = segment.getPath(partitionId);
        int index = firstIndex;
        try (DiskFile file = context.disk().openDirect(path)) {
            ByteBuffer buffer = worker.writeBuffer().reserveBytes(settings.cacheBlockBytes());
            while (index < batches.getCount() && segment.sizeBytes() < settings.segmentBytes()) {
                int endIndex =
                        batches.findEndIndex(index, Long.MAX_VALUE, settings.chunkBytes() - SegmentChunks.HEADER_BYTES);
                int batchBytes = (int) (batches.getCumulativeBytes(endIndex) - batches.getCumulativeBytes(index));
                int chunkSize = SegmentChunks.getChunkSize(batchBytes);
                if (chunkSize > buffer.remaining()) {
                    writeBuffered(file, buffer, segment.sizeBytes());
                    buffer = worker.writeBuffer().reserveBytes(Math.max(chunkSize, settings.cacheBlockBytes()));
                }
                ByteBuffer chunk = buffer.slice(buffer.position(), chunkSize);
                buffer.position(buffer.position() + chunkSize);
                ByteBuffer content = chunk.slice(SegmentChunks.HEADER_BYTES, batchBytes);
                batches.copyBatches(view, index, endIndex, content);
                SegmentChunks.completeChunk(
                        chunk, batchBytes, segment.getChecksumSalt(partitionId), segment.sizeBytes());
                addBatchEpochs(content, epochs);
                SegmentIndex.Entry entry = SegmentIndex.describeChunk(segment.sizeBytes(), content);
                segment = segment.addChunk(
                        entry, indexBuilder.addEntry(entry), batches.getEndMark(endIndex - 1), settings.segmentBytes());
                index = endIndex;
            }
            writeBuffered(file, buffer, segment.sizeBytes());
        }
        indexBuilder.writeFile(context.disk(), segment.getIndexPath(partitionId));
        unsyncedPaths.add(path);
        segments.add(segment);
        log = new StoredLog(
                log.start(),
                segments,
                epochs,
                log.startProducers(),
                log.recentProducers(),
                log.recentBatchCount() + index - firstIndex);
        return index;
    }

    /** Once retention is active, segments stay small relative to the retained log, so that small limits free space. */
    private boolean canExtendLastSegment() {
        if (log.segments().isEmpty()) {
            return false;
        }
        Segment last = log.segments().getLast();
        long logStartOffset = image.logStartOffset();
        boolean largeForRetention = logStartOffset > 0
                && (last.endOffset() - last.baseOffset()) * SEGMENTS_PER_RETAINED_LOG
                        > last.endOffset() - logStartOffset;
        return !last.truncated() && last.sizeBytes() < context.settings().segmentBytes() && !largeForRetention;
    }

    private static void writeBuffered(DiskFile file, ByteBuffer buffer, long endPosition) throws IOException {
        if (buffer.position() > 0) {
            file.write(buffer.slice(0, buffer.position()), endPosition - buffer.position());
        }
    }

    private static void addBatchEpochs(ByteBuffer batches, List<EpochEntry> epochs) {
        for (int position = 0; position < batches.limit(); position += BatchHeader.getBatchSize(batches, position)) {
            int epoch = BatchHeader.getLeaderEpoch(batches, position);
            if (epochs.isEmpty() || epochs.getLast().epoch() != epoch) {
                epochs.add(new EpochEntry(epoch, BatchHeader.getBaseOffset(batches, position)));
            }
        }
    }

    private ByteBuffer encodeProducers(long offset) throws DamagedDataException {
        return new StoredProducers(worker.segmentReader(), partitionId, log).encodeState(offset, List.of());
    }

    private ProducerSnapshot writeSnapshot(long offset, IndexCursor indexCursor, ByteBuffer content)
            throws IOException {
        ProducerSnapshot snapshot = new ProducerSnapshot(
                offset, nextFileId++, content.remaining() / ProducerBlocks.BLOCK_BYTES, indexCursor, null);
        if (snapshot.hasFile()) {
            String path = snapshot.getPath(partitionId);
            try (DiskFile file = context.disk().open(path)) {
                file.write(content.duplicate(), 0);
            }
            unsyncedPaths.add(path);
        }
        return snapshot;
    }
}
