package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.codec.WireWriter;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.checkpoint.SegmentPolicy;
import io.epochlog.storage.common.RetentionMark;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.IdentityFiles;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.StoreLoader;
import io.epochlog.storage.log.StoreState;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.manifest.LogImage;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.segment.Extent;
import io.epochlog.storage.segment.RetentionMarks;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.segment.SegmentIndex;
import io.epochlog.storage.segment.SegmentList;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.snapshot.ProducerSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Fills the empty logs of a stopped broker with the segments that 50 MB/s leave after some days. The manifest is exact, in the
 * number, sizes and marks of its segments. Segment files are sparse, so their batches read as damaged. Indexes are valid but have one
 * entry per 16 MiB, which is enough for retention. Extents are only named.
 *
 * @param batchBytes the size of a batch, which has one record per 1,000 bytes
 * @param endTimeMs the append time of the last batch
 * @param layout which files have content
 */
public record SyntheticLogs(int dayCount, int batchBytes, long endTimeMs, Layout layout) {
    private static final long BYTES_PER_SECOND = 50_000_000;
    private static final int RECORD_BYTES = 1_000;
    private static final int ENTRY_BYTES = 16 << 20;
    private static final int FIRST_SEGMENT_BYTES = 64 << 20;
    private static final int MARK_COUNT = 16;
    private static final StorageSettings SETTINGS = StorageSettings.DEFAULTS;
    private static final SegmentPolicy POLICY = new SegmentPolicy(SETTINGS, FeatureVersion.V2);

    /** Only {@code SPARSE} needs a disk with holes. Otherwise the segment files stay empty. */
    public enum Layout {
        WITHOUT_INDEXES,
        WITH_INDEXES,
        SPARSE
    }

    /** Fills the topics with the most logs, equally on each of {@code disks}. */
    public void fillDirectories(List<? extends Disk> disks) throws IOException {
        List<StoreLoader> loaders = new ArrayList<>();
        Map<PartitionId, List<EpochEntry>> histories = new HashMap<>();
        for (Disk disk : disks) {
            loaders.add(new StoreLoader(disk, IdentityFiles.readIdentity(disk), SETTINGS));
            for (LogState log : loaders.getLast().getState().getLogs()) {
                Invariants.checkState(
                        log.getLogEndOffset() == 0,
                        "partition=%s has records; use a new cluster",
                        log.getPartitionId());
                // Replicas must agree on the epoch of the batches, although one may have missed the last election.
                histories.merge(
                        log.getPartitionId(),
                        log.getHistory().getEntries(),
                        (first, second) -> first.size() > second.size() ? first : second);
            }
        }
        Map<UUID, Long> logCounts =
                histories.keySet().stream().collect(Collectors.groupingBy(PartitionId::topicId, Collectors.counting()));
        logCounts.values().retainAll(Set.of(Collections.max(logCounts.values())));
        for (int index = 0; index < disks.size(); index++) {
            fillDirectory(disks.get(index), loaders.get(index), logCounts.keySet(), histories);
        }
    }

    private void fillDirectory(
            Disk disk, StoreLoader loader, Set<UUID> topicIds, Map<PartitionId, List<EpochEntry>> histories)
            throws IOException {
        StoreState state = loader.getState();
        long number = loader.getCheckpoint().number() + 1;
        long logCount = state.getLogs().stream()
                .filter(log -> topicIds.contains(log.getPartitionId().topicId()))
                .count();
        List<LogImage> images = new ArrayList<>();
        for (LogState log : state.getLogs()) {
            PartitionId partitionId = log.getPartitionId();
            images.add(
                    topicIds.contains(partitionId.topicId())
                            ? new LogBuilder(this, disk, partitionId, getTotalBytes() / logCount)
                                    .buildImage(number, histories.get(partitionId))
                            : log.beginCheckpoint());
        }
        long extentCount = usesExtents() ? getTotalBytes() / SETTINGS.getSparseWalFileBytes() + 1 : 0;
        loader.createCheckpointWriter()
                .writeCheckpoint(new Checkpoint(
                        number,
                        loader.getWalEnd(),
                        state.getMetadataIndex(),
                        false,
                        List.of(),
                        images,
                        List.of(),
                        List.of(),
                        FeatureVersion.V2,
                        extentCount,
                        null));
    }

    private long getTotalBytes() {
        return BYTES_PER_SECOND * Duration.ofDays(dayCount).toSeconds();
    }

    private boolean usesExtents() {
        return batchBytes >= SETTINGS.adoption().minBatchBytes();
    }

    private record LogBuilder(SyntheticLogs shape, Disk disk, PartitionId partitionId, long logBytes) {
        LogImage buildImage(long checkpointNumber, List<EpochEntry> history) throws IOException {
            Invariants.checkState(!history.isEmpty(), "partition=%s has never had a leader", partitionId);
            StoredLog log = StoredLog.createFrom(LogSnapshot.EMPTY).withSegments(List.of(), List.of(history.getLast()));
            long fileId = checkpointNumber << DataDirectory.FILE_COUNTER_BITS;
            while (log.getEnd().cumulativeBytes() + ENTRY_BYTES <= logBytes) {
                log = appendSegment(log, fileId++);
            }
            disk.syncDirectory(DataDirectory.getPartitionDirectory(partitionId));
            // Real batches then go to a new segment, and a producer lookup reads no synthetic index.
            Segment last = log.segments().getLast();
            ProducerSnapshot recent = ProducerSnapshot.createInMemory(last.endOffset(), ByteBuffer.allocate(0));
            log = new StoredLog(
                    log.start(),
                    log.getSegmentList().replaceLastSegment(last.truncateTo(log.getEnd())),
                    log.batchEpochs(),
                    log.startProducers(),
                    recent,
                    0);
            return new LogImage(partitionId, 0, log.getEndOffset(), history, log);
        }

        private StoredLog appendSegment(StoredLog previous, long fileId) throws IOException {
            long startBytes = previous.getEnd().cumulativeBytes();
            Segment segment = POLICY.createSegment(
                    fileId, previous.getEndOffset(), createMark(startBytes).appendTimeMs());
            SegmentList segments = previous.getSegmentList().appendSegment(segment);
            SegmentIndex.Builder index = SegmentIndex.Builder.createForAppend(segment, new WireWriter(0));
            long endBytes = startBytes;
            do {
                segment = appendChunk(segment, index, endBytes);
                endBytes += ENTRY_BYTES;
            } while (endBytes + ENTRY_BYTES <= logBytes
                    && POLICY.canExtendLastSegment(
                            previous.withSegments(segments.replaceLastSegment(segment), List.of()), 0));

            List<RetentionMark> marks = new ArrayList<>();
            for (int count = 1; count <= MARK_COUNT; count++) {
                marks.add(createMark(startBytes + (endBytes - startBytes) * count / MARK_COUNT));
            }
            segment = segment.withMarks(
                    segment.isFull(POLICY.getFullSizeBytes()) ? RetentionMarks.selectForFullSegment(marks) : marks);
            writeFiles(segment, index);
            return previous.withSegments(segments.replaceLastSegment(segment), previous.batchEpochs());
        }

        private Segment appendChunk(Segment segment, SegmentIndex.Builder index, long startBytes) {
            RetentionMark end = createMark(startBytes + ENTRY_BYTES);
            boolean referenced = shape.usesExtents();
            SegmentIndex.Entry entry = new SegmentIndex.Entry(
                    segment.sizeBytes(),
                    referenced ? Disk.BLOCK_SIZE : ENTRY_BYTES,
                    ENTRY_BYTES,
                    referenced,
                    segment.endOffset(),
                    end.offset(),
                    end.appendTimeMs(),
                    end.appendTimeMs(),
                    ByteBuffer.allocate(0));
            index.addEntry(entry);
            List<Long> extentIds = referenced
                    ? List.of(computeExtentId(startBytes), computeExtentId(end.cumulativeBytes()))
                    : List.of();
            return segment.addChunk(entry, extentIds, index, List.of(end));
        }

        private long computeExtentId(long cumulativeBytes) {
            return Extent.FIRST_CONSECUTIVE_ID
                    + cumulativeBytes * (shape.getTotalBytes() / logBytes) / SETTINGS.getSparseWalFileBytes();
        }

        private RetentionMark createMark(long cumulativeBytes) {
            double ageFraction = 1 - (double) cumulativeBytes / logBytes;
            long ageMs = (long)
                    (ageFraction * (double) Duration.ofDays(shape.dayCount()).toMillis());
            // Otherwise the segments of all logs would expire in the same second.
            double phase = new SplittableRandom(partitionId.hashCode()).nextDouble();
            ageMs += (long) (phase * ageMs * FIRST_SEGMENT_BYTES / logBytes);
            return new RetentionMark(cumulativeBytes / RECORD_BYTES, cumulativeBytes, shape.endTimeMs() - ageMs);
        }

        private void writeFiles(Segment segment, SegmentIndex.Builder index) throws IOException {
            disk.createDirectories(DataDirectory.getPartitionDirectory(partitionId));
            if (shape.layout() == Layout.WITHOUT_INDEXES) {
                disk.open(segment.getPath(partitionId)).close();
                return;
            }
            try (DiskFile segmentFile = disk.open(segment.getPath(partitionId));
                    DiskFile indexFile = disk.open(segment.getIndexPath(partitionId))) {
                if (shape.layout() == Layout.SPARSE) {
                    // A broker takes a file that starts with a hole for a deleted one.
                    segmentFile.write(ByteBuffer.wrap(new byte[] {1}), 0);
                    segmentFile.write(ByteBuffer.allocate(1), segment.sizeBytes() - 1L);
                }
                index.writeTo(indexFile);
            }
        }
    }
}
