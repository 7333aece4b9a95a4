package io.epochlog.controller.client;

import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.RequestOrigin;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Timer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A broker's requests whose callbacks have not run. Confined to the state thread. */
final class PendingRequests {
    private final EventLoop loop;
    private final Supplier<String> timeoutCause;
    private final Map<Long, Entry> entries = new LinkedHashMap<>();
    private long nextRequestId;

    /** {@code timeoutCause} supplies a suffix for the message of a timeout. */
    PendingRequests(EventLoop loop, Supplier<String> timeoutCause) {
        this.timeoutCause = timeoutCause;
        this.loop = loop;
    }

    BrokerMessage.Request addRequest(
            ControllerRequest request,
            @Nullable RequestOrigin origin,
            BooleanSupplier isAbandoned,
            long timeoutMs,
            Consumer<ControllerReply> callback) {
        long requestId = nextRequestId++;
        Timer timer = loop.scheduleMs(
                timeoutMs,
                () -> completeRequest(
                        requestId,
                        new ControllerReply.Failure(
                                ControllerError.TIMED_OUT,
                                "no active controller answered within timeoutMs=" + timeoutMs + timeoutCause.get())));
        Entry entry = new Entry(new BrokerMessage.Request(requestId, request, origin), isAbandoned, timer, callback);
        entries.put(requestId, entry);
        return entry.message;
    }

    /** Omits abandoned requests, which then time out. */
    List<BrokerMessage.Request> listUnanswered() {
        return entries.values().stream()
                .filter(entry -> entry.reply == null && !entry.isAbandoned.getAsBoolean())
                .map(entry -> entry.message)
                .toList();
    }

    void handleReply(ControllerMessage.Reply reply, long imageIndex) {
        Entry entry = entries.get(reply.requestId());
        if (entry != null && entry.reply == null) {
            entry.reply = reply;
            completeIfReflected(entry, imageIndex);
        }
    }

    void handleImage(long imageIndex) {
        List.copyOf(entries.values()).forEach(entry -> completeIfReflected(entry, imageIndex));
    }

    private void completeIfReflected(Entry entry, long imageIndex) {
        if (entry.reply != null && entry.reply.imageIndex() <= imageIndex) {
            completeRequest(entry.message.requestId(), entry.reply.reply());
        }
    }

    void completeRequest(long requestId, ControllerReply reply) {
        Entry entry = entries.remove(requestId);
        if (entry != null) {
            entry.timer.cancel();
            entry.callback.accept(reply);
        }
    }

    private static final class Entry {
        private final BrokerMessage.Request message;
        private final BooleanSupplier isAbandoned;
        private final Timer timer;
        private final Consumer<ControllerReply> callback;
        private ControllerMessage.@Nullable Reply reply;

        Entry(
                BrokerMessage.Request message,
                BooleanSupplier isAbandoned,
                Timer timer,
                Consumer<ControllerReply> callback) {
            this.message = message;
            this.isAbandoned = isAbandoned;
            this.timer = timer;
            this.callback = callback;
        }
    }
}
