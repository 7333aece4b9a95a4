package io.epochlog.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ActiveFilesTest {
    private final SimulatedDisk disk = new SimulatedDisk(1);
    private final ActiveFiles files = new ActiveFiles(disk);
    private final int limit = disk.getMaxIdleFileCount();

    @Test
    void onlyFilesPastTheLimitAreOpenedAgain() throws IOException {
        runCheckpoint(limit + 3);
        disk.getAccessCounts().resetCounts();

        runCheckpoint(limit + 3);

        assertThat(disk.getOpenFileCount()).isEqualTo(limit);
        assertThat(disk.getAccessCounts().getOpenCount())
                .as("one open to write and one to sync")
                .isEqualTo(2 * 3);
    }

    @Test
    void unusedFilesAreClosed() throws IOException {
        runCheckpoint(limit);
        runCheckpoint(1);
        assertThat(disk.getOpenFileCount()).isEqualTo(1);

        files.syncFiles(List.of("0"));
        files.completeCheckpoint(true);
        assertThat(disk.getOpenFileCount()).isZero();
    }

    private void runCheckpoint(int fileCount) throws IOException {
        for (int index = 0; index < fileCount; index++) {
            files.useFile(Integer.toString(index), false, file -> file.write(ByteBuffer.allocate(1), 0));
            files.syncFiles(List.of(Integer.toString(index)));
        }
        files.completeCheckpoint(false);
    }
}
