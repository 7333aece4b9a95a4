package io.epochlog.groups.partition;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.StepQueue;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes each coordinator partition to the current topics. Its review of a change is atomic. If that visits many groups, it
 * waits until the previous such review is committed, and the partition meanwhile keeps its earlier topics, like one whose broker is
 * behind. A request that could tell the difference runs the review first. Confined to the group thread.
 */
final class TopicReviews {
    /** A review takes about 30 microseconds for each group and topic. */
    private static final int MAX_IMMEDIATE_ENTRY_COUNT = 500;

    private final Collection<CoordinatorPartition> coordinatorPartitions;
    private final StepQueue postponedSteps;
    private final Metrics.Counter reviewCounter;
    private final Metrics.Counter postponementCounter;

    /** The ends of the steps that wait for a commit, which an unloaded partition does not report. */
    private final Map<CoordinatorPartition, Runnable> finishTasksByPartition = new HashMap<>();

    private TopicCatalog topics = new TopicCatalog(MetadataImage.EMPTY);

    TopicReviews(EventLoop loop, Metrics metrics, Collection<CoordinatorPartition> coordinatorPartitions) {
        this.coordinatorPartitions = coordinatorPartitions;
        postponedSteps = new StepQueue(loop, 1);
        reviewCounter = metrics.createCounter(
                "group_topic_reviews_total",
                "Reviews of a change of the topics by an offsets partition. Changes share one while the group thread is behind.");
        postponementCounter = metrics.createCounter(
                "group_postponed_reviews_total",
                "Offsets partitions that waited for others before they reviewed a change of many groups' topics.");
    }

    TopicCatalog getTopics() {
        return topics;
    }

    void applyImage(MetadataImage image) {
        List<CoordinatorPartition> currentPartitions =
                coordinatorPartitions.stream().filter(this::hasCurrentTopics).toList();
        TopicCatalog previous = topics;
        topics = previous.createNext(image);
        TopicCatalog.Delta delta = previous.computeDelta(topics);
        if (!requiresReview(delta)) {
            currentPartitions.forEach(partition -> partition.setTopics(topics));
            return;
        }
        for (CoordinatorPartition partition : currentPartitions) {
            if (partition.countReviewedEntries(topics) <= MAX_IMMEDIATE_ENTRY_COUNT) {
                reviewCounter.increment();
                partition.handleTopicChanges(topics, delta);
            } else {
                postponementCounter.increment();
                postponedSteps.submitStep(onFinished -> runPostponedReview(partition, onFinished));
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    boolean hasCurrentTopics(CoordinatorPartition partition) {
        return partition.getTopics() == topics;
    }

    /** Runs the postponed review of {@code partition} now. */
    void reviewPartition(CoordinatorPartition partition) {
        reviewCounter.increment();
        partition.handleTopicChanges(topics, partition.getTopics().computeDelta(topics));
    }

    private void runPostponedReview(CoordinatorPartition partition, Runnable onFinished) {
        if (!coordinatorPartitions.contains(partition) || hasCurrentTopics(partition)) {
            onFinished.run();
            return;
        }
        reviewPartition(partition);
        finishTasksByPartition.put(partition, onFinished);
        partition.getWriter().runAfterCommit(() -> finishStep(partition));
    }

    /** Call it when {@code partition} is unloaded. */
    void finishStep(CoordinatorPartition partition) {
        Runnable onFinished = finishTasksByPartition.remove(partition);
        if (onFinished != null) {
            onFinished.run();
        }
    }

    /** The delta omits a topic that was both created and deleted since the previous catalog, and the purge of a hidden one. */
    private boolean requiresReview(TopicCatalog.Delta delta) {
        TopicCatalog previous = delta.image();
        boolean hasDeletion = topics.getDeletedNames().lastDeletionIndex()
                        > previous.getDeletedNames().lastDeletionIndex()
                || topics.getHiddenTopicCount() < previous.getHiddenTopicCount();
        return hasDeletion || (topics.isStable() && !previous.isStable()) || !delta.isEmpty();
    }
}
