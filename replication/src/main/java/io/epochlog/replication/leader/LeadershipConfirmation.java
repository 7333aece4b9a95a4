package io.epochlog.replication.leader;

import io.epochlog.runtime.Timer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * R10: one check that a leader was not deposed. A later leader commits nothing until a member of this leader's ISR has
 * left its epoch, so an answer from each of them suffices. If one is slow or absent, the controller decides.
 */
final class LeadershipConfirmation {
    private static final long PROBE_TIMEOUT_MS = 200;

    private final LeaderSet leaderSet;
    private final Leader leader;
    private final Consumer<Boolean> callback;
    private @Nullable Timer timer;
    private int missingAnswerCount;
    private boolean completed;

    LeadershipConfirmation(LeaderSet leaderSet, Leader leader, Consumer<Boolean> callback) {
        this.leaderSet = leaderSet;
        this.leader = leader;
        this.callback = callback;
    }

    /** Starts the check; {@code members} is empty if the epoch has no ISR yet. */
    void start(List<FollowerProgress> members) {
        if (!leader.isServing()) {
            completeConfirmation(false);
        } else if (members.isEmpty() || members.stream().anyMatch(member -> member.getSubscription() == null)) {
            askController();
        } else {
            missingAnswerCount = members.size();
            timer = leaderSet.getContext().getLoop().scheduleMs(PROBE_TIMEOUT_MS, this::askController);
            members.forEach(member -> probeMember(Objects.requireNonNull(member.getSubscription())));
        }
    }

    private void probeMember(Subscription subscription) {
        // A follower announces its departure before it answers any later probe.
        subscription.getSession().sendProbe(() -> {
            if (!subscription.isClosed() && --missingAnswerCount == 0) {
                completeConfirmation(true);
            }
        });
    }

    private void askController() {
        leaderSet.getRefresher().refreshMetadata(this::completeConfirmation);
    }

    private void completeConfirmation(boolean answered) {
        if (!completed) {
            completed = true;
            if (timer != null) {
                timer.cancel();
            }
            callback.accept(answered && leader.isServing());
        }
    }
}
