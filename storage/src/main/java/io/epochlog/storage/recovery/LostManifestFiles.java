package io.epochlog.storage.recovery;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.DamagedDataException;
import io.epochlog.storage.QuarantineReader;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.manifest.Checkpoint;
import io.epochlog.storage.producer.ProducerFiles;
import io.epochlog.storage.segment.SegmentChunks;
import io.epochlog.storage.segment.SegmentReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The files that went to quarantine because both copies of the manifest were lost. Methods that take a disk block. */
final class LostManifestFiles {
    /** File IDs are never reused while these files exist, so one label serves every such loss. */
    static final String LABEL = "lost-manifest";

    private static final Pattern FILE_NAME =
            Pattern.compile(LABEL + "\\.(extents-)?[^.]+\\.([0-9a-f]{1,15})\\.(\\w+)$");

    private LostManifestFiles() {}

    /** A segment file, and the offset of its first batch, which is -1 until it has been read. */
    record SegmentFile(long fileId, long baseOffset) {}

    static String getQuarantinePath(String path) {
        return DataDirectory.getQuarantinePath(path, LABEL);
    }

    /**
     * Returns the checkpoint that replaces a lost one. A segment's checksums include its file ID, and its references the IDs
     * of extents, so the old files can return only if new ones get higher IDs.
     */
    static Checkpoint createEmptyCheckpoint(Disk disk, boolean hasManifest) throws IOException {
        Checkpoint empty = Checkpoint.createEmpty(FeatureVersion.V1);
        OrphanFiles orphans = new OrphanFiles(disk, empty, true, _ -> false);
        List<String> directories = orphans.listDirectories();
        List<String> names = new ArrayList<>(disk.listDirectory(DataDirectory.QUARANTINE));
        names.removeIf(name -> !name.startsWith(LABEL));
        if (!hasManifest && names.isEmpty() && directories.equals(List.of(DataDirectory.LOGS))) {
            return empty;
        }
        for (String directory : directories) {
            orphans.listOrphans(directory).forEach(path -> names.add(getQuarantinePath(path)));
        }
        long number = 0;
        long extentCount = 0;
        for (String name : names) {
            Matcher matcher = FILE_NAME.matcher(name);
            if (!matcher.find()) {
                continue;
            }
            long fileId = Long.parseLong(matcher.group(2), 16);
            if (matcher.group(1) != null) {
                extentCount = Math.max(extentCount, fileId + 1);
            } else if (fileId < ProducerFiles.MIN_FILE_ID) {
                number = Math.max(number, fileId >>> DataDirectory.FILE_COUNTER_BITS);
            }
        }
        return Checkpoint.createEmpty(FeatureVersion.V2, number, extentCount);
    }

    static Map<PartitionId, List<SegmentFile>> listSegmentFiles(Disk disk) throws IOException {
        Map<PartitionId, List<SegmentFile>> files = new HashMap<>();
        for (String name : disk.listDirectory(DataDirectory.QUARANTINE)) {
            Matcher matcher = FILE_NAME.matcher(name);
            PartitionId partitionId = matcher.matches() && matcher.group(3).equals("segment")
                    ? QuarantineReader.findPartitionId(name)
                    : null;
            if (partitionId != null) {
                files.computeIfAbsent(partitionId, _ -> new ArrayList<>())
                        .add(new SegmentFile(Long.parseLong(matcher.group(2), 16), -1));
            }
        }
        return files;
    }

    /** Returns the files that start with a chunk, by ascending base offset. The offsets are not verified. */
    static List<SegmentFile> readBaseOffsets(SegmentReader reader, PartitionId partitionId, List<SegmentFile> files) {
        return files.stream()
                .map(file -> new SegmentFile(file.fileId(), readBaseOffset(reader, partitionId, file.fileId())))
                .filter(file -> file.baseOffset() >= 0)
                .sorted(Comparator.comparingLong(SegmentFile::baseOffset).thenComparingLong(SegmentFile::fileId))
                .toList();
    }

    private static long readBaseOffset(SegmentReader reader, PartitionId partitionId, long fileId) {
        String path = getQuarantinePath(DataDirectory.getLogFilePath(partitionId, fileId, "segment"));
        try {
            ByteBuffer block = reader.getChunkReader().readRange(path, 0, Disk.BLOCK_SIZE);
            return block.limit() < Disk.BLOCK_SIZE || SegmentChunks.readPayloadBytes(block) < 0
                    ? -1
                    : BatchHeader.getBaseOffset(block, SegmentChunks.getFirstBatchPosition(block));
        } catch (DamagedDataException e) {
            return -1;
        }
    }
}
