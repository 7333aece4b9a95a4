package io.epochlog.kafka.security;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.ALTER_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.CLUSTER_ACTION;
import static org.apache.kafka.common.acl.AclOperation.CREATE;
import static org.apache.kafka.common.acl.AclOperation.DELETE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE_CONFIGS;
import static org.apache.kafka.common.acl.AclOperation.IDEMPOTENT_WRITE;
import static org.apache.kafka.common.acl.AclOperation.READ;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Session;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** The bit fields in which responses state what one client may do. Confined to the state thread. */
public final class AuthorizedOperations {
    /** Null if no ACL applies to the client. */
    private final @Nullable Permissions permissions;

    public AuthorizedOperations(BrokerContext context, Session session) {
        permissions =
                AccessGate.createTopicFilter(context, session) instanceof Permissions restricted ? restricted : null;
    }

    public int computeClusterBits() {
        return computeBits(
                ResourceType.CLUSTER,
                Permissions.CLUSTER_NAME,
                CREATE,
                ALTER,
                DESCRIBE,
                CLUSTER_ACTION,
                DESCRIBE_CONFIGS,
                ALTER_CONFIGS,
                IDEMPOTENT_WRITE);
    }

    public int computeTopicBits(String name) {
        return computeBits(
                ResourceType.TOPIC,
                name,
                READ,
                WRITE,
                CREATE,
                DELETE,
                ALTER,
                DESCRIBE,
                DESCRIBE_CONFIGS,
                ALTER_CONFIGS);
    }

    public int computeGroupBits(String groupId) {
        return computeBits(ResourceType.GROUP, groupId, READ, DELETE, DESCRIBE, DESCRIBE_CONFIGS, ALTER_CONFIGS);
    }

    private int computeBits(ResourceType type, String name, AclOperation... operations) {
        int bits = 0;
        for (AclOperation operation : operations) {
            if (permissions == null || permissions.isAllowed(operation, type, name)) {
                bits |= 1 << operation.code();
            }
        }
        return bits;
    }
}
