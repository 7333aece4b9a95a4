package io.epochlog.kafka.admin;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.ChangeForwarder;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.TopicIds;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.setting.TopicConfig;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** CreateTopics and DeleteTopics, which the controller validates and executes. Confined to the state thread. */
public final class TopicAdminHandler {
    private static final short FIRST_DELETE_VERSION_WITH_IDS = 6;
    private static final ApiError INTERNAL_TOPIC = new ApiError(
            Errors.INVALID_TOPIC_EXCEPTION,
            "clients cannot create or delete the internal topic=" + Topic.OFFSETS_TOPIC_NAME);

    private final BrokerContext context;

    public TopicAdminHandler(BrokerContext context) {
        this.context = context;
    }

    public void handleCreateTopics(Exchange exchange, CreateTopicsRequestData request) {
        CreateTopicsResponseData response = new CreateTopicsResponseData();
        CompletionBarrier barrier = new CompletionBarrier(() -> exchange.sendResponse(response));
        ChangeForwarder forwarder = new ChangeForwarder(exchange, request.timeoutMs());
        DuplicateEntries<CreatableTopic> entries = new DuplicateEntries<>(request.topics(), CreatableTopic::name);
        for (CreatableTopic topic : entries.getDistinctEntries()) {
            CreatableTopicResult result =
                    new CreatableTopicResult().setName(topic.name()).setErrorMessage(null);
            response.topics().add(result);
            ApiError refusal = entries.isDuplicate(topic) ? DuplicateEntries.ERROR : findCreationError(topic);
            if (refusal != null) {
                result.setErrorCode(refusal.getCode()).setErrorMessage(refusal.message());
                continue;
            }
            ControllerRequest.CreateTopic creation = createControllerRequest(topic, request.validateOnly());
            barrier.addPart();
            forwarder.sendChange(creation, reply -> {
                setCreationResult(result, creation, reply);
                barrier.completePart();
            });
        }
        barrier.completePart();
    }

    public void handleDeleteTopics(Exchange exchange, DeleteTopicsRequestData request) {
        List<DeleteTopicState> requestedTopics = exchange.getVersion() >= FIRST_DELETE_VERSION_WITH_IDS
                ? request.topics()
                : request.topicNames().stream()
                        .map(name -> new DeleteTopicState().setName(name))
                        .toList();
        context.refreshImageIfAwaited(exchange, imageCurrent -> {
            DeleteTopicsResponseData response = new DeleteTopicsResponseData();
            CompletionBarrier barrier = new CompletionBarrier(() -> exchange.sendResponse(response));
            ChangeForwarder forwarder = new ChangeForwarder(exchange, request.timeoutMs());
            DuplicateEntries<DeleteTopicState> entries = new DuplicateEntries<>(requestedTopics, this::identifyTopic);
            for (DeleteTopicState requested : entries.getDistinctEntries()) {
                Topic topic = KafkaIds.findTopic(context.getImage(), requested.name(), requested.topicId());
                DeletableTopicResult result = topic == null
                        ? new DeletableTopicResult().setName(requested.name()).setTopicId(requested.topicId())
                        : new DeletableTopicResult()
                                .setName(topic.name())
                                .setTopicId(KafkaIds.toKafkaUuid(topic.getClientId()));
                response.responses().add(result);
                ApiError refusal = entries.isDuplicate(requested)
                        ? DuplicateEntries.ERROR
                        : findDeletionError(requested, topic, imageCurrent);
                if (refusal != null) {
                    result.setErrorCode(refusal.getCode()).setErrorMessage(refusal.message());
                    continue;
                }
                barrier.addPart();
                forwarder.sendChange(
                        new ControllerRequest.DeleteTopic(
                                Objects.requireNonNull(topic).id()),
                        reply -> {
                            ApiError error = reply instanceof ControllerReply.Failure failure
                                    ? ApiError.convertFailure(failure)
                                    : findRecreationError(requested.name(), imageCurrent);
                            if (error != null) {
                                result.setErrorCode(error.getCode()).setErrorMessage(error.message());
                            }
                            barrier.completePart();
                        });
            }
            barrier.completePart();
        });
    }

    /** A stale image can resolve {@code name} to a deleted topic's ID, whose deletion succeeds as a resend. */
    private @Nullable ApiError findRecreationError(@Nullable String name, boolean imageCurrent) {
        return imageCurrent || name == null || context.getImage().findTopic(name) == null
                ? null
                : new ApiError(
                        Errors.REQUEST_TIMED_OUT,
                        "topic=" + name
                                + " was recreated while this broker reached no controller, and still exists; repeat the request if it still applies");
    }

    /** Gives a topic's name and its ID the same key. */
    private Object identifyTopic(DeleteTopicState requested) {
        Topic topic = KafkaIds.findTopic(context.getImage(), requested.name(), requested.topicId());
        return topic == null ? requested : topic.id();
    }

    private static @Nullable ApiError findDeletionError(
            DeleteTopicState requested, @Nullable Topic topic, boolean imageCurrent) {
        boolean byId = !requested.topicId().equals(Uuid.ZERO_UUID);
        if (byId == (requested.name() != null)) {
            return new ApiError(Errors.INVALID_REQUEST, "name a topic either by name or by ID");
        }
        if (topic != null) {
            return topic.isInternal() ? INTERNAL_TOPIC : null;
        }
        return byId && imageCurrent
                ? new ApiError(Errors.UNKNOWN_TOPIC_ID, "topicId=" + requested.topicId() + " does not exist")
                : ApiError.reportUnknownTopic(String.valueOf(requested.name()), imageCurrent);
    }

    /** Checks what a {@link ControllerRequest.CreateTopic} cannot express. */
    private static @Nullable ApiError findCreationError(CreatableTopic topic) {
        if (topic.name().equals(Topic.OFFSETS_TOPIC_NAME)) {
            return INTERNAL_TOPIC;
        }
        Set<String> keys = new TreeSet<>();
        for (CreatableTopicConfig config : topic.configs()) {
            if (!keys.add(config.name())) {
                return new ApiError(Errors.INVALID_CONFIG, AlterConfigsHandler.describeRepeatedSetting(config.name()));
            }
            if (config.value() == null) {
                return new ApiError(Errors.INVALID_CONFIG, "setting=" + config.name() + " has no value");
            }
        }
        for (int index = 0; index < topic.assignments().size(); index++) {
            if (topic.assignments().find(index) == null) {
                return new ApiError(Errors.INVALID_REPLICA_ASSIGNMENT, "the assignment lacks partition=" + index);
            }
        }
        return null;
    }

    private ControllerRequest.CreateTopic createControllerRequest(CreatableTopic topic, boolean validateOnly) {
        Map<String, String> settings = new TreeMap<>();
        topic.configs().forEach(config -> settings.put(config.name(), config.value()));
        List<List<Integer>> assignments = IntStream.range(0, topic.assignments().size())
                .mapToObj(index -> topic.assignments().find(index).brokerIds())
                .toList();
        return new ControllerRequest.CreateTopic(
                TopicIds.generateId(context.getImage(), context.runtime().random()),
                topic.name(),
                topic.numPartitions(),
                topic.replicationFactor(),
                assignments,
                settings,
                validateOnly);
    }

    private void setCreationResult(
            CreatableTopicResult result, ControllerRequest.CreateTopic creation, ControllerReply reply) {
        if (reply instanceof ControllerReply.Failure failure) {
            ApiError error = ApiError.convertFailure(failure);
            result.setErrorCode(error.getCode()).setErrorMessage(error.message());
            return;
        }
        ControllerReply.TopicCreated created = (ControllerReply.TopicCreated) reply;
        result.setTopicId(creation.validateOnly() ? Uuid.ZERO_UUID : KafkaIds.toKafkaUuid(created.topicId()))
                .setNumPartitions(created.partitionCount())
                .setReplicationFactor((short) created.replicationFactor());
        for (DescribeConfigsResourceResult config : DescribeConfigsHandler.describeTopicConfig(TopicConfig.DEFAULTS
                .withDefaults(context.getImage().getClusterSettings())
                .mergeSettings(creation.settings(), List.of()))) {
            result.configs()
                    .add(new CreatableTopicConfigs()
                            .setName(config.name())
                            .setValue(config.value())
                            .setConfigSource(config.configSource()));
        }
    }
}
