package io.epochlog.bench.client.light;

import io.epochlog.bench.client.ConsumerTask;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.jspecify.annotations.Nullable;

/**
 * A member of a consumer group. Like {@code StockConsumer}, it commits periodically and before it gives up partitions.
 * This class reconciles the assignment; the requests are sent by its parts. Owned by its event loop.
 */
final class LightConsumer implements LightClient {
    private static final long REPORTED_FETCH_DELAY_US = 3_000_000;
    /** Three times the default interval. */
    private static final long REPORTED_HEARTBEAT_DELAY_US = 15_000_000;

    private static final long REPORTED_LAG_RECORD_COUNT = 1000;

    private final ClientNetwork network;
    private final ConsumerTask task;
    private final MetadataUpdater metadata;
    private final GroupMembership membership;
    private final CommittedOffsets committedOffsets;
    private final PositionResolver positions;
    private final PartitionFetcher fetcher;
    private final Map<Integer, AssignedPartition> partitions = new LinkedHashMap<>();
    private final long commitIntervalUs;
    private long commitTimeUs;
    /** The assignment being adopted while the commit before its revocations is pending, else null. */
    private @Nullable Set<Integer> reconcilingAssignment;

    private boolean isRevocationCommitSent;

    LightConsumer(
            ClientNetwork network,
            MetadataCache cache,
            Semaphore metadataPermits,
            ConsumerConfig config,
            ConsumerTask task) {
        this.network = network;
        this.task = task;
        metadata =
                new MetadataUpdater(network, cache, metadataPermits, task.getSubscribedTopics(), this::updateLeaders);
        membership = "classic".equalsIgnoreCase(config.getString("group.protocol"))
                ? new ClassicGroupMembership(network, config, task, this::loseAssignment)
                : new ConsumerGroupMembership(network, metadata, config, task, this::loseAssignment);
        committedOffsets = new CommittedOffsets(network, metadata, membership, task);
        positions = new PositionResolver(network, metadata);
        fetcher = new PartitionFetcher(network, metadata, config, task);
        commitIntervalUs = 1000L * network.getContext().workload().clients().commitIntervalMs();
        commitTimeUs = ClientNetwork.getTimeUs() + commitIntervalUs;
    }

    @Override
    public ClientNetwork getNetwork() {
        return network;
    }

    @Override
    public void poll() {
        if (metadata.hasAllTopics()) {
            BrokerConnection coordinator = membership.findReadyCoordinator();
            if (coordinator != null) {
                reconcileAssignment(coordinator);
                membership.sendRequestIfDue(coordinator);
                committedOffsets.fetchMissingOffsets(coordinator, partitions.values());
                if (network.isDue(commitTimeUs)) {
                    commitTimeUs = ClientNetwork.getTimeUs() + commitIntervalUs;
                    committedOffsets.commitPositions(coordinator, partitions.values(), () -> {});
                }
            }
            positions.resolvePositions(partitions.values());
            fetcher.sendFetches(partitions.values());
        }
        metadata.poll();
    }

    @Override
    public void reportDelays(DelayReport report) {
        long nowUs = ClientNetwork.getTimeUs();
        long heartbeatAgeUs = nowUs - membership.getHeartbeatSuccessTimeUs();
        if (heartbeatAgeUs > REPORTED_HEARTBEAT_DELAY_US) {
            report.addDelay(
                    "consumers without a heartbeat",
                    heartbeatAgeUs,
                    heartbeatAgeUs / 1000 + " ms, " + membership.describeState());
        }
        for (AssignedPartition partition : partitions.values()) {
            long delayUs = nowUs - partition.progressTimeUs;
            if (delayUs > REPORTED_FETCH_DELAY_US) {
                report.addDelay(
                        "partitions waiting in step " + partition.getNextStep(),
                        delayUs,
                        delayUs / 1000 + " ms, " + describePartition(partition));
            } else if (partition.lagRecordCount > REPORTED_LAG_RECORD_COUNT) {
                report.addDelay(
                        "lagging partitions",
                        partition.lagRecordCount,
                        partition.lagRecordCount + " records, last Fetch took " + partition.fetchDurationUs / 1000
                                + " ms, " + describePartition(partition));
            }
        }
    }

    private String describePartition(AssignedPartition partition) {
        BrokerConnection connection = network.findConnection(partition.leader.getNodeId());
        return partition.topicPartition + ", leaderEpoch=" + partition.leader.getEpoch() + ", leader="
                + (connection == null ? "unknown" : connection.describeState());
    }

    @Override
    public CompletableFuture<Boolean> stop() {
        network.stop();
        partitions.values().forEach(partition -> partition.isRevoked = true);
        return task.shouldLeaveGroup() ? membership.leaveGroup() : CompletableFuture.completedFuture(true);
    }

    private void reconcileAssignment(BrokerConnection coordinator) {
        if (reconcilingAssignment == null) {
            reconcilingAssignment = membership.takeNewAssignment();
            isRevocationCommitSent = false;
        }
        Set<Integer> assignment = reconcilingAssignment;
        if (assignment == null || isRevocationCommitSent) {
            return;
        }
        if (assignment.containsAll(partitions.keySet())) {
            adoptAssignment(assignment);
            return;
        }
        partitions.values().forEach(partition -> partition.isRevoked = !assignment.contains(partition.partitionIndex));
        isRevocationCommitSent = true;
        committedOffsets.commitPositions(coordinator, partitions.values(), () -> {
            // The member may have been fenced meanwhile.
            if (assignment.equals(reconcilingAssignment)) {
                adoptAssignment(assignment);
            }
        });
    }

    private void adoptAssignment(Set<Integer> assignment) {
        removeRevokedPartitions();
        for (int partitionIndex : assignment) {
            if (!partitions.containsKey(partitionIndex)) {
                partitions.put(
                        partitionIndex,
                        new AssignedPartition(network.getContext(), metadata.getSnapshot(), partitionIndex));
                task.handleAssignment(partitionIndex);
            }
        }
        reconcilingAssignment = null;
        membership.acknowledgeAssignment(partitions.values());
    }

    private void loseAssignment() {
        partitions.values().forEach(partition -> partition.isRevoked = true);
        removeRevokedPartitions();
        reconcilingAssignment = null;
    }

    private void removeRevokedPartitions() {
        partitions.values().stream()
                .filter(partition -> partition.isRevoked)
                .forEach(partition -> task.handleRevocation(partition.partitionIndex));
        partitions.values().removeIf(partition -> partition.isRevoked);
    }

    private boolean updateLeaders() {
        boolean hasChanged = false;
        for (AssignedPartition partition : partitions.values()) {
            int previousEpoch = partition.leader.getEpoch();
            metadata.getSnapshot()
                    .updateLeader(partition.topicIndex, partition.topicPartition.partition(), partition.leader);
            hasChanged |= partition.leader.getEpoch() != previousEpoch;
        }
        return hasChanged;
    }
}
