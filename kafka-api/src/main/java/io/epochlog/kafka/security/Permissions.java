package io.epochlog.kafka.security;

import io.epochlog.groups.api.TopicFilter;
import io.epochlog.metadata.SecurityImage;
import io.epochlog.metadata.security.Acl;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;

/**
 * What one client may do according to one image, with Kafka's semantics: a denying ACL overrides an allowing one, and
 * without a matching ACL the operation is denied. Immutable and thread-safe.
 */
record Permissions(SecurityImage image, String principal, String host) implements TopicFilter {
    static final String CLUSTER_NAME = "kafka-cluster";

    boolean isAllowed(AclOperation operation, ResourceType type, String name) {

        boolean allowed = false;
        for (String aclPrincipal : List.of(principal, Acl.ANY_PRINCIPAL)) {
            for (String bucketName : List.of(name, Acl.WILDCARD)) {
                for (Acl acl : image.getAcls(aclPrincipal, bucketName)) {
                    if (appliesTo(acl, operation, type) && (!acl.prefixed() || name.startsWith(acl.resourceName()))) {
                        if (!acl.allowed()) {
                            return false;
                        }
                        allowed = true;
                    }
                }
            }
        }
        return allowed;
    }

    Permissions withImage(SecurityImage newImage) {
        return new Permissions(newImage, principal, host);
    }

    @Override
    public boolean isTopicAllowed(String topicName) {
        return isAllowed(AclOperation.DESCRIBE, ResourceType.TOPIC, topicName);
    }

    boolean isAllowedOnCluster(AclOperation operation) {
        return isAllowed(operation, ResourceType.CLUSTER, CLUSTER_NAME);
    }

    /** Tries, for each allowing ACL, one name that it covers and that no topic has. */
    boolean isAllowedOnAnyTopic(AclOperation operation) {
        return Stream.of(principal, Acl.ANY_PRINCIPAL)
                .flatMap(image::streamAcls)
                .filter(acl -> acl.allowed() && appliesTo(acl, operation, ResourceType.TOPIC))
                .anyMatch(acl -> isAllowed(
                        operation, ResourceType.TOPIC, acl.resourceName() + (acl.prefixed() ? Acl.WILDCARD : "")));
    }

    private boolean appliesTo(Acl acl, AclOperation operation, ResourceType type) {
        if (acl.resourceType() != type.code()
                || !(acl.host().equals(Acl.WILDCARD) || acl.host().equals(host))) {
            return false;
        }
        AclOperation listed = AclOperation.fromCode((byte) acl.operation());
        return listed == AclOperation.ALL
                || listed == operation
                || (acl.allowed() && impliesOperation(listed, operation));
    }

    private static boolean impliesOperation(AclOperation granted, AclOperation requested) {
        return switch (granted) {
            case READ, WRITE, DELETE, ALTER -> requested == AclOperation.DESCRIBE;
            case ALTER_CONFIGS -> requested == AclOperation.DESCRIBE_CONFIGS;
            default -> false;
        };
    }
}
