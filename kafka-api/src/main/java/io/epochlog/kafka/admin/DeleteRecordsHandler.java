package io.epochlog.kafka.admin;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.common.EpochCommitWaiter;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.ChangeForwarder;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.ShardCall;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.replication.api.PartitionLeader;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.jspecify.annotations.Nullable;

/**
 * DeleteRecords. The leader checks that the offset is committed, and the controller records it in the partition's state,
 * so the deletion holds under every later leader, even one that was not in the ISR. Confined to one shard; each
 * partition is checked by its owner's instance.
 */
public final class DeleteRecordsHandler {
    private final BrokerContext context;

    /** The connection's {@link ChangeForwarder}, as a partition's owner sees it. */
    private interface ChangeSender {
        void sendChange(ControllerRequest change, boolean checkOnly, Consumer<ControllerReply> callback);
    }

    public DeleteRecordsHandler(BrokerContext context) {
        this.context = context;
    }

    public void handleRequest(Exchange exchange, DeleteRecordsRequestData request) {
        ChangeForwarder forwarder = new ChangeForwarder(exchange, request.timeoutMs());
        DeletionBounds bounds = new DeletionBounds(exchange.getSession(), request, forwarder);
        // Only afterwards is the connection examined, so a shard that answers late cannot extend the deletion.
        bounds.selectOffsets(
                arrivalOffsets -> {
                    Consumer<Boolean> execution =
                            imageCurrent -> executeRequest(exchange, request, imageCurrent, forwarder, arrivalOffsets);
                    if (bounds.mayIncludeNewerRecords()) {
                        context.confirmRequestAndRefreshImage(exchange, execution);
                    } else {
                        context.refreshImageIfAwaited(exchange, execution);
                    }
                },
                () -> refuseRequest(exchange, request, forwarder));
    }

    private static void refuseRequest(Exchange exchange, DeleteRecordsRequestData request, ChangeForwarder forwarder) {
        Errors error = forwarder.refuseLateRequest(
                "refused DeleteRecords up to the high watermark, because it may be older than the last record; the client can repeat it");
        exchange.sendResponse(new DeleteRecordsRequest.Builder(request)
                .build(exchange.getVersion())
                .getErrorResponse(error.exception())
                .data());
    }

    private void executeRequest(
            Exchange exchange,
            DeleteRecordsRequestData request,
            boolean imageCurrent,
            ChangeForwarder forwarder,
            Map<PartitionLeader, Long> arrivalOffsets) {
        DeleteRecordsResponseData response = new DeleteRecordsResponseData();
        CompletionBarrier barrier = new CompletionBarrier(() -> exchange.sendResponse(response));
        DuplicateEntries<TopicPartition> entries = new DuplicateEntries<>(
                request.topics().stream()
                        .flatMap(topic -> topic.partitions().stream()
                                .map(partition -> new TopicPartition(topic.name(), partition.partitionIndex())))
                        .toList(),
                partition -> partition);
        for (DeleteRecordsTopic requested : request.topics()) {
            DeleteRecordsTopicResult topicResult = new DeleteRecordsTopicResult().setName(requested.name());
            response.topics().add(topicResult);
            Topic topic = context.getImage().findTopic(requested.name());
            for (DeleteRecordsPartition partition : requested.partitions()) {
                DeleteRecordsPartitionResult result = new DeleteRecordsPartitionResult()
                        .setPartitionIndex(partition.partitionIndex())
                        .setLowWatermark(-1);
                topicResult.partitions().add(result);
                if (entries.isDuplicate(new TopicPartition(requested.name(), partition.partitionIndex()))) {
                    result.setErrorCode(DuplicateEntries.ERROR.getCode());
                    continue;
                }
                barrier.addPart();
                ShardCall call = ShardCall.selectOwner(exchange.getSession(), topic, partition.partitionIndex());
                ChangeSender sender = (change, checkOnly, callback) -> call.continueOnOrigin(() -> {
                    Consumer<ControllerReply> onReply = reply -> call.continueOnOwner(() -> callback.accept(reply));
                    if (checkOnly) {
                        forwarder.checkChange(change, onReply);
                    } else {
                        forwarder.sendChange(change, onReply);
                    }
                });
                call.start(() -> new DeleteRecordsHandler(call.owner())
                        .startDeletion(
                                topic, imageCurrent, partition, arrivalOffsets, sender, result, call.replyTo(error -> {
                                    result.setErrorCode(error.code());
                                    barrier.completePart();
                                })));
            }
        }
        barrier.completePart();
    }

    private void startDeletion(
            @Nullable Topic topic,
            boolean imageCurrent,
            DeleteRecordsPartition partition,
            Map<PartitionLeader, Long> arrivalOffsets,
            ChangeSender forwarder,
            DeleteRecordsPartitionResult result,
            Consumer<Errors> callback) {
        PartitionLeader leader =
                context.leaders().findServingLeader(topic, partition.partitionIndex(), LeaderResolver.NO_EPOCH);
        if (topic != null && topic.isInternal()) {
            callback.accept(Errors.INVALID_TOPIC_EXCEPTION);
        } else if (leader == null) {
            callback.accept(
                    context.leaders().explainRefusal(topic, partition.partitionIndex(), LeaderResolver.NO_EPOCH));
        } else {
            Consumer<Boolean> onConfirmation = confirmed -> {
                if (confirmed) {
                    commitDeletion(leader, partition.offset(), arrivalOffsets, forwarder, result, callback);
                } else {
                    callback.accept(Errors.NOT_LEADER_OR_FOLLOWER);
                }
            };
            // R10: a predecessor can serve the records until its confirmation expires. A deposed leader's bounds are
            // stale.
            EpochCommitWaiter.awaitEpochCommit(
                    context.getLoop(),
                    leader,
                    ControllerChannel.RECENT_CONFIRMATION_MS,
                    imageCurrent ? () -> onConfirmation.accept(true) : () -> leader.confirmLeadership(onConfirmation));
        }
    }

    /**
     * A stale high watermark suffices for an offset below it. That matters if every copy of a record is damaged: no follower
     * can catch up past it, so the epoch may commit only after the record is deleted.
     */
    private static boolean isKnownCommitted(PartitionLeader leader, long offset) {
        return offset >= 0
                && offset <= leader.getLog().getHighWatermark()
                && leader.getLog().getEndPosition().epoch() == leader.getEpoch();
    }

    private void commitDeletion(
            PartitionLeader leader,
            long requestedOffset,
            Map<PartitionLeader, Long> arrivalOffsets,
            ChangeSender forwarder,
            DeleteRecordsPartitionResult result,
            Consumer<Errors> callback) {
        if (!leader.isServing() || !(leader.isEpochCommitted() || isKnownCommitted(leader, requestedOffset))) {
            callback.accept(Errors.NOT_LEADER_OR_FOLLOWER);
            return;
        }
        if (requestedOffset == DeleteRecordsRequest.HIGH_WATERMARK
                && !arrivalOffsets.containsKey(leader)
                && DeletionBounds.hasCommittedRecords(leader)) {
            // The leadership is newer than the request, and so can any record be.
            callback.accept(Errors.NOT_LEADER_OR_FOLLOWER);
            return;
        }
        long highWatermark = leader.getLog().getHighWatermark();
        long offset = requestedOffset == DeleteRecordsRequest.HIGH_WATERMARK
                ? arrivalOffsets.getOrDefault(leader, highWatermark)
                : requestedOffset;
        long firstOffset = leader.getGaps().getFirstOffset();
        if (offset >= 0 && offset <= firstOffset && firstOffset > 0) {
            // No record precedes the first offset, which exceeds the high watermark until the first append.
            result.setLowWatermark(leader.getEarliestOffset());
            callback.accept(Errors.NONE);
            return;
        }
        if (offset < 0 || offset > highWatermark) {
            callback.accept(Errors.OFFSET_OUT_OF_RANGE);
            return;
        }
        PartitionId partitionId = leader.getPartitionId();
        List<String> groupIds = Objects.requireNonNull(context.getImage().findTopic(partitionId.topicId()))
                .config()
                .protectedGroupIds();
        ControllerRequest.DeleteRecords deletion = new ControllerRequest.DeleteRecords(
                partitionId,
                leader.getEpoch(),
                offset,
                requestedOffset == DeleteRecordsRequest.HIGH_WATERMARK,
                groupIds);
        context.retentionChannel().limitToReleased(Map.of(partitionId, offset), false, limits -> {
            long releasedOffset = limits.getOrDefault(partitionId, -1L);
            Runnable execution = () -> context.participants().reportDeletion(leader, offset, deletable -> {
                if (deletable) {
                    sendDeletion(leader, deletion, forwarder, result, callback);
                } else {
                    callback.accept(Errors.REQUEST_TIMED_OUT);
                }
            });
            if (releasedOffset != offset) {
                callback.accept(releasedOffset < 0 ? Errors.REQUEST_TIMED_OUT : Errors.POLICY_VIOLATION);
            } else if (leader.getLog().getStableOffset() < offset) {
                checkDeletion(leader, deletion, forwarder, execution, callback);
            } else {
                execution.run();
            }
        });
    }

    /** The report of a deletion makes the open transactions below it rollback-only, so the controller's refusals must precede it. */
    private static void checkDeletion(
            PartitionLeader leader,
            ControllerRequest.DeleteRecords deletion,
            ChangeSender forwarder,
            Runnable onSuccess,
            Consumer<Errors> onError) {
        forwarder.sendChange(deletion, true, reply -> {
            if (reply instanceof ControllerReply.Failure failure) {
                onError.accept(ApiError.convertFailure(failure).error());
            } else if (leader.isServing()) {
                onSuccess.run();
            } else {
                onError.accept(Errors.NOT_LEADER_OR_FOLLOWER);
            }
        });
    }

    private void sendDeletion(
            PartitionLeader leader,
            ControllerRequest.DeleteRecords deletion,
            ChangeSender forwarder,
            DeleteRecordsPartitionResult result,
            Consumer<Errors> callback) {
        forwarder.sendChange(deletion, false, reply -> {
            if (reply instanceof ControllerReply.Failure failure) {
                callback.accept(ApiError.convertFailure(failure).error());
            } else {
                // A majority of brokers has persisted the deletion, so the leader need not wait for its own copy.
                PartitionState state = context.getImage().findPartition(deletion.partitionId());
                leader.raiseMinLogStart(state == null ? 0 : Math.min(deletion.offset(), state.minLogStartOffset()));
                result.setLowWatermark(Math.max(deletion.offset(), leader.getVisibleStartOffset()));
                callback.accept(Errors.NONE);
            }
        });
    }
}
