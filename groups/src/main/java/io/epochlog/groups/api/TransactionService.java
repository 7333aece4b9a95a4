package io.epochlog.groups.api;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.replication.transaction.TransactionReply;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestContext;
import org.jspecify.annotations.Nullable;

/** The APIs of one broker's transaction coordinators. Called on the state thread, where callbacks also run. */
public interface TransactionService {
    /** The APIs that {@link #handleRequest} serves, besides InitProducerId with a transactional ID. */
    List<ApiKeys> API_KEYS = List.of(
            ApiKeys.ADD_PARTITIONS_TO_TXN,
            ApiKeys.ADD_OFFSETS_TO_TXN,
            ApiKeys.END_TXN,
            ApiKeys.TXN_OFFSET_COMMIT,
            ApiKeys.DESCRIBE_TRANSACTIONS,
            ApiKeys.LIST_TRANSACTIONS);

    /** Only Kafka's brokers send AddPartitionsToTxn in this version or a later one. */
    short FIRST_ADD_PARTITIONS_BROKER_VERSION = 4;

    /** The connection of a request. The service calls one of {@link #sendResponse} and {@link #closeConnection}, once. */
    interface Client {
        RequestContext getContext();

        RequestSource getSource();

        /** Returns whether the client never repeats this EndTxn or AddOffsetsToTxn. After a failed EndTxn it continues only in a new producer epoch. */
        boolean neverRepeatsRequest();

        /** Returns whether the client can give up on this TxnOffsetCommit, abort, and continue in the same producer epoch. */
        boolean mayAbandonOffsetCommit();

        /** Returns an unused producer ID that has {@code remainder} modulo {@code modulus}, or -1 if the broker has none now. Throws an {@code ApiException} if it never will. */
        long takeProducerId(int modulus, int remainder);

        /** Returns a thread-safe test for the producer IDs that belong to the client's principal. */
        LongPredicate createOwnerTest();

        void sendResponse(ApiMessage response);

        void closeConnection();
    }

    void handleRequest(ApiMessage request, Client client);

    /** Lists the producers with pending offsets in an offsets partition. {@code callback} gets null unless this broker serves it. */
    default void listPendingProducers(PartitionId partitionId, Consumer<@Nullable List<ProducerIdentity>> callback) {
        callback.accept(null);
    }

    /** An operator's abort or commit of a transaction with pending offsets, with the same rules as for one with records. */
    default void endPendingTransaction(
            PartitionId partitionId,
            ProducerIdentity producer,
            boolean committed,
            RequestSource source,
            Consumer<TransactionReply> callback) {
        callback.accept(TransactionReply.RETRY);
    }

    /** Every response keys the partitions by index, which takes cubic time in the number of equal ones. */
    static void removeRepeatedPartitions(AddPartitionsToTxnRequestData request) {
        request.v3AndBelowTopics()
                .forEach(topic -> topic.setPartitions(List.copyOf(new TreeSet<>(topic.partitions()))));
    }
}
