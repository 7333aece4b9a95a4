package io.epochlog.storage.segment;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.DamagedDataException;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.ExtentChangeMarker;
import io.epochlog.storage.file.WalFile;
import java.io.IOException;
import java.util.List;

/**
 * A full WAL file that a checkpoint adopts: the file moves to the log directory, and segments refer to its large batches
 * instead of copying them. It moves only after that checkpoint is durable, because the previous one replays it.
 */
public record Extent(long fileId, WalFile walFile) {
    /** From feature version 2, IDs are consecutive from this one, so that two IDs describe the extents of a segment. Earlier IDs are lower. */
    public static final long FIRST_CONSECUTIVE_ID = 1L << 60;

    public static final String DIRECTORY_PREFIX = DataDirectory.LOGS + "/extents-";

    /** A month of large batches has two million extents, so each 4,096 get a directory. */
    private static final int DIRECTORY_SHIFT = 12;

    public static String getPath(long fileId) {
        return fileId < FIRST_CONSECUTIVE_ID
                ? DataDirectory.LOGS + "/wal." + Long.toHexString(fileId) + ".extent"
                : getDirectory(fileId) + "/" + Long.toHexString(fileId - FIRST_CONSECUTIVE_ID) + ".extent";
    }

    public static String getDirectory(long fileId) {
        return fileId < FIRST_CONSECUTIVE_ID
                ? DataDirectory.LOGS
                : DIRECTORY_PREFIX + Long.toHexString((fileId - FIRST_CONSECUTIVE_ID) >> DIRECTORY_SHIFT);
    }

    /**
     * Moves the WAL files of {@code extents} durably, and verifies the results. Blocks; after an {@link IOException} it can be
     * repeated, and succeeds once {@link WalFileSet#restoreLostFiles} has written a lost file again.
     */
    public static void moveFiles(Disk disk, List<Extent> extents) throws IOException {
        if (extents.isEmpty()) {
            return;
        }
        List<String> directories = extents.stream()
                .map(extent -> getDirectory(extent.fileId()))
                .distinct()
                .toList();
        for (String directory : directories) {
            disk.createDirectories(directory);
        }
        // A power loss must not remove a directory together with the files that have moved there.
        FileIo.syncDirectory(disk, DataDirectory.LOGS);
        for (Extent extent : extents) {
            if (disk.exists(extent.walFile().getPath())) {
                disk.rename(extent.walFile().getPath(), getPath(extent.fileId()));
                ExtentChangeMarker.recordChange(disk);
            }
            if (!extent.isMoved(disk)) {
                throw new IOException("path=" + extent.walFile().getPath()
                        + " was deleted or truncated before its move to path=" + getPath(extent.fileId()));
            }
        }
        for (String directory : directories) {
            FileIo.syncDirectory(disk, directory);
        }
        FileIo.syncDirectory(disk, DataDirectory.WAL);
    }

    /** Returns whether the log directory has a file of this ID with the header and the size of {@code walFile}. Blocks. */
    public boolean isMoved(Disk disk) throws IOException {
        try {
            return walFile.equals(WalFile.readHeader(disk, getPath(fileId), disk.allocateAligned(Disk.BLOCK_SIZE)));
        } catch (DamagedDataException _) {
            return false;
        }
    }
}
