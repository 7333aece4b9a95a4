package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.TemporaryCluster;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clusters on XFS with blocks of 16 KiB, which needs root and Linux 6.12, or 6.15 for sectors of that size. */
@Tag("long")
class LargeBlockFileSystemTest {
    private static final String MOUNT_SCRIPT = """
            truncate --size 16G image && mkfs.xfs -q -b size=16384 -s size=$1 image \
              && device=$(losetup --find --show --sector-size $1 image) || exit
            mount $device mount-point
            exit_code=$?
            # The kernel defers this until the file system is unmounted.
            losetup --detach $device
            exit $exit_code
            """;

    private static final ClusterSpec SPEC = ClusterSpec.DEFAULTS
            .withControllerCount(1)
            .withSettings(Map.of("storage.cache.bytes", "4194304", "storage.checkpoint.interval.bytes", "2097152"));

    @TempDir
    Path directory;

    @AfterEach
    void unmountFileSystem() {
        new TestProcess("umount", directory.resolve("mount-point").toString()).run();
    }

    @Test
    void keepsRecordsAcrossCheckpointsAndAKill() throws Exception {
        try (TemporaryCluster temporaryCluster = TemporaryCluster.start(mountFileSystem(4096), SPEC)) {
            LocalCluster cluster = temporaryCluster.getCluster();
            StockClients clients = new StockClients(cluster.getBootstrapServers());
            List<LogRecord> records = clients.produceRecords(clients.createTopic("events", 6), 30_000);

            cluster.killCluster();
            cluster.startCluster();

            assertThat(clients.readTopic("events")).isEqualTo(records);
        }
    }

    @Test
    void refusesSectorsAboveFourKibibytes() throws IOException {
        Path mountPoint = mountFileSystem(16_384);
        assertThatThrownBy(() -> TemporaryCluster.start(mountPoint, SPEC).close())
                .hasMessageContaining("a direct read of sizeBytes=4096 failed");
    }

    private Path mountFileSystem(int sectorBytes) throws IOException {
        Path mountPoint = Files.createDirectory(directory.resolve("mount-point"));
        TestProcess script =
                new TestProcess("sh", "-c", MOUNT_SCRIPT, "sh", "" + sectorBytes).setWorkingDirectory(directory);
        assumeTrue(script.run().exitCode() == 0, "cannot mount XFS with blocks of 16 KiB");
        return mountPoint;
    }
}
