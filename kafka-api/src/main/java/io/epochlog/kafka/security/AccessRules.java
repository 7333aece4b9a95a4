package io.epochlog.kafka.security;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.runtime.Invariants;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** The authorization rule of every API. {@code ApiRegistry} refuses to serve an API that has none. Immutable once built. */
public final class AccessRules {
    private static final List<ApiKeys> OPEN_APIS =
            List.of(ApiKeys.API_VERSIONS, ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE);

    private final Map<ApiKeys, Rule<?, ?>> rulesByKey = new TreeMap<>();

    /** Runs on a network thread, and may remove entries from {@code request}. */
    interface Rule<Q, R> {
        void checkRequest(Q request, AccessCheck<R> check);
    }

    public AccessRules() {
        TopicAccessRules.defineRules(this);
        TopicAdminAccessRules.defineRules(this);
        GroupAccessRules.defineRules(this);
        TransactionAccessRules.defineRules(this);
        // Any authenticated client learns the brokers from Metadata as well.
        defineRule(ApiKeys.DESCRIBE_CLUSTER, (_, _) -> {});
        defineClusterRules(
                AclOperation.DESCRIBE,
                ApiKeys.DESCRIBE_LOG_DIRS,
                ApiKeys.LIST_PARTITION_REASSIGNMENTS,
                ApiKeys.DESCRIBE_ACLS,
                ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS);
        defineClusterRules(AclOperation.DESCRIBE_CONFIGS, ApiKeys.DESCRIBE_CLIENT_QUOTAS);
        defineClusterRules(AclOperation.ALTER_CONFIGS, ApiKeys.ALTER_CLIENT_QUOTAS);
        defineClusterRules(
                AclOperation.ALTER,
                ApiKeys.ELECT_LEADERS,
                ApiKeys.WRITE_TXN_MARKERS,
                ApiKeys.ALTER_REPLICA_LOG_DIRS,
                ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
                ApiKeys.CREATE_ACLS,
                ApiKeys.DELETE_ACLS,
                ApiKeys.ALTER_USER_SCRAM_CREDENTIALS);
    }

    /** Returns whether the API is served before authentication. */
    static boolean isOpen(short apiKey) {
        return ApiKeys.hasId(apiKey) && OPEN_APIS.contains(ApiKeys.forId(apiKey));
    }

    /** Returns the operation on the cluster that {@code request} needs; unlisted requests count as changes. */
    static AclOperation getOperation(OperatorRequest request) {
        return switch (request) {
            case OperatorRequest.DescribeCluster _,
                    OperatorRequest.DescribeControllers _,
                    OperatorRequest.DescribeTopic _,
                    OperatorRequest.DescribeTopics _,
                    OperatorRequest.DescribeGaps _,
                    OperatorRequest.ListHiddenTopics _,
                    OperatorRequest.ListSlowBrokers _,
                    OperatorRequest.DescribeReplicas _,
                    OperatorRequest.ListWritablePartitions _,
                    OperatorRequest.PreviewSettings _,
                    OperatorRequest.DescribeUsage _,
                    OperatorRequest.DescribeRelease _,
                    OperatorRequest.ListRefusedProducers _,
                    OperatorRequest.ListBucketProblems _,
                    OperatorRequest.ChecksumRange _ -> AclOperation.DESCRIBE;
            default -> AclOperation.ALTER;
        };
    }

    public boolean hasRule(ApiKeys apiKey) {
        return OPEN_APIS.contains(apiKey) || rulesByKey.containsKey(apiKey);
    }

    /** {@code Q} and {@code R} are the request and response data of {@code apiKey}. */
    <Q, R> void defineRule(ApiKeys apiKey, Rule<Q, R> rule) {
        Invariants.checkState(rulesByKey.put(apiKey, rule) == null, "apiKey=%s has two access rules", apiKey);
    }

    @SuppressWarnings("unchecked")
    Rule<ApiMessage, ApiMessage> getRule(ApiKeys apiKey) {
        return (Rule<ApiMessage, ApiMessage>) Objects.requireNonNull(rulesByKey.get(apiKey));
    }

    private void defineClusterRules(AclOperation operation, ApiKeys... apiKeys) {
        for (ApiKeys apiKey : apiKeys) {
            defineRule(apiKey, (_, check) -> check.denyRequest(check.findClusterError(operation)));
        }
    }
}
