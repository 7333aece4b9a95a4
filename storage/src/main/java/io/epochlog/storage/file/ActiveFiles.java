package io.epochlog.storage.file;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.common.FileIo;
import java.io.IOException;
import java.io.UncheckedIOException;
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
        DiskFile file = acquireFile(path, direct);
        boolean succeeded = false;
        try {
            task.run(file);
            succeeded = true;
        } finally {
            releaseFile(path, file, succeeded);
        }
    }

    /** Returns the file as for {@link #useFile}. The caller passes it to {@link #releaseFile}. */
    public DiskFile acquireFile(String path, boolean direct) throws IOException {
        DiskFile file = removeFile(path);
        if (file != null) {
            return file;
        }
        return direct ? disk.openDirect(path) : disk.open(path);
    }

    /** Closes {@code file}, unless it is {@code reusable} and the limit allows to keep it. */
    public void releaseFile(String path, DiskFile file, boolean reusable) {
        if (!reusable || !retainFile(path, file)) {
            closeHandle(file);
        }
    }

    /**
     * Like {@link FileIo#syncPath} for each of {@code paths}. Those that are open, which must be for direct I/O, are synced
     * concurrently, so that they share journal commits and flushes of the device's cache.
     */
    public void syncFiles(List<String> paths) {
        List<String> openPaths = new ArrayList<>(paths.size());
        List<DiskFile> openFiles = new ArrayList<>(paths.size());
        for (String path : paths) {
            DiskFile file = removeFile(path);
            if (file == null) {
                FileIo.syncPath(disk, path);
            } else {
                openPaths.add(path);
                openFiles.add(file);
            }
        }
        try {
            disk.syncFiles(openFiles);
        } catch (IOException e) {
            throw new UncheckedIOException("fsync failed for one of paths=" + openPaths, e);
        }
        for (int index = 0; index < openFiles.size(); index++) {
            releaseFile(openPaths.get(index), openFiles.get(index), true);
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
