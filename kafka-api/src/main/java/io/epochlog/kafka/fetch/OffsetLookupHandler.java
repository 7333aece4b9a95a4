package io.epochlog.kafka.fetch;

import io.epochlog.kafka.client.ConsumerState;
import io.epochlog.kafka.client.DivergedPositions;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.common.EpochCommitWaiter;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.ShardCall;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.TimestampLookup;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** ListOffsets and OffsetForLeaderEpoch, with which consumers find and validate positions. Confined to one shard; each
 * partition is looked up by its owner's instance. */
public final class OffsetLookupHandler {
    private static final short FIRST_VERSION_WITH_EPOCH = 4;
    private static final short FIRST_VERSION_WITH_OFFSET_NOT_AVAILABLE = 5;

    private final BrokerContext context;

    public OffsetLookupHandler(BrokerContext context) {
        this.context = context;
    }

    public void handleListOffsets(Exchange exchange, ListOffsetsRequestData request) {
        ListOffsetsResponseData response = new ListOffsetsResponseData();
        CompletionBarrier barrier = createBarrier(exchange, response);
        for (ListOffsetsTopic topic : request.topics()) {
            ListOffsetsTopicResponse topicResponse = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(topicResponse);
            for (ListOffsetsPartition partition : topic.partitions()) {
                ListOffsetsPartitionResponse result =
                        new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
                topicResponse.partitions().add(result);
                barrier.addPart();
                Consumer<Errors> onError = error -> {
                    boolean unknownToClient = error == Errors.OFFSET_NOT_AVAILABLE
                            && exchange.getVersion() < FIRST_VERSION_WITH_OFFSET_NOT_AVAILABLE;
                    result.setErrorCode(unknownToClient ? Errors.LEADER_NOT_AVAILABLE.code() : error.code());
                    barrier.completePart();
                };
                Consumer<TimestampLookup.Found> onFound = found -> {
                    result.setOffset(found.offset()).setTimestamp(found.timestampMs());
                    result.setLeaderEpoch(exchange.getVersion() >= FIRST_VERSION_WITH_EPOCH ? found.epoch() : -1);
                    barrier.completePart();
                };
                callLeader(
                        exchange,
                        topic.name(),
                        partition.partitionIndex(),
                        partition.currentLeaderEpoch(),
                        onError,
                        (call, leader) -> new OffsetLookupHandler(call.owner())
                                .listOffset(
                                        call,
                                        leader,
                                        partition.timestamp(),
                                        request.isolationLevel() != 0,
                                        call.replyTo(onError),
                                        call.replyTo(onFound)));
            }
        }
        barrier.completePart();
    }

    public void handleOffsetForLeaderEpoch(Exchange exchange, OffsetForLeaderEpochRequestData request) {
        ConsumerState consumer = exchange.getSession().getConsumerState();
        consumer.recordValidation();
        DivergedPositions divergedPositions = consumer.getDivergedPositions();
        OffsetForLeaderEpochResponseData response = new OffsetForLeaderEpochResponseData();
        CompletionBarrier barrier = createBarrier(exchange, response);
        for (OffsetForLeaderTopic topic : request.topics()) {
            OffsetForLeaderTopicResult topicResult = new OffsetForLeaderTopicResult().setTopic(topic.topic());
            response.topics().add(topicResult);
            for (OffsetForLeaderPartition partition : topic.partitions()) {
                EpochEndOffset result = new EpochEndOffset().setPartition(partition.partition());
                topicResult.partitions().add(result);
                barrier.addPart();
                Consumer<Errors> onError = error -> {
                    result.setErrorCode(error.code());
                    barrier.completePart();
                };

                callLeader(
                        exchange,
                        topic.topic(),
                        partition.partition(),
                        partition.currentLeaderEpoch(),
                        onError,
                        (call, leader) -> {
                            PartitionId partitionId = leader.getPartitionId();
                            new OffsetLookupHandler(call.owner())
                                    .findEpochEnd(
                                            leader,
                                            partition.leaderEpoch(),
                                            true,
                                            call.replyTo(onError),
                                            call.replyTo(divergence -> {
                                                divergedPositions.recordValidation(partitionId, divergence.offset());
                                                result.setLeaderEpoch(divergence.epoch())
                                                        .setEndOffset(divergence.offset());
                                                barrier.completePart();
                                            }));
                        });
            }
        }
        barrier.completePart();
    }

    private CompletionBarrier createBarrier(Exchange exchange, ApiMessage response) {
        ConsumerState consumer = exchange.getSession().getConsumerState();
        return new CompletionBarrier(() -> {
            consumer.recordLookup(context.getLoop().getMonotonicMs());
            exchange.sendResponse(response);
        });
    }

    private void callLeader(
            Exchange exchange,
            String topicName,
            int partitionIndex,
            int clientEpoch,
            Consumer<Errors> onError,
            BiConsumer<ShardCall, PartitionLeader> onLeader) {
        context.refresher()
                .runAfterRefreshIf(
                        context.leaders()
                                .isClientAhead(context.getImage().findTopic(topicName), partitionIndex, clientEpoch),
                        () -> ShardCall.callLeader(
                                exchange.getSession(),
                                context.getImage().findTopic(topicName),
                                partitionIndex,
                                clientEpoch,
                                onError,
                                onLeader));
    }

    private void listOffset(
            ShardCall call,
            PartitionLeader leader,
            long timestamp,
            boolean readCommitted,
            Consumer<Errors> onError,
            Consumer<TimestampLookup.Found> onFound) {
        findOffset(
                call,
                leader,
                timestamp,
                onError,
                readCommitted ? found -> limitToStableOffset(leader, timestamp, found, onError, onFound) : onFound);
    }

    /** Never reports (-1, -1), on which default clients skip to the log end. */
    private void findEpochEnd(
            PartitionLeader leader,
            int consumerEpoch,
            boolean mayWait,
            Consumer<Errors> onError,
            Consumer<LogPosition> onFound) {
        if (consumerEpoch < 0) {
            onError.accept(Errors.INVALID_REQUEST);
            return;
        }
        boolean epochCommitted = leader.isEpochCommitted();
        leader.findDivergence(consumerEpoch, divergence -> {
            if (!leader.isServing()) {
                onError.accept(Errors.NOT_LEADER_OR_FOLLOWER);
            } else if (divergence != null) {
                onFound.accept(divergence);
            } else if (mayWait && !epochCommitted) {
                EpochCommitWaiter.awaitEpochCommit(
                        context.getLoop(), leader, () -> findEpochEnd(leader, consumerEpoch, false, onError, onFound));
            } else {
                onError.accept(Errors.OFFSET_NOT_AVAILABLE);
            }
        });
    }

    private void findOffset(
            ShardCall call,
            PartitionLeader leader,
            long timestamp,
            Consumer<Errors> onError,
            Consumer<TimestampLookup.Found> onFound) {
        PartitionLog log = leader.getLog();
        if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP
                || timestamp == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP) {
            Runnable answer = () -> answerEarliestOffset(leader, timestamp, onError, onFound);
            PartitionState state = context.getImage().findPartition(leader.getPartitionId());
            long minOffset = state == null ? 0 : state.getVisibleStartOffset();
            if (minOffset > log.getHighWatermark()
                    && minOffset <= log.getLogEndOffset()
                    && context.getImage().getHistory().isStable()) {
                // A new leader's high watermark, which limits its log start, can still be below the committed log
                // start. That one is from an earlier epoch, and was durable before this leader began.
                long offset = leader.getGaps().skipBackward(minOffset);
                confirmLeadership(leader, onError, () -> onFound.accept(describeOffset(log, offset)));
            } else if (!leader.isLogStartCommitted() || minOffset > leader.getVisibleStartOffset()) {
                // When its epoch commits, a new leader has replicated its log start and removed the deleted records.
                confirmHighWatermark(leader, onError, answer);
            } else {
                confirmLeadership(leader, onError, answer);
            }
        } else if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
            confirmHighWatermark(
                    leader,
                    onError,
                    () -> onFound.accept(new TimestampLookup.Found(leader.getLatestOffset(), -1, leader.getEpoch())));
        } else if (timestamp >= 0 || timestamp == ListOffsetsRequest.MAX_TIMESTAMP) {
            confirmHighWatermark(
                    leader, onError, () -> findOffsetByTimestamp(call, leader, timestamp, onError, onFound));
        } else if (timestamp == ListOffsetsRequest.LATEST_TIERED_TIMESTAMP
                || timestamp == ListOffsetsRequest.EARLIEST_PENDING_UPLOAD_TIMESTAMP) {
            confirmLeadership(leader, onError, () -> {
                RemotePointer pointer = context.getImage().getRemote().getPointer(leader.getPartitionId());
                long offset = pointer.endOffset() - (timestamp == ListOffsetsRequest.LATEST_TIERED_TIMESTAMP ? 1 : 0);
                onFound.accept(pointer.isEmpty() ? createAbsentOffset() : describeOffset(log, offset));
            });
        } else {
            onError.accept(Errors.UNSUPPORTED_VERSION);
        }
    }

    private static void answerEarliestOffset(
            PartitionLeader leader, long timestamp, Consumer<Errors> onError, Consumer<TimestampLookup.Found> onFound) {
        PartitionLog log = leader.getLog();
        long localOffset = Math.min(leader.getGaps().skipForward(log.getLogStartOffset()), leader.getLatestOffset());
        if (!leader.isLogStartCommitted()) {
            onError.accept(Errors.OFFSET_NOT_AVAILABLE);
        } else if (timestamp == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP) {
            onFound.accept(describeOffset(log, Math.max(localOffset, leader.getEarliestOffset())));
        } else {
            onFound.accept(describeOffset(log, leader.getEarliestOffset()));
        }
    }

    private static TimestampLookup.Found describeOffset(PartitionLog log, long offset) {
        return new TimestampLookup.Found(offset, -1, log.getEpochHistory().findEpochAt(offset));
    }

    /** Turns a result into that for {@code read_committed}. */
    private static void limitToStableOffset(
            PartitionLeader leader,
            long timestamp,
            TimestampLookup.Found found,
            Consumer<Errors> onError,
            Consumer<TimestampLookup.Found> onFound) {
        if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP
                || timestamp == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP) {
            onFound.accept(found);
        } else if (!leader.getLog().getTransactions().isComplete()) {
            onError.accept(Errors.OFFSET_NOT_AVAILABLE);
        } else if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
            long offset = leader.getLastStableOffset();
            onFound.accept(
                    offset == found.offset()
                            ? found
                            : new TimestampLookup.Found(
                                    offset,
                                    -1,
                                    leader.getLog().getEpochHistory().findEpochAt(offset)));
        } else {
            onFound.accept(found.offset() < leader.getLastStableOffset() ? found : createAbsentOffset());
        }
    }

    /** R10 and H23: runs {@code task} only if the high watermark covers every write that was acknowledged before. */
    private void confirmHighWatermark(PartitionLeader leader, Consumer<Errors> onError, Runnable task) {
        EpochCommitWaiter.awaitEpochCommit(context.getLoop(), leader, () -> {
            if (!leader.isEpochCommitted()) {
                onError.accept(leader.isServing() ? Errors.OFFSET_NOT_AVAILABLE : Errors.NOT_LEADER_OR_FOLLOWER);
                return;
            }
            confirmLeadership(leader, onError, task);
        });
    }

    private static void confirmLeadership(PartitionLeader leader, Consumer<Errors> onError, Runnable task) {
        leader.confirmLeadership(confirmed -> {
            if (confirmed && leader.isServing()) {
                task.run();
            } else {
                onError.accept(Errors.NOT_LEADER_OR_FOLLOWER);
            }
        });
    }

    private void findOffsetByTimestamp(
            ShardCall call,
            PartitionLeader leader,
            long timestamp,
            Consumer<Errors> onError,
            Consumer<TimestampLookup.Found> onFound) {
        call.submitDiskRead(onReadEnd -> {
            Consumer<TimestampLookup> completion = lookup -> {
                if (!leader.isServing()) {
                    onError.accept(Errors.NOT_LEADER_OR_FOLLOWER);
                    return;
                }
                switch (lookup) {
                    case TimestampLookup.Found found -> onFound.accept(found);
                    case TimestampLookup.NotFound _ -> onFound.accept(createAbsentOffset());
                    case TimestampLookup.Interrupted _ -> onError.accept(Errors.OFFSET_NOT_AVAILABLE);
                }
            };
            long localStartOffset = leader.getLog().getLogStartOffset();
            Consumer<TimestampLookup> localCompletion = lookup -> {
                onReadEnd.run();
                RemoteLog remoteLog = leader.getRemoteLog();
                if (remoteLog == null) {
                    completion.accept(lookup);
                } else {
                    remoteLog.extendLookup(timestamp, localStartOffset, lookup, completion);
                }
            };
            if (leader.isServing()) {
                leader.getLog()
                        .findOffsetByTimestamp(
                                timestamp,
                                leader.getMaxValidTimestampMs(),
                                leader.getVisibleStartOffset(),
                                localCompletion);
            } else {
                localCompletion.accept(new TimestampLookup.Interrupted());
            }
        });
    }

    private static TimestampLookup.Found createAbsentOffset() {
        return new TimestampLookup.Found(-1, -1, -1);
    }
}
