package io.epochlog.replication.transaction;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.call.CallChannel;
import io.epochlog.replication.call.CallProtocol;
import io.epochlog.replication.call.ShardCalls;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes each {@link TransactionRequest} to the broker that leads its destination: the partition for {@code End}, and otherwise
 * the coordinator's offsets partition. Confined to the state thread.
 */
public final class TransactionChannel {
    private static final CallProtocol<TransactionRequest, TransactionReply> PROTOCOL = new CallProtocol<>(
            PeerService.TRANSACTION,
            Codec.deriveFrom(TransactionRequest.class),
            Codec.deriveFrom(TransactionReply.class),
            TransactionReply.RETRY);

    private final NodeRuntime runtime;
    private final ShardCalls<TransactionRequest, TransactionReply> shardCalls;
    private final ControllerChannel controller;
    private final Handler partitionHandler;
    private final CallChannel<TransactionRequest, TransactionReply> calls;
    private Handler coordinatorHandler = (_, callback) -> callback.accept(TransactionReply.RETRY);

    /** One side of the protocol. */
    public interface Handler extends CallProtocol.Handler<TransactionRequest, TransactionReply> {}

    TransactionChannel(
            NodeRuntime runtime,
            ControllerChannel controller,
            ShardCalls<TransactionRequest, TransactionReply> shardCalls,
            Handler partitionHandler) {
        this.runtime = runtime;
        this.shardCalls = shardCalls;
        this.controller = controller;
        this.partitionHandler = partitionHandler;
        calls = new CallChannel<>(runtime, controller, PROTOCOL, this::findDestinationBroker, this::passToShard);
        shardCalls.registerHandler(runtime, this::dispatchRequest);
    }

    /** A coordinator assigns only producer IDs that lead back to it, so a partition needs no transactional ID to find it. */
    public static @Nullable PartitionId findCoordinatorPartition(MetadataImage image, long producerId) {
        return image.findOffsetsPartition(producerId);
    }

    /** Sets the handler of the requests whose destination is an offsets partition. */
    public void setCoordinatorHandler(Handler handler) {
        coordinatorHandler = handler;
    }

    /** The callback runs exactly once, never inside the call. */
    public void sendRequest(TransactionRequest request, Consumer<TransactionReply> callback) {
        calls.sendRequest(request, callback);
    }

    private int findDestinationBroker(TransactionRequest request) {
        MetadataImage image = controller.getImage();
        return CallChannel.findLiveLeader(
                image,
                request instanceof TransactionRequest.End
                        ? request.partitionId()
                        : findCoordinatorPartition(image, request.producer().producerId()));
    }

    /** The coordinators are on shard 0. */
    private void passToShard(TransactionRequest request, Consumer<TransactionReply> callback) {
        PartitionState state = request instanceof TransactionRequest.End
                ? controller.getImage().findPartition(request.partitionId())
                : null;
        shardCalls.sendRequest(runtime, state == null ? 0 : state.getShardIndex(runtime.nodeId()), request, callback);
    }

    private void dispatchRequest(TransactionRequest request, Consumer<TransactionReply> callback) {
        Topic topic = controller.getImage().findTopic(request.partitionId().topicId());
        boolean forPartition = request instanceof TransactionRequest.End && (topic == null || !topic.isInternal());
        (forPartition ? partitionHandler : coordinatorHandler).handleRequest(request, callback);
    }
}
