package io.epochlog.kafka.security;

import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Session;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** KIP-430: what a client may do with a resource, as one bit for each operation code. Confined to the state thread. */
public final class AuthorizedOperations {
    private static final List<AclOperation> TOPIC_OPERATIONS = List.of(
            AclOperation.READ,
            AclOperation.WRITE,
            AclOperation.CREATE,
            AclOperation.DELETE,
            AclOperation.ALTER,
            AclOperation.DESCRIBE,
            AclOperation.DESCRIBE_CONFIGS,
            AclOperation.ALTER_CONFIGS);
    private static final List<AclOperation> GROUP_OPERATIONS = List.of(
            AclOperation.READ,
            AclOperation.DELETE,
            AclOperation.DESCRIBE,
            AclOperation.DESCRIBE_CONFIGS,
            AclOperation.ALTER_CONFIGS);
    private static final List<AclOperation> CLUSTER_OPERATIONS = List.of(
            AclOperation.CREATE,
            AclOperation.ALTER,
            AclOperation.DESCRIBE,
            AclOperation.CLUSTER_ACTION,
            AclOperation.DESCRIBE_CONFIGS,
            AclOperation.ALTER_CONFIGS,
            AclOperation.IDEMPOTENT_WRITE);

    /** Null if the client may do everything. */
    private final @Nullable Permissions permissions;

    public AuthorizedOperations(BrokerContext context, Session session) {
        permissions = AccessGate.findPermissions(context, session);
    }

    public int computeTopicBits(String topicName) {
        return computeBits(TOPIC_OPERATIONS, ResourceType.TOPIC, topicName);
    }

    public int computeGroupBits(String groupId) {
        return computeBits(GROUP_OPERATIONS, ResourceType.GROUP, groupId);
    }

    public int computeClusterBits() {
        return computeBits(CLUSTER_OPERATIONS, ResourceType.CLUSTER, Permissions.CLUSTER_NAME);
    }

    /** Returns 0 if the client may not describe the resource. */
    private int computeBits(List<AclOperation> operations, ResourceType type, String name) {
        int bits = operations.stream()
                .filter(operation -> permissions == null || permissions.isAllowed(operation, type, name))
                .mapToInt(operation -> 1 << operation.code())
                .sum();
        return (bits & (1 << AclOperation.DESCRIBE.code())) == 0 ? 0 : bits;
    }
}
