package io.epochlog.controller.admin;

import io.epochlog.controller.common.BrokerReports;
import io.epochlog.controller.health.ExitEvidence;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Acknowledges the removal of a permission or a credential only once every broker has applied it, or has ended by the
 * {@link ExitEvidence}. Otherwise the change stays committed, and the reply names the brokers. Nothing is replicated, since a resend
 * waits again. Confined to the state thread, for one activation.
 */
public final class Revocations {
    /** Below the 5 s after which a broker answers its client without the names. */
    private static final long TIMEOUT_MS = 2_500;

    private final BrokerReports reports;
    private final ExitEvidence exits;
    private final Supplier<ControllerState> committedState;
    private final LongSupplier clockMs;

    /** In ascending order of both {@code imageIndex} and {@code deadlineMs}. */
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    private record Waiter(long imageIndex, long deadlineMs, Consumer<ControllerReply> replySender) {}

    public Revocations(
            BrokerReports reports, ExitEvidence exits, Supplier<ControllerState> committedState, LongSupplier clockMs) {
        this.reports = reports;
        this.exits = exits;
        this.committedState = committedState;
        this.clockMs = clockMs;
    }

    /** Call after the commit of {@code request}. Only the success of a revocation is delayed. */
    public void sendReply(ControllerRequest request, ControllerReply reply, Consumer<ControllerReply> replySender) {
        if (reply instanceof ControllerReply.Failure || !isRevocation(request)) {
            replySender.accept(reply);
            return;
        }
        waiters.add(
                new Waiter(committedState.get().getImage().getIndex(), clockMs.getAsLong() + TIMEOUT_MS, replySender));
        sendDueReplies();
    }

    public void sendDueReplies() {
        while (!waiters.isEmpty()) {
            List<String> problems = listProblems(waiters.element().imageIndex());
            if (!problems.isEmpty() && clockMs.getAsLong() < waiters.element().deadlineMs()) {
                return;
            }
            waiters.remove()
                    .replySender()
                    .accept(
                            problems.isEmpty()
                                    ? new ControllerReply.Success()
                                    : new ControllerReply.Failure(
                                            ControllerError.TIMED_OUT,
                                            "the change is stored, but the revoked access may still be granted by "
                                                    + String.join("; and by ", problems)));
        }
    }

    /** Depends only on the request, because a resend changes no state. The removal of no ACL is a client's retry. */
    private static boolean isRevocation(ControllerRequest request) {
        return switch (request) {
            case ControllerRequest.AlterAcls alter ->
                alter.acls().isEmpty() || alter.acls().stream().anyMatch(acl -> acl.allowed() != alter.present());
            case ControllerRequest.AlterUser alter -> !alter.removedMechanisms().isEmpty();
            default -> false;
        };
    }

    private List<String> listProblems(long imageIndex) {
        ControllerState state = committedState.get();
        Set<BrokerIncarnation> informedBrokers = reports.selectInformedBrokers(state.getImage(), imageIndex);
        List<BrokerIncarnation> brokers = state.getImage().getBrokers().stream()
                .map(BrokerState::identity)
                .toList();
        List<Integer> uninformedIds = brokers.stream()
                .filter(broker -> !informedBrokers.contains(broker) && !exits.hasEnded(state, broker))
                .map(BrokerIncarnation::brokerId)
                .toList();
        List<Integer> movedIds = brokers.stream()
                .map(BrokerIncarnation::brokerId)
                .filter(brokerId -> state.getEvidence(brokerId).movedIncarnation() > 0)
                .toList();
        List<String> problems = new ArrayList<>();
        if (!uninformedIds.isEmpty()) {
            problems.add("brokers " + uninformedIds
                    + ", which have not confirmed it: they apply it when they reconnect or restart");
        }
        if (!movedIds.isEmpty()) {
            problems.add("earlier processes of brokers " + movedIds
                    + " on other hosts: make sure that they are stopped, and run 'epochlog broker declare-stopped'");
        }
        return problems;
    }
}
