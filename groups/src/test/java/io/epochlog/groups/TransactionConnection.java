package io.epochlog.groups;

import io.epochlog.groups.api.RequestSource;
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

    public RequestSource getSource() {
        return FakeRequestSource.NEVER_LATE;
    }

    public boolean neverRepeatsRequest() {
        return false;
    }

    public boolean mayAbandonOffsetCommit() {
        return true;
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
