package io.epochlog.kafka.security;

import io.epochlog.kafka.codec.TopicKey;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.TopicGrants;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.ResourceType;

/** Evaluates the ACLs once per topic, instead of for each request. */
final class CachedTopicGrants implements TopicGrants {
    /** Bounds what a connection keeps while topics are created and deleted. */
    private static final int MAX_TOPIC_COUNT = 256;

    private final BrokerContext context;
    private final Permissions permissions;
    private final boolean superUser;
    private final Set<TopicKey> writableTopics = new HashSet<>();
    private final Map<TopicKey, String> readableTopicNames = new HashMap<>();
    private final Consumer<Exchange> responseGuard;

    CachedTopicGrants(BrokerContext context, AccessGate gate, Permissions permissions) {
        this.context = context;
        this.permissions = permissions;
        superUser = context.settings().security().superUsers().contains(permissions.principal());
        responseGuard = exchange -> gate.closeIfRevoked(exchange, permissions.image(), this::areReadsGranted);
    }

    @Override
    public boolean isCurrent() {
        return context.getImage().getSecurity().equals(permissions.image())
                && writableTopics.size() + readableTopicNames.size() < MAX_TOPIC_COUNT;
    }

    @Override
    public boolean isGranted(short apiKey, TopicKey topicKey) {
        boolean fetch = apiKey == ApiKeys.FETCH.id;
        if (superUser || (fetch ? readableTopicNames.containsKey(topicKey) : writableTopics.contains(topicKey))) {
            return true;
        }
        Topic topic = topicKey.findTopic(context.getImage());
        if (topic == null
                || !permissions.isAllowed(
                        fetch ? AclOperation.READ : AclOperation.WRITE, ResourceType.TOPIC, topic.name())) {
            return false;
        }
        if (fetch) {
            readableTopicNames.put(topicKey, topic.name());
        } else {
            writableTopics.add(topicKey);
        }
        return true;
    }

    @Override
    public Consumer<Exchange> getResponseGuard() {
        return responseGuard;
    }

    private boolean areReadsGranted(MetadataImage laterImage) {
        Permissions laterPermissions = permissions.withImage(laterImage.getSecurity());
        return readableTopicNames.values().stream()
                .allMatch(name -> laterPermissions.isAllowed(AclOperation.READ, ResourceType.TOPIC, name));
    }
}
