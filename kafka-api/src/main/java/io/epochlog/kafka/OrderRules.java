package io.epochlog.kafka;

import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.order.RequestOrder;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Why a late request of each API does no harm. {@code ApiRegistry} refuses to serve an API without an entry, and a test delays
 * a request of each API that has a key.
 */
public final class OrderRules {
    private static final Map<ApiKeys, Rule> RULES = new EnumMap<>(ApiKeys.class);

    /** What protects later changes from a late request. */
    public enum Rule {
        /** The coordinator or partition leader checks a key in its {@link RequestOrder}. */
        KEYED_AT_BROKER,
        /** The controller checks a key against the replicated changes. */
        KEYED_AT_CONTROLLER,
        /** The request changes nothing beyond its own connection. */
        READ_ONLY,
        /** The request names a member and its generation, and repeats what that generation has already decided. */
        FENCED_BY_GENERATION,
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

    private OrderRules() {}

    public static List<ApiKeys> listApis(Rule rule) {
        return RULES.keySet().stream().filter(key -> RULES.get(key) == rule).toList();
    }

    static boolean hasRule(ApiKeys apiKey) {
        return RULES.containsKey(apiKey);
    }

    private static void defineRule(Rule rule, ApiKeys... apiKeys) {
        for (ApiKeys apiKey : apiKeys) {
            Invariants.checkState(RULES.put(apiKey, rule) == null, "apiKey=%s has two order rules", apiKey);
        }
    }
}
