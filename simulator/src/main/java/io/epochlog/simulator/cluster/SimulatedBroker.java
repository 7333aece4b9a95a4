package io.epochlog.simulator.cluster;

import io.epochlog.broker.BrokerNode;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.PartitionLog;
import org.jspecify.annotations.Nullable;

/** One process of a broker. */
public record SimulatedBroker(NodeRuntime runtime, BrokerNode node) {
    public int getBrokerId() {
        return runtime.nodeId();
    }

    public @Nullable PartitionLog findLog(PartitionId partitionId) {
        return node.getStore().findLog(partitionId);
    }

    public @Nullable PartitionState findState(PartitionId partitionId) {
        return node.getController().getImage().findPartition(partitionId);
    }

    /** Simulated threads use no CPU time, so this sets what the broker measures. */
    public void setCpuUtilization(int percent) {
        runtime.cpuSaturation().recordSample(1_000_000_000, 10_000_000L * percent);
    }
}
