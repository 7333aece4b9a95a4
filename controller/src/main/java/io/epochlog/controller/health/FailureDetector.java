package io.epochlog.controller.health;

import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.state.BrokerEvidence;
import io.epochlog.controller.state.ControllerState;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.Generations;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.disk.StoreStatus;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.ActiveClock;
import io.epochlog.runtime.RecentPeak;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Judges the health of brokers during one activation. Confined to the state thread. No safety rule depends on its timeouts.
 *
 * <p>Time is measured on a clock that advances by at most two tick intervals per tick, so a controller that was paused
 * or overloaded does not count its own absence as the silence of brokers.
 */
public final class FailureDetector {
    private static final long MIN_RETURN_DELAY_AFTER_HAND_OVER_MS = 5_000;
    private static final long NEVER_MS = Long.MIN_VALUE / 2;
    private static final long FIRST_PROBE_RETRY_MS = 2;

    /** Retransmissions back off exponentially, so the longest delay on a congested link is several times the common one. */
    private static final int CONGESTION_DELAY_FACTOR = 4;

    /** One follower that is cut off reports all its leaders. */
    private static final int MIN_CUT_OFF_FOLLOWER_COUNT = 2;

    private static final int MAX_CONGESTION_TIMEOUTS = 8;
    private static final long MAX_BALANCE_PAUSE_MS = 20_000;
    private static final long FAILURE_HISTORY_MS = 60_000;
    private static final int MAX_REVIVAL_DOUBLINGS = 4;

    private final NodeRuntime runtime;
    private final ControllerSettings.FailureDetection settings;
    private final Supplier<ControllerState> committedState;
    private final ExitEvidence exits;
    private final Runnable onChange;
    private final Map<Integer, Health> healthByBroker = new HashMap<>();
    private final ActiveClock clock;
    private final CongestionMonitor congestion;

    /** The reading of {@link #clock} at the last tick. */
    private long observedMs;

    private long graceEndMs;
    private long lastUncongestedMs;
    private boolean closed;

    /** {@code onChange} runs when {@link #findChange} has a result for some broker. */
    public FailureDetector(
            NodeRuntime runtime,
            ControllerSettings.FailureDetection settings,
            Supplier<ControllerState> committedState,
            ExitEvidence exits,
            Runnable onChange) {
        this.runtime = runtime;
        this.settings = settings;
        this.committedState = committedState;
        this.exits = exits;
        this.onChange = onChange;
        clock = new ActiveClock(runtime.loop(), settings.tickIntervalMs());
        congestion = new CongestionMonitor(settings.sessionTimeoutMs());
        graceEndMs = settings.graceMs();
    }

    public long getObservedMs() {
        return observedMs;
    }

    /** Returns the delay that the heartbeats of many brokers have recently had, or 0. */
    public long getCongestionDelayMs() {
        return congestion.getSharedDelayMs();
    }

    public boolean isLinkCongested() {
        return congestion.isLinkCongested();
    }

    /** Returns whether the link has been congested for less than {@link #MAX_BALANCE_PAUSE_MS}. */
    public boolean isBalancePaused() {
        return isLinkCongested() && observedMs - lastUncongestedMs < MAX_BALANCE_PAUSE_MS;
    }

    public void close() {
        closed = true;
    }

    public void runTick() {
        long elapsedMs = clock.recordTick();
        observedMs = clock.getActiveMs();
        if (elapsedMs > settings.sessionTimeoutMs() / 2) {
            extendGrace();
        }
        Collection<BrokerState> brokers = committedState.get().getImage().getBrokers();
        int liveCount = 0;
        int suspectCount = 0;
        for (BrokerState broker : brokers) {
            Health health = findHealth(broker);
            if (health == null || health.ended) {
                continue;
            }
            if (broker.live() && !health.stopping) {
                liveCount++;
                suspectCount += isFailing(health) ? 1 : 0;
            }
            // Each probe opens a connection, and on a congested link most brokers would get one.
            long probeIntervalMs =
                    settings.sessionTimeoutMs() / 4 + (isAffectedByDelay(broker) ? getCongestionGraceMs() : 0);
            // A recovered registration has no process ID, so a running process would pass as its successor.
            if (!health.probing
                    && !Generations.isRecoveredIncarnation(health.incarnation)
                    && observedMs - Math.max(health.lastHeardMs, health.lastProbeMs) > probeIntervalMs) {
                probeBroker(broker, health, settings.tickIntervalMs());
            }
        }
        congestion.runTick(liveCount, suspectCount, observedMs);
        if (!isLinkCongested()) {
            lastUncongestedMs = observedMs;
        }
        if (suspectCount >= 2 && suspectCount * 4 > liveCount) {
            extendGrace();
        }
        if (brokers.stream().anyMatch(broker -> findChange(broker) != null)) {
            onChange.run();
        }
    }

    /** The grace outlasts its cause, because brokers that were lost together return at slightly different times. */
    private void extendGrace() {
        graceEndMs = Math.max(graceEndMs, observedMs + settings.sessionTimeoutMs() / 2);
    }

    public void recordHeartbeat(BrokerState broker, Map<Integer, StoreStatus> storesByShard, long walStallMs) {
        Health health = findHealth(broker);
        if (health == null) {
            return;
        }
        if (health.ended || isSilent(health)) {
            health.healthySinceMs = Math.max(health.healthySinceMs, observedMs);
        }
        health.heartbeatCount++;
        health.lastHeardMs = observedMs;
        health.ended = false;
        health.cutOffFollowerIds.clear();
        health.walStallMs = walStallMs;
        if (mayConfirm(walStallMs)) {
            health.lastConfirmedMs = observedMs;
        }

        if (isStalling(health)) {
            // The next write must have time to stall too before the disk counts as healthy.
            health.healthySinceMs = observedMs + settings.walStallTimeoutMs() / 2;
        }
        health.fullShards.clear();
        storesByShard.forEach((shardIndex, store) -> {
            if (broker.profile().isShardOnline(shardIndex)) {
                health.fullShards.set(shardIndex, store.diskFull());
                health.walPositions.merge(
                        shardIndex, store.walPosition(), BinaryOperator.maxBy(WalPosition::compareTo));
            }
        });
    }

    /** Follows {@link #recordHeartbeat}. {@code sentMs} is on the broker's monotonic clock. */
    public void recordSendTime(BrokerState broker, long sentMs) {
        Health health = findHealth(broker);
        if (health != null) {
            congestion.recordHeartbeat(broker.identity().brokerId(), health.delayBaseline, sentMs, observedMs);
        }
    }

    /** R10: a stalled broker keeps sending heartbeats, and its confirmation must expire before it fails. */
    public boolean mayConfirm(long walStallMs) {
        return walStallMs <= settings.walStallTimeoutMs() / 3;
    }

    /** A closed connection alone proves nothing; a refused reconnect shows that the process is out of service. */
    public void handleDisconnect(BrokerIncarnation identity) {
        BrokerState broker = committedState.get().getImage().findBroker(identity.brokerId());
        Health health =
                broker != null && broker.live() && broker.identity().equals(identity) ? findHealth(broker) : null;
        if (broker != null && health != null) {
            probeBroker(broker, health, FIRST_PROBE_RETRY_MS);
        }
    }

    /** Follows the exit report of the broker's registered process. */
    public void handleExit(int brokerId) {
        BrokerState broker = committedState.get().getImage().findBroker(brokerId);
        if (broker != null) {
            recordEnded(broker);
            onChange.run();
        }
    }

    public void recordEnded(BrokerState broker) {
        Health health = findHealth(broker);
        if (health != null) {
            health.ended = true;
        }
    }

    /** The incarnation has announced its stop, so its heartbeats no longer keep it live. */
    public void recordStopping(BrokerIncarnation identity) {
        BrokerState broker = committedState.get().getImage().findBroker(identity.brokerId());
        Health health = broker != null && broker.identity().equals(identity) ? findHealth(broker) : null;
        if (health != null) {
            health.stopping = true;
        }
    }

    /** A leader that reaches none of its followers is not given leadership again at once. */
    public void recordHandOver(BrokerIncarnation identity) {
        Health health = healthByBroker.get(identity.brokerId());
        if (health != null) {
            health.lastHandOverMs = observedMs;
        }
    }

    /** A leader has proposed to remove the broker from an ISR. That is evidence of a failure that does not depend on this controller's link. */
    public void recordIsrRemoval(BrokerIncarnation identity) {
        Health health = healthByBroker.get(identity.brokerId());
        if (health != null && health.incarnation == identity.incarnation()) {
            health.lastIsrRemovalMs = observedMs;
        }
    }

    /** {@code follower} does not hear {@code leader}. Like an ISR removal, that does not depend on this controller's link. */
    public void recordCutLink(BrokerIncarnation follower, BrokerIncarnation leader) {
        Health health = healthByBroker.get(leader.brokerId());
        if (health != null && health.incarnation == leader.incarnation()) {
            health.cutOffFollowerIds.add(follower.brokerId());
        }
    }

    /** Each failure and revival changes all ISRs of the broker, so each further failure within a minute doubles its revival delay. */
    public void recordFailure(BrokerState broker) {
        Health health = findHealth(broker);
        if (health != null) {
            health.revivalDoublings = observedMs - health.lastFailureMs < FAILURE_HISTORY_MS
                    ? Math.min(MAX_REVIVAL_DOUBLINGS, health.revivalDoublings + 1)
                    : 0;
            health.lastFailureMs = observedMs;
        }
    }

    /** Returns why {@code broker.live()} is to be inverted, or null if it is right. */
    public @Nullable String findChange(BrokerState broker) {
        Health health = findHealth(broker);
        if (health == null) {
            return null;
        }
        if (!broker.live()) {
            return isHealthyFor(
                            broker.identity().brokerId(),
                            settings.revivalMs() << (isRevivalUrgent(broker) ? 0 : health.revivalDoublings))
                    ? "its heartbeats have resumed"
                    : null;
        }
        long graceMs = observedMs < graceEndMs ? settings.graceMs() : 0;
        if (health.stopping) {
            return "it is stopping";
        } else if (health.ended && !mayAnswerAsLeader(broker)) {
            return "its process has ended";
        } else if (observedMs - health.lastHeardMs
                > settings.sessionTimeoutMs()
                        + Math.max(
                                graceMs,
                                isMissedByPeers(health) || !isAffectedByDelay(broker) ? 0 : getCongestionGraceMs())) {
            return "no heartbeat for " + (observedMs - health.lastHeardMs) + " ms";
        } else if (health.walStallMs > settings.walStallTimeoutMs() + graceMs && !mayAnswerAsLeader(broker)) {
            return "it has been unable to append for " + health.walStallMs + " ms";
        }
        return null;
    }

    /**
     * Partitions that the broker shares with another failed one refuse writes until either returns. If heartbeats are
     * late by half the timeout, failures are probably false, and each revival adds to the congestion.
     */
    private boolean isRevivalUrgent(BrokerState broker) {
        return getCongestionDelayMs() < settings.sessionTimeoutMs() / 2
                && committedState.get().getImage().getBrokers().stream()
                        .anyMatch(other -> !other.live()
                                && other.identity().brokerId()
                                        != broker.identity().brokerId());
    }

    /** R10: a running broker answers Fetch by its last confirmation, even if a firewall refuses the controller's connections. */
    public boolean mayAnswerAsLeader(BrokerState broker) {
        Health health = findHealth(broker);
        return health != null
                && broker.live()
                && observedMs - health.lastConfirmedMs
                        <= ControllerChannel.RECENT_CONFIRMATION_MS + settings.tickIntervalMs()
                && !exits.hasEnded(committedState.get(), broker.identity());
    }

    public boolean isStopping(BrokerState broker) {
        Health health = findHealth(broker);
        return health != null && health.stopping;
    }

    /** Returns whether the broker may be about to fail, so that another is a better leader. */
    public boolean isSuspect(int brokerId) {
        Health health = healthByBroker.get(brokerId);
        return health != null
                && (isFailing(health) || observedMs - health.lastHandOverMs < settings.sessionTimeoutMs());
    }

    /** A broker with a full disk stays live, because it serves reads and applies retention. */
    public boolean isDiskFull(int brokerId, int shardIndex) {
        Health health = healthByBroker.get(brokerId);
        return health != null && shardIndex >= 0 && health.fullShards.get(shardIndex);
    }

    public List<Integer> listFullShardIndexes(int brokerId) {
        Health health = healthByBroker.get(brokerId);
        return health == null ? List.of() : health.fullShards.stream().boxed().toList();
    }

    public boolean isHealthyFor(int brokerId, long durationMs) {
        Health health = healthByBroker.get(brokerId);
        return health != null
                && !isFailing(health)
                && health.lastHeardMs - Math.max(health.healthySinceMs, health.lastHandOverMs) >= durationMs;
    }

    /**
     * Returns whether the broker's successor may not have removed it from the ISR yet. Returning leadership to a broker that
     * is cut off from its followers would then make the two alternate, and nothing would commit.
     */
    public boolean hasJustHandedOver(int brokerId) {
        Health health = healthByBroker.get(brokerId);
        return health != null && observedMs - health.lastHandOverMs < MIN_RETURN_DELAY_AFTER_HAND_OVER_MS;
    }

    /** Returns whether the registered process may still run, so that another must not replace it yet. */
    public boolean mayBeRunning(BrokerState broker) {
        Health health = findHealth(broker);
        return health == null || (!health.ended && (broker.live() || !isSilent(health))) || mayAnswerAsLeader(broker);
    }

    public boolean isHeardAfter(BrokerState broker, long timeMs) {
        Health health = findHealth(broker);
        return health != null && health.lastHeardMs > timeMs;
    }

    /** Returns each shard's highest position in the heartbeats of the broker's incarnation. */
    public Map<Integer, WalPosition> getWalPositions(BrokerState broker) {
        Health health = findHealth(broker);
        return health == null ? Map.of() : health.walPositions;
    }

    private long getCongestionGraceMs() {
        return Math.min(
                CONGESTION_DELAY_FACTOR * getCongestionDelayMs(),
                MAX_CONGESTION_TIMEOUTS * settings.sessionTimeoutMs());
    }

    private boolean isAffectedByDelay(BrokerState broker) {
        return congestion.isAffected(broker.identity().brokerId());
    }

    private static boolean isMissedByPeers(Health health) {
        return health.lastIsrRemovalMs > health.lastHeardMs
                || health.cutOffFollowerIds.size() >= MIN_CUT_OFF_FOLLOWER_COUNT;
    }

    private boolean isFailing(Health health) {
        return health.ended || health.stopping || isSilent(health) || isStalling(health);
    }

    private boolean isSilent(Health health) {
        return observedMs - health.lastHeardMs > settings.sessionTimeoutMs() / 2;
    }

    private boolean isStalling(Health health) {
        return health.walStallMs > settings.walStallTimeoutMs() / 2;
    }

    /** A process that is being killed can still accept a connection and then reset it, hence the quick retries. */
    private void probeBroker(BrokerState broker, Health health, long retryDelayMs) {
        long heartbeatCount = health.heartbeatCount;
        BrokerEvidence.Registration registration =
                committedState.get().getEvidence(broker.identity().brokerId()).registration();
        if (closed || registration.incarnation() != health.incarnation) {
            return;
        }
        health.probing = true;
        ProcessProbe.startProbe(runtime, broker, registration.processId(), settings.sessionTimeoutMs(), result -> {
            health.probing = false;
            health.lastProbeMs = observedMs;
            if (closed || health.heartbeatCount != heartbeatCount) {
                return;
            }
            if (result == ProcessProbe.Result.ENDED) {
                health.ended = true;
                onChange.run();
            } else if (result == ProcessProbe.Result.UNKNOWN && retryDelayMs < settings.tickIntervalMs()) {
                runtime.loop().scheduleMs(retryDelayMs, () -> probeBroker(broker, health, 2 * retryDelayMs));
            }
        });
    }

    /** Returns null if a registration that is being committed has replaced {@code broker}. */
    private @Nullable Health findHealth(BrokerState broker) {
        long incarnation = broker.identity().incarnation();
        Health health = healthByBroker.get(broker.identity().brokerId());
        if (health == null || health.incarnation < incarnation) {
            health = new Health(incarnation, broker.live() ? observedMs : NEVER_MS, observedMs);
            healthByBroker.put(broker.identity().brokerId(), health);
        }
        return health.incarnation == incarnation ? health : null;
    }

    /** What is known of one incarnation. Times are on the observed clock. */
    private static final class Health {
        private final long incarnation;
        private final Map<Integer, WalPosition> walPositions = new TreeMap<>();
        private final BitSet fullShards = new BitSet();
        private final RecentPeak delayBaseline = CongestionMonitor.createBaseline();

        /** The followers that have reported a cut link since the last heartbeat. */
        private final Set<Integer> cutOffFollowerIds = new HashSet<>();

        private long lastHeardMs;
        private long lastConfirmedMs;
        private long healthySinceMs;
        private long lastProbeMs = NEVER_MS;
        private long lastHandOverMs = NEVER_MS;
        private long lastIsrRemovalMs = NEVER_MS;
        private long lastFailureMs = NEVER_MS;
        private int revivalDoublings;
        private long heartbeatCount;
        private long walStallMs;

        private boolean probing;
        private boolean ended;
        private boolean stopping;

        Health(long incarnation, long lastHeardMs, long healthySinceMs) {
            this.incarnation = incarnation;
            this.lastHeardMs = lastHeardMs;
            lastConfirmedMs = lastHeardMs;
            this.healthySinceMs = healthySinceMs;
        }
    }
}
