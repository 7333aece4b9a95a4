package io.epochlog.server;

import io.epochlog.controller.client.StoredFeatureVersion;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.server.config.Catalog;
import io.epochlog.server.config.NodeConfig;
import io.epochlog.server.disk.ShardDirectories;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.file.DataDirectory;
import io.epochlog.storage.file.IdentityFiles;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns {@code shard.count} into the number of shards that a broker starts with.
 *
 * <p>{@code auto} does not follow the cores. More shards raise the highest rate, by a fifth on two cores and about twofold on six. But
 * each takes 500 MiB, they cost more CPU time per message below that rate, and removing one moves its replicas. Set the count to
 * the cores once one shard is saturated (journal/shards.md, "The default").
 */
record ShardCountPolicy(NodeConfig config, Disk firstDisk, MemoryLimit memoryLimit)
        implements ShardDirectories.CountPolicy {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardCountPolicy.class);

    @Override
    public int selectCount(int existingCount) throws IOException {
        int shardCount = config.getValue(Catalog.SHARD_COUNT)
                .map(Long::intValue)
                .orElse(Math.max(existingCount, config.getDataDirectories().size()));
        if (shardCount > 1 && existingCount == 1 && mayRollBack()) {
            LOGGER.warn(
                    "Starting with one shard instead of shardCount={}, which takes effect at the first start after 'cluster finalize-upgrade'",
                    shardCount);
            shardCount = 1;
        }
        // Before the directories exist, because auto never selects fewer shards than those.
        memoryLimit.checkShardsFit(
                shardCount, config.applySettings(StorageSettings.DEFAULTS).cacheBytes());
        return shardCount;
    }

    /** An earlier release refuses a directory with shards. */
    private boolean mayRollBack() throws IOException {
        return firstDisk.exists(DataDirectory.IDENTITY)
                && IdentityFiles.readIdentity(firstDisk).clusterId() != null
                && StoredFeatureVersion.readVersion(firstDisk) < FeatureVersion.V4;
    }
}
