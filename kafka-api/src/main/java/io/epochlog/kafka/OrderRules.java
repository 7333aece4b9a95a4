package io.epochlog.kafka;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.order.RequestOrder;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Why a late request of each API does no harm. {@code ApiRegistry} refuses to serve an API without an entry, and a test delays
 * a request of each API that has a key.
 */
public final class OrderRules {
    private static final Map<ApiKeys, Rule> RULES = new EnumMap<>(ApiKeys.class);
    private static final Map<Class<?>, Rule> OPERATOR_RULES = new LinkedHashMap<>();

    /** What protects later changes from a late request. */
    public enum Rule {
        /** The coordinator or partition leader checks a key in its {@link RequestOrder}. */
        KEYED_AT_BROKER,
        /** The controller checks a key against the replicated changes. */
        KEYED_AT_CONTROLLER,
        /** The request changes nothing beyond its own connection. */
        READ_ONLY,
        /**
         * The request names a member and its generation, and repeats what that generation has already decided. A generation without
         * an assignment can recur, so SyncGroup also checks the key of its JoinGroup.
         */
        FENCED_BY_GENERATION,
        /**
         * An operator states what a delay does not make false: that a named incarnation or another copy of the cluster has ended, or
         * that a group has read records, which the coordinator compares with its current commits.
         */
        STATES_LASTING_FACT,
        /** The request replaces no data: it creates what is missing, or moves a log within its broker. */
        REPLACES_NO_DATA
    }

    static {
        defineRule(
                Rule.KEYED_AT_BROKER,
                ApiKeys.PRODUCE,
                ApiKeys.INIT_PRODUCER_ID,
                ApiKeys.ADD_PARTITIONS_TO_TXN,
                ApiKeys.ADD_OFFSETS_TO_TXN,
                ApiKeys.END_TXN,
                ApiKeys.WRITE_TXN_MARKERS,
                ApiKeys.TXN_OFFSET_COMMIT,
                ApiKeys.OFFSET_COMMIT,
                ApiKeys.OFFSET_DELETE,
                ApiKeys.DELETE_GROUPS,
                ApiKeys.JOIN_GROUP,
                ApiKeys.LEAVE_GROUP,
                ApiKeys.CONSUMER_GROUP_HEARTBEAT);
        defineRule(
                Rule.KEYED_AT_CONTROLLER,
                ApiKeys.CREATE_TOPICS,
                ApiKeys.DELETE_TOPICS,
                ApiKeys.CREATE_PARTITIONS,
                ApiKeys.ALTER_CONFIGS,
                ApiKeys.INCREMENTAL_ALTER_CONFIGS,
                ApiKeys.DELETE_RECORDS,
                ApiKeys.CREATE_ACLS,
                ApiKeys.DELETE_ACLS,
                ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
                ApiKeys.ALTER_CLIENT_QUOTAS,
                ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
                ApiKeys.ELECT_LEADERS);
        defineRule(
                Rule.READ_ONLY,
                ApiKeys.API_VERSIONS,
                ApiKeys.SASL_HANDSHAKE,
                ApiKeys.SASL_AUTHENTICATE,
                ApiKeys.FETCH,
                ApiKeys.LIST_OFFSETS,
                ApiKeys.OFFSET_FOR_LEADER_EPOCH,
                ApiKeys.OFFSET_FETCH,
                ApiKeys.LIST_GROUPS,
                ApiKeys.DESCRIBE_GROUPS,
                ApiKeys.CONSUMER_GROUP_DESCRIBE,
                ApiKeys.DESCRIBE_TRANSACTIONS,
                ApiKeys.LIST_TRANSACTIONS,
                ApiKeys.DESCRIBE_PRODUCERS,
                ApiKeys.DESCRIBE_CLUSTER,
                ApiKeys.DESCRIBE_CONFIGS,
                ApiKeys.DESCRIBE_LOG_DIRS,
                ApiKeys.DESCRIBE_ACLS,
                ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS,
                ApiKeys.DESCRIBE_CLIENT_QUOTAS,
                ApiKeys.LIST_PARTITION_REASSIGNMENTS);
        defineRule(Rule.FENCED_BY_GENERATION, ApiKeys.SYNC_GROUP, ApiKeys.HEARTBEAT);
        defineRule(Rule.REPLACES_NO_DATA, ApiKeys.METADATA, ApiKeys.FIND_COORDINATOR, ApiKeys.ALTER_REPLICA_LOG_DIRS);
    }

    static {
        defineOperatorRule(
                Rule.KEYED_AT_CONTROLLER,
                OperatorRequest.ForceElection.class,
                OperatorRequest.ForceElectionIgnoringUploads.class,
                OperatorRequest.SetDraining.class,
                OperatorRequest.Decommission.class,
                OperatorRequest.CancelDecommission.class,
                OperatorRequest.ReassignShards.class,
                OperatorRequest.SetProtection.class,
                OperatorRequest.UndeleteTopic.class,
                OperatorRequest.PurgeTopic.class,
                OperatorRequest.UndeleteRecords.class,
                OperatorRequest.PurgeRecords.class);
        defineOperatorRule(
                Rule.READ_ONLY,
                OperatorRequest.DescribeCluster.class,
                OperatorRequest.DescribeTopic.class,
                OperatorRequest.DescribeTopics.class,
                OperatorRequest.DescribeReplicas.class,
                OperatorRequest.ChecksumRange.class,
                OperatorRequest.DescribeControllers.class,
                OperatorRequest.DescribeGaps.class,
                OperatorRequest.ListSlowBrokers.class,
                OperatorRequest.ListQuarantineFiles.class,
                OperatorRequest.ReadQuarantineFile.class,
                OperatorRequest.ListWritablePartitions.class,
                OperatorRequest.DescribeFeatureVersion.class,
                OperatorRequest.PreviewSettings.class,
                OperatorRequest.DescribeUsage.class,
                OperatorRequest.ListRefusedProducers.class,
                OperatorRequest.DescribeRelease.class,
                OperatorRequest.ListHiddenTopics.class,
                OperatorRequest.ListDeletedOffsets.class,
                OperatorRequest.ListBucketProblems.class);
        defineOperatorRule(
                Rule.STATES_LASTING_FACT,
                OperatorRequest.DeclareLost.class,
                OperatorRequest.DeclareStopped.class,
                OperatorRequest.ClaimBucket.class,
                OperatorRequest.ReleaseOffsets.class);
        defineOperatorRule(
                Rule.REPLACES_NO_DATA, OperatorRequest.FinalizeUpgrade.class, OperatorRequest.AddControllers.class);
        for (Class<?> type : OperatorRequest.class.getPermittedSubclasses()) {
            Invariants.checkState(OPERATOR_RULES.containsKey(type), "request=%s has no entry in OrderRules", type);
        }
    }

    private OrderRules() {}

    public static List<Class<?>> listOperatorRequests(Rule rule) {
        return OPERATOR_RULES.keySet().stream()
                .filter(type -> OPERATOR_RULES.get(type) == rule)
                .toList();
    }

    public static List<ApiKeys> listApis(Rule rule) {
        return RULES.keySet().stream().filter(key -> RULES.get(key) == rule).toList();
    }

    static boolean hasRule(ApiKeys apiKey) {
        return RULES.containsKey(apiKey);
    }

    private static void defineOperatorRule(Rule rule, Class<?>... types) {
        for (Class<?> type : types) {
            Invariants.checkState(OPERATOR_RULES.put(type, rule) == null, "request=%s has two order rules", type);
        }
    }

    private static void defineRule(Rule rule, ApiKeys... apiKeys) {
        for (ApiKeys apiKey : apiKeys) {
            Invariants.checkState(RULES.put(apiKey, rule) == null, "apiKey=%s has two order rules", apiKey);
        }
    }
}
