package io.epochlog.controller.health;

import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.control.FollowerReport;
import io.epochlog.runtime.FeatureVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks a broker as slow when most of the leaders that it follows report it, and clears the mark. {@code BrokerDrainer}
 * and those leaders act on the mark. Confined to the state thread. No safety rule depends on it.
 */
public final class SlowBrokerPolicy {
    private static final Logger LOG = LoggerFactory.getLogger(SlowBrokerPolicy.class);
    private static final long REPORT_EXPIRY_MS = 2_500;

    /** One leader cannot tell a slow follower from a bad link. */
    private static final int MIN_SLOW_VOTE_COUNT = 2;

    /** The other brokers must carry the leaderships of the marked ones. */
    private static final int BROKERS_PER_MARK = 5;

    /** A broker that is slow only while it leads looks healthy once marked, so each repeated mark lasts longer. */
    private static final long MIN_HOLD_MS = 10_000;

    private static final long MAX_HOLD_MS = 3_600_000;
    private static final int HOLD_GROWTH_FACTOR = 6;

    /** The reports mark a slow broker in less than this, so one that has led for longer did not become slow by leading. */
    private static final long MIN_HEALTHY_LEADERSHIP_MS = 10_000;

    /** A mark leaves partitions without a spare replica, so a separate incident lengthens it less. */
    private static final int SEPARATE_INCIDENT_GROWTH_FACTOR = 2;

    /** A broker that has not been marked for this long starts again with {@link #MIN_HOLD_MS}. */
    private static final long BACKOFF_RESET_MS = 600_000;

    /**
     * A large group overloads its coordinator for seconds whenever its members reconnect, and the reports last 7 s longer. A mark
     * would move the group, and so overload the next broker (journal/bug-coordinator-marked-slow.md).
     */
    private static final long COORDINATOR_MARK_DELAY_MS = 20_000;

    private final ControllerMetrics metrics;
    private final LongSupplier clockMs;
    private final BiPredicate<MetadataImage, BrokerIncarnation> isBusyCoordinator;
    /** Since when the votes have justified a mark without interruption. */
    private final Map<BrokerIncarnation, Long> slowSinceTimesMs = new HashMap<>();

    private final Map<BrokerIncarnation, ReceivedReport> reports = new HashMap<>();
    private final Map<BrokerIncarnation, Hold> holds = new HashMap<>();

    public SlowBrokerPolicy(
            ControllerMetrics metrics,
            LongSupplier clockMs,
            BiPredicate<MetadataImage, BrokerIncarnation> isBusyCoordinator) {
        this.isBusyCoordinator = isBusyCoordinator;
        this.metrics = metrics;
        this.clockMs = clockMs;
    }

    public void recordReport(BrokerIncarnation leader, FollowerReport report) {
        reports.put(leader, new ReceivedReport(report, clockMs.getAsLong()));
    }

    public void runRound(WriteBatch batch) {
        MetadataImage image = batch.getImage();
        if (image.getFeatureVersion() < FeatureVersion.V2) {
            return;
        }
        long nowMs = clockMs.getAsLong();
        reports.values().removeIf(received -> nowMs - received.timeMs() > REPORT_EXPIRY_MS);
        holds.values().removeIf(hold -> nowMs - hold.lastMarkedMs > BACKOFF_RESET_MS);
        Map<BrokerIncarnation, Votes> votesByBroker = countVotes(image);
        slowSinceTimesMs
                .keySet()
                .removeIf(broker ->
                        !votesByBroker.getOrDefault(broker, Votes.NONE).justifiesMark());
        List<BrokerState> liveBrokers =
                image.getBrokers().stream().filter(BrokerState::live).toList();
        long remainingMarkCount = Math.max(1, liveBrokers.size() / BROKERS_PER_MARK)
                - liveBrokers.stream().filter(BrokerState::slow).count();
        for (BrokerState broker : liveBrokers) {
            Votes votes = votesByBroker.getOrDefault(broker.identity(), Votes.NONE);
            if (broker.slow()) {
                reviewMark(batch, broker, votes, nowMs);
            } else if (remainingMarkCount > 0
                    && votes.justifiesMark()
                    && hasMarkDelayPassed(image, broker.identity(), nowMs)) {
                remainingMarkCount--;
                markBroker(batch, broker, votes, nowMs);
            } else {
                recordLeadership(broker.identity(), nowMs);
            }
        }
    }

    private boolean hasMarkDelayPassed(MetadataImage image, BrokerIncarnation broker, long nowMs) {
        long slowSinceMs = slowSinceTimesMs.computeIfAbsent(broker, _ -> nowMs);
        return nowMs - slowSinceMs >= COORDINATOR_MARK_DELAY_MS || !isBusyCoordinator.test(image, broker);
    }

    private void recordLeadership(BrokerIncarnation broker, long nowMs) {
        Hold hold = holds.get(broker);
        ReceivedReport received = reports.get(broker);
        if (hold != null
                && received != null
                && !received.report().otherFollowers().isEmpty()) {
            hold.leadingSinceMs = Math.min(hold.leadingSinceMs, nowMs);
        }
    }

    private Map<BrokerIncarnation, Votes> countVotes(MetadataImage image) {
        Map<BrokerIncarnation, Votes> votes = new HashMap<>();
        reports.forEach((leader, received) -> {
            if (image.isLive(leader) && !image.isSlow(leader)) {
                received.report()
                        .slowFollowers()
                        .forEach(follower -> votes.merge(follower, new Votes(1, 1), Votes::addVotes));
                received.report()
                        .otherFollowers()
                        .forEach(follower -> votes.merge(follower, new Votes(0, 1), Votes::addVotes));
            }
        });
        acceptSoleVote(image, votes);
        return votes;
    }

    /**
     * While a shedding broker leaves only two leaders, each can get one vote. A bad link makes them report each other, so one vote
     * suffices if only one of them has any.
     */
    private static void acceptSoleVote(MetadataImage image, Map<BrokerIncarnation, Votes> votes) {
        List<BrokerIncarnation> leaders = image.getBrokers().stream()
                .filter(broker -> broker.live() && !broker.shedding())
                .map(BrokerState::identity)
                .toList();
        if (leaders.size() != 2
                || image.getBrokers().stream().noneMatch(broker -> broker.live() && broker.shedding())) {
            return;
        }
        List<BrokerIncarnation> reported = leaders.stream()
                .filter(broker -> votes.getOrDefault(broker, Votes.NONE).slowCount() > 0)
                .toList();
        if (reported.size() == 1) {
            votes.computeIfPresent(reported.getFirst(), (_, sole) -> new Votes(sole.slowCount(), sole.totalCount(), 1));
        }
    }

    private void markBroker(WriteBatch batch, BrokerState broker, Votes votes, long nowMs) {
        Hold previous = holds.get(broker.identity());
        long holdMs = previous == null ? MIN_HOLD_MS : previous.computeNextDurationMs(nowMs);
        holds.put(broker.identity(), new Hold(nowMs, holdMs));
        batch.changeImage(new MetadataRecord.PutBroker(broker.withSlow(true)));
        batch.addCommitCallback(() -> {
            metrics.brokerDemotions.increment();
            LOG.warn(
                    "Broker {} is slow according to {} of {} leaders; it loses its leaderships and ISR memberships for at least {} ms",
                    broker.identity(),
                    votes.slowCount(),
                    votes.totalCount(),
                    holdMs);
        });
    }

    private void reviewMark(WriteBatch batch, BrokerState broker, Votes votes, long nowMs) {
        // A mark of an earlier activation is held until the reports have arrived.
        Hold hold = holds.computeIfAbsent(broker.identity(), _ -> new Hold(nowMs, MIN_HOLD_MS));
        hold.lastMarkedMs = nowMs;
        if (nowMs - hold.startMs >= hold.durationMs && !votes.justifiesKeepingMark()) {
            batch.changeImage(new MetadataRecord.PutBroker(broker.withSlow(false)));
            batch.addCommitCallback(() -> LOG.info("Broker {} is no longer slow", broker.identity()));
        }
    }

    private record ReceivedReport(FollowerReport report, long timeMs) {}

    private record Votes(int slowCount, int totalCount, int minSlowCount) {
        static final Votes NONE = new Votes(0, 0);

        Votes(int slowCount, int totalCount) {
            this(slowCount, totalCount, MIN_SLOW_VOTE_COUNT);
        }

        Votes addVotes(Votes other) {
            return new Votes(slowCount + other.slowCount, totalCount + other.totalCount);
        }

        boolean justifiesMark() {
            return slowCount >= minSlowCount && 2 * slowCount > totalCount;
        }

        boolean justifiesKeepingMark() {
            return 3 * slowCount > totalCount;
        }
    }

    /** The minimum duration of a broker's latest mark. */
    private static final class Hold {
        private final long startMs;
        private final long durationMs;
        private long lastMarkedMs;

        /** When the broker first reported followers after this mark. */
        private long leadingSinceMs = Long.MAX_VALUE;

        Hold(long startMs, long durationMs) {
            this.startMs = startMs;
            this.durationMs = durationMs;
            lastMarkedMs = startMs;
        }

        long computeNextDurationMs(long nowMs) {
            boolean separateIncident = leadingSinceMs <= nowMs - MIN_HEALTHY_LEADERSHIP_MS;
            return Math.min(
                    MAX_HOLD_MS,
                    durationMs * (separateIncident ? SEPARATE_INCIDENT_GROWTH_FACTOR : HOLD_GROWTH_FACTOR));
        }
    }
}
