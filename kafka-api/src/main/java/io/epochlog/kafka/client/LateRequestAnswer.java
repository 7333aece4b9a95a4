package io.epochlog.kafka.client;

import io.epochlog.runtime.order.RequestOrder;
import java.util.Map;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * How a request that the {@link RequestOrder} has refused is answered, so that a client that still waits repeats it.
 * docs/internals/client-connections.md has each library's reaction.
 *
 * @param error the error in the response, if one is sent
 */
public record LateRequestAnswer(Errors error, boolean sendsResponse, boolean closesConnection) {
    private static final Errors DEFAULT_ERROR = Errors.COORDINATOR_LOAD_IN_PROGRESS;

    private static final int KAFKAJS_PRODUCE_VERSION = 7;

    /** aiokafka and the {@code Conn} of kafka-go, which pipeline requests, send lower versions. */
    private static final int KAFKA_GO_TRANSPORT_COMMIT_VERSION = 7;

    /** The highest versions of KafkaJS, for the requests that it does not repeat after a disconnect. */
    private static final Map<ApiKeys, Integer> KAFKAJS_VERSIONS =
            Map.of(ApiKeys.INIT_PRODUCER_ID, 1, ApiKeys.JOIN_GROUP, 5, ApiKeys.TXN_OFFSET_COMMIT, 1);

    /** The errors after which KafkaJS repeats a request. */
    private static final Map<ApiKeys, Errors> KAFKAJS_ERRORS = Map.of(
            ApiKeys.INIT_PRODUCER_ID, DEFAULT_ERROR,
            ApiKeys.JOIN_GROUP, Errors.NOT_COORDINATOR,
            ApiKeys.TXN_OFFSET_COMMIT, Errors.UNKNOWN_TOPIC_OR_PARTITION);

    public static LateRequestAnswer selectAnswer(ApiKeys apiKey, short version, ClientProfile profile) {
        if (isAdministrative(apiKey)) {
            return new LateRequestAnswer(DEFAULT_ERROR, true, !isSynchronous(apiKey, profile));
        }
        Errors error = failsAfterDisconnect(apiKey, version, profile) ? KAFKAJS_ERRORS.get(apiKey) : null;
        // A client that fails a TxnOffsetCommit aborts, and that abort would cause the refusal of its next one.
        boolean sendsResponse = error != null
                || (apiKey == ApiKeys.TXN_OFFSET_COMMIT && !profile.hasBehavior(ClientBehavior.HANGS_AFTER_DISCONNECT));
        return new LateRequestAnswer(error == null ? DEFAULT_ERROR : error, sendsResponse, true);
    }

    /** Like {@link #selectAnswer}, for a request that goes to the controller. {@code apiKey} can be the operator protocol's. */
    public static LateRequestAnswer selectAnswerToChange(short apiKey, ClientProfile profile) {
        boolean keepsConnection = profile.hasBehavior(ClientBehavior.SENDS_CHANGES_SYNCHRONOUSLY)
                || (apiKey == ApiKeys.INCREMENTAL_ALTER_CONFIGS.id
                        && profile.hasBehavior(ClientBehavior.REPEATS_REFUSED_SETTINGS));
        boolean needsDisconnect = profile.hasBehavior(ClientBehavior.REPEATS_AFTER_DISCONNECT)
                || profile.hasBehavior(ClientBehavior.OVERLOOKS_REFUSED_CHANGES);
        return new LateRequestAnswer(Errors.NOT_CONTROLLER, keepsConnection || !needsDisconnect, !keepsConnection);
    }

    /** Returns whether the client sends such a request only after the response to the connection's previous one. */
    public static boolean isSynchronous(ApiKeys apiKey, ClientProfile profile) {
        return isAdministrative(apiKey) && profile.hasBehavior(ClientBehavior.SENDS_CHANGES_SYNCHRONOUSLY);
    }

    /** Returns whether the client sends nothing on the connection before it has the response to this request. */
    public static boolean awaitsResponse(ApiKeys apiKey, short version, ClientProfile profile) {
        return apiKey == ApiKeys.OFFSET_COMMIT
                && version == KAFKA_GO_TRANSPORT_COMMIT_VERSION
                && profile.hasBehavior(ClientBehavior.MAY_POOL_CONNECTIONS);
    }

    /**
     * After any failure of one leader, KafkaJS partitions the records of a {@code send()} again, which can lose and duplicate some. That is
     * worse than a late batch. A reopened connection of it can resemble kafka-python's, so every unnamed client counts.
     */
    public static boolean mayRefuseBatch(short produceVersion, ClientProfile profile) {
        return produceVersion != KAFKAJS_PRODUCE_VERSION
                || !profile.getSoftware().name().isEmpty();
    }

    public static boolean failsAfterDisconnect(ApiKeys apiKey, short version, ClientProfile profile) {
        return profile.hasBehavior(ClientBehavior.MAY_FAIL_AFTER_DISCONNECT)
                && KAFKAJS_VERSIONS.getOrDefault(apiKey, -1) == version;
    }

    private static boolean isAdministrative(ApiKeys apiKey) {
        return apiKey == ApiKeys.DELETE_GROUPS || apiKey == ApiKeys.OFFSET_DELETE;
    }
}
