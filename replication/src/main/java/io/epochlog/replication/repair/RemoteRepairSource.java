package io.epochlog.replication.repair;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.common.PeerStoreVersion;
import io.epochlog.replication.protocol.RepairRequest;
import io.epochlog.replication.protocol.RepairResponse;
import io.epochlog.runtime.Timer;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.ProducerBlocksRequest;
import io.epochlog.storage.api.RangeCopy;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.api.RepairSource;
import io.epochlog.storage.api.SnapshotCopy;
import io.epochlog.storage.common.OffsetRange;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Another broker as a {@link RepairSource}. Repairs are rare and large, so each request has a connection of its own, and
 * never delays replication. Confined to the state thread.
 */
public record RemoteRepairSource(
        NodeRuntime runtime, ControllerChannel controller, LogStore store, int brokerId, Endpoint endpoint)
        implements RepairSource {
    /** The longest wait for the next part of a response. */
    private static final long TIMEOUT_MS = 5_000;

    @Override
    public void readRange(RangeRequest request, Consumer<@Nullable RangeCopy> callback) {
        new Call(request.partitionId(), response -> callback.accept(response.range()))
                .sendRequest(new RepairRequest.ReadRange(request, false));
    }

    /** Has an ISR member read a prefix of {@code range}. {@code callback} gets {@link RepairResponse#verifiedEndOffset}, or 0. */
    public void verifyRange(PartitionId partitionId, OffsetRange range, LongConsumer callback) {
        // A release before 0.5.0 looks for the epoch, finds none, and verifies nothing.
        RangeRequest request = new RangeRequest(partitionId, range, Integer.MAX_VALUE, true);
        new Call(partitionId, response -> callback.accept(response.verifiedEndOffset()))
                .sendRequest(new RepairRequest.ReadRange(request, true));
    }

    @Override
    public void readSnapshot(PartitionId partitionId, long logStartOffset, Consumer<@Nullable SnapshotCopy> callback) {
        new Call(partitionId, response -> callback.accept(response.snapshot()))
                .sendRequest(new RepairRequest.ReadSnapshot(partitionId, logStartOffset));
    }

    @Override
    public void readProducerBlocks(ProducerBlocksRequest request, Consumer<@Nullable ByteBuffer> callback) {
        new Call(request.partitionId(), response -> callback.accept(response.producerBlocks()))
                .sendRequest(new RepairRequest.ReadProducerBlocks(request));
    }

    private final class Call implements PeerListener {
        private final Consumer<RepairResponse> callback;
        private final ByteArrayOutputStream responseBytes = new ByteArrayOutputStream();
        private final PeerConnection connection;
        private Timer timer;

        Call(PartitionId partitionId, Consumer<RepairResponse> callback) {
            PartitionState state = controller.getImage().findPartition(partitionId);
            int shardIndex = state == null ? 0 : Math.max(0, state.getShardIndex(brokerId));
            this.callback = callback;
            connection = runtime.network().connectToShard(brokerId, shardIndex, endpoint, PeerService.REPAIR, this);
            timer = scheduleTimeout();
        }

        void sendRequest(RepairRequest request) {
            connection.sendMessage(RepairRequest.CODEC, request);
        }

        @Override
        public void handleMessage(ByteBuffer bytes) {
            RepairResponse.Part part = connection.decodeMessage(RepairResponse.Part.CODEC, bytes);
            PeerStoreVersion.adoptVersion(store, part.featureVersion());
            byte[] partBytes = new byte[part.bytes().remaining()];
            part.bytes().get(partBytes);
            responseBytes.writeBytes(partBytes);
            if (part.last()) {
                completeCall(
                        connection.decodeMessage(RepairResponse.CODEC, ByteBuffer.wrap(responseBytes.toByteArray())));
            } else {
                timer.cancel();
                timer = scheduleTimeout();
            }
        }

        @Override
        public void handleClose(CloseReason reason) {
            completeCall(RepairResponse.EMPTY);
        }

        private Timer scheduleTimeout() {
            return runtime.loop().scheduleMs(TIMEOUT_MS, () -> completeCall(RepairResponse.EMPTY));
        }

        private void completeCall(RepairResponse response) {
            timer.cancel();
            connection.close();
            callback.accept(response);
        }
    }
}
