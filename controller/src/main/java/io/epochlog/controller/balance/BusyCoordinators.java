package io.epochlog.controller.balance;

import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.election.CoordinatorPlacement;
import io.epochlog.controller.election.LeaderElections;
import io.epochlog.controller.election.RollbackGuard;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ClientLoadReport;
import io.epochlog.metadata.control.LoadReport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Knows the busy offsets partitions, and those among them with large groups, and decides where they stay. Each move makes all
 * members reconnect (journal/large-groups.md). Confined to the state thread.
 */
public final class BusyCoordinators implements CoordinatorPlacement {
    /** In microseconds per second: the heartbeats and commits of one or two thousand members. */
    private static final long MIN_LOAD = 20_000;

    /** From here on, the members have about as many connections and requests as a full share of partitions. */
    private static final int MIN_LARGE_MEMBER_COUNT = 4_000;

    /** A large group stays large down to this count. */
    private static final int MIN_KEPT_MEMBER_COUNT = 3_000;

    /** Outlasts a failover, a deployment of the members, and the windows without a {@link LoadReport}. */
    private static final long REPORT_EXPIRY_MS = 300_000;

    /** Exceeds the longest default reconnect backoff, librdkafka's 10 s. */
    private static final long REFUSAL_EXPIRY_MS = 15_000;

    private final LongSupplier clockMs;
    private final boolean returnEnabled;
    private final Map<PartitionId, Long> expiryTimesMs = new LinkedHashMap<>();
    private final Map<PartitionId, Long> largeExpiryTimesMs = new TreeMap<>();
    private final Map<Integer, Long> refusalExpiryTimesMs = new HashMap<>();

    /** {@code returnEnabled} is false if the controller leaves all leaderships where elections have put them. */
    public BusyCoordinators(LongSupplier clockMs, boolean returnEnabled) {
        this.returnEnabled = returnEnabled;
        this.clockMs = clockMs;
    }

    /** Returns whether {@code broker} leads a busy offsets partition. */
    public boolean leadsBusyPartition(MetadataImage image, BrokerIncarnation broker) {
        return streamPartitions(image, expiryTimesMs).anyMatch(partition -> broker.equals(partition.leader()));
    }

    /**
     * In the election of an offsets partition, a broker that refuses connections is last. For a busy one, a shedding broker precedes
     * it, and the others are ranked by the busy partitions that they lead, large ones first. Otherwise returns 0.
     */
    @Override
    public long rankCandidate(MetadataImage image, PartitionId partitionId, int brokerId) {
        if (refusesConnections(brokerId)
                && Objects.requireNonNull(image.findTopic(partitionId.topicId()))
                        .isInternal()) {
            return Long.MAX_VALUE;
        }
        if (!isBusy(partitionId)) {
            return 0;
        }
        return (Objects.requireNonNull(image.findBroker(brokerId)).shedding() ? Long.MAX_VALUE / 2 : 0)
                + countLed(image, largeExpiryTimesMs, brokerId) * expiryTimesMs.size()
                + countLed(image, expiryTimesMs, brokerId);
    }

    /** Two partitions on one broker are separated again by the return. */
    @Override
    public boolean staysWithSuccessor(WriteBatch batch, PartitionId partitionId, int brokerId) {
        return returnEnabled
                && isBusy(partitionId)
                && batch.getPartition(partitionId).replicas().getFirst() != brokerId
                && batch.getBroker(brokerId).acceptsLeadership()
                && !refusesConnections(brokerId)
                && canMove(batch, partitionId)
                && !hasOtherPartition(batch.getImage(), partitionId, brokerId);
    }

    void recordReport(MetadataImage image, LoadReport report) {
        Topic topic = image.findTopic(Topic.OFFSETS_TOPIC_NAME);
        report.partitions().stream()
                .filter(reported -> topic != null
                        && reported.load() >= MIN_LOAD
                        && reported.partitionId().topicId().equals(topic.id()))
                .forEach(reported -> expiryTimesMs.put(reported.partitionId(), computeExpiryMs()));
    }

    void recordMemberCount(PartitionId partitionId, int memberCount) {
        if (memberCount >= ClientLoadReport.MIN_MEMBER_COUNT) {
            expiryTimesMs.put(partitionId, computeExpiryMs());
        }
        if (memberCount
                >= (largeExpiryTimesMs.containsKey(partitionId) ? MIN_KEPT_MEMBER_COUNT : MIN_LARGE_MEMBER_COUNT)) {
            largeExpiryTimesMs.put(partitionId, computeExpiryMs());
        }
    }

    void recordRefusal(int brokerId) {
        refusalExpiryTimesMs.put(brokerId, clockMs.getAsLong() + REFUSAL_EXPIRY_MS);
    }

    void expireReports() {
        long nowMs = clockMs.getAsLong();
        expiryTimesMs.values().removeIf(expiryMs -> expiryMs <= nowMs);
        largeExpiryTimesMs.values().removeIf(expiryMs -> expiryMs <= nowMs);
        refusalExpiryTimesMs.values().removeIf(expiryMs -> expiryMs <= nowMs);
    }

    private boolean refusesConnections(int brokerId) {
        return refusalExpiryTimesMs.containsKey(brokerId);
    }

    private boolean isBusy(PartitionId partitionId) {
        return expiryTimesMs.containsKey(partitionId);
    }

    /** Returns the number of large partitions of each broker that leads one. */
    Map<BrokerIncarnation, Integer> countLargePartitions(MetadataImage image) {
        Map<BrokerIncarnation, Integer> counts = new HashMap<>();
        streamPartitions(image, largeExpiryTimesMs)
                .flatMap(partition -> Stream.ofNullable(partition.leader()))
                .forEach(leader -> counts.merge(leader, 1, Integer::sum));
        return counts;
    }

    /**
     * Returns the leaders that are to become the preferred ones although their election did not make them so, as after a
     * failover of the controller. An order that an operator has set among brokers that are {@code isAvailable} stays.
     */
    Map<PartitionId, Integer> selectSuccessors(WriteBatch batch, IntPredicate isAvailable) {
        Map<PartitionId, Integer> successorIds = new LinkedHashMap<>();
        for (PartitionId partitionId : expiryTimesMs.keySet()) {
            PartitionState partition = batch.getImage().findPartition(partitionId);
            BrokerIncarnation leader = partition == null ? null : partition.leader();
            if (partition != null
                    && leader != null
                    && batch.getImage().isLive(leader)
                    && !isAvailable.test(partition.replicas().getFirst())
                    && staysWithSuccessor(batch, partitionId, leader.brokerId())) {
                successorIds.put(partitionId, leader.brokerId());
            }
        }
        return successorIds;
    }

    /** Returns a new leader for at most one of the large partitions of {@code source}: a broker that will lead no other. */
    Map<PartitionId, Integer> selectSeparation(WriteBatch batch, BrokerIncarnation source, IntPredicate isAvailable) {
        MetadataImage image = batch.getImage();
        for (PartitionId partitionId : largeExpiryTimesMs.keySet()) {
            PartitionState partition = image.findPartition(partitionId);
            if (partition != null && source.equals(partition.leader()) && canMove(batch, partitionId)) {
                for (BrokerIncarnation candidate : LeaderElections.listCleanCandidates(image, partition)) {
                    int brokerId = candidate.brokerId();
                    if (!candidate.equals(source)
                            && isAvailable.test(brokerId)
                            && !refusesConnections(brokerId)
                            && !hasOtherPartition(image, partitionId, brokerId)) {
                        return Map.of(partitionId, brokerId);
                    }
                }
            }
        }
        return Map.of();
    }

    private long computeExpiryMs() {
        return clockMs.getAsLong() + REPORT_EXPIRY_MS;
    }

    private static boolean canMove(WriteBatch batch, PartitionId partitionId) {
        return LoadBalancer.canReorderReplicas(batch, partitionId)
                && !RollbackGuard.isUnconfirmed(batch.getState(), batch.getPartition(partitionId));
    }

    /** Returns whether the broker leads or is preferred by another busy partition; for a large one, by another large one. */
    private boolean hasOtherPartition(MetadataImage image, PartitionId partitionId, int brokerId) {
        Map<PartitionId, Long> others =
                new HashMap<>(largeExpiryTimesMs.containsKey(partitionId) ? largeExpiryTimesMs : expiryTimesMs);
        others.remove(partitionId);
        return streamPartitions(image, others)
                .anyMatch(partition -> partition.replicas().getFirst() == brokerId
                        || SheddingPlanner.getLeaderId(partition) == brokerId);
    }

    private static long countLed(MetadataImage image, Map<PartitionId, Long> partitions, int brokerId) {
        return streamPartitions(image, partitions)
                .filter(partition -> SheddingPlanner.getLeaderId(partition) == brokerId)
                .count();
    }

    private static Stream<PartitionState> streamPartitions(MetadataImage image, Map<PartitionId, Long> partitions) {
        return partitions.keySet().stream().flatMap(partitionId -> Stream.ofNullable(image.findPartition(partitionId)));
    }
}
