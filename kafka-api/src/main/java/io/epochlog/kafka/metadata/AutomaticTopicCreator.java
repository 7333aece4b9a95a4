package io.epochlog.kafka.metadata;

import io.epochlog.kafka.audit.AuditLog;
import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.security.AccessGate;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.ChangeForwarder;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.TopicIds;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.setting.ClusterSettings;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.message.MetadataRequestData;

/** Creates the unknown topics of a Metadata request, as {@code auto.create.topics.enable} permits. Confined to the state thread. */
record AutomaticTopicCreator(BrokerContext context) {
    /** A client asks again for the others. */
    private static final int MAX_TOPICS_PER_REQUEST = 100;

    private static final int TIMEOUT_MS = 2_000;
    private static final String ACTION = "CreateTopicAutomatically";

    /** Runs {@code onComplete} once the image has the topics that could be created, inside the call if there are none. */
    void createMissingTopics(Exchange exchange, MetadataRequestData request, Runnable onComplete) {
        CompletionBarrier barrier = new CompletionBarrier(onComplete);
        if (request.allowAutoTopicCreation() && request.topics() != null && isCreationEnabled(exchange)) {
            ChangeForwarder forwarder = new ChangeForwarder(exchange, TIMEOUT_MS);
            request.topics().stream()
                    .map(MetadataRequestData.MetadataRequestTopic::name)
                    .filter(name -> name != null
                            && context.getImage().findTopic(name) == null
                            && !name.equals(Topic.OFFSETS_TOPIC_NAME))
                    .filter(name -> org.apache.kafka.common.internals.Topic.isValid(name)
                            && AccessGate.mayCreateTopic(context, exchange.getSession(), name))
                    .distinct()
                    .limit(MAX_TOPICS_PER_REQUEST)
                    .forEach(name -> createTopic(exchange, name, forwarder, barrier));
        }
        barrier.completePart();
    }

    private boolean isCreationEnabled(Exchange exchange) {
        ClusterSettings settings = context.getImage().getClusterSettings();
        return settings.isAutomaticCreationConfigured()
                ? settings.isAutomaticCreationEnabled()
                : exchange.getSession().getProfile().hasBehavior(ClientBehavior.NEEDS_TOPIC_CREATION);
    }

    private void createTopic(Exchange exchange, String name, ChangeForwarder forwarder, CompletionBarrier barrier) {
        AuditLog.logRequest(exchange, ACTION, List.of("topic=" + name));
        UUID topicId = TopicIds.generateId(context.getImage(), context.runtime().random());
        barrier.addPart();
        forwarder.sendChange(
                new ControllerRequest.CreateTopic(topicId, name, -1, -1, List.of(), Map.of(), false), reply -> {
                    AuditLog.logResult(
                            exchange,
                            ACTION,
                            reply instanceof ControllerReply.Failure failure ? failure.message() : "success");
                    barrier.completePart();
                });
    }
}
