package io.epochlog.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.systemtests.fixture.ClusterFixture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Brokers with three shards on real threads, sockets and directories. */
@Tag("long")
class ShardedBrokerTest {
    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(ClusterSpec.DEFAULTS.withSettings(Map.of("shard.count", "3")));

    @Test
    void servesWithoutAFailedDiskAndRebuildsItsReplacement() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        Path shardDirectory = cluster.getDirectory().getDataDirectory(0).resolve("shard-1");
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            cluster.killNode(0);
            // A directory in place of the lock file fails the test write, also for root.
            Files.delete(shardDirectory.resolve(".lock"));
            Files.createDirectory(shardDirectory.resolve(".lock"));
            cluster.startNode(0);
            load.waitForDelivery();
            assertThat(fixture.readMetric(0, "offline_shards")).isEqualTo(1);

            cluster.killNode(0);
            Files.move(shardDirectory, cluster.getDirectory().root().resolve("failed-disk"));
            Files.createFile(shardDirectory.resolveSibling("shard-1.replaced"));
            cluster.startNode(0);
            cluster.waitUntilHealthy();
            assertThat(fixture.readMetric(0, "offline_shards")).isZero();

            cluster.killNode(1);
            load.waitForDelivery();
            cluster.startNode(1);
            load.verifyHistory();
        }
    }

    @Test
    void servesWithoutADiskThatFailsDuringEachRecovery() throws Exception {
        LocalCluster cluster = fixture.getCluster();
        Path logsDirectory = cluster.getDirectory().getDataDirectory(0).resolve("shard-2/logs");
        Path savedDirectory = cluster.getDirectory().root().resolve("saved-logs");
        try (VerifiedLoad load = new VerifiedLoad(fixture)) {
            cluster.killNode(0);
            // A file in place of this directory passes the test write, and fails the recovery with an I/O error.
            Files.move(logsDirectory, savedDirectory);
            Files.createFile(logsDirectory);
            for (int count = 0; count < 2; count++) {
                assertThatThrownBy(() -> cluster.startNode(0)).hasMessageContaining("shardIndex=2");
            }
            cluster.startNode(0);
            load.waitForDelivery();
            assertThat(fixture.readMetric(0, "offline_shards")).isEqualTo(1);

            cluster.killNode(0);
            Files.delete(logsDirectory);
            Files.move(savedDirectory, logsDirectory);
            cluster.startNode(0);
            cluster.waitUntilHealthy();
            assertThat(fixture.readMetric(0, "offline_shards")).isZero();
            load.verifyHistory();
        }
    }
}
