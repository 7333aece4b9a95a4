package io.epochlog.storage.quarantine;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.segment.SegmentChunks;
import io.epochlog.storage.wal.WalFrames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds the intact batches in a quarantined file of any kind: removed batches, a segment, a WAL file or an extent. Most of
 * these are quarantined because their framing is damaged, so a batch is recognized by its own header and CRC instead. That
 * CRC does not cover the batch's offset and epoch. Other bytes can resemble the header of a damaged batch, so only the
 * appended batches of an intact WAL frame are scanned. Confined to one thread; every method blocks.
 */
public final class QuarantineReader {
    private static final int WINDOW_BYTES = 1 << 20;
    private static final int MAX_BATCH_BYTES = 128 << 20;
    private static final int MAGIC_POSITION = 16;
    private static final Pattern PARTITION_ID =
            Pattern.compile("\\.(\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})-(\\d{1,9})\\.[^/]*$");

    private final Source source;
    private final long sizeBytes;
    private final @Nullable PartitionId filePartitionId;
    private final boolean isBatchFile;
    private final List<Long> damagedPositions = new ArrayList<>();

    /** The remaining ranges of the current WAL frame that hold no batch, as end positions by start position. */
    private final NavigableMap<Long, Long> skippedRanges = new TreeMap<>();

    private ByteBuffer window = ByteBuffer.allocate(0);
    private long windowPosition;
    private long position;
    private long previousEndPosition;
    private long previousEndOffset;
    private @Nullable PartitionId previousPartitionId;

    /** Where the last damaged batch ends according to its header. */
    private long damagedEndPosition;

    /** The bytes of a local or remote file. */
    public interface Source {
        /** Fills {@code target} from {@code position}; the range lies inside the file. */
        void readBytes(ByteBuffer target, long position) throws IOException;
    }

    /** {@code partitionId} is null if neither the file's name nor a WAL entry's header supplies it. */
    public record Batch(@Nullable PartitionId partitionId, ByteBuffer bytes) {}

    public QuarantineReader(String fileName, long sizeBytes, Source source) {
        this.source = source;
        this.sizeBytes = sizeBytes;
        filePartitionId = findPartitionId(fileName);
        isBatchFile = fileName.endsWith(QuarantineWriter.BATCH_FILE_SUFFIX);
        previousEndPosition = isBatchFile ? QuarantineWriter.HEADER_BYTES : -1;
    }

    /** Returns the partition in the name of a quarantined file, or null for a file that partitions share. */
    public static @Nullable PartitionId findPartitionId(String fileName) {
        Matcher matcher = PARTITION_ID.matcher(fileName);
        return matcher.find()
                ? new PartitionId(UUID.fromString(matcher.group(1)), Integer.parseInt(matcher.group(2)))
                : null;
    }

    /** Returns the next intact batch, or null at the end of the file. */
    public @Nullable Batch readBatch() throws IOException {
        if (position == 0 && sizeBytes >= QuarantineWriter.HEADER_BYTES) {
            checkFormatVersion(readRange(0, QuarantineWriter.HEADER_BYTES));
        }
        while (position < sizeBytes) {
            if (skippedRanges.isEmpty()) {
                parseWalFrame();
            }
            if (!skippedRanges.isEmpty() && position >= skippedRanges.firstKey()) {
                position = Math.max(position, skippedRanges.pollFirstEntry().getValue());
                damagedEndPosition = 0;
                continue;
            }
            if (isAtReferenceChunk()) {
                position += Disk.BLOCK_SIZE;
                continue;
            }
            ByteBuffer batch = readCandidate();
            if (batch != null && BatchHeader.hasValidChecksum(batch)) {
                recordBatch(batch);
                position = previousEndPosition;
                damagedEndPosition = 0;
                return new Batch(previousPartitionId, batch);
            }
            if (batch != null) {
                recordBatch(batch);
                damagedEndPosition = previousEndPosition;
            }
            if (batch != null || (isBatchFile && position == previousEndPosition)) {
                damagedPositions.add(position);
            }
            position++;
        }
        return null;
    }

    /** Returns the file positions of the damaged or incomplete batches that were skipped so far. */
    public List<Long> getDamagedPositions() {
        return damagedPositions;
    }

    /** Returns the intact batches of a file that fits in memory. */
    public static List<ByteBuffer> readAllBatches(Disk disk, String path) throws IOException {
        try (DiskFile file = disk.openForReading(path, false)) {
            QuarantineReader reader = new QuarantineReader(path, file.getSize(), file::read);
            List<ByteBuffer> batches = new ArrayList<>();
            for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
                batches.add(batch.bytes());
            }
            return batches;
        }
    }

    private static void checkFormatVersion(ByteBuffer header) throws IOException {
        int formatVersion = header.getInt(Integer.BYTES);
        if (header.getInt(0) == QuarantineWriter.MAGIC && formatVersion != FileIo.FORMAT_VERSION) {
            throw new IOException("the quarantined file " + FileIo.describeUnknownVersion(formatVersion));
        }
    }

    /** Fills {@code skippedRanges} if an intact WAL frame starts at the current position, outside of a damaged batch. */
    private void parseWalFrame() throws IOException {
        if (filePartitionId != null
                || position % Disk.BLOCK_SIZE != 0
                || position < damagedEndPosition
                || position + WalFrames.HEADER_BYTES > sizeBytes) {
            return;
        }
        long frameBytes = WalFrames.getStatedFrameBytes(readRange(position, WalFrames.HEADER_BYTES));
        if (frameBytes > 0 && frameBytes <= Math.min(MAX_BATCH_BYTES, sizeBytes - position)) {
            WalFrames.findRangesWithoutBatches(readRange(position, (int) frameBytes))
                    .forEach((start, end) -> skippedRanges.put(position + start, position + end));
        }
    }

    /** Such a chunk holds only batch headers. Its batches are quarantined in a separate file. */
    private boolean isAtReferenceChunk() throws IOException {
        return position % Disk.BLOCK_SIZE == 0
                && position + Disk.BLOCK_SIZE <= sizeBytes
                && SegmentChunks.hasReferences(readRange(position, Disk.BLOCK_SIZE));
    }

    /** Returns the batch at the current position, unverified, or null if no consistent header starts there. */
    private @Nullable ByteBuffer readCandidate() throws IOException {
        int batchBytes = readConsistentBatchSize(position);
        if (batchBytes == 0) {
            return null;
        }
        // A record's value can itself contain a batch. Only the successor of a batch with a damaged length starts
        // inside it.
        if (position < damagedEndPosition
                && BatchHeader.getBaseOffset(readRange(position, BatchHeader.SIZE_BYTES), 0) != previousEndOffset) {
            return null;
        }
        ByteBuffer batch = readRange(position, batchBytes);
        // Compaction leaves fewer records than offsets. Arbitrary bytes often do too, so such a header needs its CRC.
        boolean partial = batchBytes > BatchHeader.SIZE_BYTES && BatchHeader.lacksRecords(batch, 0);
        boolean needsChecksum = partial || overlapsIntactBatch();
        return !needsChecksum || BatchHeader.hasValidChecksum(batch) ? batch : null;
    }

    /** Returns whether an intact batch starts inside the header at the current position, which is then no header. */
    private boolean overlapsIntactBatch() throws IOException {
        for (long startPosition = position + 1; startPosition < position + BatchHeader.SIZE_BYTES; startPosition++) {
            int batchBytes = readConsistentBatchSize(startPosition);
            if (batchBytes > 0 && BatchHeader.hasValidChecksum(readRange(startPosition, batchBytes))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the size of the batch at {@code startPosition}, or 0 if no consistent header starts there. */
    private int readConsistentBatchSize(long startPosition) throws IOException {
        if (startPosition + BatchHeader.SIZE_BYTES > sizeBytes) {
            return 0;
        }
        int index = loadRange(startPosition, BatchHeader.SIZE_BYTES);
        int batchBytes = BatchHeader.getBatchSize(window, index);
        boolean consistent = window.get(index + MAGIC_POSITION) == RecordBatch.MAGIC_VALUE_V2
                && batchBytes >= BatchHeader.SIZE_BYTES
                && batchBytes <= Math.min(MAX_BATCH_BYTES, sizeBytes - startPosition)
                && BatchHeader.getRecordCount(window, index) >= 0
                && BatchHeader.getRecordCount(window, index)
                        <= (batchBytes == BatchHeader.SIZE_BYTES ? 0 : BatchHeader.getOffsetCount(window, index));
        return consistent ? batchBytes : 0;
    }

    private void recordBatch(ByteBuffer batch) throws IOException {
        if (filePartitionId != null) {
            previousPartitionId = filePartitionId;
        } else if (position != previousEndPosition) {
            previousPartitionId = position < WalFrames.APPEND_HEADER_BYTES
                    ? null
                    : WalFrames.findAppendPartition(
                            readRange(position - WalFrames.APPEND_HEADER_BYTES, WalFrames.APPEND_HEADER_BYTES));
        }
        previousEndPosition = position + batch.limit();
        previousEndOffset = BatchHeader.getEndOffset(batch, 0);
    }

    private ByteBuffer readRange(long startPosition, int length) throws IOException {
        int index = loadRange(startPosition, length);
        return window.slice(index, length);
    }

    /** Returns the index of {@code startPosition} in the window. A new window is a new buffer, so earlier slices stay valid. */
    private int loadRange(long startPosition, int length) throws IOException {
        if (startPosition < windowPosition || startPosition + length > windowPosition + window.limit()) {
            window = ByteBuffer.allocate((int) Math.min(Math.max(length, WINDOW_BYTES), sizeBytes - startPosition));
            windowPosition = startPosition;
            source.readBytes(window.duplicate(), startPosition);
        }
        return (int) (startPosition - windowPosition);
    }
}
