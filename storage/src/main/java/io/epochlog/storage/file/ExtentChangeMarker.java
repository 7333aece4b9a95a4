package io.epochlog.storage.file;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.storage.common.FileIo;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The broker moves extents and frees their blocks after it has written the manifest. The marker's mtime is the time of the last
 * such change, so that start-up does not attribute it to a restore. A lost update only causes more verification, so nothing is
 * synced. It is in the WAL directory, where earlier releases ignore it. Every method blocks.
 */
public final class ExtentChangeMarker {
    private static final Logger LOG = LoggerFactory.getLogger(ExtentChangeMarker.class);
    private static final String PATH = DataDirectory.WAL + "/last-change";

    private ExtentChangeMarker() {}

    public static void recordChange(Disk disk) {
        try (DiskFile file = disk.open(PATH)) {
            file.write(ByteBuffer.allocate(1), 0);
        } catch (IOException e) {
            LOG.debug("Cannot write path={}: {}", PATH, e.toString());
        }
    }

    public static long readTimeMs(Disk disk) {
        try {
            return disk.getFileTimes(PATH).modificationTimeMs();
        } catch (IOException e) {
            return FileIo.UNKNOWN_TIME_MS;
        }
    }
}
