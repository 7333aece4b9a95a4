package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.EventLoop;
import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.api.ProducerBlocksRequest;
import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.api.RepairPeers;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.api.SnapshotCopy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The model of a store as its only other replica. It has every batch, but no producer snapshot. */
record ModelPeer(EventLoop loop, IntFunction<ModelLog> models) implements RepairPeers, RepairSource {
    @Override
    public List<Integer> listLivePeers(PartitionId partitionId) {
        return List.of(0);
    }

    @Override
    public boolean includesAllPeers(PartitionId partitionId, List<Integer> brokerIds) {
        return !brokerIds.isEmpty();
    }

    @Override
    public RepairSource findSource(int brokerId) {
        return this;
    }

    @Override
    public boolean mustDiscardSuffix(PartitionId partitionId, int batchEpoch, List<Integer> lackingBrokerIds) {
        return false;
    }

    @Override
    public void readRange(RangeRequest request, Consumer<@Nullable RangeCopy> callback) {
        List<BatchCopy> batches =
                models
                        .apply(request.partitionId().index())
                        .listBatchesFrom(request.range().startOffset())
                        .stream()
                        .map(batch -> new BatchCopy(batch, TestBatches.APPEND_TIME_MS, BatchCopy.Evidence.VERIFIED))
                        .toList();
        loop.execute(() -> callback.accept(new RangeCopy(true, request.range().endOffset(), batches)));
    }

    @Override
    public void readSnapshot(PartitionId partitionId, long logStartOffset, Consumer<@Nullable SnapshotCopy> callback) {
        loop.execute(() -> callback.accept(SnapshotCopy.LOST));
    }

    @Override
    public void readProducerBlocks(ProducerBlocksRequest request, Consumer<@Nullable ByteBuffer> callback) {
        loop.execute(() -> callback.accept(null));
    }
}
