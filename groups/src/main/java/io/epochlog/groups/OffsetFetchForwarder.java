package io.epochlog.groups;

import io.epochlog.groups.api.GroupService;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.call.CallChannel;
import io.epochlog.replication.call.CallProtocol;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.OffsetFetchRequest;

/**
 * Takes the OffsetFetch of a client that may not follow a coordinator's move to the group's coordinator. This broker authorizes
 * the request and the response as if it had answered itself. Confined to the state thread.
 */
final class OffsetFetchForwarder {
    private static final int MAX_BODY_BYTES = PeerNetwork.MAX_MESSAGE_BYTES / 2;
    private static final Reply FAILURE = new Reply(ByteBuffer.allocate(0));
    private static final CallProtocol<Request, Reply> PROTOCOL = new CallProtocol<>(
            PeerService.OFFSET_FETCH, Codec.deriveFrom(Request.class), Codec.deriveFrom(Reply.class), FAILURE);

    private final ControllerChannel controller;
    private final OffsetFetchApi offsetFetches;
    private final CallChannel<Request, Reply> calls;

    /** {@code body} is an OffsetFetch request of {@code version} for one group. */
    record Request(String groupId, int version, ByteBuffer body) {}

    /** {@code body} is the response, or empty if there is none. */
    record Reply(ByteBuffer body) {}

    OffsetFetchForwarder(NodeRuntime runtime, ControllerChannel controller, OffsetFetchApi offsetFetches) {
        this.controller = controller;
        this.offsetFetches = offsetFetches;
        calls = new CallChannel<>(
                runtime,
                controller,
                PROTOCOL,
                request -> CallChannel.findLiveLeader(
                        controller.getImage(),
                        CoordinatorPartitionRouter.findOffsetsPartition(controller.getImage(), request.groupId())),
                this::answerRequest);
    }

    /** Passes the local response to {@code callback} if this broker is the coordinator, or if the coordinator does not answer. */
    void fetchOffsets(short version, OffsetFetchRequestData request, Consumer<ApiMessage> callback) {
        offsetFetches.fetchOffsets(version, request, response -> {
            if (!GroupService.reportsOtherCoordinator((OffsetFetchResponseData) response)
                    || !canForward(version, request)) {
                callback.accept(response);
                return;
            }
            String groupId = request.groups().isEmpty()
                    ? request.groupId()
                    : request.groups().getFirst().groupId();
            calls.sendRequest(
                    new Request(groupId, version, encodeMessage(request, version)),
                    reply -> callback.accept(
                            reply.body().hasRemaining()
                                    ? new OffsetFetchResponseData(new ByteBufferAccessor(reply.body()), version)
                                    : response));
        });
    }

    /** A response with topic IDs omits the names, which its authorization needs. */
    private boolean canForward(short version, OffsetFetchRequestData request) {
        return controller.getImage().getFeatureVersion() >= FeatureVersion.V4
                && version < OffsetFetchRequest.TOPIC_ID_MIN_VERSION
                && request.groups().size() <= 1
                && isEncodable(request, version);
    }

    private void answerRequest(Request request, Consumer<Reply> callback) {
        short version = (short) request.version();
        offsetFetches.fetchOffsets(
                version,
                new OffsetFetchRequestData(new ByteBufferAccessor(request.body().duplicate()), version),
                response -> callback.accept(
                        isEncodable(response, version) ? new Reply(encodeMessage(response, version)) : FAILURE));
    }

    private static boolean isEncodable(ApiMessage message, short version) {
        try {
            return message.size(new ObjectSerializationCache(), version) <= MAX_BODY_BYTES;
        } catch (RuntimeException _) {
            // A client's string with invalid UTF-8 can exceed the protocol's length limit once encoded again.
            return false;
        }
    }

    private static ByteBuffer encodeMessage(ApiMessage message, short version) {
        return MessageUtil.toByteBufferAccessor(message, version).buffer();
    }
}
