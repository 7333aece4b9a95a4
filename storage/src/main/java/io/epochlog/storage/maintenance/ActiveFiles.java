package io.epochlog.storage.maintenance;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.FileIo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the files that checkpoints append to open, up to a limit. Checkpoints visit the logs in a cycle, in which evicting
 * the least recently used file would miss every time, so a file past the limit is closed after each use instead.
 * Thread-safe; every method blocks.
 */
public final class ActiveFiles {
    private static final Logger LOG = LoggerFactory.getLogger(ActiveFiles.class);

    private final Disk disk;
    private final int maxFileCount;

    /** A file is not in the map while it is in use, so no other thread closes it. */
    private final Map<String, IdleFile> idleFiles = new LinkedHashMap<>();

    private long checkpointCount;

    /** Work on an open file. */
    public interface FileTask {
        void run(DiskFile file) throws IOException;
    }

    private record IdleFile(DiskFile file, long lastCheckpoint) {}

    public ActiveFiles(Disk disk) {
        this.disk = disk;
        maxFileCount = disk.getMaxIdleFileCount();
    }

    /** Runs {@code task} on the file, which is created if it is absent. A path is always used with the same {@code direct}. */
    public void useFile(String path, boolean direct, FileTask task) throws IOException {
        DiskFile file = removeFile(path);
        if (file == null) {
            file = direct ? disk.openDirect(path) : disk.open(path);
        }
        boolean retained = false;
        try {
            task.run(file);
            retained = retainFile(path, file);
        } finally {
            if (!retained) {
                closeHandle(file);
            }
        }
    }

    /** Like {@link FileIo#syncPath}, without opening a file that is open. */
    public void syncFile(String path) {
        DiskFile file = removeFile(path);
        if (file == null) {
            FileIo.syncPath(disk, path);
            return;
        }
        FileIo.syncFile(file, path);
        if (!retainFile(path, file)) {
            closeHandle(file);
        }
    }

    /** Call before deleting a file, whose space is otherwise not freed, and after finding it deleted. */
    public void closeFile(String path) {
        DiskFile file = removeFile(path);
        if (file != null) {
            closeHandle(file);
        }
    }

    /** Closes the files that were not used since the previous call, or all files if {@code idle}. */
    public void completeCheckpoint(boolean idle) {
        List<DiskFile> unusedFiles = new ArrayList<>();
        synchronized (this) {
            idleFiles
                    .values()
                    .removeIf(entry ->
                            (idle || entry.lastCheckpoint() < checkpointCount) && unusedFiles.add(entry.file()));
            checkpointCount++;
        }
        unusedFiles.forEach(ActiveFiles::closeHandle);
    }

    private synchronized @Nullable DiskFile removeFile(String path) {
        IdleFile entry = idleFiles.remove(path);
        return entry == null ? null : entry.file();
    }

    private synchronized boolean retainFile(String path, DiskFile file) {
        return idleFiles.size() < maxFileCount
                && idleFiles.putIfAbsent(path, new IdleFile(file, checkpointCount)) == null;
    }

    /** Only a sync confirms writes, so a failure here loses nothing. */
    private static void closeHandle(DiskFile file) {
        try {
            file.close();
        } catch (IOException e) {
            LOG.warn("Cannot close a log file: {}", e.toString());
        }
    }
}
