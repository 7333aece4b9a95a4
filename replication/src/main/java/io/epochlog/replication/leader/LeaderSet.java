package io.epochlog.replication.leader;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.FollowerReport;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.replication.append.AcknowledgementQueue;
import io.epochlog.replication.append.RetryMemory;
import io.epochlog.replication.common.MetadataRefresher;
import io.epochlog.replication.common.PeerShard;
import io.epochlog.replication.common.PrefetchBatch;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.replication.transaction.Participants;
import io.epochlog.runtime.CommitCycle;
import io.epochlog.runtime.PacedTask;
import io.epochlog.runtime.TokenBucket;
import io.epochlog.storage.api.PartitionLog;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leaderships of one shard in one incarnation, and its followers' sessions. Timeouts are checked only on <em>watched</em>
 * leaders: those with something outstanding. An idle, fully replicated partition costs nothing.
 */
public final class LeaderSet {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderSet.class);

    /** Each tick costs four socket calls per session, so a broker with many peers ticks less often. */
    private static final int SESSIONS_PER_SEND_INTERVAL = 8;

    private static final int MAX_TICK_MULTIPLE = 2;

    /** Most leaders leave the set of watched ones on each tick, and below this size it is not rehashed for that. */
    private static final int MIN_WATCHED_CAPACITY = 512;

    private final ReplicationContext context;
    private final Map<PartitionId, Leader> leaders = new LinkedHashMap<>();
    private final Map<PeerShard, LeaderSession> sessions = new LinkedHashMap<>();
    private final Set<Leader> watchedLeaders = new ObjectLinkedOpenHashSet<>(MIN_WATCHED_CAPACITY);
    private final Set<AppendQueue> backloggedQueues = new LinkedHashSet<>();
    private final RetryMemory retryMemory = new RetryMemory();
    private final AcknowledgementQueue.Pool acknowledgementPool = new AcknowledgementQueue.Pool();
    private final PrefetchBatch prefetchBatch = new PrefetchBatch();
    private final MetadataRefresher refresher;
    private final RetentionTask retention;
    private final LogStartRecorder logStartRecorder;
    private final LoadReporter loadReporter;
    private final CompactionTask compaction;
    private final FollowerComparison comparison = new FollowerComparison();
    private final IsrRemovalLog removalLog = new IsrRemovalLog();
    private final SyncTimeout syncTimeout;
    private final PacedTask sendTask;
    private final TokenBucket reassignmentThrottle;
    private long lastContactMs;
    private long tickCount;
    private boolean fencedSinceUpdate;
    private int uncommittedEpochCount;
    private int newEpochCount;
    private long firstNewEpochMs;
    private int peakWaitingLookupCount;

    public LeaderSet(ReplicationContext context, Participants participants) {
        this.context = context;
        refresher = context.refresher();
        syncTimeout = new SyncTimeout(context);
        retention = new RetentionTask(context, refresher, participants);
        logStartRecorder = new LogStartRecorder(context);
        loadReporter = new LoadReporter(context);
        compaction = new CompactionTask(context);
        CommitCycle cycle = new CommitCycle(
                context.getLoop(),
                context.runtime().batchingDelay(),
                context.settings().sendIntervalNanos());
        sendTask = new PacedTask(
                context.getLoop(), this::computeSendIntervalNanos, cycle::computeSendDelayNanos, this::sendResponses);
        reassignmentThrottle = new TokenBucket(
                context.getLoop(),
                () -> context.activities()
                        .claimThrottleShare(
                                context.runtime().shardIndex(),
                                context.controller().getImage().getReassignmentThrottle(),
                                context.getLoop().getMonotonicMs()),
                sendTask::requestRun);
        lastContactMs = context.clock().getActiveMs();
    }

    ReplicationContext getContext() {
        return context;
    }

    /** Returns the limit on what this broker sends to the replicas that reassignments add. */
    TokenBucket getReassignmentThrottle() {
        return reassignmentThrottle;
    }

    FollowerComparison getComparison() {
        return comparison;
    }

    IsrRemovalLog getRemovalLog() {
        return removalLog;
    }

    RetryMemory getRetryMemory() {
        return retryMemory;
    }

    AcknowledgementQueue.Pool getAcknowledgementPool() {
        return acknowledgementPool;
    }

    PrefetchBatch getPrefetchBatch() {
        return prefetchBatch;
    }

    MetadataRefresher getRefresher() {
        return refresher;
    }

    public Leader addLeader(PartitionLog log, Topic topic, PartitionState state) {
        Leader leader = new Leader(this, log, state);
        leaders.put(log.getPartitionId(), leader);
        if (log.getLogEndOffset() > 0) {
            loadReporter.discardWindow();
        }
        if (uncommittedEpochCount++ == 0) {
            firstNewEpochMs = context.getLoop().getMonotonicMs();
            newEpochCount = 0;
        }
        newEpochCount++;
        leader.handleMetadata(topic, state);
        logStartRecorder.addLeader(leader);
        return leader;
    }

    void removeLeader(Leader leader) {
        leaders.remove(leader.getPartitionId(), leader);
        watchedLeaders.remove(leader);
        retention.setEnabled(leader, false);
        compaction.removeLeader(leader);
        uncommittedEpochCount -= leader.isEpochCommitted() ? 0 : 1;
    }

    void handleEpochCommit() {
        if (--uncommittedEpochCount == 0) {
            LOG.debug(
                    "Committed the starts of epochCount={} in {} ms",
                    newEpochCount,
                    context.getLoop().getMonotonicMs() - firstNewEpochMs);
        }
    }

    public @Nullable Leader findLeader(PartitionId partitionId) {
        return leaders.get(partitionId);
    }

    public boolean hasLeader() {
        return !leaders.isEmpty();
    }

    public void forEachLeader(Consumer<Leader> action) {
        leaders.values().forEach(action);
    }

    public long countLeaders(Predicate<Leader> condition) {
        return leaders.values().stream().filter(condition).count();
    }

    void setWatched(Leader leader, boolean watched) {
        if (watched) {
            watchedLeaders.add(leader);
        } else {
            watchedLeaders.remove(leader);
        }
    }

    public RetentionTask getRetention() {
        return retention;
    }

    public CompactionTask getCompaction() {
        return compaction;
    }

    SyncTimeout getSyncTimeout() {
        return syncTimeout;
    }

    public long getSyncTimeoutMs() {
        return syncTimeout.getTimeoutMs();
    }

    boolean hasBackloggedQueues() {
        return !backloggedQueues.isEmpty();
    }

    /** Resumes {@code queue} once the disks of its replicas may have caught up. */
    void awaitDisk(AppendQueue queue) {
        if (backloggedQueues.isEmpty()) {
            context.getLoop().scheduleMs(ReplicationSettings.BACKLOG_POLL_INTERVAL_MS, () -> {
                List<AppendQueue> queues = List.copyOf(backloggedQueues);
                backloggedQueues.clear();
                queues.forEach(AppendQueue::processWaiting);
            });
        }
        backloggedQueues.add(queue);
    }

    /** Answers the lookups that arrived before the leader's epoch started. */
    void handleEpochStart(Leader leader) {
        sessions.values().forEach(session -> session.answerWaitingLookup(leader));
    }

    public void handleBrokerChanges(Set<Integer> brokerIds) {
        if (brokerIds.isEmpty()) {
            return;
        }
        for (LeaderSession session : sessions.values()) {
            if (brokerIds.contains(session.getFollower().brokerId())) {
                session.listLeaders().forEach(Leader::startWatching);
            }
        }
        reviewWatchedLeaders();
    }

    /** A process that hears no controller can outlive its incarnation, and must not replace its successor's session. */
    boolean isSuperseded(BrokerIncarnation follower) {
        BrokerState broker = context.controller().getImage().findBroker(follower.brokerId());
        return (broker != null && broker.identity().incarnation() > follower.incarnation())
                || streamSessions(follower.brokerId())
                        .anyMatch(session -> session.getFollower().incarnation() > follower.incarnation());
    }

    boolean hasSession(int brokerId) {
        return streamSessions(brokerId).findAny().isPresent();
    }

    private Stream<LeaderSession> streamSessions(int brokerId) {
        return sessions.values().stream()
                .filter(session -> session.getFollower().brokerId() == brokerId);
    }

    /** Replaces the session of the same shard, and those of the follower's earlier incarnations. */
    void addSession(LeaderSession session) {
        streamSessions(session.getFollower().brokerId())
                .filter(other -> other.getPeer().equals(session.getPeer())
                        || !other.getFollower().equals(session.getFollower()))
                .toList()
                .forEach(LeaderSession::close);
        sessions.put(session.getPeer(), session);
    }

    void removeSession(LeaderSession session) {
        sessions.remove(session.getPeer(), session);
    }

    void recordFencing() {
        fencedSinceUpdate = true;
    }

    public void recordMetadataUpdate() {
        fencedSinceUpdate = false;
    }

    /** R10: returns whether followers have ended a leadership that the metadata still shows. */
    public boolean isFencedSinceUpdate() {
        return fencedSinceUpdate;
    }

    public boolean hasServingLeader() {
        return leaders.values().stream().anyMatch(Leader::isServing);
    }

    void recordContact(long activeMs) {
        lastContactMs = activeMs;
    }

    public long getLastContactMs() {
        return lastContactMs;
    }

    void recordWaitingLookups() {
        int waitingCount = sessions.values().stream()
                .mapToInt(LeaderSession::getWaitingLookupCount)
                .sum();
        peakWaitingLookupCount = Math.max(peakWaitingLookupCount, waitingCount);
    }

    public int getPeakWaitingLookupCount() {
        return peakWaitingLookupCount;
    }

    void requestSend() {
        sendTask.requestRun();
    }

    public void handleTick() {
        syncTimeout.handleTick(sessions.values());
        List.copyOf(sessions.values()).forEach(LeaderSession::handleTick);
        long nowMs = context.clock().getActiveMs();
        if (++tickCount % (DelayMeter.WINDOW_MS / ReplicationSettings.TICK_INTERVAL_MS) == 0) {
            reportFollowers();
            removalLog.logSummaries();
        }
        loadReporter.handleTick(leaders.values());
        logStartRecorder.handleTick();
        retryMemory.expireStates(nowMs);
        for (Leader leader : watchedLeaders.toArray(new Leader[0])) {

            leader.handleTick(nowMs);
        }
    }

    public void close() {
        List.copyOf(sessions.values()).forEach(LeaderSession::close);
    }

    private void reviewWatchedLeaders() {
        List.copyOf(watchedLeaders).forEach(Leader::reviewTimeouts);
    }

    private long computeSendIntervalNanos() {
        int tickMultiple = Math.clamp(Math.ceilDiv(sessions.size(), SESSIONS_PER_SEND_INTERVAL), 1, MAX_TICK_MULTIPLE);
        return tickMultiple
                * context.runtime()
                        .batchingDelay()
                        .getCommitIntervalNanos(context.settings().sendIntervalNanos());
    }

    private void reportFollowers() {
        FollowerReport report = comparison.compareFollowers(context.clock().getActiveMs(), this::getFollowerStatus);
        if (!sessions.isEmpty()) {
            context.controller().sendFollowerReport(report);
        }
    }

    private FollowerComparison.Status getFollowerStatus(PeerShard follower) {
        LeaderSession session = sessions.get(follower);
        if (session == null) {
            return FollowerComparison.Status.DISCONNECTED;
        }
        if (context.controller().getImage().isSlow(follower.broker())) {
            return FollowerComparison.Status.MARKED;
        }
        return session.isReadyToJoin(context.clock().getActiveMs())
                ? FollowerComparison.Status.NORMAL
                : FollowerComparison.Status.STARTING;
    }

    private void sendResponses() {
        sessions.values().forEach(LeaderSession::sendResponse);
    }
}
