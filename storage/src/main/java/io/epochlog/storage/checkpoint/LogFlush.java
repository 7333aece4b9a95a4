package io.epochlog.storage.checkpoint;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.MediaErrors;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.RetentionMark;
import io.epochlog.storage.common.Search;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.executor.DiskThreads;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.log.LogReplacement;
import io.epochlog.storage.log.PreparedDrop;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.storage.reader.HistoryRepair;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.reader.StoredProducers;
import io.epochlog.storage.segment.IndexCursor;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.snapshot.ProducerBlocks;
import io.epochlog.storage.snapshot.ProducerRun;
import io.epochlog.storage.snapshot.ProducerRunWriter;
import io.epochlog.storage.snapshot.ProducerSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One log's part of a checkpoint: applies a {@link PreparedDrop}, appends its cached batches to segments and renews
 * the recent producer snapshot. It writes only bytes that the previous checkpoint does not use, and the same ones when it is repeated.
 * Confined to one writer thread; blocks.
 */
final class LogFlush {
    private static final Logger LOG = LoggerFactory.getLogger(LogFlush.class);

    private static final int MAX_SNAPSHOT_INTERVAL_FACTOR = 16;

    private final StoreContext context;
    private final DiskThreads.Worker worker;
    private final ChunkWriteBatch writeBatch;
    private final SegmentPolicy policy;
    private final LogImage image;
    private final PartitionId partitionId;
    private final List<String> unsyncedPaths = new ArrayList<>();
    private final Set<String> unsyncedDirectories = new LinkedHashSet<>();
    private final List<Segment> droppedSegments = new ArrayList<>();
    private final ProducerRunWriter runWriter;
    private StoredLog log;
    private long nextFileId;
    private @Nullable DamagedDataException damage;

    /** The new image, the files and directories to sync before it is durable, the expired segments, and any damage that prevented an optional step. */
    record Result(
            LogImage image,
            List<String> unsyncedPaths,
            Set<String> unsyncedDirectories,
            List<Segment> droppedSegments,
            @Nullable DamagedDataException damage) {
        List<String> listWrittenSnapshots() {
            List<String> paths = new ArrayList<>();
            for (String path : unsyncedPaths) {
                if (path.endsWith(".producers")) {
                    paths.add(path);
                }
            }
            return paths;
        }
    }

    LogFlush(
            StoreContext context,
            DiskThreads.Worker worker,
            ChunkWriteBatch writeBatch,
            SegmentPolicy policy,
            LogImage image,
            long checkpointNumber) {
        this.policy = policy;
        this.context = context;
        this.worker = worker;
        this.writeBatch = writeBatch;
        this.image = image;
        partitionId = image.partitionId();
        log = image.storedLog();
        nextFileId = checkpointNumber << DataDirectory.FILE_COUNTER_BITS;
        runWriter = new ProducerRunWriter(
                context.disk(),
                context.settings(),
                context.metrics(),
                partitionId,
                policy.featureVersion(),
                () -> nextFileId++);
    }

    Result writeFiles(SegmentAppender.Source source, @Nullable LogReplacement replacement, @Nullable PreparedDrop drop)
            throws IOException {
        if (drop != null) {
            dropSegments(drop.snapshot());
            drop.createdRuns().forEach(run -> unsyncedPaths.add(run.getPath(partitionId)));
        }
        ByteBuffer installedState = log.startProducers().content();
        if (installedState != null) {
            ProducerSnapshot snapshot = writeSnapshot(log.start().offset(), installedState)
                    .withDroppedTimestamps(log.startProducers().droppedTimestamps());
            log = new StoredLog(log.start(), log.segments(), log.batchEpochs(), snapshot, snapshot, 0);
        }
        try {
            renewRecentSnapshot();
        } catch (DamagedDataException e) {
            damage = e;
        }
        for (int index = 0; index < source.batches().getCount(); ) {
            index = appendToSegment(source, index);
        }
        if (replacement != null) {
            applyReplacement(replacement);
        }
        unsyncedPaths.addAll(runWriter.getCreatedPaths());
        LogImage flushed = image.withContent(image.history(), log);
        CompactionState compaction = replacement == null ? null : replacement.compaction();
        return new Result(
                compaction == null ? flushed : flushed.withCompaction(compaction),
                unsyncedPaths,
                unsyncedDirectories,
                droppedSegments,
                damage);
    }

    /** Snapshots only committed state, which an ordinary truncation cannot invalidate. */
    private void renewRecentSnapshot() throws IOException, DamagedDataException {
        long baseInterval = context.settings().producerSnapshotIntervalBatches();
        long interval = Math.clamp(
                log.recentProducers().countEntries() / 2, baseInterval, baseInterval * MAX_SNAPSHOT_INTERVAL_FACTOR);
        // Logs with equal rates must not all write their snapshots in the same checkpoint.
        long jitter = Math.floorMod(partitionId.topicId().hashCode() + partitionId.index() * 7919L, interval);
        long offset = log.getEndOffset();
        if (log.recentBatchCount() < interval / 2 + jitter
                || log.segments().isEmpty()
                || offset > image.highWatermark()) {
            return;
        }
        ProducerSnapshot snapshot = openStoredProducers().advanceSnapshot(offset, runWriter);
        if (!runWriter.getPolicy().allowsSeveralRuns()) {
            snapshot = snapshot.convertToSingleFile(log.segments().getLast().indexEnd());
        }
        long remainingBatchCount = snapshot.offset() == offset ? 0 : log.recentBatchCount();
        log = new StoredLog(
                log.start(), log.segments(), log.batchEpochs(), log.startProducers(), snapshot, remainingBatchCount);
    }

    private void applyReplacement(LogReplacement replacement) throws IOException {
        RangeReplacer replacer = new RangeReplacer(this::writeSegments, droppedSegments::add);
        for (LogReplacement.Range range : replacement.ranges()) {
            log = replacer.replaceRange(log, range);
        }
        for (LogReplacement.Rewrite rewrite : replacement.rewrites()) {
            log = replacer.applyRewrite(log, rewrite);
        }
        LogSnapshot prefix = replacement.prefix();
        if (prefix != null && prefix.offset() >= log.start().offset()) {
            log = replacer.splitAt(log, prefix.offset());
            ProducerSnapshot producers = prefix.producerFile() != null
                    ? prefix.toProducerSnapshot()
                    : writeSnapshot(prefix.offset(), prefix.producerState())
                            .withDroppedTimestamps(prefix.droppedTimestamps());
            dropSegments(openStoredProducers()
                    .addDroppedTimestamps(
                            producers, policy.featureVersion(), context.loop().getWallClockMs()));
            log = openStoredProducers().dropRecentSnapshotIfDamaged();
        }
    }

    private List<Segment> writeSegments(SegmentAppender.Source source, boolean confirmed) throws IOException {
        List<Segment> segments = new ArrayList<>();
        for (int index = 0; index < source.batches().getCount(); ) {
            Segment segment = createSegment(source, index);

            SegmentAppender appender = createAppender(segment, source);
            if (!confirmed) {
                appender.invalidateChecksums();
            }
            index = appender.appendBatches(index, policy.getFullSizeBytes(), new ArrayList<>());
            segments.add(appender.getSegment());
            unsyncedPaths.add(appender.getPath());
        }
        writeBatch.submitWrites();
        return segments;
    }

    /** Drops the segments below the offset of {@code snapshot}, a segment boundary. */
    private void dropSegments(ProducerSnapshot snapshot) {
        int droppedCount =
                log.segments().size() - log.listSegmentsFrom(snapshot.offset()).size();
        List<Segment> keptSegments = log.getSegmentList().dropFirstSegments(droppedCount);
        RetentionMark start = droppedCount == 0
                ? log.start()
                : log.segments().get(droppedCount - 1).marks().getLast();

        List<EpochEntry> epochs = log.batchEpochs();
        int firstEpochIndex =
                Search.countPrefix(epochs.size(), index -> epochs.get(index).startOffset() <= start.offset()) - 1;
        List<EpochEntry> keptEpochs = new ArrayList<>();
        if (firstEpochIndex < 0) {
            keptEpochs.addAll(epochs);
        } else if (!keptSegments.isEmpty()) {
            keptEpochs.addAll(epochs.subList(firstEpochIndex, epochs.size()));
            keptEpochs.set(0, new EpochEntry(keptEpochs.getFirst().epoch(), start.offset()));
        }
        ProducerSnapshot recent = log.recentProducers().offset() > start.offset() ? log.recentProducers() : snapshot;
        droppedSegments.addAll(log.segments().subList(0, droppedCount));
        log = new StoredLog(start, keptSegments, keptEpochs, snapshot, recent, log.recentBatchCount());
    }

    /** Writes batches from {@code firstIndex} on to one segment, and returns the index of the first that remains. */
    private int appendToSegment(SegmentAppender.Source source, int firstIndex) throws IOException {
        try {
            if (policy.canExtendLastSegment(log, image.logStartOffset())) {
                return writeBatches(source, firstIndex, true);
            }
            if (!log.segments().isEmpty()) {
                sealSegment(log.segments().getLast());
            }
        } catch (IOException e) {
            if (!MediaErrors.isMediaError(e)) {
                throw e;
            }
            String path = log.segments().getLast().getPath(partitionId);
            int nextIndex = writeBatches(source, firstIndex, false);
            LOG.warn("Started a new segment, because path={} cannot be written: {}", path, e.toString());
            return nextIndex;
        }
        return writeBatches(source, firstIndex, false);
    }

    private int writeBatches(SegmentAppender.Source source, int firstIndex, boolean extending) throws IOException {
        Segment segment = extending ? log.segments().getLast() : createSegment(source, firstIndex);

        List<EpochEntry> epochs = new ArrayList<>(log.batchEpochs());
        SegmentAppender appender = createAppender(segment, source);
        int index = appender.appendBatches(firstIndex, policy.getFullSizeBytes(), epochs);
        writeBatch.endSegment();
        unsyncedPaths.add(appender.getPath());
        if (segment.getFormatVersion() > 1 && epochs.size() > HistoryRepair.MAX_BATCH_EPOCH_COUNT) {
            epochs = List.copyOf(epochs.subList(epochs.size() - HistoryRepair.MAX_BATCH_EPOCH_COUNT, epochs.size()));
        }

        List<Segment> segments = extending
                ? log.getSegmentList().replaceLastSegment(appender.getSegment())
                : log.getSegmentList().appendSegment(appender.getSegment());
        log = new StoredLog(
                log.start(),
                segments,
                epochs,
                log.startProducers(),
                log.recentProducers(),
                log.recentBatchCount() + index - firstIndex);
        return index;
    }

    private SegmentAppender createAppender(Segment segment, SegmentAppender.Source source) throws IOException {
        SegmentAppender appender =
                new SegmentAppender(context, worker.flushBuffers(), writeBatch, partitionId, segment, source);
        prepareDirectory(segment, appender.getPath());
        return appender;
    }

    /** Completes the writes of the batches below {@code offset}, so that their files can be read or truncated. */
    private void submitWritesBelow(long offset) throws IOException {
        if (offset > image.storedLog().getEndOffset()) {
            writeBatch.submitWrites();
        }
    }

    /** Frees the space that was preallocated after the last chunk. */
    private void sealSegment(Segment segment) throws IOException {
        submitWritesBelow(segment.endOffset());
        String path = segment.getPath(partitionId);
        if (segment.getFormatVersion() > 1 && context.disk().exists(path)) {
            context.activeFiles().useFile(path, true, file -> file.truncate(segment.sizeBytes()));
        }
        segment.listPaths(partitionId).forEach(context.activeFiles()::closeFile);
    }

    /** Returns an empty segment for the batches from {@code firstIndex} on. */
    private Segment createSegment(SegmentAppender.Source source, int firstIndex) throws IOException {
        CachedBatches batches = source.batches();
        return policy.createSegment(
                context.disk(),
                partitionId,
                nextFileId++,
                batches.getBaseOffset(firstIndex),
                batches.getEndMark(firstIndex).appendTimeMs());
    }

    /** Also recreates a directory or segment file that was deleted meanwhile, so that new batches are stored and the earlier ones can be repaired. */
    private void prepareDirectory(Segment segment, String path) throws IOException {
        if (segment.sizeBytes() == 0 || !context.disk().exists(path)) {
            String directory = segment.getDirectory(partitionId);
            segment.listPaths(partitionId).forEach(context.activeFiles()::closeFile);
            context.disk().createDirectories(directory);
            unsyncedDirectories.add(directory);
        }
    }

    private StoredProducers openStoredProducers() {
        return new StoredProducers(worker.segmentReader(), partitionId, log);
    }

    private ProducerSnapshot writeSnapshot(long offset, ByteBuffer content) throws IOException {
        if (runWriter.getPolicy().allowsSeveralRuns()) {
            try {
                // Unlike a copy of the blocks, a new run has the ID ranges that ProducerStateSalvage needs.
                List<ProducerRun> runs =
                        ProducerSnapshot.createInMemory(offset, content).listRuns();
                return ProducerSnapshot.createFrom(offset, runWriter.addChanges(runs, List.of(), offset));
            } catch (DamagedDataException e) {
                damage = e;
            }
        }
        long fileId = nextFileId++;
        if (content.hasRemaining()) {
            runWriter.writeBlocks(fileId, 0, content);
        }
        return new ProducerSnapshot(
                offset,
                fileId,
                content.remaining() / ProducerBlocks.BLOCK_BYTES,
                IndexCursor.START,
                null,
                List.of(),
                null);
    }
}
