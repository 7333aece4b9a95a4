package io.epochlog.controller.balance;

import io.epochlog.controller.common.ControllerMetrics;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.controller.election.PartitionTransitions;
import io.epochlog.controller.health.FailureDetector;
import io.epochlog.controller.placement.LeaderMovePlanner;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.LoadReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the preferred leaders of brokers whose reported load stays above the mean. It only reorders replicas, so no data
 * moves, and {@link LeaderBalancer} restores the result after every restart. Confined to the state thread.
 *
 * <p>Only brokers that lead what prefers them take part, so the extra load during another broker's outage changes nothing.
 */
public final class LoadBalancer {
    private static final Logger LOG = LoggerFactory.getLogger(LoadBalancer.class);
    private static final int MIN_OVERLOADED_WINDOW_COUNT = 3;
    private static final int MIN_RELIEF_PERCENT = 3;
    /** Each plan doubles the wait for a broker's next one, to about an hour, so a hot spot that moves is not followed. */
    private static final int MAX_BACKOFF_EXPONENT = 7;

    private static final long WINDOWS_PER_BACKOFF_DECREASE = 360;
    /** Bounds the state thread's time, and the clients' metadata refreshes, for one window. */
    private static final int MAX_SOURCE_COUNT = 16;

    private final LeaderElections elections;
    private final FailureDetector detector;
    private final ControllerMetrics metrics;
    private final ControllerSettings.LeaderBalance settings;
    private final Map<BrokerIncarnation, LoadReport> reports = new LinkedHashMap<>();
    private final Map<Integer, History> historiesByBrokerId = new TreeMap<>();
    private long windowIndex;
    private boolean balancing;

    public LoadBalancer(
            LeaderElections elections,
            FailureDetector detector,
            ControllerMetrics metrics,
            ControllerSettings.LeaderBalance settings) {
        this.elections = elections;
        this.detector = detector;
        this.metrics = metrics;
        this.settings = settings;
    }

    public void recordReport(BrokerIncarnation broker, LoadReport report) {
        reports.put(broker, report);
    }

    /** Returns whether the traffic is high enough that load, and not their count, determines the preferred leaders. */
    public boolean isBalancing() {
        return balancing;
    }

    /** Evaluates the reports of a window once, in the middle of the next one. */
    public void runRound(WriteBatch batch, long wallClockMs) {
        long currentIndex = (wallClockMs - LoadReport.WINDOW_MS / 2) / LoadReport.WINDOW_MS;
        if (currentIndex == windowIndex) {
            return;
        }
        windowIndex = currentIndex;
        historiesByBrokerId.keySet().removeIf(brokerId -> batch.getImage().findBroker(brokerId) == null);
        if (windowIndex % WINDOWS_PER_BACKOFF_DECREASE == 0) {
            historiesByBrokerId
                    .values()
                    .forEach(history -> history.backoffExponent = Math.max(0, history.backoffExponent - 1));
        }
        Map<Integer, Long> loadsByBrokerId = new TreeMap<>();
        reports.forEach((broker, report) -> {
            if (isSettled(batch, broker, report)) {
                loadsByBrokerId.put(broker.brokerId(), report.computeTotalLoad());
            }
        });
        if (settings.maxExcessPercent() > 0
                && settings.movesPerBroker() > 0
                && 2 * loadsByBrokerId.size() > batch.getImage().getBrokers().size()) {
            balanceLoads(batch, loadsByBrokerId);
        }
        reports.clear();
    }

    private boolean isSettled(WriteBatch batch, BrokerIncarnation broker, LoadReport report) {
        int brokerId = broker.brokerId();
        return batch.getImage().isLive(broker)
                && batch.getBroker(brokerId).acceptsReturn()
                && detector.isHealthyFor(brokerId, settings.delayMs())
                && !detector.hasJustHandedOver(brokerId)
                && detector.listFullShardIndexes(brokerId).isEmpty()
                && report.leaderCount()
                        == batch.getState()
                                .getPartitionIndex()
                                .getLoad(brokerId)
                                .preferredCount()
                && !batch.getState()
                        .getPartitionIndex()
                        .getLoad(brokerId)
                        .partitions()
                        .isEmpty();
    }

    private void balanceLoads(WriteBatch batch, Map<Integer, Long> loadsByBrokerId) {
        long meanLoad =
                loadsByBrokerId.values().stream().mapToLong(Long::longValue).sum() / loadsByBrokerId.size();
        long maxLoad = Math.max(settings.minLoad(), meanLoad * (100 + settings.maxExcessPercent()) / 100);
        // The distance between both limits keeps noise from causing another plan.
        long targetLoad = (meanLoad + maxLoad) / 2;
        balancing = Collections.max(loadsByBrokerId.values()) > settings.minLoad();
        List<Integer> sourceIds = new ArrayList<>();
        loadsByBrokerId.forEach((brokerId, load) -> {
            History history = historiesByBrokerId.computeIfAbsent(brokerId, _ -> new History());
            history.overloadedWindowCount = load > maxLoad ? history.overloadedWindowCount + 1 : 0;
            if (history.overloadedWindowCount >= MIN_OVERLOADED_WINDOW_COUNT << history.backoffExponent) {
                sourceIds.add(brokerId);
            }
        });
        sourceIds.sort(Comparator.comparingLong(brokerId -> -Objects.requireNonNull(loadsByBrokerId.get(brokerId))));
        for (int sourceId : sourceIds.subList(0, Math.min(sourceIds.size(), MAX_SOURCE_COUNT))) {
            relieveBroker(batch, sourceId, loadsByBrokerId, targetLoad, maxLoad);
        }
    }

    private void relieveBroker(
            WriteBatch batch, int sourceId, Map<Integer, Long> loadsByBrokerId, long targetLoad, long maxLoad) {
        Map<Integer, Long> expectedLoads = new HashMap<>(loadsByBrokerId);
        Map<PartitionId, Integer> receiverIds = new LeaderMovePlanner(
                        sourceId,
                        listCandidates(batch, sourceId, loadsByBrokerId.keySet()),
                        expectedLoads,
                        partitionId -> findLeaderId(batch, partitionId))
                .planMoves(targetLoad, maxLoad, settings.movesPerBroker());
        long load = Objects.requireNonNull(loadsByBrokerId.get(sourceId));
        long expectedLoad = Objects.requireNonNull(expectedLoads.get(sourceId));
        History history = Objects.requireNonNull(historiesByBrokerId.get(sourceId));
        history.overloadedWindowCount = 0;
        // Nearly idle partitions beside a large group are not worth their clients' refreshes.
        if (expectedLoad > maxLoad && 100 * (load - expectedLoad) < MIN_RELIEF_PERCENT * load) {
            return;
        }
        loadsByBrokerId.putAll(expectedLoads);
        history.backoffExponent = Math.min(MAX_BACKOFF_EXPONENT, history.backoffExponent + 1);
        receiverIds.forEach((partitionId, receiverId) -> changePreferredLeader(batch, partitionId, receiverId));
        LOG.info(
                "Moving partitionCount={} off brokerId={}: load={}, maxLoad={}, expectedLoad={}",
                receiverIds.size(),
                sourceId,
                load,
                maxLoad,
                expectedLoad);
    }

    private List<LeaderMovePlanner.Candidate> listCandidates(WriteBatch batch, int sourceId, Set<Integer> settledIds) {
        BrokerIncarnation source = batch.getBroker(sourceId).identity();
        List<LeaderMovePlanner.Candidate> candidates = new ArrayList<>();
        for (LoadReport.PartitionLoad reported :
                Objects.requireNonNull(reports.get(source)).partitions()) {
            PartitionState partition = batch.getImage().findPartition(reported.partitionId());
            if (partition != null
                    && reported.load() > 0
                    && source.equals(partition.leader())
                    && partition.replicas().getFirst() == sourceId
                    && canReorderReplicas(batch, reported.partitionId())) {
                List<Integer> followerIds = LeaderElections.listCleanCandidates(batch.getImage(), partition).stream()
                        .map(BrokerIncarnation::brokerId)
                        .filter(brokerId -> brokerId != sourceId && settledIds.contains(brokerId))
                        .toList();
                candidates.add(new LeaderMovePlanner.Candidate(reported.partitionId(), reported.load(), followerIds));
            }
        }
        return candidates;
    }

    private static int findLeaderId(WriteBatch batch, PartitionId partitionId) {
        PartitionState partition = batch.getImage().findPartition(partitionId);
        return partition == null || partition.leader() == null
                ? -1
                : partition.leader().brokerId();
    }

    private void changePreferredLeader(WriteBatch batch, PartitionId partitionId, int receiverId) {
        setFirstReplica(batch, partitionId, receiverId);
        elections.moveLeadership(batch, partitionId, brokerId -> brokerId == receiverId);
        metrics.loadMoves.increment();
    }

    static boolean canReorderReplicas(WriteBatch batch, PartitionId partitionId) {
        PartitionState partition = batch.getPartition(partitionId);
        return partition.targetReplicas().isEmpty()
                && partition.isEpochStarted()
                && !partition.hasOutdatedMember()
                && !batch.getState().isAwaitingBarrier(partitionId);
    }

    static void setFirstReplica(WriteBatch batch, PartitionId partitionId, int brokerId) {
        batch.putPartition(
                partitionId, PartitionTransitions.changeFirstReplica(batch.getPartition(partitionId), brokerId));
    }

    private static final class History {
        private int overloadedWindowCount;
        private int backoffExponent;
    }
}
