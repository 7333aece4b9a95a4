package io.epochlog.groups.transaction;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.call.CallChannel;
import io.epochlog.replication.common.MetadataRefresher;
import io.epochlog.replication.transaction.TransactionChannel;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionRequest;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.StepQueue;
import io.epochlog.runtime.node.NodeRuntime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Repeats a transaction's decision to each of its partitions until that has applied it. Confined to the state thread.
 *
 * <p>Each destination broker has a window, in which its partitions alternate. A partition gets its markers in the order of the
 * decisions, so the earliest transactions complete first, and a failover repeats only the remaining ones.
 */
public final class MarkerSender {
    private static final int BROKER_WINDOW_SIZE = 1_024;

    /** A partition whose commits stall must leave most of its broker's window to the others. */
    private static final int PARTITION_WINDOW_SIZE = BROKER_WINDOW_SIZE / 4;

    /** The markers that all failing partitions together repeat after each delay. Each partition repeats at least one. */
    private static final int MAX_RETRY_COUNT = 1_024;

    /** Each success doubles the retries in flight, so a partition that has recovered soon gets all its markers. */
    private static final int RETRY_COUNT_AFTER_SUCCESS = 2;

    private static final int PARTITIONS_PER_STEP = 256;
    private static final long MIN_RETRY_DELAY_MS = 10;
    private static final long MAX_RETRY_DELAY_MS = 200;

    private final EventLoop loop;
    private final ControllerChannel controller;
    private final TransactionChannel channel;
    private final MetadataRefresher refresher;
    private final StepQueue distributionSteps;
    private final Map<Integer, StepQueue> stepsByBrokerId = new HashMap<>();
    private final Map<PartitionId, PartitionMarkers> markersByPartitionId = new HashMap<>();
    private int failingPartitionCount;
    private long pendingMarkerCount;

    public MarkerSender(NodeRuntime runtime, ControllerChannel controller, TransactionChannel channel) {
        this.controller = controller;
        this.channel = channel;
        loop = runtime.loop();
        refresher = new MetadataRefresher(controller);
        distributionSteps = new StepQueue(loop, StepQueue.NO_WINDOW);
        runtime.metrics()
                .registerGauge(
                        "transaction_pending_markers",
                        "Markers of decided transactions that their partitions have not yet committed.",
                        () -> pendingMarkerCount);
    }

    public TransactionChannel getChannel() {
        return channel;
    }

    /**
     * Runs {@code onComplete} once every partition has committed its marker, is purged or was skipped, unless {@code canceled} is true.
     *
     * @param transaction has at least one partition
     * @param skipsHidden whether a partition of a hidden topic is skipped after a refusal, from feature version 5 on
     * @param onComplete takes the skipped partitions
     */
    public void sendMarkers(
            Transaction transaction,
            boolean skipsHidden,
            BooleanSupplier canceled,
            Consumer<List<PartitionId>> onComplete) {
        pendingMarkerCount += transaction.partitionIds().size();
        submitDistribution(
                new Decision(transaction, skipsHidden, canceled, onComplete),
                transaction.partitionIds().iterator());
    }

    private void submitDistribution(Decision decision, Iterator<PartitionId> partitionIds) {
        distributionSteps.submitStep(StepQueue.createStep(() -> {
            for (int count = 0; count < PARTITIONS_PER_STEP && partitionIds.hasNext(); count++) {
                markersByPartitionId
                        .computeIfAbsent(partitionIds.next(), PartitionMarkers::new)
                        .addDecision(decision);
            }
            if (partitionIds.hasNext()) {
                submitDistribution(decision, partitionIds);
            }
        }));
    }

    /** R16: a recovery can undo a deletion that is not yet stable, and the partition then needs its marker. */
    private boolean isDeletionStable(PartitionId partitionId) {
        MetadataImage image = controller.getImage();
        return image.getHistory().isStable() && image.isTopicDeleted(partitionId.topicId());
    }

    /** A recovery of the metadata loses a creation that was not stable, and leaves no evidence of a deletion. */
    private boolean mayBeLostByRecovery(PartitionId partitionId) {
        MetadataImage image = controller.getImage();
        return image.getGeneration() > 0 && image.getHistory().isStable() && image.findPartition(partitionId) == null;
    }

    private boolean canPostponeMarker(PartitionId partitionId) {
        MetadataImage image = controller.getImage();
        Topic topic = image.findTopic(partitionId.topicId());
        return image.getFeatureVersion() >= FeatureVersion.V5 && topic != null && topic.isHidden();
    }

    private final class Decision {
        private final Transaction transaction;
        private final boolean skipsHidden;
        private final BooleanSupplier canceled;
        private final Consumer<List<PartitionId>> onComplete;
        private final List<PartitionId> skippedIds = new ArrayList<>();
        private int remainingCount;

        Decision(
                Transaction transaction,
                boolean skipsHidden,
                BooleanSupplier canceled,
                Consumer<List<PartitionId>> onComplete) {
            this.transaction = transaction;
            this.skipsHidden = skipsHidden;
            this.canceled = canceled;
            this.onComplete = onComplete;
            remainingCount = transaction.partitionIds().size();
        }

        TransactionRequest createRequest(PartitionId partitionId) {
            return new TransactionRequest.End(
                    transaction.producer(),
                    partitionId,
                    transaction.number(),
                    transaction.outcome() == Transaction.Outcome.COMMITTED);
        }

        void finishPartition() {
            pendingMarkerCount--;
            if (--remainingCount == 0 && !canceled.getAsBoolean()) {
                onComplete.accept(skippedIds);
            }
        }
    }

    /** The decisions that one partition lacks. A refusal can concern one of them only, so a new one never waits for a retry. */
    private final class PartitionMarkers implements StepQueue.Step {
        private final PartitionId partitionId;
        private final Queue<Decision> readyDecisions = new ArrayDeque<>(1);
        private final Queue<Decision> refusedDecisions = new ArrayDeque<>(1);
        private long retryDelayMs = MIN_RETRY_DELAY_MS;
        private int unansweredCount;
        private boolean stepSubmitted;
        private boolean retryScheduled;

        PartitionMarkers(PartitionId partitionId) {
            this.partitionId = partitionId;
        }

        void addDecision(Decision decision) {
            readyDecisions.add(decision);
            scheduleWork();
        }

        @Override
        public void startStep(Runnable onFinished) {
            stepSubmitted = false;
            Decision decision = readyDecisions.remove();
            if (decision.canceled.getAsBoolean() || isDeletionStable(partitionId)) {
                finishDecision(decision);
                onFinished.run();
            } else {
                unansweredCount++;
                channel.sendRequest(decision.createRequest(partitionId), reply -> {
                    handleReply(decision, reply);
                    onFinished.run();
                });
            }
            scheduleWork();
        }

        private void handleReply(Decision decision, TransactionReply reply) {
            boolean ended = reply.status() == TransactionReply.Status.ENDED;
            if (!ended && mayBeLostByRecovery(partitionId)) {
                // Only a current image shows that the partition is not merely newer than it.
                refresher.refreshMetadata(
                        imageCurrent -> finishAttempt(decision, imageCurrent && mayBeLostByRecovery(partitionId)));
            } else {
                finishAttempt(decision, ended);
            }
        }

        private void finishAttempt(Decision decision, boolean ended) {
            unansweredCount--;
            if (ended) {
                finishDecision(decision);
            } else if (decision.skipsHidden && canPostponeMarker(partitionId)) {
                decision.skippedIds.add(partitionId);
                finishDecision(decision);
            } else {
                refusedDecisions.add(decision);
            }
            scheduleWork();
        }

        private void finishDecision(Decision decision) {
            retryDelayMs = MIN_RETRY_DELAY_MS;
            retryDecisions(RETRY_COUNT_AFTER_SUCCESS);
            decision.finishPartition();
        }

        private void retryDecisions(int maxCount) {
            for (int count = 0; count < maxCount && !refusedDecisions.isEmpty(); count++) {
                readyDecisions.add(refusedDecisions.remove());
            }
        }

        private void scheduleWork() {
            if (!stepSubmitted && !readyDecisions.isEmpty() && unansweredCount < PARTITION_WINDOW_SIZE) {
                stepSubmitted = true;
                stepsByBrokerId
                        .computeIfAbsent(
                                CallChannel.findLiveLeader(controller.getImage(), partitionId),
                                _ -> new StepQueue(loop, BROKER_WINDOW_SIZE))
                        .submitStep(this);
            }
            if (!retryScheduled && !refusedDecisions.isEmpty()) {
                retryScheduled = true;
                failingPartitionCount++;
                loop.scheduleMs(retryDelayMs, this::endRetryDelay);
            }
            if (!retryScheduled && readyDecisions.isEmpty() && unansweredCount == 0) {
                markersByPartitionId.remove(partitionId);
            }
        }

        private void endRetryDelay() {
            retryDecisions(Math.max(1, MAX_RETRY_COUNT / failingPartitionCount));
            retryScheduled = false;
            failingPartitionCount--;
            retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
            scheduleWork();
        }
    }
}
