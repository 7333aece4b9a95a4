package io.epochlog.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    @TempDir
    Path directory;

    @Test
    void refusesLockedDirectoryAndHidesTheLockFile() throws IOException {
        Path dataDirectory = directory.resolve("a/b");
        try (FileDisk disk = FileDisk.lockDirectory(dataDirectory)) {
            assertThat(disk.listDirectory("")).isEmpty();
            assertThatThrownBy(() -> FileDisk.lockDirectory(dataDirectory))
                    .isInstanceOf(OperatorException.class)
                    .hasMessageContaining("is in use by another process");
        }
        FileDisk.lockDirectory(dataDirectory).close();
    }

    @Test
    void openingAnExistingFileNeverCreatesIt() throws IOException {
        try (FileDisk disk = FileDisk.lockDirectory(directory)) {
            assertThatThrownBy(() -> disk.openExistingDirect("file")).isInstanceOf(NoSuchFileException.class);
            assertThat(disk.exists("file")).isFalse();
        }
    }

    @Test
    void failedWriteNamesThePath() throws IOException {
        try (FileDisk disk = FileDisk.lockDirectory(directory)) {
            DiskFile file = disk.open("file");
            file.close();
            assertThatThrownBy(() -> file.write(ByteBuffer.allocate(1), 0))
                    .hasMessageContaining(directory.resolve("file").toString());
        }
    }

    @Test
    void replacesAndReadsFileLargerThanOneTransfer() throws IOException {
        byte[] content = new byte[3_000_001];
        new Random(1).nextBytes(content);
        try (FileDisk disk = FileDisk.lockDirectory(directory)) {
            disk.createDirectories("x/y");
            disk.replaceFile("x/y/file", ByteBuffer.allocate(4_000_000));
            disk.replaceFile("x/y/file", ByteBuffer.wrap(content));

            assertThat(disk.readFile("x/y/file")).isEqualTo(ByteBuffer.wrap(content));
            assertThat(disk.listDirectory("x/y")).containsExactly("file");
            disk.delete("x/y/file");
            assertThat(disk.exists("x/y/file")).isFalse();
            assertThat(disk.listDirectory("absent")).isEmpty();
            assertThatThrownBy(() -> disk.open("../outside")).hasMessageContaining("outside data.directory");
        }
    }

    @Test
    void discardsOnlyTheGivenRangeAndCreatesNoFile() throws IOException {
        try (FileDisk disk = FileDisk.lockDirectory(directory)) {
            byte[] content = new byte[3 * Disk.BLOCK_SIZE];
            Arrays.fill(content, (byte) 1);
            disk.replaceFile("extent", ByteBuffer.wrap(content));

            disk.discardRange("extent", Disk.BLOCK_SIZE, Disk.BLOCK_SIZE);
            disk.discardRange("absent", 0, Disk.BLOCK_SIZE);

            Arrays.fill(content, Disk.BLOCK_SIZE, 2 * Disk.BLOCK_SIZE, (byte) 0);
            assertThat(disk.readFile("extent")).isEqualTo(ByteBuffer.wrap(content));
            assertThat(disk.exists("absent")).isFalse();
        }
    }

    @Test
    void readsDirectFileUpToAnUnalignedEnd() throws IOException {
        try (FileDisk disk = FileDisk.lockDirectory(directory);
                DiskFile file = disk.openDirect("wal")) {
            file.write(disk.allocateAligned(2 * Disk.BLOCK_SIZE).putLong(Disk.BLOCK_SIZE, 42), 0);
            file.truncate(Disk.BLOCK_SIZE + 100);
            file.sync();
            ByteBuffer target = disk.allocateAligned(4 * Disk.BLOCK_SIZE);

            assertThat(file.read(target, 0)).isEqualTo(Disk.BLOCK_SIZE + 100);
            assertThat(target.getLong(Disk.BLOCK_SIZE)).isEqualTo(42);
        }
    }
}
