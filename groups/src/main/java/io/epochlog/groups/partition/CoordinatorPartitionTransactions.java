package io.epochlog.groups.partition;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.log.CoordinatorPartitionTables;
import io.epochlog.groups.transaction.PendingOffsets;
import io.epochlog.groups.transaction.Transaction;
import io.epochlog.groups.transaction.TransactionCoordinator;
import io.epochlog.groups.transaction.TransactionHost;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionReply.Status;
import io.epochlog.replication.transaction.TransactionRequest;
import io.epochlog.runtime.StepQueue;
import io.epochlog.runtime.Timer;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator partition's two parts in transactions: coordinator of its transactional IDs, and partition for its
 * groups' offsets. Group thread only.
 */
public final class CoordinatorPartitionTransactions implements TransactionHost {
    private static final long REVIEW_INTERVAL_MS = 10_000;

    private final GroupThread thread;
    private final CoordinatorPartition coordinatorPartition;
    private final PartitionId partitionId;
    private final TransactionCoordinator coordinator;
    private final PendingOffsets pendingOffsets;
    private Set<PendingOffsets.Owner> reviewedOwners = Set.of();
    private @Nullable Timer reviewTimer;

    /** Also read on the state thread. */
    private volatile boolean closed;

    CoordinatorPartitionTransactions(
            GroupThread thread,
            CoordinatorPartition coordinatorPartition,
            PartitionId partitionId,
            CoordinatorPartitionTables tables) {
        this.thread = thread;
        this.coordinatorPartition = coordinatorPartition;
        this.partitionId = partitionId;
        coordinator = new TransactionCoordinator(
                thread.getLoop(),
                tables.registrations(),
                tables.postponedMarkers(),
                this,
                thread.getMetrics().transactions());
        pendingOffsets = new PendingOffsets(tables.pendingOffsets());
    }

    void startTasks() {
        coordinator.resumeTransactions();
        reviewPendingOffsets();
    }

    void stopTasks() {
        closed = true;
        coordinator.cancelTimeouts();
        if (reviewTimer != null) {
            reviewTimer.cancel();
        }
    }

    public TransactionCoordinator getCoordinator() {
        return coordinator;
    }

    public PendingOffsets getPendingOffsets() {
        return pendingOffsets;
    }

    public void endPendingOffsets(PendingOffsets.Owner owner, boolean committed) {
        if (!committed) {
            coordinatorPartition.getOrder().recordAbort(owner.producer());
        }
        pendingOffsets
                .endTransaction(owner, committed)
                .forEach(coordinatorPartition.getRestorableOffsets()::applyPendingCommit);
    }

    @Override
    public void runAfterCommit(Runnable task) {
        coordinatorPartition.getWriter().runAfterCommit(task);
    }

    @Override
    public Timer scheduleTask(long delayMs, Runnable task) {
        return thread.getLoop().scheduleMs(delayMs, () -> runIfOpen(task));
    }

    @Override
    public void sendMarkers(Transaction transaction, boolean skipsHidden, Consumer<List<PartitionId>> onComplete) {
        thread.postToStateThread(() -> thread.getMarkerSender()
                .sendMarkers(
                        transaction,
                        skipsHidden,
                        () -> closed,
                        skippedIds -> thread.postTask(() -> runIfOpen(() -> onComplete.accept(skippedIds)))));
    }

    @Override
    public long sumForcedEpochs(List<PartitionId> partitionIds) {
        long sum = 0;
        for (PartitionId id : partitionIds) {
            sum += thread.getTopics().getLastLossEpoch(id) + 1L;
        }
        return sum;
    }

    @Override
    public boolean hasTopicLostName(PartitionId id) {
        Topic topic = thread.getTopics().findStoredTopic(id.topicId());
        return topic == null || topic.isHidden() || !topic.getClientId().equals(topic.id());
    }

    @Override
    public boolean isTopicPurged(PartitionId id) {
        // A topic that this coordinator does not know yet is not purged.
        return thread.getTopics().findStoredTopic(id.topicId()) == null
                && thread.getTopics().isTopicDeleted(TopicCatalog.toKafkaUuid(id.topicId()));
    }

    @Override
    public int getLastForcedEpoch() {
        return thread.getTopics().getLastForcedEpoch(partitionId);
    }

    @Override
    public long getMaxHeapBytes() {
        return coordinatorPartition.getOffsetMemory().getMaxRegistrationBytes();
    }

    @Override
    public ApiException recordRefusal(Errors error, String message) {
        return thread.recordRefusal(error, message);
    }

    /** Asks about the transactions that have lasted a whole interval, since a forced election can have removed their markers. */
    private void reviewPendingOffsets() {
        List<PendingOffsets.Owner> owners = pendingOffsets.listOwners();
        Set<PendingOffsets.Owner> previousOwners = reviewedOwners;
        reviewedOwners = Set.copyOf(owners);
        thread.getReviewSteps()
                .submitSteps(
                        owners.stream()
                                .filter(previousOwners::contains)
                                .<StepQueue.Step>map(owner -> onFinished -> reviewOwner(owner, onFinished))
                                .iterator(),
                        () -> runIfOpen(
                                () -> reviewTimer = scheduleTask(REVIEW_INTERVAL_MS, this::reviewPendingOffsets)));
    }

    private void reviewOwner(PendingOffsets.Owner owner, Runnable onFinished) {
        if (closed || !pendingOffsets.hasOffsets(owner)) {
            onFinished.run();
            return;
        }
        TransactionRequest request =
                new TransactionRequest.Resolve(owner.producer(), partitionId, TransactionRequest.Reason.REVIEW);
        thread.postToStateThread(() -> thread.getMarkerSender()
                .getChannel()
                .sendRequest(
                        request,
                        reply -> thread.postTask(() -> {
                            runIfOpen(() -> applyResolution(owner, reply));
                            onFinished.run();
                        })));
    }

    private void applyResolution(PendingOffsets.Owner owner, TransactionReply reply) {
        boolean sameTransaction = reply.transactionNumber() == owner.transactionNumber();
        if (reply.status() != Status.RETRY
                && reply.status() != Status.UNKNOWN_OUTCOME
                && !(sameTransaction && reply.status() == Status.ONGOING)) {
            endPendingOffsets(owner, sameTransaction && reply.status() == Status.COMMITTED);
        }
    }

    private void runIfOpen(Runnable task) {
        if (!closed) {
            task.run();
            coordinatorPartition.releaseReplies();
        }
    }
}
