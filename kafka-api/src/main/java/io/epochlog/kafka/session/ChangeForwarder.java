package io.epochlog.kafka.session;

import io.epochlog.kafka.client.ClientBehavior;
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

/**
 * Sends the changes of one administrative request to the controller, unless its client has disconnected. The controller
 * refuses a change that may be older than one that it would undo (see {@link RequestOrigin}). The connection is then closed:
 * a client that still waits can repeat the request on a new one, and one that gave up does not. Confined to the state thread.
 */
public final class ChangeForwarder {
    static final long DISCONNECT_WAIT_MS = 2_000;
    private static final short AIOKAFKA_DELETE_TOPICS_VERSION = 3;

    private final Exchange exchange;
    private final Session session;
    private final BrokerContext context;
    private long deadlineMs;
    private final List<Change> unsentChanges = new ArrayList<>();
    private long checkedImageIndex;
    private boolean conflicting;
    private boolean overridesSameClient;
    private boolean disconnectWaitDue;

    /** A {@code clientTimeoutMs} that is not positive selects the default. */
    public ChangeForwarder(Exchange exchange, int clientTimeoutMs) {
        this.exchange = exchange;
        session = exchange.getSession();
        context = session.getContext();
        deadlineMs = context.getLoop().getMonotonicMs() + context.selectControllerTimeoutMs(clientTimeoutMs);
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

    private void flushChanges() {
        List<Change> changes = List.copyOf(unsentChanges);
        unsentChanges.clear();
        checkChanges(changes);
    }

    /**
     * kafka-python, aiokafka and sarama send these changes over any of their connections, so their own changes conflict, and they
     * repeat none. Such a request is executed if the connection stays open. Java repeats it, and librdkafka uses one connection.
     */
    private boolean canAwaitDisconnect(List<Change> changes) {
        return session.getProfile().hasBehavior(ClientBehavior.SPREADS_CHANGES_OVER_CONNECTIONS)
                && !overridesSameClient
                && changes.stream()
                        .map(Change::request)
                        .allMatch(request -> request instanceof ControllerRequest.AlterTopicSettings
                                || request instanceof ControllerRequest.AlterAcls
                                || request instanceof ControllerRequest.CreateTopic
                                || (request instanceof ControllerRequest.DeleteTopic && mayBeAiokafkaDeletion())
                                || request instanceof ControllerRequest.AddPartitions);
    }

    /**
     * A delayed deletion would remove a recreated topic. Only aiokafka needs that risk: it sends DeleteTopics to a random broker,
     * ignores a refusal, and disconnects after a timeout. Other clients send it to the broker that Metadata names.
     */
    private boolean mayBeAiokafkaDeletion() {
        return session.getProfile().hasBehavior(ClientBehavior.IGNORES_REFUSED_DELETION)
                && exchange.getVersion() == AIOKAFKA_DELETE_TOPICS_VERSION;
    }

    /** Several changes are all checked first, because a repeated request would fail for those that were executed. */
    private void checkChanges(List<Change> changes) {
        long imageIndex = context.getImage().getIndex();
        boolean needsCheck = changes.size() > 1 || disconnectWaitDue || canAwaitDisconnect(changes);
        List<ControllerReply> failures = new ArrayList<>();
        CompletionBarrier checks = new CompletionBarrier(() -> {
            if (failures.isEmpty() && disconnectWaitDue) {
                disconnectWaitDue = false;
                deadlineMs += DISCONNECT_WAIT_MS;
                context.getLoop().scheduleMs(DISCONNECT_WAIT_MS, () -> checkChanges(changes));
            } else if (failures.isEmpty()) {
                checkedImageIndex = needsCheck ? imageIndex : 0;
                changes.forEach(change -> sendRequest(change.request(), false, reply -> completeChange(change, reply)));
            } else if (isConflict(failures.getFirst()) && canAwaitDisconnect(changes)) {
                overridesSameClient = true;
                disconnectWaitDue = true;
                checkChanges(changes);
            } else {
                changes.forEach(change -> completeChange(change, failures.getFirst()));
            }
        });
        if (needsCheck) {
            for (Change change : changes) {
                checks.addPart();
                sendRequest(change.request(), true, reply -> {
                    if (reply instanceof ControllerReply.Failure) {
                        failures.add(reply);
                    }
                    checks.completePart();
                });
            }
        }
        checks.completePart();
    }

    private void sendRequest(ControllerRequest request, boolean checkOnly, Consumer<ControllerReply> callback) {
        context.controller()
                .sendClientChange(
                        request,
                        new RequestOrigin(
                                session.getChangeOrigin().getConnectionId(),
                                session.getChangeOrigin().getImageIndex(),
                                checkOnly,
                                Objects.hash(session.getClientAddress().getHostAddress(), session.getClientId()),
                                overridesSameClient,
                                checkedImageIndex),
                        session::isClosed,
                        Math.max(1, deadlineMs - context.getLoop().getMonotonicMs()),
                        callback);
    }

    private static boolean isConflict(ControllerReply reply) {
        return reply instanceof ControllerReply.Failure failure
                && failure.error() == ControllerError.CONFLICTING_CHANGE;
    }

    private void completeChange(Change change, ControllerReply reply) {
        conflicting |= isConflict(reply);
        if (conflicting && session.getProfile().hasBehavior(ClientBehavior.REPEATS_AFTER_DISCONNECT)) {
            session.closeConnection();
        }
        try {
            change.callback().accept(reply);
        } catch (RuntimeException e) {
            context.failConnection(session, e);
        }
        if (exchange.isCompleted()) {
            finishRequest();
        }
    }

    /** Call after a response that was not sent inside a change's callback. Repeating it has no effect. */
    public void finishRequest() {
        if (session.getProfile().hasBehavior(ClientBehavior.SENDS_CHANGES_SYNCHRONOUSLY)) {
            session.getChangeOrigin().renewImageIndex();
        } else if (conflicting) {
            session.closeConnection();
        }
    }

    private record Change(ControllerRequest request, Consumer<ControllerReply> callback) {}
}
