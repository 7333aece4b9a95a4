package io.epochlog.groups.partition;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.group.GroupHost;
import io.epochlog.groups.group.GroupMachine;
import io.epochlog.groups.log.CoordinatorPartitionLog;
import io.epochlog.groups.log.CoordinatorPartitionTables;
import io.epochlog.groups.log.LiveRecords;
import io.epochlog.groups.log.OffsetMemory;
import io.epochlog.groups.log.OffsetsLogWriter;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.groups.offsets.OffsetStore;
import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.Timer;
import io.epochlog.runtime.order.RequestOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one offsets partition, from one load until the next failure. Confined to the group thread.
 *
 * <p>The state reflects every record that was added to the log, committed or not. Every reply, also of a read, is held
 * until the records before it are committed, so no client sees state that a failure can undo.
 */
public final class CoordinatorPartition implements GroupHost {
    private static final long EXPIRY_INTERVAL_MS = 600_000;

    private final GroupThread thread;
    private final PartitionId partitionId;
    private final LiveRecords liveRecords;
    private final OffsetStore offsets;
    private final OffsetMemory offsetMemory;
    private final OffsetsLogWriter writer;
    private final ActiveGroups activeGroups;
    private final CoordinatorPartitionTables tables;
    private final CoordinatorPartitionTransactions transactions;
    private final ReleasedOffsets releasedOffsets;
    private final SuccessorOffsets successorOffsets;
    private final RestorableOffsets restorableOffsets;
    private final GroupSummaries summaries;
    private final CoordinatorOrder order;
    private final BlockedRequests blockedRequests = new BlockedRequests();
    private final List<Runnable> replies = new ArrayList<>();
    private TopicCatalog topics;
    private @Nullable Timer expiryTimer;
    private boolean closed;

    /** A request's work on the group thread. It completes {@code reply}, now or in a later operation, or throws. */
    public interface Operation<T> {
        void run(CoordinatorPartition coordinatorPartition, CompletableFuture<T> reply);
    }

    /** Decides whether an operation may precede a postponed review of {@link TopicReviews}. */
    public interface TopicCondition {
        TopicCondition ALWAYS = (_, _) -> true;
        TopicCondition NEVER = (_, _) -> false;

        boolean acceptsEarlierTopics(TopicCatalog earlier, TopicCatalog current);
    }

    CoordinatorPartition(
            GroupThread thread,
            PartitionId partitionId,
            CoordinatorPartitionLog log,
            RequestOrder requestOrder,
            LiveRecords liveRecords,
            OffsetStore offsets,
            CoordinatorPartitionTables tables,
            long logSizeBytes) {
        this.thread = thread;
        this.topics = thread.getTopics();
        this.partitionId = partitionId;
        this.order = new CoordinatorOrder(requestOrder, partitionId.index());
        this.liveRecords = liveRecords;
        this.offsets = offsets;
        this.tables = tables;
        this.offsetMemory = new OffsetMemory(
                thread,
                partitionId.index(),
                liveRecords,
                offsets,
                tables,
                groupId -> getDeletionMarkerCount(groupId) > 0);
        this.writer = new OffsetsLogWriter(thread, log, liveRecords, offsets, tables, logSizeBytes);
        this.activeGroups = new ActiveGroups(thread, this);
        this.summaries = new GroupSummaries(this, activeGroups);
        this.releasedOffsets = new ReleasedOffsets(this, tables.releasedOffsets());
        this.successorOffsets = new SuccessorOffsets(this, activeGroups, tables);
        this.restorableOffsets = new RestorableOffsets(this, tables);
        this.transactions = new CoordinatorPartitionTransactions(thread, this, partitionId, tables);
    }

    /** Starts a new session timeout for every member. */
    void start() {
        activeGroups.startGroups();
        reviewTopics();
        // Deletion evidence: the removal of the topic ID. A topic that this image merely lacks may be newer than it.
        offsets.removeTopics(getTopics()::isTopicDeleted);
        offsets.removeEmptyGroups();
        transactions.startTasks();
        scheduleExpiry();
        thread.addCoordinatorPartition(this);
    }

    void close() {
        if (!closed) {
            closed = true;
            writer.close();
            activeGroups.stopGroups();
            transactions.stopTasks();
            Objects.requireNonNull(expiryTimer).cancel();
            thread.removeCoordinatorPartition(this);
        }
    }

    /** Runs the operation of {@code request}. At most one callback runs, and none if the coordinator partition is closed first. */
    <T> void runOperation(PendingRequest<T> request, Consumer<T> onReply, Consumer<ApiError> onError) {
        writer.submitOperation(() -> runAfterReview(request, onReply, onError));
    }

    /** A request without a group ID is never held, since the end of a transaction must not overtake its offsets. */
    private <T> void runAfterReview(PendingRequest<T> request, Consumer<T> onReply, Consumer<ApiError> onError) {
        TopicReviews reviews = thread.getTopicReviews();
        if (!reviews.hasCurrentTopics(this) && !request.getTopicCondition().equals(TopicCondition.ALWAYS)) {
            String groupId = request.findGroupId();
            boolean needsReview = needsReview(request);
            if (groupId != null && (needsReview || reviews.isHoldingGroup(this, groupId))) {
                reviews.holdRequest(this, groupId, () -> runAfterReview(request, onReply, onError));
                return;
            }
            if (needsReview) {
                reviews.reviewPartition(this, List.of(() -> runAfterReview(request, onReply, onError)));
                return;
            }
        }
        executeOperation(request.getOperation(), onReply, onError);
    }

    /** The condition parses the request. If that fails, the operation itself answers it. */
    private boolean needsReview(PendingRequest<?> request) {
        try {
            return !request.getTopicCondition().acceptsEarlierTopics(topics, thread.getTopics())
                    || (request.mayChangeSubscription()
                            && !topics.hasSameExistingTopics(
                                    thread.getTopics(),
                                    successorOffsets.getSubscribedNames(
                                            Objects.requireNonNull(request.findGroupId()))));
        } catch (ApiException _) {
            return true;
        } catch (RuntimeException exception) {
            reportUnexpectedError(exception);
            return true;
        }
    }

    private <T> void executeOperation(Operation<T> operation, Consumer<T> onReply, Consumer<ApiError> onError) {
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

    private void reviewTopics() {
        Set<String> markedGroupIds = successorOffsets.markDeletions();
        restorableOffsets.reviewTopics();
        successorOffsets.reviewMarkers(markedGroupIds);
    }

    /** Returns how many groups with members, and pairs of group and topic, a review of {@code nextTopics} would visit. */
    long countReviewedEntries(TopicCatalog nextTopics) {
        return activeGroups.getGroupIds().size() + restorableOffsets.countAffectedEntries(nextTopics);
    }

    /** For a change that needs no review. */
    void setTopics(TopicCatalog nextTopics) {
        topics = nextTopics;
    }

    /** The offsets of a purged topic need no tombstones: every load drops them too, and compaction does not copy them. */
    void handleTopicChanges(TopicCatalog nextTopics, TopicCatalog.Delta delta) {
        topics = nextTopics;
        reviewTopics();
        if (!delta.deletedTopicIds().isEmpty()) {
            offsets.removeTopics(delta.deletedTopicIds()::contains);
        }
        activeGroups.handleTopicChanges(delta);
    }

    /** Runs a request's {@code operation} on the state machine of a group, which need not exist. */
    public <T> T callGroup(String groupId, Function<GroupMachine, T> operation) {
        return activeGroups.callGroup(groupId, operation);
    }

    public void updateGroup(String groupId, Consumer<GroupMachine> operation) {
        var _ = callGroup(groupId, machine -> {
            operation.accept(machine);
            return machine;
        });
    }

    /** Runs {@code callback} in a later task, where it can complete a reply. */
    public void listGroups(Consumer<EncodedGroups> callback) {
        summaries.listGroups(callback);
    }

    public CoordinatorOrder getOrder() {
        return order;
    }

    /** Applies a commit or a removal that is outside any transaction. */
    public void changeOffsets(OffsetChange change) {
        transactions.getPendingOffsets().removeSuperseded(change, getTopics());
        if (change.removal()) {
            restorableOffsets.saveRemovedOffsets(change);
        }
        writer.addOffsetChange(change);
        if (!change.removal()) {
            successorOffsets.handleCommit(change.groupId(), change.topicName());
        }
        restorableOffsets.limitMemory();
    }

    public GroupThread getThread() {
        return thread;
    }

    public ReleasedOffsets getReleasedOffsets() {
        return releasedOffsets;
    }

    public SuccessorOffsets getSuccessorOffsets() {
        return successorOffsets;
    }

    public RestorableOffsets getRestorableOffsets() {
        return restorableOffsets;
    }

    public CoordinatorPartitionTables getTables() {
        return tables;
    }

    public CoordinatorPartitionTransactions getTransactions() {
        return transactions;
    }

    @Override
    public TopicCatalog getTopics() {
        return topics;
    }

    @Override
    public LiveRecords getLiveRecords() {
        return liveRecords;
    }

    /** Changes go through {@link #changeOffsets}. */
    @Override
    public OffsetStore getOffsets() {
        return offsets;
    }

    @Override
    public OffsetMemory getOffsetMemory() {
        return offsetMemory;
    }

    @Override
    public int getDeletionMarkerCount(String groupId) {
        return successorOffsets.getMarkerCount(groupId);
    }

    @Override
    public OffsetsLogWriter getWriter() {
        return writer;
    }

    public BlockedRequests getBlockedRequests() {
        return blockedRequests;
    }

    void collectMemberCount(Map<PartitionId, Integer> counts) {
        int memberCount = activeGroups.countMembers();
        if (memberCount > 0) {
            counts.put(partitionId, memberCount);
        }
    }

    /** Adds each committed offset with the labels group, topic and partition. */
    void collectOffsets(GaugeFamily.Sink sink) {
        offsets.streamTopics().forEach(topic -> {
            if (!sink.trySkipSamples(topic.getOffsetCount())) {
                for (CommittedOffset entry : topic.listOffsets()) {
                    sink.addSample(
                            getTopics()
                                    .getGaps(topic.getTopicName(), entry.partitionIndex())
                                    .countRecordsBelow(entry.offset()),
                            topic.getGroupId(),
                            topic.getTopicName(),
                            Integer.toString(entry.partitionIndex()));
                }
            }
        });
    }

    /** Kafka completes a reply before it returns the records, so replies are queued only after the whole operation. */
    public void releaseReplies() {
        replies.forEach(writer::runAfterCommit);
        replies.clear();
    }

    /** Logs the tombstone that removes every record of a group of either type, but not its offsets. */
    void removeGroupRecords(String groupId) {
        writer.addRecords(List.of(CoordinatorRecord.tombstone(new GroupMetadataKey().setGroup(groupId))));
    }

    void reportUnexpectedError(RuntimeException exception) {
        thread.recordUnexpectedError(exception);
    }

    private void scheduleExpiry() {
        expiryTimer = thread.getLoop().scheduleMs(EXPIRY_INTERVAL_MS, this::removeUnusedGroups);
    }

    private void removeUnusedGroups() {
        scheduleExpiry();
        releasedOffsets.removeEndedReleases();
        restorableOffsets.removeExpiredOffsets();
        offsets.removeEmptyGroups();
        for (String groupId : List.copyOf(liveRecords.getGroupIds())) {
            if (!offsets.getGroupIds().contains(groupId)
                    && !activeGroups.getGroupIds().contains(groupId)) {
                removeGroupRecords(groupId);
            }
        }
    }
}
