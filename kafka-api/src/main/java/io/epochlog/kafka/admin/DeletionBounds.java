package io.epochlog.kafka.admin;

import io.epochlog.kafka.client.ClientBehavior;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.ChangeForwarder;
import io.epochlog.kafka.session.Session;
import io.epochlog.kafka.session.ShardCall;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.requests.DeleteRecordsRequest;

/**
 * Chooses the offsets of one DeleteRecords request's deletions up to the high watermark. For a client that repeats a refused request
 * within the same call, no record is deleted that was appended after the request can first have been sent. Any other client's next
 * call looks like that repetition, and would leave records, so it gets the high watermark on arrival. Immutable; each partition is examined on its owner's shard.
 */
final class DeletionBounds {
    private final Session session;
    private final DeleteRecordsRequestData request;
    private final long earliestSendNanos;
    private final int clientHash;
    private final boolean repeatsRequest;

    DeletionBounds(Session session, DeleteRecordsRequestData request, ChangeForwarder forwarder) {
        this.session = session;
        this.request = request;
        earliestSendNanos = forwarder.getEarliestSendNanos();
        clientHash = forwarder.computeClientHash();
        repeatsRequest = session.getProfile().hasBehavior(ClientBehavior.REPEATS_AFTER_DISCONNECT);
    }

    /** Returns whether the offsets can cover records that were appended after the request was sent. */
    boolean mayIncludeNewerRecords() {
        return !repeatsRequest
                && request.topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .anyMatch(partition -> partition.offset() == DeleteRecordsRequest.HIGH_WATERMARK);
    }

    /**
     * Runs one of the callbacks. A leader that does not know its high watermark yet gets no offset. One partition refuses the whole
     * request, or its repetitions could be refused for each partition in turn.
     */
    void selectOffsets(Consumer<Map<PartitionLeader, Long>> onSelected, Runnable onRefused) {
        ShardCall.<Map<PartitionLeader, OptionalLong>>queryShards(
                session, (shard, callback) -> callback.accept(selectShardOffsets(shard.context())), results -> {
                    if (results.stream()
                            .flatMap(result -> result.values().stream())
                            .anyMatch(OptionalLong::isEmpty)) {
                        recordRefusal(onRefused);
                        return;
                    }
                    Map<PartitionLeader, Long> offsets = new HashMap<>();
                    results.forEach(
                            result -> result.forEach((leader, offset) -> offsets.put(leader, offset.orElseThrow())));
                    onSelected.accept(offsets);
                });
    }

    private Map<PartitionLeader, OptionalLong> selectShardOffsets(BrokerContext context) {
        long ageMs = TimeUnit.NANOSECONDS.toMillis(context.getLoop().getMonotonicNanos() - earliestSendNanos);
        Map<PartitionLeader, OptionalLong> offsets = new HashMap<>();
        for (PartitionLeader leader : listLeaders(context)) {
            OptionalLong refusedOffset =
                    context.refusedDeletions().takeHighWatermark(leader, clientHash, earliestSendNanos);
            offsets.putIfAbsent(
                    leader,
                    repeatsRequest && hasNewerRecords(leader, ageMs)
                            ? refusedOffset
                            : OptionalLong.of(leader.getLog().getHighWatermark()));
        }
        return offsets;
    }

    private static boolean hasNewerRecords(PartitionLeader leader, long ageMs) {
        return leader.getIdleMs() < ageMs && hasCommittedRecords(leader);
    }

    static boolean hasCommittedRecords(PartitionLeader leader) {
        return leader.getLog().getHighWatermark() > leader.getEarliestOffset();
    }

    private void recordRefusal(Runnable onRecorded) {
        ShardCall.<Boolean>queryShards(
                session,
                (shard, callback) -> {
                    BrokerContext context = shard.context();
                    listLeaders(context)
                            .forEach(leader -> context.refusedDeletions().addRefusal(leader, clientHash));
                    callback.accept(true);
                },
                _ -> onRecorded.run());
    }

    private List<PartitionLeader> listLeaders(BrokerContext context) {
        List<PartitionLeader> leaders = new ArrayList<>();
        for (DeleteRecordsTopic requested : request.topics()) {
            Topic topic = context.getImage().findTopic(requested.name());
            for (DeleteRecordsPartition partition : requested.partitions()) {
                PartitionLeader leader = partition.offset() == DeleteRecordsRequest.HIGH_WATERMARK
                        ? context.leaders()
                                .findServingLeader(topic, partition.partitionIndex(), LeaderResolver.NO_EPOCH)
                        : null;
                if (leader != null && leader.isEpochCommitted()) {
                    leaders.add(leader);
                }
            }
        }
        return leaders;
    }
}
