package io.epochlog.kafka;

import io.epochlog.groups.api.TransactionService;
import io.epochlog.kafka.produce.InitProducerIdHandler;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RequestDecoder;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestContext;

/** Decodes the transaction coordinator's APIs and InitProducerId, and delegates them. */
record TransactionHandler(TransactionService transactions, InitProducerIdHandler producerIds, OffsetCommitStalls stalls)
        implements RequestDecoder {
    @Override
    public Consumer<Exchange> decodeBody(RequestHeaderData header, ByteBuffer body) {
        CoordinatorRequest request = CoordinatorRequest.decodeFrom(header, body);
        if (request.body() instanceof InitProducerIdRequestData init && init.transactionalId() == null) {
            return producerIds::handleRequest;
        }
        return exchange -> {
            if (!(request.body() instanceof DescribeTransactionsRequestData
                    || request.body() instanceof ListTransactionsRequestData)) {
                exchange.getSession().getMetadataRequestState().markCoordinatorClient();
            }
            stalls.recordRequest(exchange.getSession(), request.body());
            GroupHandler.clearDefaultEpochs(exchange.getSession(), request.body());
            transactions.handleRequest(
                    request.body(), new ExchangeClient(exchange, request.createContext(exchange), producerIds));
        };
    }

    private record ExchangeClient(Exchange exchange, RequestContext context, InitProducerIdHandler producerIds)
            implements TransactionService.Client {
        @Override
        public RequestContext getContext() {
            return context;
        }

        @Override
        public long getOpenNanos() {
            return exchange.getSession().getOpenNanos();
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
