package io.epochlog.groups;

import io.epochlog.groups.api.RequestSource;
import io.epochlog.runtime.order.RequestSender;
import org.apache.kafka.common.protocol.Errors;

/** A client connection whose late requests get {@link #LATE}. */
record FakeRequestSource(RequestSender sender) implements RequestSource {
    /** No coordinator uses this error otherwise. */
    static final Errors LATE = Errors.REQUEST_TIMED_OUT;

    static final FakeRequestSource NEVER_LATE = new FakeRequestSource(new RequestSender(1, Long.MAX_VALUE));

    @Override
    public RequestSender getSender() {
        return sender;
    }

    @Override
    public Errors refuseLateRequest() {
        return LATE;
    }
}
