package io.epochlog.server;

import static org.assertj.core.api.Assertions.assertThat;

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
    private final Disk disk = new SimulatedDisk(1);

    @Test
    void autoKeepsTheExistingShardsAndUsesEveryDirectory() throws IOException {
        assertThat(createPolicy("auto", "/a").selectCount(1)).isEqualTo(1);
        assertThat(createPolicy("auto", "/a,/b").selectCount(1)).isEqualTo(2);
        assertThat(createPolicy("auto", "/a,/b").selectCount(5)).isEqualTo(5);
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
        return new ShardCountPolicy(new NodeConfig(entries, Path.of("/")), disk);
    }
}
