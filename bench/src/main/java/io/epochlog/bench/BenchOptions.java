package io.epochlog.bench;

import io.epochlog.launcher.LocalCluster;
import org.jspecify.annotations.Nullable;

/**
 * Where and how a workload runs.
 *
 * @param cluster the cluster's processes, for fault injection and resource usage, or null for a remote cluster
 * @param stockClientLimit how many producers, and consumers of each group, are stock Java clients; the others are light
 * @param hasExternalFaults whether another program injects the workload's faults, so that they are only evaluated
 */
public record BenchOptions(
        String bootstrapServers,
        @Nullable LocalCluster cluster,
        int stockClientLimit,
        @Nullable Shard shard,
        boolean hasExternalFaults) {

    public static final int ALL_STOCK = Integer.MAX_VALUE;

    /** Stock clients against a cluster on this machine. */
    public static BenchOptions forCluster(LocalCluster cluster) {
        return new BenchOptions(cluster.getBootstrapServers(), cluster, ALL_STOCK, null, false);
    }

    public BenchOptions withStockClientLimit(int limit) {
        return new BenchOptions(bootstrapServers, cluster, limit, shard, hasExternalFaults);
    }
}
