package io.epochlog.simulator.client;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.replication.api.AppendResult;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/**
 * Appends one idempotent batch directly at its partition's current leader, and repeats that after each refusal. It stops if
 * that leader's process ends first.
 *
 * @param batchSource returns a new copy of the batch for each attempt
 */
public record RetriedAppend(
        SimulatedCluster cluster, PartitionId partitionId, Supplier<ByteBuffer> batchSource, Runnable onCommit) {
    private static final long RETRY_BACKOFF_MS = 20;

    public void sendBatch() {
        PartitionState state = cluster.getImage().findPartition(partitionId);
        SimulatedBroker broker = state == null || state.leader() == null
                ? null
                : cluster.findBroker(state.leader().brokerId());
        if (broker == null) {
            scheduleRetry();
        } else {
            broker.runtime().loop().execute(() -> appendBatch(broker));
        }
    }

    private void appendBatch(SimulatedBroker broker) {
        PartitionLeader leader = broker.findLeader(partitionId);
        if (leader == null) {
            scheduleRetry();
            return;
        }
        leader.appendFromClient(batchSource.get(), 0, result -> {
            if (result.status() == AppendResult.Status.COMMITTED) {
                onCommit.run();
            } else {
                scheduleRetry();
            }
        });
    }

    private void scheduleRetry() {
        cluster.getSimulation().scheduleMs(RETRY_BACKOFF_MS, this::sendBatch);
    }
}
