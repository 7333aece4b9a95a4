package io.epochlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
    private final SimulatedDisk disk = new SimulatedDisk(1);

    @Test
    void losesAnySubsetOfUnsyncedSectorsButNoSyncedOne() throws IOException {
        Set<String> outcomes = new TreeSet<>();
        for (int seed = 0; seed < 200; seed++) {
            SimulatedDisk seededDisk = new SimulatedDisk(seed);
            seededDisk.replaceFile("file", createFilledBuffer(1536, 1));
            seededDisk.open("file").write(createFilledBuffer(1024, 2), 512);
            seededDisk.losePower();
            ByteBuffer content = seededDisk.readFile("file");
            outcomes.add("" + content.get(511) + content.get(512) + content.get(1024));
        }
        assertThat(outcomes).containsExactly("111", "112", "121", "122");
    }

    @Test
    void replacesFileAtomicallyAtEveryCrashPoint() throws IOException {
        Set<ByteBuffer> outcomes = new HashSet<>();
        for (int seed = 0; seed < 120; seed++) {
            SimulatedDisk seededDisk = new SimulatedDisk(seed);
            seededDisk.replaceFile("file", createFilledBuffer(2000, 1));
            seededDisk.crashAfterOperations(seed % 6);
            assertThatThrownBy(() -> seededDisk.replaceFile("file", createFilledBuffer(1000, 2)))
                    .isInstanceOf(SimulatedCrashError.class);
            seededDisk.losePower();
            outcomes.add(seededDisk.readFile("file"));
        }
        assertThat(outcomes).containsExactlyInAnyOrder(createFilledBuffer(2000, 1), createFilledBuffer(1000, 2));
    }

    @Test
    void mayLoseFileWhoseAncestorDirectoryIsNotSynced() throws IOException {
        Set<Boolean> outcomes = new HashSet<>();
        for (int seed = 0; seed < 20; seed++) {
            SimulatedDisk seededDisk = new SimulatedDisk(seed);
            seededDisk.createDirectories("directory");
            seededDisk.replaceFile("directory/file", createFilledBuffer(1, 1));
            seededDisk.losePower();
            outcomes.add(seededDisk.exists("directory/file"));
        }
        assertThat(outcomes).containsExactlyInAnyOrder(false, true);
    }

    @Test
    void mayLoseWriteWhoseSyncFailedDespiteLaterSync() throws IOException {
        Set<Long> sizes = new TreeSet<>();
        for (int seed = 0; seed < 20; seed++) {
            SimulatedDisk seededDisk = new SimulatedDisk(seed);
            DiskFile file = seededDisk.open("file");
            seededDisk.syncDirectory("");
            file.write(createFilledBuffer(10, 1), 0);
            seededDisk.failNextSync();
            assertThatThrownBy(file::sync).isInstanceOf(InjectedIoException.class);
            file.sync();
            assertThat(file.getSize()).isEqualTo(10);
            seededDisk.losePower();
            sizes.add(seededDisk.getFileSize("file"));
        }
        assertThat(sizes).containsExactly(0L, 10L);
    }

    @Test
    void keepsPageCacheButClosesFilesWhenProcessEnds() throws IOException {
        DiskFile file = disk.open("file");
        file.write(createFilledBuffer(10, 1), 0);
        disk.closeAllFiles();
        assertThatThrownBy(file::sync).isInstanceOf(ClosedChannelException.class);
        assertThat(disk.readFile("file")).isEqualTo(createFilledBuffer(10, 1));
    }

    @Test
    void rejectsUnalignedDirectAccess() throws IOException {
        DiskFile file = disk.openDirect("file");
        ByteBuffer buffer = disk.allocateAligned(8192);
        file.write(buffer.slice(4096, 4096), 4096);
        assertThatThrownBy(() -> file.write(buffer.slice(0, 4096), 512)).hasMessageContaining("position=512");
        assertThatThrownBy(() -> file.write(buffer.slice(8, 4096), 0)).hasMessageContaining("bufferOffset=8");
        assertThatThrownBy(() -> file.read(buffer.slice(0, 100), 0)).hasMessageContaining("length=100");
    }

    @Test
    void refusesGrowthBeyondCapacity() throws IOException {
        disk.setCapacityBytes(100);
        DiskFile file = disk.open("file");
        file.write(createFilledBuffer(100, 1), 0);
        file.write(createFilledBuffer(100, 2), 0);
        assertThatThrownBy(() -> file.write(createFilledBuffer(1, 1), 100)).hasMessageContaining("No space left");
        disk.delete("file");
        assertThat(disk.getUsableBytes()).isEqualTo(100);
    }

    @Test
    void rollsBackBitFlipAndWipe() throws IOException {
        disk.replaceFile("file", createFilledBuffer(1, 1));
        SimulatedDisk.Snapshot snapshot = disk.captureSnapshot();
        disk.flipBit("file", 1);
        assertThat(disk.readFile("file")).isEqualTo(createFilledBuffer(1, 3));
        disk.wipe();
        assertThat(disk.listDirectory("")).isEmpty();
        disk.restoreSnapshot(snapshot);
        assertThat(disk.readFile("file")).isEqualTo(createFilledBuffer(1, 1));
    }

    private static ByteBuffer createFilledBuffer(int length, int value) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) value);
        return ByteBuffer.wrap(bytes);
    }
}
