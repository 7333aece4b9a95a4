package io.epochlog.runtime.order;

/**
 * The client connection of a request.
 *
 * @param connectionId is positive, and differs between all connections of a broker
 * @param earliestSendNanos a monotonic time before which the client cannot have sent the request
 */
public record RequestSender(long connectionId, long earliestSendNanos) {}
