package io.epochlog.groups;

import io.epochlog.runtime.GaugeFamily;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataValue;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups of one offsets partition, from one load until the next failure. Confined to the group thread.
 *
 * <p>The state reflects every record that was added to the log, committed or not. Every reply, also of a read, is held
 * until the records before it are committed, so no client sees state that a failure can undo.
 */
final class Shard {
    /** The offset argument with which Kafka's read methods return the latest state. */
    static final long LATEST_STATE = SnapshotRegistry.LATEST_EPOCH;

    private static final Logger LOG = LoggerFactory.getLogger(Shard.class);

    private final GroupThread thread;
    private final ShardLog log;
    private final LiveRecords liveRecords;
    private final OffsetsLogWriter writer;
    private final ShardScheduler scheduler;
    private final GroupCoordinatorShard stateMachine;
    private final HeartbeatIntervals heartbeatIntervals;
    private final BlockedRequests blockedRequests = new BlockedRequests();
    private final List<Runnable> replies = new ArrayList<>();
    private boolean closed;

    /** A request's work on the group thread. It completes {@code reply}, now or in a later operation, or throws. */
    interface Operation<T> {
        void run(Shard shard, CompletableFuture<T> reply);
    }

    Shard(GroupThread thread, int partitionIndex, ShardLog log, LiveRecords liveRecords, long logSizeBytes) {
        this.thread = thread;
        this.log = log;
        this.liveRecords = liveRecords;
        this.writer = new OffsetsLogWriter(thread, log, liveRecords, logSizeBytes);
        this.scheduler = new ShardScheduler(thread.getLoop(), timeout -> runBackgroundTask(timeout::generateRecords));
        this.stateMachine = thread.getFactory().createShard(partitionIndex, scheduler);
        this.heartbeatIntervals = new HeartbeatIntervals(thread.getSettings().consumerHeartbeatIntervalMs());
    }

    /** Replays the live records and starts a new session timeout for every member. */
    void start() {
        Set<DeletedTopic> deletedTopics = new LinkedHashSet<>();
        for (LiveRecords.Entry entry : liveRecords.listEntries()) {
            CoordinatorRecord record = entry.getRecord();
            switch (record.value().message()) {
                // Timestamps of another broker's clock would suspend assignments if that clock was ahead.
                case ConsumerGroupTargetAssignmentMetadataValue value -> value.setAssignmentTimestamp(0);
                case ConsumerGroupRegularExpressionValue value -> value.setTimestamp(0);
                case OffsetCommitValue value
                when getTopics().isTopicDeleted(value.topicId()) ->
                    deletedTopics.add(new DeletedTopic(value.topicId(), ((OffsetCommitKey) record.key()).topic()));
                default -> {}
            }
            replayRecord(record);
        }
        stateMachine.onLoaded(getTopics());
        thread.addShard(this);
        deleteOffsets(List.copyOf(deletedTopics));
    }

    void close() {
        if (!closed) {
            closed = true;
            writer.close();
            stateMachine.onUnloaded();
            scheduler.cancelAll();
            thread.removeShard(this);
        }
    }

    /** Runs {@code operation}. At most one callback runs, and none if the shard is closed first. */
    <T> void runOperation(Operation<T> operation, Consumer<T> onReply, Consumer<ApiError> onError) {
        if (closed) {
            return;
        }
        CompletableFuture<T> reply = new CompletableFuture<>();
        var _ = reply.whenComplete((response, exception) -> replies.add(
                exception == null
                        ? () -> onReply.accept(response)
                        : () -> onError.accept(ApiError.fromThrowable(exception))));
        try {
            operation.run(this, reply);
        } catch (ApiException exception) {
            reply.completeExceptionally(exception);
        } catch (RuntimeException exception) {
            reportUnexpectedError(exception);
            reply.completeExceptionally(exception);
        }
        releaseReplies();
    }

    /** Applies and logs the records of a result of {@link #getStateMachine}, and returns its response. */
    <T> T applyResult(CoordinatorResult<T, CoordinatorRecord> result) {
        try {
            for (CoordinatorRecord record : result.records()) {
                writer.addRecord(record);
                if (result.replayRecords()) {
                    replayRecord(record);
                }
                heartbeatIntervals.observeRecord(record, thread.getLoop().getMonotonicMs());
            }
        } catch (RuntimeException exception) {
            // The state is partly changed and the log is not: drop the unwritten records along with the state.
            close();
            log.requestReload();
            throw exception;
        }
        if (result.appendFuture() != null) {
            result.appendFuture().complete(null);
        }
        return result.response();
    }

    void handleTopicChanges(TopicCatalog.Delta delta) {
        stateMachine.onMetadataUpdate(delta, getTopics());
        deleteOffsets(delta.deletedTopicIds().stream()
                .map(topicId -> new DeletedTopic(
                        topicId,
                        delta.image().topicMetadata(topicId).orElseThrow().name()))
                .toList());
    }

    GroupCoordinatorShard getStateMachine() {
        return stateMachine;
    }

    TopicCatalog getTopics() {
        return thread.getTopics();
    }

    BlockedRequests getBlockedRequests() {
        return blockedRequests;
    }

    void collectOffsets(GaugeFamily.Sink sink) {
        liveRecords.collectOffsets(sink);
    }

    boolean isEmptyConsumerGroup(String groupId) {
        return liveRecords.isEmptyConsumerGroup(groupId);
    }

    int getHeartbeatIntervalMs(String groupId) {
        return heartbeatIntervals.getIntervalMs(
                groupId,
                liveRecords.getConsumerMemberCount(groupId),
                thread.getLoop().getMonotonicMs());
    }

    private void deleteOffsets(List<DeletedTopic> deletedTopics) {
        if (!deletedTopics.isEmpty()) {
            runBackgroundTask(() -> stateMachine.onTopicsDeleted(deletedTopics));
        }
    }

    /** A failed task leaves its timer unscheduled, which a reload repairs. */
    private void runBackgroundTask(Supplier<CoordinatorResult<Void, CoordinatorRecord>> task) {
        try {
            applyResult(task.get());
        } catch (RuntimeException exception) {
            reportUnexpectedError(exception);
            close();
            log.requestReload();
        }
        releaseReplies();
    }

    /** Kafka completes a reply before it returns the records, so replies are queued only after the whole operation. */
    private void releaseReplies() {
        replies.forEach(writer::runAfterCommit);
        replies.clear();
    }

    /** The offset of a record matters only to transactional commits. */
    private void replayRecord(CoordinatorRecord record) {
        stateMachine.replay(0, RecordBatch.NO_PRODUCER_ID, RecordBatch.NO_PRODUCER_EPOCH, record);
    }

    private void reportUnexpectedError(RuntimeException exception) {
        thread.getMetrics().unexpectedErrors().increment();
        LOG.error("A group operation failed unexpectedly", exception);
    }
}
