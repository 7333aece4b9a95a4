package io.epochlog.groups;

import io.epochlog.groups.api.TransactionService;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestContext;

/** A partial fake of {@link TransactionService.Client} for one request. */
record TransactionConnection(RequestContext context, CompletableFuture<ApiMessage> response) {
    public RequestContext getContext() {
        return context;
    }

    public long getOpenNanos() {
        return 0;
    }

    public long takeProducerId(int modulus, int remainder) {
        return (long) modulus + remainder;
    }

    public LongPredicate createOwnerTest() {
        return _ -> true;
    }

    public void sendResponse(ApiMessage message) {
        response.complete(message);
    }
}
