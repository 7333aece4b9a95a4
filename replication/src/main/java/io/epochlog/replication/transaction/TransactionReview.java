package io.epochlog.replication.transaction;

import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.StepQueue;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the transactions of one shard for which no marker will come, because a forced election removed it or the coordinator's
 * record. A pass begins only after the previous one has all its answers. Confined to the state thread.
 */
final class TransactionReview {
    private static final long INTERVAL_MS = 2_000;
    private static final int WINDOW_SIZE = 256;

    private final EventLoop loop;
    private final Collection<Participant> participants;
    private final StepQueue maintenanceSteps;
    private final StepQueue reviewSteps;
    private boolean passRunning;

    /** Removes the ended ones from {@code participants}. */
    TransactionReview(EventLoop loop, Collection<Participant> participants) {
        this.loop = loop;
        this.participants = participants;
        maintenanceSteps = new StepQueue(loop, StepQueue.NO_WINDOW);
        reviewSteps = new StepQueue(loop, WINDOW_SIZE);
    }

    void start() {
        loop.repeatEveryMs(INTERVAL_MS, this::startMaintenance);
    }

    private void startMaintenance() {
        participants.removeIf(Participant::hasEnded);
        if (!participants.isEmpty()) {
            List<Participant> current = List.copyOf(participants);
            maintenanceSteps.submitSteps(
                    current.stream()
                            .map(participant -> StepQueue.createStep(participant::expireState))
                            .iterator(),
                    () -> startPass(current));
        }
    }

    private void startPass(List<Participant> current) {
        if (!passRunning) {
            passRunning = true;
            Set<ProducerIdentity> postponedProducers = new HashSet<>();
            reviewSteps.submitSteps(
                    current.stream()
                            .map(participant -> participant.listReviewSteps(postponedProducers))
                            .flatMap(List::stream)
                            .iterator(),
                    () -> passRunning = false);
        }
    }
}
