package io.epochlog.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node's data directory. Paths are relative and separated by {@code /}; the empty path is the root. Every method
 * blocks and is thread-safe, so after start-up only disk threads call them.
 *
 * <p>After a power loss, any subset of unsynced writes may be missing or torn at 512-byte sectors, and a creation,
 * rename or deletion may be undone unless its directory was synced.
 */
public interface Disk {
    /** Alignment of position, length and buffer address for files opened with {@link #openDirect}. */
    int BLOCK_SIZE = 4096;

    /** Opens a file for reading and writing through the page cache, and creates it if absent. */
    DiskFile open(String path) throws IOException;

    /** Like {@link #open}, bypassing the page cache. Buffers must come from {@link #allocateAligned}. */
    DiskFile openDirect(String path) throws IOException;

    /**
     * Like {@link #openDirect}, for a file whose earlier content the caller relies on.
     *
     * @throws java.nio.file.NoSuchFileException if the file is absent; it is never created
     */
    DiskFile openExistingDirect(String path) throws IOException;

    /**
     * Opens a file for reading only, like {@link #openDirect} if {@code direct}.
     *
     * @throws java.nio.file.NoSuchFileException if the file is absent; it is never created
     */
    DiskFile openForReading(String path, boolean direct) throws IOException;

    /** Allocates zeroed memory aligned to {@link #BLOCK_SIZE}, off-heap on a real disk. It is not freed promptly. */
    ByteBuffer allocateAligned(int sizeBytes);

    boolean exists(String path) throws IOException;

    /** Returns the root's absolute path, or null for a simulated disk. Does not block. */
    default @Nullable String findRootPath() {
        return null;
    }

    /** Returns when the file was created, which a rename keeps and a copy does not; or else when it was last modified. */
    long getCreationTimeMs(String path) throws IOException;

    /** Returns the times of a file that exists. */
    FileTimes getFileTimes(String path) throws IOException;

    /** Returns the sorted names in {@code directory}, or an empty list if it is absent. */
    List<String> listDirectory(String directory) throws IOException;

    /** Creates {@code directory} and its missing parents. */
    void createDirectories(String directory) throws IOException;

    void syncDirectory(String directory) throws IOException;

    /** Atomically renames a file, replacing {@code target}. */
    void rename(String source, String target) throws IOException;

    /** Gives the file {@code source} the second name {@code target}, which does not exist. */
    void createLink(String source, String target) throws IOException;

    /** Deletes a file or an empty directory, if present. */
    void delete(String path) throws IOException;

    /**
     * Frees whole blocks of a file, whose content is undefined from then on. The size stays. It is only a hint, so nothing
     * happens if the file is absent or the file system cannot do it.
     */
    void discardRange(String path, long position, long length);

    /** Returns how many files a caller may keep open only to avoid opening them again. */
    int getMaxIdleFileCount();

    /** Returns how long the oldest read in progress has taken, or 0. It does not block. */
    long getReadStallMs();

    long getUsableBytes() throws IOException;

    /** Returns how many more files and directories can be created, or {@link Long#MAX_VALUE} if the file system states no limit. */
    long getFreeInodeCount() throws IOException;

    long getTotalBytes() throws IOException;

    /**
     * Performs {@code writes}, which do not overlap, in any order. Their files come from {@link #openDirect}, and no other
     * thread uses them meanwhile. After a failure, any part of them may have happened.
     */
    default void writeFiles(List<FileWrite> writes) throws IOException {
        for (FileWrite write : writes) {
            write.file().write(write.source(), write.position());
        }
    }

    /** Syncs {@code files} in any order. They are as for {@link #writeFiles}. A failure counts for all of them. */
    default void syncFiles(List<DiskFile> files) throws IOException {
        for (DiskFile file : files) {
            file.sync();
        }
    }

    /** Returns the content of a file that exists. */
    default ByteBuffer readFile(String path) throws IOException {
        try (DiskFile file = openForReading(path, false)) {
            ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
            file.read(content, 0);
            return content.flip();
        }
    }

    /** Replaces the content of {@code path} atomically and durably. A crash can leave {@code path + ".tmp"} behind. */
    default void replaceFile(String path, ByteBuffer content) throws IOException {
        String temporaryPath = path + ".tmp";
        try (DiskFile file = open(temporaryPath)) {
            file.truncate(0);
            file.write(content, 0);
            file.sync();
        }
        rename(temporaryPath, path);
        syncDirectory(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
    }
}
