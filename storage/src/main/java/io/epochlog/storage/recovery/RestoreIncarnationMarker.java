package io.epochlog.storage.recovery;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.FileIo;
import java.io.IOException;
import java.util.List;

/**
 * Keeps the first incarnation that ran on a {@link CopyMarker copied} directory, as the name of an empty file. It is in the WAL
 * directory, where earlier releases ignore it. Every method blocks.
 */
final class RestoreIncarnationMarker {
    private static final String PATH_PREFIX = DataDirectory.WAL + "/restored-";

    private RestoreIncarnationMarker() {}

    /** Returns 0 if there is no marker. */
    static long readIncarnation(List<String> walNames) {
        return listIncarnations(walNames).stream().max(Long::compare).orElse(0L);
    }

    static void writeIncarnation(Disk disk, long incarnation) throws IOException {
        disk.open(PATH_PREFIX + incarnation).close();
        FileIo.syncDirectory(disk, DataDirectory.WAL);
        for (long storedIncarnation : listIncarnations(disk.listDirectory(DataDirectory.WAL))) {
            if (storedIncarnation != incarnation) {
                disk.delete(PATH_PREFIX + storedIncarnation);
            }
        }
    }

    private static List<Long> listIncarnations(List<String> walNames) {
        return walNames.stream()
                .map(name -> DataDirectory.WAL + "/" + name)
                .filter(path -> path.matches(PATH_PREFIX + "\\d{1,18}"))
                .map(path -> Long.parseLong(path.substring(PATH_PREFIX.length())))
                .toList();
    }
}
