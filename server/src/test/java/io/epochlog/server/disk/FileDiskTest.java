package io.epochlog.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.DiskFile;
import io.epochlog.runtime.disk.FileWrite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @Test
    void writesAndSyncsMoreFilesThanOneSystemCallTakes() throws IOException {
        Random random = new Random(2);
        try (FileDisk disk = FileDisk.lockDirectory(directory)) {
            List<FileWrite> writes = new ArrayList<>();
            List<ByteBuffer> expectedContents = new ArrayList<>();
            for (int index = 0; index < 2 * AioContext.MAX_REQUEST_COUNT + 3; index++) {
                byte[] content = new byte[random.nextInt(1, 9) * Disk.BLOCK_SIZE];
                random.nextBytes(content);
                int position = random.nextInt(4) * Disk.BLOCK_SIZE;
                ByteBuffer source =
                        disk.allocateAligned(Disk.BLOCK_SIZE + content.length).put(Disk.BLOCK_SIZE, content);
                writes.add(new FileWrite(disk.openDirect("file" + index), source.position(Disk.BLOCK_SIZE), position));
                if (index % 2 == 0) {
                    // The kernel completes only a write that does not extend its file asynchronously.
                    DiskFile file = writes.getLast().file();
                    file.allocateRange(position, content.length);
                    assertThat(file.getSize()).isEqualTo(position + content.length);
                }
                expectedContents.add(
                        ByteBuffer.allocate(position + content.length).put(position, content));
            }

            disk.writeFiles(writes);
            disk.syncFiles(writes.stream().map(FileWrite::file).toList());

            for (int index = 0; index < writes.size(); index++) {
                writes.get(index).file().close();
                assertThat(disk.readFile("file" + index)).isEqualTo(expectedContents.get(index));
            }
        }
    }

    /** The kernel refuses a negative position at the submission, and an unaligned one in its completion. */
    @ParameterizedTest
    @ValueSource(longs = {-Disk.BLOCK_SIZE, 1})
    void reportsTheFailedWriteOfABatchAndStaysUsable(long invalidPosition) throws IOException {
        assumeTrue(
                invalidPosition < 0
                        || Set.of("ext4", "xfs")
                                .contains(Files.getFileStore(directory).type()),
                "other file systems accept unaligned direct writes");
        try (FileDisk disk = FileDisk.lockDirectory(directory);
                DiskFile first = disk.openDirect("first");
                DiskFile second = disk.openDirect("second")) {
            ByteBuffer block = disk.allocateAligned(Disk.BLOCK_SIZE).putLong(0, 42);

            assertThatThrownBy(() -> disk.writeFiles(List.of(
                            new FileWrite(first, block.duplicate(), 0),
                            new FileWrite(second, block.duplicate(), invalidPosition))))
                    .isInstanceOf(IOException.class)
                    .hasMessageEndingWith("second: Invalid argument");

            disk.writeFiles(
                    List.of(new FileWrite(first, block.duplicate(), 0), new FileWrite(second, block.duplicate(), 0)));
            assertThat(disk.readFile("second")).isEqualTo(block);
        }
    }

    @Test
    void closedDirectFileDoesNotUseItsReassignedDescriptor() throws IOException {
        try (FileDisk disk = FileDisk.lockDirectory(directory)) {
            DiskFile closed = disk.openDirect("closed");
            closed.close();
            try (DiskFile open = disk.openDirect("open")) {
                closed.close();

                assertThatThrownBy(() -> closed.write(disk.allocateAligned(Disk.BLOCK_SIZE), 0))
                        .isInstanceOf(ClosedChannelException.class);
                assertThatThrownBy(() -> disk.syncFiles(List.of(open, closed)))
                        .isInstanceOf(ClosedChannelException.class);
                assertThat(open.getSize()).isZero();
            }
            assertThatThrownBy(() -> disk.openDirect("absent/file")).isInstanceOf(NoSuchFileException.class);
        }
    }
}
