package io.epochlog.storage.scrub;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.ExtentChangeMarker;
import io.epochlog.storage.manifest.ManifestWriter;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A checkpoint writes segments before the manifest, so a segment that changed later may have been restored from a backup.
 * The marker is an empty file whose name keeps the manifest's time until those segments are verified, because the next
 * checkpoint replaces the manifest. It is in the WAL directory, where earlier releases ignore it. Every method blocks.
 */
public final class VerificationMarker {
    private static final Logger LOG = LoggerFactory.getLogger(VerificationMarker.class);
    private static final String PATH_PREFIX = DataDirectory.WAL + "/unverified-";

    private VerificationMarker() {}

    /** The times after which a changed segment or extent is unverified. */
    public record VerifiedTimes(long segmentTimeMs, long extentTimeMs) {}

    /** Call it before anything writes the manifest or changes an extent. */
    public static VerifiedTimes createMarker(Disk disk) throws IOException {
        long timeMs = Long.MAX_VALUE;
        for (String path : ManifestWriter.PATHS) {
            try {
                timeMs = Math.min(timeMs, disk.getFileTimes(path).modificationTimeMs());
            } catch (IOException e) {
                LOG.debug("Ignoring path={}, which is absent or damaged: {}", path, e.toString());
            }
        }
        if (timeMs == Long.MAX_VALUE) {
            return new VerifiedTimes(timeMs, timeMs);
        }
        List<String> walNames = disk.listDirectory(DataDirectory.WAL);
        // A copy that preserves no times has also renewed the manifest's.
        timeMs = CopyMarker.listOverwrittenMarkers(disk, walNames).isEmpty() ? timeMs : FileIo.UNKNOWN_TIME_MS;
        for (String path : selectMarkers(walNames)) {
            timeMs = Math.min(timeMs, Long.parseLong(path.substring(PATH_PREFIX.length())));
        }
        // A process that did not complete its checks can have changed extents after the restore.
        long extentTimeMs =
                timeMs != FileIo.UNKNOWN_TIME_MS && selectMarkers(walNames).isEmpty()
                        ? Math.max(timeMs, ExtentChangeMarker.readTimeMs(disk))
                        : timeMs;
        try {
            disk.open(PATH_PREFIX + timeMs).close();
            FileIo.syncDirectory(disk, DataDirectory.WAL);
        } catch (IOException e) {
            // A broker with a full disk must start. It cannot replace the manifest either.
            LOG.warn("Cannot create path={}: {}", PATH_PREFIX + timeMs, e.toString());
        }
        return new VerifiedTimes(timeMs, extentTimeMs);
    }

    static void deleteMarkers(Disk disk) throws IOException {
        for (String path : selectMarkers(disk.listDirectory(DataDirectory.WAL))) {
            disk.delete(path);
            FileIo.syncDirectory(disk, DataDirectory.WAL);
        }
    }

    private static List<String> selectMarkers(List<String> walNames) {
        return walNames.stream()
                .map(name -> DataDirectory.WAL + "/" + name)
                .filter(path -> path.matches(PATH_PREFIX + "\\d{1,18}"))
                .toList();
    }
}
