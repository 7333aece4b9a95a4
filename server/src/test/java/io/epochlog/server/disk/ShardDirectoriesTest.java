package io.epochlog.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.OperatorException;
import io.epochlog.storage.file.DataDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardDirectoriesTest {
    private static final Throwable DISK_FAILURE = new UncheckedIOException(new IOException("Input/output error"));

    private final Path first;
    private final Path second;
    private final List<FileDisk> openDisks = new ArrayList<>();

    ShardDirectoriesTest(@TempDir Path root) {
        first = root.resolve("first");
        second = root.resolve("second");
    }

    @AfterEach
    void closeDisks() throws IOException {
        for (FileDisk disk : openDisks) {
            disk.close();
        }
        openDisks.clear();
    }

    @Test
    void oneShardAddsNothingThatAnEarlierReleaseRefuses() throws IOException {
        assertThat(openDirectories(_ -> 1).disks()).containsOnlyKeys(0);
        assertThat(first.toFile().list()).containsExactly(FileDisk.LOCK_FILE);
    }

    @Test
    void spreadsShardsOverTheEntriesAndFindsThemAgain() throws IOException {
        List<Path> expected =
                List.of(first, second.resolve("shard-1"), first.resolve("shard-2"), second.resolve("shard-3"));
        assertThat(openDirectories(_ -> 4, second).disks().values())
                .extracting(FileDisk::getRoot)
                .isEqualTo(expected);
        assertThat(openDirectories(existingCount -> existingCount, second)
                        .disks()
                        .values())
                .extracting(FileDisk::getRoot)
                .isEqualTo(expected);
    }

    @Test
    void storesOfOneFileSystemShareItsSpace() throws IOException {
        FileDisk disk = openDirectories(_ -> 4, second).disks().firstEntry().getValue();
        assertThat(disk.getTotalBytes()).isEqualTo(Files.getFileStore(first).getTotalSpace() / 4);
        assertThat(disk.getUsableBytes()).isLessThanOrEqualTo(disk.getTotalBytes());
    }

    @Test
    void shardsOfAnAbsentOrEmptyEntryStayOfflineUntilDeclaredReplaced() throws IOException {
        var _ = openDirectories(_ -> 4, second);
        Files.move(second, second.resolveSibling("unmounted"));

        ShardDirectories directories = openDirectories(existingCount -> existingCount, second);
        assertThat(directories.shardCount()).isEqualTo(4);
        assertThat(directories.listOfflineShardIndexes()).containsExactly(1, 3);
        assertThat(second).doesNotExist();

        Files.createDirectory(second);
        assertThat(openDirectories(existingCount -> existingCount, second).listOfflineShardIndexes())
                .containsExactly(1, 3);

        Path marker = Files.createFile(second.resolve("shard-3.replaced"));
        assertThat(openDirectories(existingCount -> existingCount, second).listOfflineShardIndexes())
                .containsExactly(1);
        assertThat(second.resolve("shard-3")).isDirectory();
        assertThat(marker).doesNotExist();
        assertThat(openDirectories(existingCount -> existingCount, second).listOfflineShardIndexes())
                .containsExactly(1);
    }

    @Test
    void shardOnAnEmptyMountPointStaysOfflineUntilItsDiskReturns() throws IOException {
        var _ = openDirectories(_ -> 2, second);
        Path mountPoint = second.resolve("shard-1");
        Path disk = Files.move(mountPoint, second.resolveSibling("unmounted"));
        Files.createDirectory(mountPoint);

        assertThat(openDirectories(_ -> 2, second).listOfflineShardIndexes()).containsExactly(1);
        assertThat(mountPoint).isEmptyDirectory();

        Files.move(disk, mountPoint, StandardCopyOption.REPLACE_EXISTING);
        assertThat(openDirectories(_ -> 2, second).listOfflineShardIndexes()).isEmpty();
    }

    @Test
    void shardWhoseDirectoryCannotBeWrittenIsOffline() throws IOException {
        Files.createDirectories(second.resolve("shard-1").resolve(FileDisk.LOCK_FILE));
        assertThat(openDirectories(_ -> 3, second).listOfflineShardIndexes()).containsExactly(1);
    }

    @Test
    void shardsThatStopTheBrokerRepeatedlyAreOfflineForOneStart() throws IOException {
        for (int shardIndex : List.of(1, 3, 1, 3)) {
            ShardDirectories directories = openDirectories(_ -> 4, second);
            assertThat(directories.disks()).containsKey(shardIndex);
            // Several threads of a shard can fail before the process ends.
            directories.failures().recordFailure(shardIndex, DISK_FAILURE);
            directories.failures().recordFailure(shardIndex, DISK_FAILURE);
        }
        assertThat(openDirectories(_ -> 4, second).listOfflineShardIndexes()).containsExactly(1, 3);
        assertThat(openDirectories(_ -> 4, second).listOfflineShardIndexes()).isEmpty();
    }

    @Test
    void otherFailuresAndADamagedRecordLeaveShardsOnline() throws IOException {
        for (int count = 0; count < ShardFailures.MAX_FAILURE_COUNT; count++) {
            openDirectories(_ -> 2).failures().recordFailure(1, new IllegalStateException("violated invariant"));
        }
        assertThat(openDirectories(_ -> 2).listOfflineShardIndexes()).isEmpty();

        Files.write(first.resolve(DataDirectory.SHARD_FAILURES), new byte[] {-1, '\n', '0', '\n', '0', '\n'});
        assertThat(openDirectories(_ -> 2).listOfflineShardIndexes()).isEmpty();
    }

    @Test
    void refusesToRemoveAShardWithQuarantinedFiles() throws IOException {
        var _ = openDirectories(_ -> 2);
        Path quarantine = Files.createDirectories(first.resolve("shard-1").resolve(DataDirectory.QUARANTINE));
        Path file = Files.createFile(quarantine.resolve("removed.batches"));

        assertThatThrownBy(() -> openDirectories(_ -> 1)).hasMessageContaining("has quarantined files");

        Files.delete(file);
        assertThat(openDirectories(_ -> 1).shardCount()).isEqualTo(1);
    }

    @Test
    void refusedCountCreatesNoShard() {
        assertThatThrownBy(() -> openDirectories(_ -> {
                    throw new OperatorException("refused");
                }))
                .hasMessage("refused");
        assertThat(first.toFile().list()).containsExactly(FileDisk.LOCK_FILE);
    }

    @Test
    void refusesTwoDirectoriesOfOneShard() throws IOException {
        var _ = openDirectories(_ -> 2, second);
        Files.createDirectory(first.resolve("shard-1"));
        assertThatThrownBy(() -> openDirectories(_ -> 2, second))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining("hold shardIndex=1");
    }

    @Test
    void refusesTheStoreOfShardZeroInALaterEntry() throws IOException {
        Files.createFile(Files.createDirectory(second).resolve(DataDirectory.IDENTITY));
        assertThatThrownBy(() -> openDirectories(_ -> 2, second))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining("must be the first entry");
    }

    private ShardDirectories openDirectories(ShardDirectories.CountPolicy policy, Path... furtherEntries)
            throws IOException {
        closeDisks();
        openDisks.add(FileDisk.lockDirectory(first));
        ShardDirectories directories =
                ShardDirectories.openDirectories(openDisks.getFirst(), List.of(furtherEntries), policy);
        openDisks.addAll(directories.disks().tailMap(1).values());
        return directories;
    }
}
