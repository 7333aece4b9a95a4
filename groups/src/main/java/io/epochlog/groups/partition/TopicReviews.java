package io.epochlog.groups.partition;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.groups.common.SessionClock;
import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.StepQueue;
import io.epochlog.runtime.Timer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Takes each coordinator partition to the current topics. Its review of a change is atomic. If that visits many groups, it
 * waits until the previous such review is committed, and the partition meanwhile keeps its earlier topics, like one whose broker is
 * behind. A group's request that could tell the difference is held until the review. Confined to the group thread.
 */
final class TopicReviews {
    /** A review takes about 30 microseconds for each group and topic. */
    private static final int MAX_IMMEDIATE_ENTRY_COUNT = 500;

    /** One partition that cannot commit must not hold the requests of the others. */
    private static final long MAX_COMMIT_WAIT_MS = 1_000;

    private final EventLoop loop;
    private final SessionClock sessionClock;
    private final Collection<CoordinatorPartition> coordinatorPartitions;
    private final StepQueue postponedSteps;
    private final Metrics.Counter reviewCounter;
    private final Metrics.Counter postponementCounter;
    private final Metrics.Counter heldRequestCounter;
    private final SequencedSet<CoordinatorPartition> postponedPartitions = new LinkedHashSet<>();

    /** Its keys are among {@link #postponedPartitions}. */
    private final SequencedMap<CoordinatorPartition, HeldRequests> heldRequestsByPartition = new LinkedHashMap<>();

    private record HeldRequests(Set<String> groupIds, List<Runnable> operations, SessionClock.Hold timeoutHold) {}

    private TopicCatalog topics = new TopicCatalog(MetadataImage.EMPTY);

    TopicReviews(
            EventLoop loop,
            SessionClock sessionClock,
            Metrics metrics,
            Collection<CoordinatorPartition> coordinatorPartitions) {
        this.loop = loop;
        this.sessionClock = sessionClock;
        this.coordinatorPartitions = coordinatorPartitions;
        postponedSteps = new StepQueue(loop, 1);
        reviewCounter = metrics.createCounter(
                "group_topic_reviews_total",
                "Reviews of a change of the topics by an offsets partition. Changes share one while the group thread is behind.");
        postponementCounter = metrics.createCounter(
                "group_postponed_reviews_total",
                "Offsets partitions that waited for others before they reviewed a change of many groups' topics.");
        heldRequestCounter = metrics.createCounter(
                "group_held_requests_total", "Group requests that waited for a postponed review of their topics.");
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
                postponedPartitions.add(partition);
                postponedSteps.submitStep(this::runPostponedReview);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    boolean hasCurrentTopics(CoordinatorPartition partition) {
        return partition.getTopics() == topics;
    }

    /** Returns whether a request of the group is held. Its later ones must not overtake it. */
    boolean isHoldingGroup(CoordinatorPartition partition, String groupId) {
        HeldRequests held = heldRequestsByPartition.get(partition);
        return held != null && held.groupIds().contains(groupId);
    }

    /** Timeouts that become due meanwhile wait, since a member's heartbeat can be behind the request on its connection. */
    void holdRequest(CoordinatorPartition partition, String groupId, Runnable operation) {
        HeldRequests held = heldRequestsByPartition.computeIfAbsent(
                partition, _ -> new HeldRequests(new HashSet<>(), new ArrayList<>(), sessionClock.holdTimeouts()));
        held.groupIds().add(groupId);
        held.operations().add(operation);
        heldRequestCounter.increment();
    }

    /** Runs the postponed review of {@code partition} now, and then its held requests and {@code nextOperations}, ahead of all later ones. */
    void reviewPartition(CoordinatorPartition partition, List<Runnable> nextOperations) {
        reviewCounter.increment();
        partition.handleTopicChanges(topics, partition.getTopics().computeDelta(topics));
        List<Runnable> operations = new ArrayList<>(removePartition(partition));
        operations.addAll(nextOperations);
        partition.getWriter().resubmitOperations(operations);
    }

    /** Call it when {@code partition} is unloaded. Returns its held requests. */
    @CanIgnoreReturnValue
    List<Runnable> removePartition(CoordinatorPartition partition) {
        postponedPartitions.remove(partition);
        HeldRequests held = heldRequestsByPartition.remove(partition);
        if (held == null) {
            return List.of();
        }
        held.timeoutHold().releaseTimeouts();
        return held.operations();
    }

    /** Each postponement submits one step, which prefers a partition with held requests. */
    private void runPostponedReview(Runnable onFinished) {
        if (postponedPartitions.isEmpty()) {
            onFinished.run();
            return;
        }
        CoordinatorPartition partition = heldRequestsByPartition.isEmpty()
                ? postponedPartitions.getFirst()
                : heldRequestsByPartition.firstEntry().getKey();
        reviewPartition(partition, List.of());
        CompletableFuture<Void> finished = new CompletableFuture<>();
        Timer timer = loop.scheduleMs(MAX_COMMIT_WAIT_MS, () -> finished.complete(null));
        var _ = finished.thenRun(() -> {
            timer.cancel();
            onFinished.run();
        });
        partition.getWriter().runAfterCommit(() -> finished.complete(null));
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
