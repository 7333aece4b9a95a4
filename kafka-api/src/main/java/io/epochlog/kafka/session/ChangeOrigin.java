package io.epochlog.kafka.session;

import io.epochlog.metadata.control.RequestOrigin;
import io.epochlog.runtime.order.OrderKey;
import io.epochlog.runtime.order.RequestSender;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A connection's part of each {@link RequestOrigin} and {@link RequestSender}. Confined to the state thread. */
final class ChangeOrigin {
    /** R15: beyond this, a refusal closes the connection. */
    private static final int MAX_AWAITED_RETRIES = 1_000;

    private final ClientState session;

    /** The requests that were refused since {@code earliestSendNanos} last advanced, or null without any. */
    private @Nullable Map<OrderKey, Long> refusalNanosByRetryKey;

    private long earliestSendNanos;
    private long imageIndex;
    private long connectionId;

    ChangeOrigin(ClientState session, long imageIndex, long earliestSendNanos) {
        this.session = session;
        this.earliestSendNanos = earliestSendNanos;
        this.imageIndex = imageIndex;
    }

    ChangeOrigin createCopy(ClientState successor) {
        ChangeOrigin copy = new ChangeOrigin(successor, imageIndex, earliestSendNanos);
        copy.connectionId = connectionId;
        copy.refusalNanosByRetryKey = refusalNanosByRetryKey;
        return copy;
    }

    /** Stays the same after {@link Session#renewConnectionId}, or the connection would conflict with its own changes. */
    long getConnectionId() {
        if (connectionId == 0) {
            connectionId = session.getConnectionId();
        }
        return connectionId;
    }

    /** Returns a time before which the client has sent none of the requests that arrive from now on. */
    long getEarliestSendNanos() {
        return earliestSendNanos;
    }

    /** For a client that can have sent its first request {@code delayMs} before the connection was accepted. */
    void lowerBounds(long delayMs) {
        earliestSendNanos -= TimeUnit.MILLISECONDS.toNanos(delayMs);
        imageIndex = 0;
    }

    /** Notes a refusal, and returns false if too many are noted already. See {@link OrderedRequest}. */
    boolean tryAwaitRetry(OrderKey retryKey, long refusalNanos) {
        if (refusalNanosByRetryKey == null) {
            refusalNanosByRetryKey = new HashMap<>();
        }
        if (refusalNanosByRetryKey.size() >= MAX_AWAITED_RETRIES) {
            return false;
        }
        refusalNanosByRetryKey.put(retryKey, refusalNanos);
        return true;
    }

    /** The retry of a refused request was sent after the refusal, and so is every request behind it. One that arrived before is no retry. */
    void recordArrival(OrderKey retryKey, long arrivalNanos) {
        Long refusalNanos = refusalNanosByRetryKey == null ? null : refusalNanosByRetryKey.get(retryKey);
        if (refusalNanos != null && arrivalNanos >= refusalNanos) {
            earliestSendNanos = Math.max(earliestSendNanos, refusalNanos + 1);
            refusalNanosByRetryKey = null;
        }
    }

    /** Returns an image index that was committed before the client sent any request on this connection. */
    long getImageIndex() {
        return imageIndex;
    }

    /** Call once it is known that the client sends no further request before this image and this time. */
    void raiseBounds(long newImageIndex, long newEarliestSendNanos) {
        imageIndex = Math.max(imageIndex, newImageIndex);
        earliestSendNanos = Math.max(earliestSendNanos, newEarliestSendNanos);
    }
}
