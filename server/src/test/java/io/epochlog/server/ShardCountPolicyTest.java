package io.epochlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.server.config.NodeConfig;
import io.epochlog.storage.DirectoryOpener;
import io.epochlog.storage.file.DirectoryIdentity;
import io.epochlog.storage.file.IdentityFiles;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ShardCountPolicyTest {
    private static final long MIB = 1 << 20;

    private final Disk disk = new SimulatedDisk(1);

    @Test
    void autoKeepsTheExistingShardsAndUsesEveryDirectory() throws IOException {
        assertThat(createPolicy("auto", "/a").selectCount(1)).isEqualTo(1);
        assertThat(createPolicy("auto", "/a,/b").selectCount(1)).isEqualTo(2);
        assertThat(createPolicy("auto", "/a,/b").selectCount(5)).isEqualTo(5);
    }

    @Test
    void refusesShardsWhoseCachesCannotFitIntoMemory() throws IOException {
        assertThat(createPolicy("7", "/a").selectCount(1)).isEqualTo(7);
        assertThatThrownBy(() -> createPolicy("8", "/a").selectCount(1))
                .isInstanceOf(OperatorException.class)
                .hasMessageContainingAll("shard.count=8", "storage.cache.bytes=503316480", "4544 MiB", "has 4096 MiB");
        assertThatThrownBy(() -> createPolicy("auto", "/a").selectCount(8)).hasMessageContaining("shard.count=8");
    }

    /** Feature version 1 stores no image. */
    @Test
    void directoryThatAnEarlierReleaseCanStillOpenGetsNoShards() throws IOException {
        DirectoryIdentity identity = DirectoryOpener.openDirectory(disk, 1, 0, new SplittableRandom(1));
        assertThat(createPolicy("4", "/a").selectCount(1)).isEqualTo(4);

        IdentityFiles.writeIdentity(disk, identity.withClusterId(new UUID(1, 1)));
        assertThat(createPolicy("4", "/a").selectCount(1)).isEqualTo(1);
        assertThat(createPolicy("4", "/a").selectCount(2)).isEqualTo(4);
    }

    private ShardCountPolicy createPolicy(String shardCount, String directories) {
        Map<String, String> entries = Map.of(
                "node.id",
                "1",
                "node.role",
                "broker",
                "controllers",
                "7@127.0.0.1:23900",
                "data.directory",
                directories,
                "shard.count",
                shardCount);
        return new ShardCountPolicy(
                new NodeConfig(entries, Path.of("/")), disk, new MemoryLimit(4096 * MIB, 320 * MIB));
    }
}
