package io.epochlog.kafka;

import io.epochlog.groups.api.RequestSource;
import io.epochlog.groups.api.TransactionService;
import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.client.ClientProfile;
import io.epochlog.kafka.client.LateRequestAnswer;
import io.epochlog.kafka.produce.InitProducerIdHandler;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.OrderedRequest;
import io.epochlog.kafka.session.RequestDecoder;
import io.epochlog.runtime.order.OrderKey;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestContext;
import org.jspecify.annotations.Nullable;

/** Decodes the transaction coordinator's APIs and InitProducerId, and delegates them. */
record TransactionHandler(TransactionService transactions, InitProducerIdHandler producerIds, OffsetCommitStalls stalls)
        implements RequestDecoder {
    /** Of EndTxn and AddOffsetsToTxn. */
    private static final int KAFKAJS_VERSION = 1;

    @Override
    public Consumer<Exchange> decodeBody(RequestHeaderData header, ByteBuffer body) {
        CoordinatorRequest request = CoordinatorRequest.decodeFrom(header, body);
        if (request.body() instanceof InitProducerIdRequestData init && init.transactionalId() == null) {
            return producerIds::handleRequest;
        }
        return exchange -> {
            if (!(request.body() instanceof DescribeTransactionsRequestData
                    || request.body() instanceof ListTransactionsRequestData)) {
                exchange.getSession().getMetadataRequestState().markTransactionalClient();
            }
            stalls.recordRequest(exchange.getSession(), request.body());
            GroupHandler.clearDefaultEpochs(exchange.getSession(), request.body());
            transactions.handleRequest(
                    request.body(),
                    new ExchangeClient(
                            exchange,
                            new OrderedRequest(
                                    exchange, request.header().apiKey(), findRetryKey(exchange, request.body())),
                            request.createContext(exchange),
                            producerIds));
        };
    }

    /** A connection belongs to one producer, which has at most one request of each of these APIs in flight. */
    private static @Nullable OrderKey findRetryKey(Exchange exchange, ApiMessage request) {
        ClientProfile profile = exchange.getSession().getProfile();
        ApiKeys apiKey = ApiKeys.forId(request.apiKey());
        // A disconnect after each abort would also fail the Produce requests that KafkaJS has on the same connection.
        if (apiKey == ApiKeys.TXN_OFFSET_COMMIT
                && LateRequestAnswer.failsAfterDisconnect(apiKey, exchange.getVersion(), profile)) {
            // It keeps that connection after a timeout, so only an equal request can be the retry.
            return OrderKey.createKey(apiKey).addPart(request.hashCode());
        }
        boolean retriesOnSameConnection = apiKey == ApiKeys.TXN_OFFSET_COMMIT
                ? profile.hasBehavior(ClientBehavior.DISCONNECTS_AFTER_TIMEOUT)
                : profile.hasBehavior(ClientBehavior.HANGS_AFTER_DISCONNECT);
        return retriesOnSameConnection ? OrderKey.createKey(apiKey) : null;
    }

    private record ExchangeClient(
            Exchange exchange, RequestSource source, RequestContext context, InitProducerIdHandler producerIds)
            implements TransactionService.Client {
        @Override
        public RequestContext getContext() {
            return context;
        }

        @Override
        public RequestSource getSource() {
            return source;
        }

        @Override
        public boolean neverRepeatsRequest() {
            return exchange.getVersion() == KAFKAJS_VERSION
                    && exchange.getSession().getProfile().hasBehavior(ClientBehavior.NEVER_REPEATS_END);
        }

        @Override
        public boolean mayAbandonOffsetCommit() {
            return !exchange.getSession().getProfile().hasBehavior(ClientBehavior.HANGS_AFTER_DISCONNECT);
        }

        @Override
        public long takeProducerId(int modulus, int remainder) {
            return producerIds.takeProducerId(exchange.getSession().getAuthentication(), modulus, remainder);
        }

        @Override
        public LongPredicate createOwnerTest() {
            return producerIds.createOwnerTest(exchange.getSession().getAuthentication());
        }

        @Override
        public void sendResponse(ApiMessage response) {
            exchange.sendResponse(response);
        }

        @Override
        public void closeConnection() {
            exchange.getSession().closeConnection();
            exchange.completeWithoutResponse();
        }
    }
}
