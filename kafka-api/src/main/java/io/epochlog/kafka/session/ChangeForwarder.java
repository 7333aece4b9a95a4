package io.epochlog.kafka.session;

import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.client.LateRequestAnswer;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.control.RequestOrigin;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Sends the changes of one administrative request to the controller, unless its client has disconnected or its deadline has passed.
 * The controller refuses a change that may be older than one that it would undo (see {@link RequestOrigin}), and
 * {@link LateRequestAnswer} then lets a client that still waits repeat it. Confined to the state thread.
 */
public final class ChangeForwarder {
    static final long DISCONNECT_WAIT_MS = 2_000;

    /** Below the usual {@code request.timeout.ms} of 30 s, which requests do not state. */
    private static final long MAX_EXECUTION_DELAY_MS = 25_000;

    private final Exchange exchange;
    private final Session session;
    private final BrokerContext context;
    private final ChangeOrigin origin;
    private final List<Change> unsentChanges = new ArrayList<>();
    private long executionDeadlineMs;
    private long replyDeadlineMs;
    private long checkedImageIndex;
    private boolean refused;
    private boolean overridesSameClient;
    private boolean disconnectWaitDue;

    /** A {@code clientTimeoutMs} that is not positive selects the default. */
    public ChangeForwarder(Exchange exchange, int clientTimeoutMs) {
        this.exchange = exchange;
        session = exchange.getSession();
        context = session.getContext();
        origin = session.getChangeOrigin();
        long timeoutMs = context.selectControllerTimeoutMs(clientTimeoutMs);
        executionDeadlineMs =
                Math.min(exchange.getStartMs() + timeoutMs, exchange.getArrivalMs() + MAX_EXECUTION_DELAY_MS);
        replyDeadlineMs = context.getLoop().getMonotonicMs() + timeoutMs;
        raiseBounds();
    }

    /** Producers and consumers create topics through Metadata, and pipeline their other requests. */
    private void raiseBounds() {
        boolean fromAdminClient = !exchange.hasApiKey(ApiKeys.METADATA);
        if (fromAdminClient && session.getProfile().hasBehavior(ClientBehavior.NEVER_PIPELINES_CHANGES)) {
            origin.raiseBounds(session.getLastAnswerImageIndex(), session.getLastAnsweredRequestNanos());
        } else if (session.getProfile().hasBehavior(ClientBehavior.SENDS_CHANGES_SYNCHRONOUSLY)) {
            exchange.addResponseEditor(_ -> origin.raiseBounds(
                    context.getImage().getIndex(),
                    fromAdminClient ? context.getLoop().getMonotonicNanos() : Long.MIN_VALUE));
        }
    }

    /** Returns a time before which the client cannot have sent the request. */
    public long getEarliestSendNanos() {
        return origin.getEarliestSendNanos();
    }

    /** Returns a hash of the client's address and {@code client.id}. */
    public int computeClientHash() {
        return Objects.hash(session.getClientAddress().getHostAddress(), session.getClientId());
    }

    /** Call before the response, which must have the returned error. {@code reason} is for the log. */
    public Errors refuseLateRequest(String reason) {
        LateRequestAnswer answer = LateRequestAnswer.selectAnswerToChange(exchange.getApiKey(), session.getProfile());
        if (!refused) {
            refused = true;
            context.refusals().recordRefusal(RefusalLog.Kind.LATE, () -> exchange.describeClient() + ": " + reason);
            if (answer.closesConnection()) {
                exchange.closeConnectionAfterCompletion(answer.sendsResponse());
            }
        }
        return answer.error();
    }

    /** Like {@link #sendChange}, as a part of {@code barrier}, for a reply that is a success or an error. */
    public void forwardChange(ControllerRequest request, CompletionBarrier barrier, Consumer<ApiError> onError) {
        barrier.addPart();
        sendChange(request, reply -> {
            if (reply instanceof ControllerReply.Failure failure) {
                onError.accept(ApiError.convertFailure(failure));
            }
            barrier.completePart();
        });
    }

    /** Sends {@code request} together with the others of the current task. */
    public void sendChange(ControllerRequest request, Consumer<ControllerReply> callback) {
        if (unsentChanges.isEmpty()) {
            context.getLoop().execute(this::flushChanges);
        }
        unsentChanges.add(new Change(request, callback));
    }

    /** Only asks whether the controller would execute {@code request} now, for a change whose preparation cannot be undone. */
    public void checkChange(ControllerRequest request, Consumer<ControllerReply> callback) {
        sendRequest(request, true, reply -> completeChange(new Change(request, callback), reply));
    }

    private void flushChanges() {
        List<Change> changes = List.copyOf(unsentChanges);
        unsentChanges.clear();
        checkChanges(changes);
    }

    /**
     * kafka-python, aiokafka and sarama send changes over any of their connections, so their own changes conflict, and they repeat
     * none. A setting, a creation or the removal of a permission is executed if the connection stays open. The controller restricts
     * that for settings that delete records.
     */
    private boolean canAwaitDisconnect(List<Change> changes) {
        return session.getProfile().hasBehavior(ClientBehavior.SPREADS_CHANGES_OVER_CONNECTIONS)
                && !overridesSameClient
                && changes.stream()
                        .map(Change::request)
                        .allMatch(request -> request instanceof ControllerRequest.AlterTopicSettings
                                || request instanceof ControllerRequest.CreateTopic
                                || (request instanceof ControllerRequest.AlterAcls alter
                                        && alter.onlyRemovesPermissions()));
    }

    /**
     * All changes are checked first, because a repeated request would fail for those that were executed. The check also waits for a
     * commit, so that no change enters a log that has stalled.
     */
    private void checkChanges(List<Change> changes) {
        long imageIndex = context.getImage().getIndex();
        List<ControllerReply> failures = new ArrayList<>();
        CompletionBarrier checks = new CompletionBarrier(() -> {
            if (failures.isEmpty() && disconnectWaitDue) {
                disconnectWaitDue = false;
                executionDeadlineMs += DISCONNECT_WAIT_MS;
                replyDeadlineMs += DISCONNECT_WAIT_MS;
                context.getLoop().scheduleMs(DISCONNECT_WAIT_MS, () -> checkChanges(changes));
            } else if (failures.isEmpty()) {
                checkedImageIndex = imageIndex;
                changes.forEach(change -> sendRequest(change.request(), false, reply -> completeChange(change, reply)));
            } else if (isConflict(failures.getFirst()) && canAwaitDisconnect(changes)) {
                overridesSameClient = true;
                disconnectWaitDue = true;
                checkChanges(changes);
            } else {
                changes.forEach(change -> completeChange(change, failures.getFirst()));
            }
        });
        for (Change change : changes) {
            checks.addPart();
            sendRequest(change.request(), true, reply -> {
                if (reply instanceof ControllerReply.Failure) {
                    failures.add(reply);
                }
                checks.completePart();
            });
        }
        checks.completePart();
    }

    private void sendRequest(ControllerRequest request, boolean checkOnly, Consumer<ControllerReply> callback) {
        context.controller()
                .sendClientChange(
                        request,
                        new RequestOrigin(
                                origin.getConnectionId(),
                                origin.getImageIndex(),
                                checkOnly,
                                computeClientHash(),
                                overridesSameClient,
                                checkedImageIndex,
                                executionDeadlineMs,
                                // kafka-python raises no error for a refused setting, and cannot be disconnected.
                                session.getProfile().hasBehavior(ClientBehavior.SENDS_CHANGES_SYNCHRONOUSLY)),
                        session::isClosed,
                        Math.max(1, replyDeadlineMs - context.getLoop().getMonotonicMs()),
                        callback);
    }

    private static boolean isConflict(ControllerReply reply) {
        return reply instanceof ControllerReply.Failure failure
                && failure.error() == ControllerError.CONFLICTING_CHANGE;
    }

    private void completeChange(Change change, ControllerReply reply) {
        if (isConflict(reply)) {
            refuseLateRequest(((ControllerReply.Failure) reply).message());
        }
        try {
            change.callback().accept(reply);
        } catch (RuntimeException e) {
            context.failConnection(session, e);
        }
    }

    private record Change(ControllerRequest request, Consumer<ControllerReply> callback) {}
}
