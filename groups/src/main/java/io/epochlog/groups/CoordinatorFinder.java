package io.epochlog.groups;

import io.epochlog.groups.api.GroupSettings;
import io.epochlog.groups.partition.CoordinatorPartitionRouter;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.common.MetadataRefresher;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.RequestContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves FindCoordinator, and creates the offsets topic on first use. Confined to the state thread. */
final class CoordinatorFinder {
    private static final Logger LOG = LoggerFactory.getLogger(CoordinatorFinder.class);
    private static final int CREATION_TIMEOUT_MS = 1_500;

    private final NodeRuntime runtime;
    private final GroupSettings settings;
    private final ControllerChannel controller;
    private final MetadataRefresher refresher;
    private List<Runnable> creationWaiters = new ArrayList<>();
    private String creationFailure = "";

    CoordinatorFinder(NodeRuntime runtime, GroupSettings settings, ControllerChannel controller) {
        this.runtime = runtime;
        this.settings = settings;
        this.controller = controller;
        refresher = new MetadataRefresher(controller);
    }

    void findCoordinators(RequestContext context, FindCoordinatorRequestData request, Consumer<ApiMessage> callback) {
        if (!needsFinalization(request.keyType())) {
            answerRequest(context, request, callback);
            return;
        }
        // The refusal ends the producer, so it needs a current image.
        refresher.refreshMetadata(imageCurrent -> {
            if (imageCurrent) {
                answerRequest(context, request, callback);
            } else {
                callback.accept(createResponse(
                        context,
                        request,
                        _ -> createFailure(
                                Errors.COORDINATOR_NOT_AVAILABLE, "No controller has confirmed the feature version.")));
            }
        });
    }

    private void answerRequest(
            RequestContext context, FindCoordinatorRequestData request, Consumer<ApiMessage> callback) {
        Runnable responder = () -> callback.accept(createResponse(
                context, request, key -> findCoordinator(context.listenerName(), request.keyType(), key)));
        // Authorization removes denied keys, and a request without any must not create the topic.
        boolean hasKey = context.apiVersion() < FindCoordinatorRequest.MIN_BATCHED_VERSION
                || !request.coordinatorKeys().isEmpty();
        if (hasKey
                && isServedKey(request.keyType())
                && controller.getImage().findTopic(Topic.OFFSETS_TOPIC_NAME) == null) {
            creationWaiters.add(responder);
            if (creationWaiters.size() == 1) {
                createOffsetsTopic();
            }
        } else {
            responder.run();
        }
    }

    private void createOffsetsTopic() {
        UUID topicId = new UUID(runtime.random().nextLong(), runtime.random().nextLong());
        ControllerRequest request = new ControllerRequest.CreateTopic(
                topicId, Topic.OFFSETS_TOPIC_NAME, settings.offsetsPartitionCount(), -1, List.of(), Map.of(), false);
        controller.sendRequest(request, CREATION_TIMEOUT_MS, reply -> {
            if (reply instanceof ControllerReply.Failure failure
                    && failure.error() != ControllerError.TOPIC_ALREADY_EXISTS
                    && !failure.message().equals(creationFailure)) {
                creationFailure = failure.message();
                LOG.warn("Cannot create the topic {}: {}", Topic.OFFSETS_TOPIC_NAME, creationFailure);
            }
            List<Runnable> waiters = creationWaiters;
            creationWaiters = new ArrayList<>();
            waiters.forEach(Runnable::run);
        });
    }

    private static FindCoordinatorResponseData createResponse(
            RequestContext context, FindCoordinatorRequestData request, Function<String, Coordinator> lookup) {
        if (context.apiVersion() >= FindCoordinatorRequest.MIN_BATCHED_VERSION) {
            return new FindCoordinatorResponseData()
                    .setCoordinators(request.coordinatorKeys().stream()
                            .map(key -> lookup.apply(key).setKey(key))
                            .toList());
        }
        Coordinator coordinator = lookup.apply(request.key());
        return new FindCoordinatorResponseData()
                .setErrorCode(coordinator.errorCode())
                .setErrorMessage(coordinator.errorMessage())
                .setNodeId(coordinator.nodeId())
                .setHost(coordinator.host())
                .setPort(coordinator.port());
    }

    private Coordinator findCoordinator(String listenerName, byte keyType, String key) {
        if (needsFinalization(keyType)) {
            return createFailure(
                    Errors.UNSUPPORTED_VERSION,
                    "A transactional.id needs feature version 4. Run 'epochlog cluster finalize-upgrade'.");
        }
        if (!isServedKey(keyType)) {
            return createFailure(
                    Errors.UNSUPPORTED_VERSION,
                    "epochlog supports consumer groups and transactions, not share groups or other coordinators: keyType="
                            + keyType);
        }
        MetadataImage image = controller.getImage();
        PartitionId partitionId = CoordinatorPartitionRouter.findOffsetsPartition(image, key);
        if (partitionId == null) {
            return createFailure(
                    Errors.COORDINATOR_NOT_AVAILABLE,
                    "The topic " + Topic.OFFSETS_TOPIC_NAME + " could not be created yet. " + creationFailure);
        }
        BrokerIncarnation leader =
                Objects.requireNonNull(image.findPartition(partitionId)).leader();
        if (leader == null || !image.isLive(leader)) {
            return createFailure(
                    Errors.COORDINATOR_NOT_AVAILABLE,
                    "Partition " + partitionId.index() + " of " + Topic.OFFSETS_TOPIC_NAME + " has no live leader.");
        }
        Endpoint endpoint = Objects.requireNonNull(image.findBroker(leader.brokerId()))
                .profile()
                .findKafkaEndpoint(listenerName);
        if (endpoint == null) {
            return createFailure(
                    Errors.COORDINATOR_NOT_AVAILABLE,
                    "Broker " + leader.brokerId() + " has no listener " + listenerName + ".");
        }
        return new Coordinator()
                .setNodeId(leader.brokerId())
                .setHost(endpoint.host())
                .setPort(endpoint.port())
                .setErrorMessage(null);
    }

    private boolean needsFinalization(byte keyType) {
        return keyType == FindCoordinatorRequest.CoordinatorType.TRANSACTION.id() && !isServedKey(keyType);
    }

    private boolean isServedKey(byte keyType) {
        return keyType == FindCoordinatorRequest.CoordinatorType.GROUP.id()
                || (keyType == FindCoordinatorRequest.CoordinatorType.TRANSACTION.id()
                        && controller.getImage().getFeatureVersion() >= FeatureVersion.V4);
    }

    private static Coordinator createFailure(Errors error, String message) {
        return new Coordinator()
                .setErrorCode(error.code())
                .setErrorMessage(message)
                .setNodeId(-1)
                .setHost("")
                .setPort(-1);
    }
}
