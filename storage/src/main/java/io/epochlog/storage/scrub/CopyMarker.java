package io.epochlog.storage.scrub;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.file.DataDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Recognizes a directory that was copied file by file. The marker is an empty file that is named after its own creation
 * time, which no copy keeps. A copy over the existing files overwrites the marker, which the broker never does. It is in the
 * WAL directory, where earlier releases ignore it. Every method blocks.
 */
final class CopyMarker {
    private static final String PATH_PREFIX = DataDirectory.WAL + "/created-";

    /** A file system can read its clock once for each time of a new file. */
    private static final long MAX_CREATION_DURATION_MS = 1_000;

    private CopyMarker() {}

    /** Returns the markers that are copies. */
    static List<String> listCopiedMarkers(Disk disk, List<String> walNames) throws IOException {
        List<String> copiedPaths = new ArrayList<>();
        for (String path : selectMarkers(disk, walNames)) {
            if (!path.equals(PATH_PREFIX + disk.getCreationTimeMs(path))) {
                copiedPaths.add(path);
            }
        }
        return copiedPaths;
    }

    static List<String> listOverwrittenMarkers(Disk disk, List<String> walNames) throws IOException {
        List<String> overwrittenPaths = new ArrayList<>();
        for (String path : selectMarkers(disk, walNames)) {
            if (disk.getFileTimes(path).modificationTimeMs()
                    > disk.getCreationTimeMs(path) + MAX_CREATION_DURATION_MS) {
                overwrittenPaths.add(path);
            }
        }
        return overwrittenPaths;
    }

    /** Leaves only a marker that is neither a copy nor overwritten. */
    static void renewMarker(Disk disk) throws IOException {
        for (String path : listOverwrittenMarkers(disk, disk.listDirectory(DataDirectory.WAL))) {
            disk.delete(path);
        }
        for (String path : listCopiedMarkers(disk, disk.listDirectory(DataDirectory.WAL))) {
            disk.delete(path);
        }
        if (listMarkers(disk).isEmpty()) {
            String temporaryPath = DataDirectory.WAL + "/created" + FileIo.TEMPORARY_SUFFIX;
            disk.open(temporaryPath).close();
            disk.rename(temporaryPath, PATH_PREFIX + disk.getCreationTimeMs(temporaryPath));
            FileIo.syncDirectory(disk, DataDirectory.WAL);
        }
    }

    private static List<String> listMarkers(Disk disk) throws IOException {
        return selectMarkers(disk, disk.listDirectory(DataDirectory.WAL));
    }

    private static List<String> selectMarkers(Disk disk, List<String> walNames) throws IOException {
        List<String> paths = new ArrayList<>();
        for (String name : walNames) {
            String path = DataDirectory.WAL + "/" + name;
            if (path.startsWith(PATH_PREFIX) && FileIo.isAccessible(disk, path)) {
                paths.add(path);
            }
        }
        return paths;
    }
}
