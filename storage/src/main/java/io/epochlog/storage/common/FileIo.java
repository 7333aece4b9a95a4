package io.epochlog.storage.common;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.runtime.disk.MediaErrors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocking file operations with the store's failure policy. A failed write throws {@link IOException} and may be
 * retried. A failed sync throws {@link UncheckedIOException}, which stops the process. A read that keeps failing is
 * damage. A file that cannot be opened for another reason throws {@link TransientReadException}.
 */
public final class FileIo {
    public static final int FORMAT_VERSION = 1;
    public static final String TEMPORARY_SUFFIX = ".tmp";

    /** The value of a file time that is not known. */
    public static final long UNKNOWN_TIME_MS = 0;

    private static final Logger LOG = LoggerFactory.getLogger(FileIo.class);

    private FileIo() {}

    /** Returns the end of a sentence that starts with the name of a file. */
    public static String describeUnknownVersion(int formatVersion) {
        return describeUnknownVersion(formatVersion, FORMAT_VERSION);
    }

    public static String describeUnknownVersion(int formatVersion, int latestVersion) {
        return "has formatVersion=" + formatVersion + ", but this release reads formatVersion=" + latestVersion;
    }

    /**
     * Names the cause for a block that failed verification. Another version counts as damage here, because the
     * checkpoint that names the file has this version.
     */
    public static String describeDamage(ByteBuffer block, int magic, int latestVersion) {
        boolean hasHeader = block.limit() >= 2 * Integer.BYTES && block.getInt(0) == magic;
        return hasHeader && block.getInt(4) > latestVersion
                ? describeUnknownVersion(block.getInt(4), latestVersion)
                : "fails its checksum";
    }

    public static long alignUp(long sizeBytes) {
        return (sizeBytes + Disk.BLOCK_SIZE - 1) & -Disk.BLOCK_SIZE;
    }

    /** Returns the CRC-32C of {@code salt} and the remaining bytes of {@code bytes}, whose position does not change. */
    public static int computeChecksum(long salt, ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        for (int shift = Long.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            checksum.update((int) (salt >>> shift));
        }
        checksum.update(bytes.duplicate());
        return (int) checksum.getValue();
    }

    /** Returns a copy of the remaining bytes of {@code parts}, whose positions do not change. */
    public static ByteBuffer concatenateBuffers(List<ByteBuffer> parts) {
        ByteBuffer content = ByteBuffer.allocate(
                parts.stream().mapToInt(ByteBuffer::remaining).sum());
        parts.forEach(part -> content.put(part.duplicate()));
        return content.flip();
    }

    public static void syncFile(DiskFile file, String path) {
        try {
            file.sync();
        } catch (IOException e) {
            throw new UncheckedIOException("fsync failed for path=" + path, e);
        }
    }

    public static void syncPath(Disk disk, String path) {
        try (DiskFile file = disk.open(path)) {
            syncFile(file, path);
        } catch (NoSuchFileException e) {
            // The loss is the same as if the deletion had followed the sync, and the monitors have it repaired.
            LOG.warn("The directory of path={} was deleted before its fsync", path);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open path=" + path + " for fsync", e);
        }
    }

    public static void syncDirectory(Disk disk, String directory) {
        try {
            disk.syncDirectory(directory);
        } catch (NoSuchFileException e) {
            LOG.warn("The directory={} was deleted before its fsync", directory);
        } catch (IOException e) {
            throw new UncheckedIOException("fsync failed for directory=" + directory, e);
        }
    }

    /** Replaces a file atomically and durably. */
    public static void replaceFile(Disk disk, String path, ByteBuffer content) throws IOException {
        String temporaryPath = path + TEMPORARY_SUFFIX;
        try (DiskFile file = disk.open(temporaryPath)) {
            file.truncate(0);
            file.write(content, 0);
            syncFile(file, temporaryPath);
        }
        disk.rename(temporaryPath, path);
        syncDirectory(disk, path.substring(0, Math.max(0, path.lastIndexOf('/'))));
    }

    /** Copies the readable blocks of a file, and syncs the copy but not its directory. */
    public static void copyFile(Disk disk, String sourcePath, String targetPath) throws IOException {
        try (DiskFile source = openExisting(disk, sourcePath, false);
                DiskFile target = disk.open(targetPath)) {
            long sizeBytes = source.getSize();
            ByteBuffer block = ByteBuffer.allocate(Disk.BLOCK_SIZE);
            for (long position = 0; position < sizeBytes; position += Disk.BLOCK_SIZE) {
                try {
                    target.write(readOpenFile(source, sourcePath, block.clear(), position), position);
                } catch (DamagedDataException e) {
                    LOG.debug("Leaving a hole in path={}: {}", targetPath, e.getMessage());
                }
            }
            syncFile(target, targetPath);
        } catch (DamagedDataException e) {
            LOG.error("Cannot create path={}: {}", targetPath, e.getMessage());
        }
    }

    public static ByteBuffer readFile(Disk disk, String path) throws DamagedDataException, IOException {
        try (DiskFile file = openExisting(disk, path, false)) {
            return readOpenFile(file, path, ByteBuffer.allocate(Math.toIntExact(file.getSize())), 0);
        }
    }

    /** Reads until {@code target} is full or the file ends, and flips it. Never creates the file. */
    public static ByteBuffer readRange(Disk disk, String path, boolean direct, ByteBuffer target, long position)
            throws DamagedDataException {
        try (DiskFile file = openExisting(disk, path, direct)) {
            return readOpenFile(file, path, target, position);
        } catch (IOException e) {
            throw new TransientReadException(path, e);
        }
    }

    public static DiskFile openExisting(Disk disk, String path, boolean direct) throws DamagedDataException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return disk.openForReading(path, direct);
            } catch (NoSuchFileException e) {
                throw new DamagedDataException("path=" + path + " is missing");
            } catch (IOException e) {
                if (!MediaErrors.isMediaError(e)) {
                    throw new TransientReadException(path, e);
                }
                if (attemptCount == MediaErrors.READ_ATTEMPT_COUNT) {
                    throw new DamagedDataException("cannot open path=" + path, e);
                }
            }
        }
    }

    public static ByteBuffer readOpenFile(DiskFile file, String path, ByteBuffer target, long position)
            throws DamagedDataException {
        int startPosition = target.position();
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                file.read(target.position(startPosition), position);
                return target.flip();
            } catch (IOException e) {
                if (attemptCount == MediaErrors.READ_ATTEMPT_COUNT) {
                    throw new DamagedDataException("cannot read path=" + path + " at position=" + position, e);
                }
            }
        }
    }

    /** Returns false also if the inode is unreadable, since such a file can be neither read, moved nor deleted. */
    public static boolean isAccessible(Disk disk, String path) throws IOException {
        try {
            return disk.exists(path);
        } catch (IOException e) {
            if (MediaErrors.isMediaError(e)) {
                return false;
            }
            throw e;
        }
    }

    /** Creates {@code directory} if it is absent. Returns false if it has a bad inode, which only fsck can remove. */
    public static boolean tryCreateDirectory(Disk disk, String directory) throws IOException {
        try {
            disk.createDirectories(directory);
            return true;
        } catch (IOException e) {
            if (MediaErrors.isMediaError(e)) {
                return false;
            }
            throw e;
        }
    }

    /** Deletes a file, unless its inode is unreadable. Only fsck removes such a file. */
    public static void deleteUnlessDamaged(Disk disk, String path) throws IOException {
        try {
            disk.delete(path);
        } catch (IOException e) {
            if (!MediaErrors.isMediaError(e)) {
                throw e;
            }
            LOG.error("Cannot delete path={}; run fsck: {}", path, e.toString());
        }
    }

    /** An operation on one of the copies of a file. */
    public interface CopyOperation {
        void applyToPath(String path) throws IOException;
    }

    /** Applies {@code operation} to each of {@code paths} in order. A media error is thrown only if every copy has one. */
    public static void applyToCopies(List<String> paths, CopyOperation operation) throws IOException {
        int failureCount = 0;
        for (String path : paths) {
            try {
                operation.applyToPath(path);
            } catch (IOException e) {
                if (!MediaErrors.isMediaError(e) || ++failureCount == paths.size()) {
                    throw e;
                }
                LOG.error("Continuing without path={}; run fsck: {}", path, e.toString());
            }
        }
    }

    /** Returns -1 if the file is absent. */
    public static long getFileSize(Disk disk, String path) throws IOException {
        if (!disk.exists(path)) {
            return -1;
        }
        try (DiskFile file = disk.openForReading(path, false)) {
            return file.getSize();
        }
    }
}
