package io.epochlog.simulator.cluster;

import io.epochlog.broker.BrokerNode;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.PartitionLog;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One process of a broker. Simulated tasks are atomic, so checkers may read the state of any shard.
 *
 * @param runtimes those of the online shards, in ascending order
 */
public record SimulatedBroker(List<NodeRuntime> runtimes, BrokerNode node) {
    /** Returns that of shard 0. */
    public NodeRuntime runtime() {
        return runtimes.getFirst();
    }

    public int getBrokerId() {
        return runtime().nodeId();
    }

    /** Returns the runtime of the shard that has the partition's log, or else that of shard 0. */
    public NodeRuntime selectRuntime(PartitionId partitionId) {
        PartitionState state = findState(partitionId);
        int namedIndex = state == null ? 0 : state.getShardIndex(getBrokerId());
        // While a replica moves between shards, both can have a log.
        return runtimes.stream()
                .filter(runtime -> node.getStore(runtime.shardIndex()).findLog(partitionId) != null)
                .min(Comparator.comparing(runtime -> runtime.shardIndex() != namedIndex))
                .orElse(runtime());
    }

    public @Nullable PartitionLog findLog(PartitionId partitionId) {
        return node.getStore(
                        runtimes.size() == 1 ? 0 : selectRuntime(partitionId).shardIndex())
                .findLog(partitionId);
    }

    public @Nullable PartitionLeader findLeader(PartitionId partitionId) {
        for (NodeRuntime runtime : runtimes) {
            PartitionLeader leader = node.getReplicas(runtime.shardIndex()).findLeader(partitionId);
            if (leader != null) {
                return leader;
            }
        }
        return null;
    }

    /** Returns the partitions with a log in any store, in ascending order. */
    public List<PartitionId> listPartitions() {
        return runtimes.stream()
                .flatMap(runtime -> node.getStore(runtime.shardIndex()).listPartitions().stream())
                .distinct()
                .sorted()
                .toList();
    }

    public @Nullable PartitionState findState(PartitionId partitionId) {
        return node.getController().getImage().findPartition(partitionId);
    }

    /** Simulated threads use no CPU time, so this sets what the broker measures. */
    public void setCpuUtilization(int percent) {
        runtimes.forEach(runtime -> runtime.cpuSaturation().recordSample(1_000_000_000, 10_000_000L * percent));
    }
}
