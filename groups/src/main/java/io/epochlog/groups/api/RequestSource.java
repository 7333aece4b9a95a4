package io.epochlog.groups.api;

import io.epochlog.runtime.order.RequestOrder;
import io.epochlog.runtime.order.RequestSender;
import org.apache.kafka.common.protocol.Errors;

/** One request's part in the {@link RequestOrder}. Confined to the state thread. */
public interface RequestSource {
    RequestSender getSender();

    /** Call before the response to a request that may be late. Returns the error for that response, which may be dropped. */
    Errors refuseLateRequest();
}
