package io.epochlog.groups.partition;

import io.epochlog.groups.api.GroupSettings;
import io.epochlog.groups.common.GroupMetrics;
import io.epochlog.groups.common.MemberMemory;
import io.epochlog.groups.common.RegexMatcher;
import io.epochlog.groups.common.SessionClock;
import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.group.GroupContext;
import io.epochlog.groups.kafka.GroupScheduler;
import io.epochlog.groups.kafka.KafkaShardFactory;
import io.epochlog.groups.transaction.MarkerSender;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.retention.PartitionBounds;
import io.epochlog.replication.retention.RetentionChannel;
import io.epochlog.replication.retention.RetentionRequest;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.Mailbox;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.StepQueue;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.runtime.order.StampTable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that runs all coordinator partitions of a broker, and what they share. The constructor and
 * {@link #postTask} are for the state thread, the getters of final fields for both, and the rest for the group thread.
 */
public final class GroupThread implements GroupContext {
    private static final Logger LOG = LoggerFactory.getLogger(GroupThread.class);
    private static final long REFUSAL_LOG_INTERVAL_MS = 10_000;
    private static final int REVIEW_WINDOW_SIZE = 256;

    /** An image that has waited this long is replaced by the newest one, so that no backlog of reviews precedes a request. */
    private static final long MAX_IMAGE_WAIT_MS = 100;

    /** The heap of the {@link StampTable}, relative to {@code group.offsets.max.bytes} and in addition to it. */
    private static final int STAMP_HEAP_PERCENT = 5;

    private final EventLoop loop;
    private final GroupSettings settings;
    private final GroupMetrics metrics;
    private final ControllerChannel controller;
    private final MarkerSender markerSender;
    private final Mailbox inbox;
    private final Mailbox outbox;
    private volatile PostedImage postedImage = new PostedImage(MetadataImage.EMPTY, 0, 0);

    private long appliedSequence;
    private final MemberMemory memberMemory;
    private final RegexMatcher regexMatcher;
    private final SessionClock sessionClock;
    private final StepQueue reviewSteps;
    private final StepQueue listingSteps;
    private final TopicReviews topicReviews;
    private final StampTable stamps;
    private long nextRefusalLogMs;
    private long nextErrorLogMs;
    private final Set<CoordinatorPartition> coordinatorPartitions = new LinkedHashSet<>();
    private @Nullable KafkaShardFactory factory;

    private record PostedImage(MetadataImage image, long sequence, long postTimeMs) {}

    GroupThread(
            NodeRuntime runtime,
            GroupSettings settings,
            GroupMetrics metrics,
            ControllerChannel controller,
            MarkerSender markerSender,
            RetentionChannel retentionChannel) {
        this.markerSender = markerSender;
        this.loop = runtime.threads().startLoop("groups");
        this.settings = settings;
        this.metrics = metrics;
        this.controller = controller;
        // The interval follows that of commits, so a quiet broker adds no wait.
        LongSupplier intervalNanos = () -> Math.min(
                runtime.batchingDelay().getCommitIntervalNanos(),
                TimeUnit.MILLISECONDS.toNanos(settings.handOffIntervalMs()));
        this.inbox = Mailbox.createPaced(runtime.loop(), loop, intervalNanos);
        this.outbox = Mailbox.createPaced(loop, runtime.loop(), intervalNanos);
        this.memberMemory = new MemberMemory(settings.maxMemberBytes());
        this.stamps = new StampTable(
                Math.toIntExact(settings.maxOffsetBytes() * STAMP_HEAP_PERCENT / 100 / StampTable.ENTRY_HEAP_BYTES));
        this.regexMatcher = new RegexMatcher(loop);
        this.sessionClock = new SessionClock(loop);
        this.topicReviews = new TopicReviews(loop, sessionClock, runtime.metrics(), coordinatorPartitions);
        this.reviewSteps = new StepQueue(loop, REVIEW_WINDOW_SIZE);
        this.listingSteps = new StepQueue(loop, StepQueue.NO_WINDOW);
        loop.execute(this::loadKafkaClasses);
        startMonitor(
                runtime.metrics(), PositionMonitor.Check.EXPIRED, retentionChannel, RetentionRequest.Bound.LOG_START);
        startMonitor(
                runtime.metrics(),
                PositionMonitor.Check.OVERDUE,
                retentionChannel,
                RetentionRequest.Bound.HIGH_WATERMARK);
        runtime.metrics()
                .registerGaugeFamily(new GaugeFamily(
                        "group_committed_offset",
                        "The offsets of the groups that this broker coordinates, without offset gaps.",
                        List.of("group", "topic", "partition"),
                        loop,
                        sink -> coordinatorPartitions.forEach(
                                coordinatorPartition -> coordinatorPartition.collectOffsets(sink))));
        runtime.metrics()
                .registerGaugeFamily(new GaugeFamily(
                        "group_memory_used_percent",
                        "The use of group.members.max.bytes, and of the fullest offsets partition's share of group.offsets.max.bytes.",
                        List.of("limit"),
                        loop,
                        sink -> {
                            sink.addSample(memberMemory.getUsedPercent(), "members");
                            sink.addSample(
                                    coordinatorPartitions.stream()
                                            .mapToLong(coordinatorPartition -> coordinatorPartition
                                                    .getOffsetMemory()
                                                    .getUsedPercent())
                                            .max()
                                            .orElse(0),
                                    "offsets");
                        }));
    }

    /** Runs {@code task} on the group thread, where it sees the topics of the current image or a later one. */
    void postTask(Runnable task) {
        postImage();
        inbox.execute(task);
    }

    /** Passes the current image to the group thread, if it has changed. */
    void postImage() {
        MetadataImage image = controller.getImage();
        PostedImage previous = postedImage;
        if (image.getIndex() != previous.image().getIndex()) {
            PostedImage posted = new PostedImage(image, previous.sequence() + 1, loop.getMonotonicMs());
            postedImage = posted;
            inbox.execute(() -> applyImage(posted));
        }
    }

    /** Call on the state thread. See {@link ControllerChannel#awaitStableMetadata}. */
    void awaitStableMetadata(Runnable task) {
        controller.awaitStableMetadata(task);
    }

    /** Call on the state thread, where {@code callback} runs too. */
    void countMembers(Consumer<Map<PartitionId, Integer>> callback) {
        postTask(() -> {
            Map<PartitionId, Integer> counts = new TreeMap<>();
            coordinatorPartitions.forEach(partition -> partition.collectMemberCount(counts));
            postToStateThread(() -> callback.accept(counts));
        });
    }

    /** Runs {@code task} on the state thread. */
    void postToStateThread(Runnable task) {
        outbox.execute(task);
    }

    @Override
    public EventLoop getLoop() {
        return loop;
    }

    MarkerSender getMarkerSender() {
        return markerSender;
    }

    @Override
    public GroupSettings getSettings() {
        return settings;
    }

    @Override
    public GroupMetrics getMetrics() {
        return metrics;
    }

    @Override
    public KafkaShardFactory getFactory() {
        return Objects.requireNonNull(factory);
    }

    @Override
    public TopicCatalog getTopics() {
        return topicReviews.getTopics();
    }

    @Override
    public MemberMemory getMemberMemory() {
        return memberMemory;
    }

    @Override
    public SessionClock getSessionClock() {
        return sessionClock;
    }

    /** Returns the queue for requests about the transactions that have pending offsets. */
    StepQueue getReviewSteps() {
        return reviewSteps;
    }

    StepQueue getListingSteps() {
        return listingSteps;
    }

    TopicReviews getTopicReviews() {
        return topicReviews;
    }

    StampTable getStamps() {
        return stamps;
    }

    @Override
    public RegexMatcher getRegexMatcher() {
        return regexMatcher;
    }

    @Override
    public ApiException recordRefusal(Errors error, String message) {
        metrics.limitRefusals().increment();
        if (loop.getMonotonicMs() >= nextRefusalLogMs) {
            nextRefusalLogMs = loop.getMonotonicMs() + REFUSAL_LOG_INTERVAL_MS;
            LOG.warn("Refusing a request with {}: {}", error, message);
        }
        return error.exception(message);
    }

    void recordUnexpectedError(RuntimeException exception) {
        metrics.unexpectedErrors().increment();
        if (loop.getMonotonicMs() >= nextErrorLogMs) {
            nextErrorLogMs = loop.getMonotonicMs() + REFUSAL_LOG_INTERVAL_MS;
            LOG.error("A group operation failed unexpectedly", exception);
        }
    }

    void addCoordinatorPartition(CoordinatorPartition coordinatorPartition) {
        coordinatorPartitions.add(coordinatorPartition);
    }

    void removeCoordinatorPartition(CoordinatorPartition coordinatorPartition) {
        coordinatorPartitions.remove(coordinatorPartition);
        topicReviews.removePartition(coordinatorPartition);
    }

    private void startMonitor(
            Metrics registry, PositionMonitor.Check check, RetentionChannel channel, RetentionRequest.Bound bound) {
        Consumer<Consumer<PartitionBounds>> source = callback -> postToStateThread(
                () -> channel.collectBounds(bound, offsets -> postTask(() -> callback.accept(offsets))));
        loop.execute(new PositionMonitor(loop, registry, check, coordinatorPartitions, source)::requestBounds);
    }

    /** Initializes the library off the state thread, and ahead of a follower's first failover. */
    private void loadKafkaClasses() {
        factory = new KafkaShardFactory(
                loop, settings, (topicId, index) -> getTopics().findPreferredLeader(topicId, index));
        factory.createShard(new GroupScheduler(loop, sessionClock, _ -> {}));
    }

    private void applyImage(PostedImage posted) {
        if (posted.sequence() > appliedSequence) {
            PostedImage next = loop.getMonotonicMs() - posted.postTimeMs() >= MAX_IMAGE_WAIT_MS ? postedImage : posted;
            appliedSequence = next.sequence();
            topicReviews.applyImage(next.image());
        }
    }
}
