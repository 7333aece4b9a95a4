package io.epochlog.simulator.client;

import io.epochlog.metadata.Topic;
import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * Commits increasing offsets for one group, and reads them back through a separate client whose coordinator can be
 * stale. A read returns the last acknowledged commit or a later one whose outcome is unknown (H25), also if an earlier one arrives late.
 */
public final class CommitterActor extends ClientActor {
    private final String groupId;
    private final Coordinator writer;
    private final Coordinator reader;
    private final Set<Long> uncertainOffsets = new HashSet<>();
    private long lastSentOffset;
    private long acknowledgedOffset = -1;
    private long lastReadOffset = -2;
    private long lastProgressMs;
    private boolean sharesConnections;

    public CommitterActor(SimulatedCluster cluster, Topic topic, String groupId) {
        super(cluster, topic);
        this.groupId = groupId;
        writer = new Coordinator(client);
        reader = new Coordinator(new SimulatedClient(cluster, topic.name()));
        writer.runWhenKnown(this::commitOffset);
        reader.runWhenKnown(this::fetchOffset);
    }

    /** Connects to {@code brokerIds}, and commits on those connections from now on, as sarama and KafkaJS do with those that they fetch on. */
    public void shareConnections(List<Integer> brokerIds) {
        sharesConnections = true;
        brokerIds.forEach(
                brokerId -> client.sendRequest(brokerId, new FindCoordinatorRequestData().setKey(groupId), 3, _ -> {}));
    }

    @Override
    public boolean isDone() {
        return lastReadOffset == acknowledgedOffset || uncertainOffsets.contains(lastReadOffset);
    }

    @Override
    public long getLastProgressMs() {
        return lastProgressMs;
    }

    @Override
    public String toString() {
        return "group=" + groupId + " with acknowledgedOffset=" + acknowledgedOffset + " and lastReadOffset="
                + lastReadOffset;
    }

    private void commitOffset() {
        if (stopped) {
            writer.runWhenKnown(this::commitOffset);
            return;
        }
        long offset = ++lastSentOffset;
        uncertainOffsets.add(offset);
        OffsetCommitRequestData request = new OffsetCommitRequestData()
                .setGroupId(groupId)
                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName(topic.name())
                        .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                .setCommittedOffset(offset)
                                .setCommittedLeaderEpoch((int) offset)))));
        client.sendDelayedCopyAtRandom(writer.brokerId, request, 8);
        client.<OffsetCommitResponseData>sendRequest(writer.brokerId, request, 8, response -> {
            if (response != null
                    && response.topics().getFirst().partitions().getFirst().errorCode() == 0) {
                uncertainOffsets.clear();
                acknowledgedOffset = offset;
                lastProgressMs = simulation.getNowMs();
            } else {
                writer.brokerId = -1;
            }
            writer.runWhenKnown(this::commitOffset);
        });
    }

    private void fetchOffset() {
        long acknowledgedBefore = acknowledgedOffset;
        OffsetFetchRequestData request = new OffsetFetchRequestData()
                .setGroupId(groupId)
                .setTopics(List.of(new OffsetFetchRequestData.OffsetFetchRequestTopic()
                        .setName(topic.name())
                        .setPartitionIndexes(List.of(0))));
        reader.connection.<OffsetFetchResponseData>sendRequest(reader.brokerId, request, 7, response -> {
            if (response == null
                    || response.errorCode() != 0
                    || !hasCommittedOffset(
                            response.topics().getFirst().partitions().getFirst())) {
                reader.brokerId = -1;
            } else {
                checkOffset(response.topics().getFirst().partitions().getFirst(), acknowledgedBefore);
            }
            reader.runWhenKnown(this::fetchOffset);
        });
    }

    /** Each commit's epoch equals its offset, so it soon exceeds the partition's. That error leaves both in the response. */
    private static boolean hasCommittedOffset(OffsetFetchResponseData.OffsetFetchResponsePartition partition) {
        return partition.errorCode() == 0 || partition.errorCode() == Errors.UNKNOWN_LEADER_EPOCH.code();
    }

    private void checkOffset(OffsetFetchResponseData.OffsetFetchResponsePartition partition, long acknowledgedBefore) {
        lastReadOffset = partition.committedOffset();
        boolean current = lastReadOffset >= acknowledgedBefore && lastReadOffset <= lastSentOffset;
        if (!current || partition.committedLeaderEpoch() != lastReadOffset) {
            throw new PromiseViolation(
                    "P1",
                    null,
                    "group=" + groupId + " read " + partition + " after offset=" + acknowledgedBefore
                            + " was acknowledged");
        }
    }

    /** One client's view of the group's coordinator. */
    private final class Coordinator {
        final SimulatedClient connection;
        int brokerId = -1;

        Coordinator(SimulatedClient connection) {
            this.connection = connection;
        }

        void runWhenKnown(Runnable task) {
            simulation.scheduleMs(simulation.getRandom().nextInt(20, 300), () -> {
                if (brokerId >= 0) {
                    task.run();
                    return;
                }
                FindCoordinatorRequestData request = new FindCoordinatorRequestData().setKey(groupId);
                connection.<FindCoordinatorResponseData>sendRequest(connection.pickBrokerId(), request, 3, response -> {
                    brokerId = response != null && response.errorCode() == 0 ? response.nodeId() : -1;
                    if (connection.equals(client) && !sharesConnections) {
                        client.reconnectToCoordinator(brokerId);
                    }
                    runWhenKnown(task);
                });
            });
        }
    }
}
