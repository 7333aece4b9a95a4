package io.epochlog.raft.store;

import io.epochlog.runtime.disk.Disk;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * R16: recognizes a log that was restored file by file. The marker is an empty file that is named after its own creation
 * time and the number of syncs. A backup therefore has a name that the directory no longer has, and even a restore over
 * the existing files creates it with another creation time. Owned by the log thread. Every method blocks.
 */
final class RestoreMarker {
    private static final String PATH_PREFIX = LogFile.DIRECTORY + "/created-";
    private static final String UNKNOWN_PATH = PATH_PREFIX + "unknown";
    private static final Pattern PATH_PATTERN = Pattern.compile(PATH_PREFIX + "(-?\\d{1,18})-(\\d{1,18})");

    private final Disk disk;
    private boolean possiblyRestored;
    private @Nullable MarkerName currentName;

    RestoreMarker(Disk disk) {
        this.disk = disk;
    }

    /** Returns whether the log is a copy, or absent and so about to be copied from a peer. Call before the log is rewritten. */
    boolean detectRestore() throws IOException {
        // This also covers a backup without a marker, as from release 0.3.0, if the restore kept the modification time.
        if (!disk.exists(LogFile.PATH)
                || disk.getCreationTimeMs(LogFile.PATH)
                        > disk.getFileTimes(LogFile.PATH).modificationTimeMs()) {
            disk.open(UNKNOWN_PATH).close();
            disk.syncDirectory(LogFile.DIRECTORY);
        }
        List<String> paths = listMarkers();
        for (String path : paths) {
            Matcher matcher = PATH_PATTERN.matcher(path);
            if (!matcher.matches() || Long.parseLong(matcher.group(1)) != disk.getCreationTimeMs(path)) {
                possiblyRestored = true;
            } else if (paths.size() == 1) {
                currentName = new MarkerName(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
            }
        }
        return possiblyRestored;
    }

    /** Makes the next {@link #recordSync} replace the markers that show a restore. */
    void clearRestore() {
        possiblyRestored = false;
    }

    void recordSync() throws IOException {
        if (possiblyRestored) {
            return;
        }
        if (currentName != null && disk.exists(currentName.getPath())) {
            MarkerName nextName = new MarkerName(currentName.creationTimeMs(), currentName.syncCount() + 1);
            // Either name is valid after a power loss, so the directory needs no sync.
            disk.rename(currentName.getPath(), nextName.getPath());
            currentName = nextName;
        } else {
            currentName = replaceMarkers();
        }
    }

    private MarkerName replaceMarkers() throws IOException {
        for (String path : listMarkers()) {
            disk.delete(path);
        }
        disk.open(UNKNOWN_PATH).close();
        MarkerName name = new MarkerName(disk.getCreationTimeMs(UNKNOWN_PATH), 0);
        disk.rename(UNKNOWN_PATH, name.getPath());
        disk.syncDirectory(LogFile.DIRECTORY);
        return name;
    }

    private List<String> listMarkers() throws IOException {
        return disk.listDirectory(LogFile.DIRECTORY).stream()
                .map(name -> LogFile.DIRECTORY + "/" + name)
                .filter(path -> path.startsWith(PATH_PREFIX))
                .toList();
    }

    private record MarkerName(long creationTimeMs, long syncCount) {
        String getPath() {
            return PATH_PREFIX + creationTimeMs + "-" + syncCount;
        }
    }
}
