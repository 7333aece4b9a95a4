package io.epochlog.kafka.session;

import io.epochlog.groups.api.RequestSource;
import io.epochlog.kafka.client.LateRequestAnswer;
import io.epochlog.runtime.order.OrderKey;
import io.epochlog.runtime.order.RequestOrder;
import io.epochlog.runtime.order.RequestSender;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A request, or one batch of it, in the {@link RequestOrder}. Create it on arrival. Confined to the connection's state thread. */
public final class OrderedRequest implements RequestSource {
    private final Exchange exchange;
    private final Session session;
    private final ApiKeys apiKey;
    private final @Nullable OrderKey retryKey;
    private final RequestSender sender;

    public OrderedRequest(Exchange exchange, ApiKeys apiKey) {
        this(exchange, apiKey, null);
    }

    /**
     * A refusal follows every abort of transaction protocol 1, and librdkafka delays frequent reconnections by up to 10 s. A retry on
     * the same connection proves just as well that the client still waits, if the client would have disconnected otherwise.
     *
     * @param retryKey is equal only for requests of which the client has at most one in flight, such as a batch and its retries;
     *     null unless the client repeats it on one connection only after a response
     */
    public OrderedRequest(Exchange exchange, ApiKeys apiKey, @Nullable OrderKey retryKey) {
        this.exchange = exchange;
        this.apiKey = apiKey;
        session = exchange.getSession();
        this.retryKey = retryKey;
        ChangeOrigin origin = session.getChangeOrigin();
        if (retryKey != null) {
            origin.recordArrival(retryKey, exchange.isPooled() ? Long.MAX_VALUE : exchange.getArrivalNanos());
        }
        if (LateRequestAnswer.awaitsResponse(apiKey, exchange.getVersion(), session.getProfile())) {
            exchange.addResponseEditor(
                    _ -> origin.raiseBounds(0, session.getContext().getLoop().getMonotonicNanos()));
        }
        sender = new RequestSender(
                origin.getConnectionId(),
                LateRequestAnswer.isSynchronous(apiKey, session.getProfile())
                        ? Math.max(origin.getEarliestSendNanos(), session.getLastAnsweredRequestNanos())
                        : origin.getEarliestSendNanos());
    }

    @Override
    public RequestSender getSender() {
        return sender;
    }

    @Override
    public Errors refuseLateRequest() {
        BrokerContext context = session.getContext();
        context.refusals()
                .recordRefusal(
                        RefusalLog.Kind.LATE,
                        () -> "refused " + apiKey.name + " of " + exchange.describeClient()
                                + ": its connection is older than the leadership, or than a change that it could undo; the client can repeat it");
        boolean awaitsRetry = retryKey != null
                && session.getChangeOrigin()
                        .tryAwaitRetry(retryKey, context.getLoop().getMonotonicNanos());
        LateRequestAnswer answer = LateRequestAnswer.selectAnswer(apiKey, exchange.getVersion(), session.getProfile());
        if (answer.closesConnection() && !awaitsRetry) {
            exchange.closeConnectionAfterCompletion(answer.sendsResponse());
        }
        return answer.error();
    }
}
