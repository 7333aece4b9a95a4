package io.epochlog.controller.balance;

import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.controller.health.FailureDetector;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ClientLoadReport;
import io.epochlog.metadata.control.LoadReport;
import io.epochlog.runtime.FeatureVersion;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves leaderships off a broker that coordinates a large group, refuses connections, or answers its clients much later than the
 * others do (journal/load-shedding.md). The mark {@link BrokerState#shedding} suspends their return; the replicas keep their order.
 * Confined to the state thread. No safety rule depends on it.
 */
public final class LoadShedder {
    private static final Logger LOG = LoggerFactory.getLogger(LoadShedder.class);

    /** The others must carry the load. The limit applies to coordinators and to overloaded brokers separately. */
    private static final int BROKERS_PER_MARK = 5;

    /** Each step needs this many more reviews with an overload than without. */
    private static final int OVERLOAD_REVIEW_COUNT = 5;

    /** Each further step of one overload doubles the share, and raises the limit of the receivers. */
    private static final int FIRST_SHARE_PERCENT = 15;

    private static final int MAX_STEP_COUNT = 4;
    private static final int FIRST_EXCESS_PERCENT = 20;
    private static final int RESTRICTED_EXCESS_PERCENT = 10;
    private static final int STEP_EXCESS_PERCENT = 10;

    /** Refused clients make no progress at all, so any imbalance is better. */
    private static final int UNLIMITED_EXCESS_PERCENT = 100_000;

    /** Fewer members are not what has filled a broker. */
    private static final int MIN_STAYING_MEMBER_COUNT = 100;

    /** An overload that follows the previous step by this much is a new one. */
    private static final long STEP_EXPIRY_MS = 30_000;

    /** A broker looks healthy once it has shed load, so each repeated mark lasts twice as long. */
    private static final long MIN_HOLD_MS = 120_000;

    private static final long MAX_HOLD_MS = 3_600_000;

    /** A second move of a group waits for the members' reconnections after the first. */
    private static final long SEPARATION_DELAY_MS = 5_000;

    private static final long MIN_PLAN_INTERVAL_MS = 15_000;
    private static final long PLAN_TIMEOUT_MS = 15_000;
    private static final int INITIAL_MOVE_COUNT = 80;

    private final LeaderElections elections;
    private final FailureDetector detector;
    private final ControllerMetrics metrics;
    private final ControllerSettings.LeaderBalance settings;
    private final BusyCoordinators coordinators;
    private final ClientLoads clientLoads = new ClientLoads();
    private final PartitionLoads partitionLoads = new PartitionLoads();
    private final Map<BrokerIncarnation, History> histories = new HashMap<>();

    /** Plans run one at a time, so that each sees the result of the previous one. */
    private @Nullable Plan plan;

    private Map<BrokerIncarnation, Integer> largeCounts = Map.of();
    private long nextReviewMs;

    public LoadShedder(
            LeaderElections elections,
            FailureDetector detector,
            BusyCoordinators coordinators,
            ControllerMetrics metrics,
            ControllerSettings.LeaderBalance settings) {
        this.elections = elections;
        this.detector = detector;
        this.coordinators = coordinators;
        this.metrics = metrics;
        this.settings = settings;
    }

    public void recordReport(MetadataImage image, LoadReport report) {
        coordinators.recordReport(image, report);
        for (LoadReport.PartitionLoad reported : report.partitions()) {
            Topic topic = image.findTopic(reported.partitionId().topicId());
            int index = reported.partitionId().index();
            if (topic != null && index >= 0 && index < topic.partitions().size()) {
                partitionLoads.putLoad(reported.partitionId(), reported.load());
            }
        }
    }

    public void recordReport(MetadataImage image, BrokerIncarnation broker, ClientLoadReport report) {
        clientLoads.putReport(broker, report, detector.getObservedMs());
        if (report.connectionsRefused()) {
            coordinators.recordRefusal(broker.brokerId());
        }
        report.memberCounts().forEach((partitionId, memberCount) -> {
            if (image.findPartition(partitionId) != null) {
                coordinators.recordMemberCount(partitionId, memberCount);
            }
        });
    }

    public void runRound(WriteBatch batch) {
        long nowMs = detector.getObservedMs();
        coordinators.expireReports();
        partitionLoads.expireLoads(nowMs);
        coordinators
                .selectSuccessors(batch, brokerId -> isAvailable(batch, brokerId))
                .forEach((partitionId, brokerId) -> LoadBalancer.setFirstReplica(batch, partitionId, brokerId));
        if (batch.getImage().getFeatureVersion() < FeatureVersion.V5) {
            return;
        }
        // A new coordinator sheds at once, before the members arrive and while clients refresh their metadata anyway.
        Map<BrokerIncarnation, Integer> newLargeCounts = coordinators.countLargePartitions(batch.getImage());
        if (nowMs >= nextReviewMs || !newLargeCounts.equals(largeCounts)) {
            largeCounts = newLargeCounts;
            nextReviewMs = nowMs + ClientLoadReport.INTERVAL_MS;
            reviewBrokers(batch, nowMs);
        }
        if (plan == null) {
            plan = createNextPlan(batch, nowMs);
        }
        if (plan != null && plan.runRound(batch, nowMs)) {
            plan = null;
        }
    }

    private void reviewBrokers(WriteBatch batch, long nowMs) {
        List<BrokerState> liveBrokers =
                batch.getImage().getBrokers().stream().filter(BrokerState::live).toList();
        clientLoads.reviewReports(liveBrokers, nowMs);
        histories.keySet().removeIf(identity -> {
            BrokerState broker = batch.getImage().findBroker(identity.brokerId());
            return broker == null || !broker.identity().equals(identity);
        });
        boolean enabled = settings.movesPerBroker() > 0;
        // Failed brokers count, since a coordinator has even less capacity while they are down.
        boolean canDedicate =
                enabled && largeCounts.size() <= batch.getImage().getBrokers().size() / BROKERS_PER_MARK;
        long remainingMarkCount = Math.max(1, liveBrokers.size() / BROKERS_PER_MARK)
                - liveBrokers.stream()
                        .filter(broker ->
                                broker.shedding() && !(canDedicate && largeCounts.containsKey(broker.identity())))
                        .count();
        for (BrokerState broker : liveBrokers) {
            // The mark of an earlier activation may be that of an overload, which no report shows any more.
            History history = histories.computeIfAbsent(
                    broker.identity(), _ -> new History(broker.shedding() ? nowMs + MIN_HOLD_MS : 0));
            int largeCount = largeCounts.getOrDefault(broker.identity(), 0);
            history.dedicated = canDedicate && largeCount > 0;
            history.recordReview(largeCount, enabled && needsRelief(broker, history), nowMs);
            if (broker.shedding()) {
                if (!history.dedicated && !history.isStepDue() && nowMs >= history.holdEndMs) {
                    setMark(batch, broker, false);
                }
            } else if (history.dedicated) {
                setMark(batch, broker, true);
            } else if (history.isStepDue() && remainingMarkCount > 0 && !isOverloadCommon(liveBrokers)) {
                remainingMarkCount--;
                history.beginHold(nowMs);
                setMark(batch, broker, true);
            }
            if (enabled && largeCount > 1 && nowMs >= history.largeCountChangeMs + SEPARATION_DELAY_MS) {
                separateGroups(batch, broker.identity());
            }
        }
    }

    private boolean needsRelief(BrokerState broker, History history) {
        return broker.acceptsLeadership()
                && clientLoads.isOverloaded(broker.identity())
                && (history.dedicated
                        || clientLoads.getReport(broker.identity()).connectionsRefused()
                        || !clientLoads.isClusterOverloaded());
    }

    private boolean isOverloadCommon(List<BrokerState> liveBrokers) {
        return 2
                        * liveBrokers.stream()
                                .filter(broker -> clientLoads.hasCapacity(broker.identity()))
                                .count()
                <= liveBrokers.size();
    }

    private void setMark(WriteBatch batch, BrokerState broker, boolean shedding) {
        batch.changeImage(new MetadataRecord.PutBroker(broker.withShedding(shedding)));
        ClientLoadReport report = clientLoads.getReport(broker.identity());
        int largeCount = largeCounts.getOrDefault(broker.identity(), 0);
        long medianWaitMs = clientLoads.getMedianWaitMs();
        batch.addCommitCallback(() -> LOG.info(
                "Broker {} {} shedding leaderships: largePartitionCount={}, connectionsRefused={}, responseWaitMs={}, medianWaitMs={}",
                broker.identity(),
                shedding ? "begins" : "ends",
                largeCount,
                report.connectionsRefused(),
                report.responseWaitMs(),
                medianWaitMs));
    }

    private void separateGroups(WriteBatch batch, BrokerIncarnation source) {
        coordinators
                .selectSeparation(batch, source, brokerId -> isAvailable(batch, brokerId))
                .forEach((partitionId, receiverId) -> {
                    elections.moveLeadership(batch, partitionId, brokerId -> brokerId == receiverId);
                    metrics.shedLeaderships.increment();
                    batch.addCommitCallback(() -> LOG.info(
                            "Moved offsets partitionIndex={} to brokerId={}, because broker {} coordinates another large group",
                            partitionId.index(),
                            receiverId,
                            source));
                });
    }

    private @Nullable Plan createNextPlan(WriteBatch batch, long nowMs) {
        return batch.getImage().getBrokers().stream()
                .filter(broker -> broker.shedding()
                        && broker.live()
                        && broker.acceptsLeadership()
                        && histories.containsKey(broker.identity())
                        && getHistory(broker).getPlanDueMs() <= nowMs)
                .min(Comparator.comparingLong(broker -> getHistory(broker).getPlanDueMs()))
                .map(broker -> createPlan(batch, broker, nowMs))
                .orElse(null);
    }

    private Plan createPlan(WriteBatch batch, BrokerState source, long nowMs) {
        History history = getHistory(source);
        ClientLoadReport report = clientLoads.getReport(source.identity());
        boolean isStep = history.isStepDue();
        int stepCount = isStep ? history.beginStep(nowMs) : 0;
        boolean full = isStep && report.connectionsRefused();
        int sharePercent = full || history.dedicated ? 100 : Math.min(100, FIRST_SHARE_PERCENT << (stepCount - 1));
        // Where all brokers are busy, a slow one passes load only to the faster half, and cannot raise their limit.
        boolean restricted = !full && !history.dedicated && !clientLoads.isClusterUnderloaded();
        int maxExcessPercent;
        if (full) {
            maxExcessPercent = UNLIMITED_EXCESS_PERCENT;
        } else if (restricted) {
            maxExcessPercent = RESTRICTED_EXCESS_PERCENT;
        } else {
            maxExcessPercent = FIRST_EXCESS_PERCENT + STEP_EXCESS_PERCENT * Math.max(0, stepCount - 1);
        }
        SortedMap<PartitionId, Integer> receiverIds = new SheddingPlanner(
                        batch,
                        source.identity().brokerId(),
                        partitionLoads,
                        createMoveFilter(batch.getImage(), report, full),
                        brokerId -> isReceiver(batch, brokerId)
                                && (!restricted
                                        || clientLoads.isFasterThanMedian(
                                                batch.getBroker(brokerId).identity())))
                .planMoves(sharePercent, maxExcessPercent);
        history.recordPlan(!receiverIds.isEmpty(), nowMs);
        if (!receiverIds.isEmpty()) {
            LOG.info(
                    "Moving partitionCount={}, and secondMoveCount={} among them, for the shedding broker {}: sharePercent={}, responseWaitMs={}, connectionsRefused={}",
                    receiverIds.size(),
                    receiverIds.keySet().stream()
                            .filter(partitionId -> !source.identity()
                                    .equals(batch.getPartition(partitionId).leader()))
                            .count(),
                    source.identity(),
                    sharePercent,
                    report.responseWaitMs(),
                    report.connectionsRefused());
        }
        return new Plan(new TreeMap<>(receiverIds), nowMs + PLAN_TIMEOUT_MS);
    }

    /** Groups move only off a full broker. Its offsets partition with the most members stays if they may fill any broker. */
    private static Predicate<PartitionId> createMoveFilter(MetadataImage image, ClientLoadReport report, boolean full) {
        PartitionId largestId = report.memberCounts().entrySet().stream()
                .filter(entry -> entry.getValue() >= MIN_STAYING_MEMBER_COUNT)
                .max(Map.Entry.<PartitionId, Integer>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .map(Map.Entry::getKey)
                .orElse(null);
        return partitionId ->
                !Objects.requireNonNull(image.findTopic(partitionId.topicId())).isInternal()
                        || (full && !partitionId.equals(largestId));
    }

    private History getHistory(BrokerState broker) {
        return Objects.requireNonNull(histories.get(broker.identity()));
    }

    /** Returns whether leaderships may return to the broker. */
    private boolean isAvailable(WriteBatch batch, int brokerId) {
        BrokerState broker = batch.getBroker(brokerId);
        return broker.live()
                && broker.acceptsLeadership()
                && detector.isHealthyFor(brokerId, settings.delayMs())
                && !detector.hasJustHandedOver(brokerId);
    }

    private boolean isReceiver(WriteBatch batch, int brokerId) {
        BrokerState broker = batch.getBroker(brokerId);
        History history = histories.get(broker.identity());
        return isAvailable(batch, brokerId)
                && !broker.shedding()
                && (history == null || history.largeCount == 0)
                && clientLoads.hasCapacity(broker.identity())
                && detector.listFullShardIndexes(brokerId).isEmpty();
    }

    private final class Plan {
        private final MoveWindow window =
                new MoveWindow(INITIAL_MOVE_COUNT, settings.movesPerBroker(), /* growthDivisor= */ 1);
        private final SortedMap<PartitionId, Integer> receiverIds;
        private final long deadlineMs;

        Plan(SortedMap<PartitionId, Integer> receiverIds, long deadlineMs) {
            this.receiverIds = receiverIds;
            this.deadlineMs = deadlineMs;
        }

        /** Returns whether the plan has ended. A move that has become impossible is left to the next plan. */
        boolean runRound(WriteBatch batch, long nowMs) {
            window.beginRound(batch);
            while (!receiverIds.isEmpty() && window.canMoveWithTopic(receiverIds.firstKey())) {
                PartitionId partitionId = receiverIds.firstKey();
                int receiverId = Objects.requireNonNull(receiverIds.remove(partitionId));
                PartitionState partition = batch.findPartition(partitionId);
                if (partition != null
                        && partition.leader() != null
                        && partition.isEpochStarted()
                        && partition.targetReplicas().isEmpty()
                        && elections.moveLeadership(
                                batch,
                                partitionId,
                                brokerId -> brokerId == receiverId && isAvailable(batch, brokerId))) {
                    window.recordMove(partitionId);
                    metrics.shedLeaderships.increment();
                }
            }
            return receiverIds.isEmpty() || nowMs >= deadlineMs;
        }
    }

    /** What this activation has seen of one incarnation. */
    private static final class History {
        /** Whether the broker coordinates a large group, and the cluster has enough others for its partitions. */
        private boolean dedicated;

        private int largeCount;
        private long largeCountChangeMs;
        private long nextPlanMs;
        private long planIntervalMs = MIN_PLAN_INTERVAL_MS;
        private int overloadCount;
        private int stepCount;
        private long lastStepMs;
        private long holdMs = MIN_HOLD_MS;
        private long holdEndMs;

        History(long holdEndMs) {
            this.holdEndMs = holdEndMs;
        }

        void recordReview(int newLargeCount, boolean overloaded, long nowMs) {
            if (newLargeCount != largeCount) {
                largeCount = newLargeCount;
                largeCountChangeMs = nowMs;
                nextPlanMs = nowMs;
                planIntervalMs = MIN_PLAN_INTERVAL_MS;
            }
            overloadCount = Math.clamp(overloadCount + (overloaded ? 1 : -1), 0, OVERLOAD_REVIEW_COUNT);
        }

        boolean isStepDue() {
            return overloadCount == OVERLOAD_REVIEW_COUNT;
        }

        long getPlanDueMs() {
            if (isStepDue()) {
                return lastStepMs;
            }
            return dedicated ? nextPlanMs : Long.MAX_VALUE;
        }

        void beginHold(long nowMs) {
            boolean repeated = stepCount > 0 && nowMs - holdEndMs < MAX_HOLD_MS;
            holdMs = repeated ? Math.min(MAX_HOLD_MS, 2 * holdMs) : MIN_HOLD_MS;
            holdEndMs = nowMs + holdMs;
        }

        /** Returns the number of the step within its overload, from 1. */
        int beginStep(long nowMs) {
            stepCount = nowMs - lastStepMs < STEP_EXPIRY_MS ? Math.min(MAX_STEP_COUNT, stepCount + 1) : 1;
            lastStepMs = nowMs;
            holdEndMs = nowMs + holdMs;
            overloadCount = 0;
            return stepCount;
        }

        /** Plans with moves become rarer, so that a load that keeps changing is not followed. */
        void recordPlan(boolean hasMoves, long nowMs) {
            nextPlanMs = nowMs + planIntervalMs;
            planIntervalMs = hasMoves
                    ? Math.min(MAX_HOLD_MS, 2 * planIntervalMs)
                    : Math.max(MIN_PLAN_INTERVAL_MS, planIntervalMs - MIN_PLAN_INTERVAL_MS / 4);
        }
    }
}
