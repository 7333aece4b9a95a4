package io.epochlog.kafka;

import io.epochlog.groups.CollisionScanner;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;

/** Applies the {@link CollisionScanner} to the requests that need it. */
final class KeyCollisionCheck {
    /** The APIs with a keyed collection in the request, or in the response that repeats its entries. */
    static final Set<ApiKeys> KEYED_APIS = EnumSet.of(
            ApiKeys.PRODUCE,
            ApiKeys.METADATA,
            ApiKeys.OFFSET_FOR_LEADER_EPOCH,
            ApiKeys.JOIN_GROUP,
            ApiKeys.ADD_PARTITIONS_TO_TXN,
            ApiKeys.DESCRIBE_PRODUCERS,
            ApiKeys.OFFSET_DELETE,
            ApiKeys.DELETE_GROUPS,
            ApiKeys.CREATE_TOPICS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.DELETE_RECORDS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS,
            ApiKeys.ELECT_LEADERS,
            ApiKeys.DESCRIBE_LOG_DIRS,
            ApiKeys.ALTER_REPLICA_LOG_DIRS);
    /** Produce keys only its topics, so an ordinary request is not scanned. */
    private static final int MIN_SCANNED_PRODUCE_TOPICS = 100;

    private KeyCollisionCheck() {}

    /** Throws if {@code body}, which it consumes, has too many collisions. */
    static void checkRequest(ApiKeys apiKey, short version, ByteBuffer body, int maxEntryCount) {
        if (KEYED_APIS.contains(apiKey)) {
            CollisionScanner scanner = apiKey == ApiKeys.PRODUCE
                    ? new CollisionScanner(body, maxEntryCount, MIN_SCANNED_PRODUCE_TOPICS, 1)
                    : new CollisionScanner(body, maxEntryCount, 0, Integer.MAX_VALUE);
            scanner.scanMessage(apiKey.messageType.requestSchemas()[version]);
        }
    }
}
