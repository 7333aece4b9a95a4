package io.epochlog.storage.quarantine;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.cache.TailCache;
import io.epochlog.storage.checkpoint.FileCleanup;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.QuarantineSpace;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.SegmentReader;
import io.epochlog.storage.reader.StoredLog;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.segment.BatchReference;
import io.epochlog.storage.segment.Segment;
import io.epochlog.storage.wal.WalWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * R9: saves the suffix of a log durably before it is removed. Readable batches go to one file in wire format; segments
 * that fail their checksums are kept as they are. Confined to the state thread; the log does not change meanwhile.
 */
public final class QuarantineWriter {
    public static final String BATCH_FILE_SUFFIX = ".batches";

    /** Ends the label of the files of a log that a forced election has replaced by uploads. */
    public static final String REPLACED_LABEL_SUFFIX = "-replaced";

    public static final int MAGIC = 0x454C5152;
    public static final int HEADER_BYTES = 8;

    private static final Logger LOG = LoggerFactory.getLogger(QuarantineWriter.class);
    private static final int READ_BYTES = 1 << 20;

    private final StoreContext context;
    private final LogState log;
    private final TailCache cache;
    private final @Nullable QuarantineSpace space;
    private final BooleanSupplier tryAbandon;
    private final Runnable onSaved;
    private final String label;
    private final String path;
    private long filePosition;
    private long firstOffset;

    /** The estimated final size of the file at {@code path}. */
    private long expectedFileBytes;

    private enum WriteResult {
        WRITTEN,
        FILE_TRUNCATED,
        NO_SPACE
    }

    /**
     * The WAL position makes the file names unique. {@code space} is null if the whole broker waits for the copy, which may then use
     * all free space. While the copy waits for space, it has no file, and ends without {@code onSaved} once {@code tryAbandon} returns true.
     */
    public QuarantineWriter(
            StoreContext context,
            LogState log,
            TailCache cache,
            WalWriter wal,
            String labelSuffix,
            @Nullable QuarantineSpace space,
            BooleanSupplier tryAbandon,
            Runnable onSaved) {
        this.tryAbandon = tryAbandon;
        this.context = context;
        this.log = log;
        this.cache = cache;
        this.space = space;
        this.onSaved = onSaved;
        label = context.loop().getWallClockMs() + "-" + wal.getEndAddress() + labelSuffix;
        path = DataDirectory.getQuarantinePath(log.getPartitionId() + BATCH_FILE_SUFFIX, label);
    }

    /** Copies the batches from {@code offset} on. */
    public void saveSuffix(long offset) {
        if (offset >= log.getLogEndOffset() || log.isDeleted()) {
            syncFiles();
            return;
        }
        ByteBuffer cached = log.readCached(cache.getView(), offset, log.getLogEndOffset(), READ_BYTES);
        if (cached != null) {
            appendBatches(cached);
            return;
        }
        StoredLog storedLog = log.getStoredLog();
        if (offset < storedLog.start().offset()) {
            saveSuffix(storedLog.start().offset());
            return;
        }
        context.readInBackground(
                log.getPartitionId(),
                reader -> reader.readBatches(log.getPartitionId(), storedLog, offset, Long.MAX_VALUE, READ_BYTES),
                this::appendBatches,
                _ -> copyDamagedSegment(storedLog.listSegmentsFrom(offset).getFirst(), offset));
    }

    /**
     * Saves everything from {@code offset} on of a log that is durably marked as damaged. Whole segments are moved,
     * which needs no space; a crash then leaves a log with the same verified prefix.
     */
    public void saveDamagedSuffix(long offset) {
        List<Segment> segments = log.getStoredLog().listSegmentsFrom(offset);
        if (segments.isEmpty()) {
            saveSuffix(log.getStoredLog().getEndOffset());
        } else {
            saveSegments(segments, offset);
        }
    }

    private void copyDamagedSegment(Segment segment, long offset) {
        long remainingBytes =
                segment.sizeBytes() + segment.referencedBytes() + log.estimateBytesFrom(segment.endOffset());
        if (filePosition == 0) {
            firstOffset = offset;
        }
        runWrite(
                remainingBytes,
                () -> {
                    saveSegment(segment, false);
                    return WriteResult.WRITTEN;
                },
                () -> saveSuffix(segment.endOffset()));
    }

    private void saveSegments(List<Segment> segments, long minMovedOffset) {
        context.writeWithRetry(
                context.threads().getMaintenanceThread(),
                () -> {
                    for (Segment segment : segments) {
                        saveSegment(segment, segment.baseOffset() >= minMovedOffset);
                    }
                    return segments.getLast().endOffset();
                },
                this::saveSuffix);
    }

    /** A moved segment frees its batches in extents at once, so that a log of any size needs the space of one segment. Blocks. */
    private void saveSegment(Segment segment, boolean moved) throws IOException {
        Disk disk = context.disk();
        String source = segment.getPath(log.getPartitionId());
        if (!FileIo.isAccessible(disk, source)) {
            return;
        }
        List<BatchReference> references = !segment.hasExtents()
                ? List.of()
                : context.threads()
                        .getMaintenanceWorker()
                        .segmentReader()
                        .listReferences(log.getPartitionId(), segment);
        String target = DataDirectory.getQuarantinePath(source, label);
        if (!references.isEmpty()) {
            saveReferencedBatches(references, target + BATCH_FILE_SUFFIX);
        }
        if (moved) {
            disk.rename(source, target);
            FileCleanup.discardBatches(context, references);
        } else {
            FileIo.copyFile(disk, source, target);
        }
    }

    /** Durably copies what extents hold of the batches, intact or not, since other logs share those files. Blocks. */
    private void saveReferencedBatches(List<BatchReference> references, String target) throws IOException {
        SegmentReader reader = context.threads().getMaintenanceWorker().segmentReader();
        try (DiskFile file = context.disk().open(target)) {
            file.write(encodeFileHeader(), 0);
            long position = HEADER_BYTES;
            for (BatchReference reference : references) {
                ByteBuffer copy = ByteBuffer.allocate(reference.getBatchSize());
                try {
                    reader.getExtentReader().readUnverified(List.of(reference), (_, batch) -> copy.put(batch));
                } catch (DamagedDataException e) {
                    LOG.warn("Cannot save a batch of partition={}: {}", log.getPartitionId(), e.getMessage());
                    continue;
                }
                file.write(
                        copy.put(0, reference.header(), 0, BatchHeader.SIZE_BYTES)
                                .clear(),
                        position);
                position += copy.capacity();
            }
            FileIo.syncFile(file, target);
        }
        FileIo.syncDirectory(context.disk(), DataDirectory.QUARANTINE);
    }

    private static ByteBuffer encodeFileHeader() {
        return ByteBuffer.allocate(HEADER_BYTES)
                .putInt(MAGIC)
                .putInt(FileIo.FORMAT_VERSION)
                .flip();
    }

    private void appendBatches(ByteBuffer batches) {
        long position = Math.max(HEADER_BYTES, filePosition);
        if (filePosition == 0) {
            firstOffset = BatchHeader.getBaseOffset(batches, batches.position());
            expectedFileBytes = Long.MAX_VALUE;
        }
        long endPosition = position + batches.remaining();
        long endOffset = BatchHeader.findEndOffset(batches);
        expectedFileBytes = Math.min(expectedFileBytes, endPosition + log.estimateBytesFrom(endOffset));
        runWrite(
                Math.max(expectedFileBytes, endPosition) - position,
                () -> {
                    if (position > HEADER_BYTES && FileIo.getFileSize(context.disk(), path) < position) {
                        return WriteResult.FILE_TRUNCATED;
                    }
                    try (DiskFile file = context.disk().open(path)) {
                        if (position == HEADER_BYTES) {
                            file.write(encodeFileHeader(), 0);
                        }
                        file.write(batches.duplicate(), position);
                    }
                    return WriteResult.WRITTEN;
                },
                () -> {
                    filePosition = endPosition;
                    saveSuffix(endOffset);
                });
    }

    /** Runs {@code task} if the copy's {@code remainingBytes} fit, and then {@code nextStep}, unless the file must be written again. */
    private void runWrite(long remainingBytes, StoreContext.WriteTask<WriteResult> task, Runnable nextStep) {
        context.writeWithRetry(
                context.threads().getMaintenanceThread(),
                () -> {
                    if (space == null || remainingBytes <= 0 || space.tryAllocate(path, remainingBytes)) {
                        return task.run();
                    }
                    // Deletion evidence: the log keeps every batch of this incomplete file until onSaved runs.
                    FileIo.deleteUnlessDamaged(context.disk(), path);
                    return WriteResult.NO_SPACE;
                },
                result -> {
                    switch (result) {
                        case WRITTEN -> nextStep.run();
                        case NO_SPACE -> waitForSpace(Objects.requireNonNull(space), filePosition + remainingBytes, 0);
                        case FILE_TRUNCATED -> {
                            LOG.warn(
                                    "Writing path={} again, which was deleted or truncated while it was written", path);
                            restartFile();
                        }
                    }
                });
    }

    private void waitForSpace(QuarantineSpace sharedSpace, long sizeBytes, long attemptCount) {
        if (tryAbandon.getAsBoolean()) {
            return;
        }
        if (attemptCount % StoreContext.ATTEMPTS_PER_WARNING == 0) {
            LOG.error(
                    "The replica of partition={} waits for disk space: its copy of sizeBytes={} to path={} needs usableBytes={}",
                    log.getPartitionId(),
                    sizeBytes,
                    path,
                    sizeBytes + sharedSpace.computeMarginBytes(sizeBytes));
        }
        Runnable check = () -> context.writeWithRetry(
                context.threads().getMaintenanceThread(), () -> sharedSpace.tryAllocate(path, sizeBytes), allocated -> {
                    if (allocated || log.isDeleted()) {
                        restartFile();
                    } else {
                        waitForSpace(sharedSpace, sizeBytes, attemptCount + 1);
                    }
                });
        context.loop().scheduleMs(context.settings().retryDelayMs(), check);
    }

    private void restartFile() {
        filePosition = 0;
        saveSuffix(firstOffset);
    }

    private void syncFiles() {
        long sizeBytes = filePosition;
        boolean hasBatchFile = sizeBytes > 0;
        runWrite(
                0,
                () -> {
                    if (space != null) {
                        space.releaseAllocation(path);
                    }
                    if (hasBatchFile) {
                        FileIo.syncPath(context.disk(), path);
                    }
                    FileIo.syncDirectory(context.disk(), DataDirectory.QUARANTINE);
                    return !hasBatchFile || FileIo.getFileSize(context.disk(), path) >= sizeBytes
                            ? WriteResult.WRITTEN
                            : WriteResult.FILE_TRUNCATED;
                },
                () -> {
                    LOG.warn(
                            "Saved the removed records of partition={} as files={}/{}.*",
                            log.getPartitionId(),
                            DataDirectory.QUARANTINE,
                            label);
                    context.metrics().quarantines.increment();
                    onSaved.run();
                });
    }
}
