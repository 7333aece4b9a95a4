package io.epochlog.controller;

import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.health.FailureDetector;
import io.epochlog.controller.health.ProcessProbe;
import io.epochlog.controller.placement.ShardValidation;
import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.state.BrokerEvidence;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.disk.StoreStatus;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether the process on one connection may register. Confined to the state thread.
 *
 * <p>A new process replaces one that may be running only after a probe of the old peer endpoint shows that it has ended,
 * or after it has timed out. A firewall can cause the same probe result, so unless the exit was observed, the old process's
 * last confirmation must expire too (R10). The new process repeats its request until then.
 */
final class RegistrationHandler {
    private static final Logger LOG = LoggerFactory.getLogger(RegistrationHandler.class);

    private final ActiveController controller;
    private final BrokerSession session;
    private final int brokerId;
    private boolean busy;
    private long challengedIncarnation;
    private long challengeStartMs;

    RegistrationHandler(ActiveController controller, BrokerSession session, int brokerId) {
        this.controller = controller;
        this.session = session;
        this.brokerId = brokerId;
    }

    void handleRegister(BrokerMessage.Register message) {
        if (busy
                || !message.getReportsByShard().values().stream()
                        .allMatch(
                                report -> session.checkCompatibility(report.clusterId(), report.metadataIndex(), 0))) {
            return;
        }
        if (brokerId < 0 || controller.isVoter(brokerId)) {
            refuseRegistration("brokerId=" + brokerId + " is negative or is the node ID of a controller");
            return;
        }
        ControllerState state = controller.getCommittedState();
        BrokerState current = state.getImage().findBroker(brokerId);
        if (current != null
                && !state.getEvidence(brokerId).registration().processId().equals(message.processId())) {
            if (message.previousIncarnation() != current.identity().incarnation()) {
                session.sendStatus();
                return;
            }
            if (controller.getDetector().mayBeRunning(current)) {
                challengeProcess(
                        current, state.getEvidence(brokerId).registration().processId(), message);
                return;
            }
        }
        busy = true;
        controller.getQueue().addOperation(batch -> writeRegistration(batch, message));
    }

    private void challengeProcess(BrokerState current, UUID processId, BrokerMessage.Register message) {
        FailureDetector detector = controller.getDetector();
        long timeoutMs = controller.getSettings().failureDetection().sessionTimeoutMs();
        if (challengedIncarnation != current.identity().incarnation()) {
            challengedIncarnation = current.identity().incarnation();
            challengeStartMs = detector.getObservedMs();
        }
        busy = true;
        ProcessProbe.startProbe(controller.getRuntime(), current, processId, timeoutMs, result -> {
            busy = false;
            if (result == ProcessProbe.Result.ENDED) {
                detector.recordEnded(current);
            }
            if (result == ProcessProbe.Result.ENDED && !detector.mayAnswerAsLeader(current)) {
                handleRegister(message);
            } else if (result == ProcessProbe.Result.RUNNING
                    || detector.isHeardAfter(current, challengeStartMs + timeoutMs)) {
                refuseRegistration("brokerId=" + brokerId + " is in use by the running process at "
                        + current.profile().peerEndpoint() + "; stop it, or give this broker another node ID");
            }
        });
    }

    private void writeRegistration(WriteBatch batch, BrokerMessage.Register message) {
        if (!isRegisteredBy(batch.getState(), message, message.sequence())
                && message.previousIncarnation() == batch.getState().getLastIncarnation(brokerId)) {
            String problem = ShardValidation.findRegistrationProblem(batch.getState(), brokerId, message);
            if (problem != null) {
                batch.addCommitCallback(() -> {
                    busy = false;
                    refuseRegistration(problem);
                });
                return;
            }
            controller.getMembership().registerBroker(batch, brokerId, message);
        }
        batch.addCommitCallback(() -> {
            busy = false;
            ControllerState state = controller.getCommittedState();
            BrokerState broker = state.getImage().findBroker(brokerId);
            if (!isRegisteredBy(state, message, message.sequence())
                    || isRegisteredBy(state, message, message.sequence() + 1)) {
                session.sendStatus();
                return;
            }
            if (broker == null) {
                refuseRegistration(ControllerMessage.Refused.describeReplacement(
                        new BrokerIncarnation(brokerId, state.getLastIncarnation(brokerId)), null));
                return;
            }
            Map<Integer, StoreStatus> stores = new TreeMap<>();
            message.getReportsByShard()
                    .forEach((shardIndex, report) ->
                            stores.put(shardIndex, new StoreStatus(report.walPosition(), false)));
            controller.getDetector().recordHeartbeat(broker, stores, 0);
            Map<Integer, Long> lossIncarnations = new TreeMap<>();
            state.getEvidence(brokerId)
                    .furtherStores()
                    .forEach((shardIndex, store) ->
                            lossIncarnations.put(shardIndex, store.losses().diskIncarnation()));
            session.sendMessage(new ControllerMessage.Registered(
                    message.sequence(),
                    Objects.requireNonNull(state.getImage().getClusterId()),
                    broker.identity().incarnation(),
                    state.getImage().getIndex(),
                    state.getEvidence(brokerId).losses().diskIncarnation(),
                    lossIncarnations));
        });
    }

    /** Returns whether the sending process holds the registration, with at least {@code minimumSequence}. */
    private boolean isRegisteredBy(ControllerState state, BrokerMessage.Register message, int minimumSequence) {
        BrokerEvidence evidence = state.findEvidence(brokerId);
        return evidence != null
                && evidence.registration().processId().equals(message.processId())
                && evidence.registration().sequence() >= minimumSequence;
    }

    private void refuseRegistration(String reason) {
        LOG.warn("Refused a registration: {}", reason);
        session.sendMessage(new ControllerMessage.Refused(0, reason));
    }
}
