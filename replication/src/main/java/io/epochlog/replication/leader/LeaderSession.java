package io.epochlog.replication.leader;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.common.ClockExchange;
import io.epochlog.replication.common.PeerShard;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.replication.protocol.ClockReading;
import io.epochlog.replication.protocol.FollowerMessage;
import io.epochlog.replication.protocol.FollowerMessage.Departure;
import io.epochlog.replication.protocol.FollowerMessage.EpochLookup;
import io.epochlog.replication.protocol.FollowerMessage.FetchStart;
import io.epochlog.replication.protocol.LeaderMessage;
import io.epochlog.replication.protocol.LeaderMessage.EpochAnswer;
import io.epochlog.replication.protocol.ReusableResponse;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.RecentPeak;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.snapshot.LogSnapshot;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The leader's end of the session with one shard of a follower incarnation. It carries all their common partitions. */
public final class LeaderSession {
    private static final int SNAPSHOT_PART_BYTES = 4 << 20;

    private static final Codec<LogSnapshot> SNAPSHOT_CODEC = Codec.deriveFrom(LogSnapshot.class);

    private final LeaderSet leaderSet;
    private final ReplicationContext context;
    private final PeerConnection connection;
    private final PeerShard peer;
    private final SendScheduler scheduler;
    private final ClockExchange clockExchange;
    private final DelayMeter delayMeter;
    private final LargeBatchSender largeBatchSender;
    private final ReadLeases readLeases;
    private final ReusableResponse response = new ReusableResponse();
    private final Consumer<ByteBuffer> responseEncoder;
    private final Int2ObjectMap<Subscription> subscriptions = new Int2ObjectLinkedOpenHashMap<>();
    private final Map<PartitionId, EpochLookup> waitingLookups = new LinkedHashMap<>();
    private final Deque<PendingProbe> pendingProbes = new ArrayDeque<>();
    private final SentPositions sentPositions = new SentPositions();
    private final RecentPeak peakDelayMs = new RecentPeak(SyncTimeout.WINDOW_MS);
    private long sentResponseCount;
    private long sentProbeSequence;
    private int sentFeatureVersion;
    private final JoinGate joinGate;
    private boolean responseDue;
    private boolean followerDiskFull;

    /** Negative until the first report. A follower before 0.4.0 sends none. */
    private long backlogSpaceBytes = -1;

    private long lastContactMs;
    private long lastSendMs;
    private long lastAcknowledgementMs;
    private long lastReceivingMs = Long.MIN_VALUE / 2;
    private long lastQueuedProgressMs = Long.MIN_VALUE / 2;

    /** When {@link #sendResponse} last ran, at most a tick ago. */
    private long lastFillMs;

    private LeaderSession(LeaderSet leaderSet, PeerConnection connection, PeerShard peer) {
        this.leaderSet = leaderSet;
        this.connection = connection;
        this.peer = peer;
        context = leaderSet.getContext();
        scheduler = new SendScheduler(leaderSet, response);
        clockExchange = new ClockExchange(context, connection);
        delayMeter = leaderSet.getComparison().getMeter(peer);
        largeBatchSender =
                new LargeBatchSender(this, connection, context.settings().maxReadBytes());
        readLeases = new ReadLeases(context, this::sendMessage);
        responseEncoder = target -> response.encodeMessage(target, connection.getProtocolVersion());
        lastContactMs = context.clock().getActiveMs();
        lastFillMs = lastContactMs;
        joinGate = new JoinGate(lastContactMs);
    }

    BrokerIncarnation getFollower() {
        return peer.broker();
    }

    PeerShard getPeer() {
        return peer;
    }

    SendScheduler getScheduler() {
        return scheduler;
    }

    LargeBatchSender getLargeBatchSender() {
        return largeBatchSender;
    }

    void recordReceiving() {
        lastReceivingMs = context.clock().getActiveMs();
    }

    /** Returns whether the follower has recently received bytes of a message or batch that it cannot acknowledge yet. */
    boolean isReceiving(long nowMs) {
        return nowMs - lastReceivingMs <= context.settings().stallTimeoutMs();
    }

    /** Returns whether the follower has recently made progress on records that are queued behind its link or its disk. */
    boolean isSaturated(long nowMs) {
        return isReceiving(nowMs)
                || nowMs - lastQueuedProgressMs <= context.settings().stallTimeoutMs();
    }

    long getActiveMs() {
        return context.clock().getActiveMs();
    }

    long getLastContactMs() {
        return lastContactMs;
    }

    /** Returns for how long the follower has had entries to sync and has acknowledged none. */
    long getUnacknowledgedMs(long nowMs) {
        return sentPositions.isEmpty() ? 0 : nowMs - Math.max(lastAcknowledgementMs, sentPositions.getOldestSentMs());
    }

    /** Returns the longest recent time from sending entries to their acknowledgement. */
    long getPeakDelayMs(long nowMs) {
        return peakDelayMs.getPeak(nowMs);
    }

    boolean isFollowerDiskFull() {
        return followerDiskFull;
    }

    /** An earlier release copies only committed batches, so a forced leader cannot wait for that copy before its first commit. */
    boolean copiesPrefixBeforeCommit() {
        return connection.getProtocolVersion() >= FeatureVersion.V5;
    }

    /** Returns whether a follower with a full disk can take {@code sizeBytes}. Its credit alone limits backlogs of one read. */
    boolean hasBacklogSpace(long sizeBytes) {
        return connection.getProtocolVersion() < FeatureVersion.V4
                || (backlogSpaceBytes >= 0
                        && sizeBytes
                                <= Math.max(
                                        backlogSpaceBytes, context.settings().maxReadBytes()));
    }

    /** Returns whether commits can wait for this follower without being delayed. */
    boolean isReadyToJoin(long nowMs) {
        return !followerDiskFull && joinGate.isOpen(nowMs);
    }

    int getWaitingLookupCount() {
        return waitingLookups.size();
    }

    List<Leader> listLeaders() {
        return subscriptions.values().stream().map(Subscription::getLeader).toList();
    }

    void removeSubscription(int handle) {
        subscriptions.remove(handle);
    }

    /** Notes that the follower holds the log up to {@code epoch} and {@code offset} once the next response is durable there. */
    void recordSentPosition(Subscription subscription, int epoch, long offset) {
        sentPositions.addPosition(sentResponseCount + 1, lastFillMs, subscription, epoch, offset);
    }

    /** Runs {@code onAnswer} once the follower has answered a message that is sent after this call. */
    void sendProbe(Runnable onAnswer) {
        pendingProbes.add(new PendingProbe(sentProbeSequence + 1, onAnswer));
        requestResponse();
    }

    void answerWaitingLookup(Leader leader) {
        EpochLookup lookup = waitingLookups.remove(leader.getPartitionId());
        if (lookup != null) {
            handleLookup(lookup);
        }
    }

    /** Sends what is due, if anything. */
    void sendResponse() {
        do {
            sendNextResponse();
        } while (scheduler.hasReadyData());
    }

    private void sendNextResponse() {
        lastFillMs = context.clock().getActiveMs();
        scheduler.fillResponse();
        if (response.getEntryCount() == 0 && !responseDue) {
            return;
        }
        if (!pendingProbes.isEmpty()) {
            sentProbeSequence = pendingProbes.getLast().sequence();
        }
        ClockReading reading = clockExchange.pollReading();
        if (reading != null) {
            connection.sendMessage(LeaderMessage.CODEC, new LeaderMessage.Clock(reading));
        }
        announceFeatureVersion();
        response.setCounters(scheduler.getLiveBytes(), scheduler.getCatchUpBytes(), sentProbeSequence);
        connection.sendInPlace(response.getMaxEncodedBytes(), responseEncoder);
        response.clearContent();
        delayMeter.recordSend(++sentResponseCount, lastFillMs);
        responseDue = false;
        lastSendMs = lastFillMs;
    }

    /** R11. */
    void sendSnapshot(int handle, LogSnapshot snapshot) {
        ByteBuffer bytes = SNAPSHOT_CODEC.encode(snapshot, connection.getProtocolVersion());
        for (int position = 0; position < bytes.limit(); position += SNAPSHOT_PART_BYTES) {
            int length = Math.min(SNAPSHOT_PART_BYTES, bytes.limit() - position);
            boolean last = position + length == bytes.limit();
            sendMessage(LeaderMessage.SnapshotPart.createPart(handle, bytes.slice(position, length), last));
        }
    }

    void sendMessage(LeaderMessage message) {
        announceFeatureVersion();
        connection.sendMessage(LeaderMessage.CODEC, message);
    }

    /** The follower's metadata can still lack the finalization of an upgrade. */
    private void announceFeatureVersion() {
        int featureVersion = context.store().getFeatureVersion();
        if (featureVersion > sentFeatureVersion
                && Math.min(featureVersion, connection.getProtocolVersion()) >= FeatureVersion.V4) {
            sentFeatureVersion = featureVersion;
            connection.sendMessage(LeaderMessage.CODEC, new LeaderMessage.StoreVersion(featureVersion));
        }
    }

    void handleTick() {
        long nowMs = context.clock().getActiveMs();
        if (nowMs - lastContactMs > context.settings().stallTimeoutMs()) {
            close();
            return;
        }
        responseDue |= context.heartbeats().isHeartbeatDue(lastSendMs);
        joinGate.recordTick(nowMs, getUnacknowledgedMs(nowMs), scheduler.isCatchingUp());
        scheduler.handleTick();
        sendResponse();
    }

    void close() {
        connection.close();
        delayMeter.endSample(context.clock().getActiveMs());
        leaderSet.removeSession(this);
        List.copyOf(subscriptions.values()).forEach(Subscription::close);
    }

    private void handleFetch(FollowerMessage.Fetch fetch) {
        lastContactMs = context.clock().getActiveMs();
        leaderSet.recordContact(lastContactMs);
        clockExchange.handleContact();
        followerDiskFull = fetch.diskFull();
        fetch.departures().forEach(this::handleDeparture);
        if (!fetch.lookups().isEmpty()) {
            context.metrics().lookupRequests.increment();
            context.metrics().lookupPartitions.add(fetch.lookups().size());
            fetch.lookups().forEach(LeaderSession::validateLookup);
            fetch.lookups().forEach(this::handleLookup);
            leaderSet.recordWaitingLookups();
        }
        fetch.starts().forEach(this::handleStart);
        handleDurableResponses(fetch.durableResponseCount());
        scheduler.setLimits(fetch.liveLimitBytes(), fetch.catchUpLimitBytes());
        long answeredSequence = Math.min(fetch.probeSequence(), sentProbeSequence);
        while (!pendingProbes.isEmpty() && pendingProbes.getFirst().sequence() <= answeredSequence) {
            pendingProbes.removeFirst().onAnswer().run();
        }
    }

    private void handleCompactionReport(FollowerMessage.CompactionReport report) {
        Subscription subscription = subscriptions.get(report.handle());
        if (subscription != null && report.state().isWellFormed()) {
            subscription.recordCompactionReport(report.state());
            leaderSet.getCompaction().handleReport(subscription.getLeader(), report.state());
        }
    }

    private void handleLeaseRequests(List<FollowerMessage.LeaseRequest> requests) {
        requests.forEach(request -> readLeases.handleRequest(request.requestId(), subscriptions.get(request.handle())));
    }

    private void handleDeparture(Departure departure) {
        Subscription subscription = subscriptions.get(departure.handle());
        if (subscription != null) {
            subscription.close();
            subscription.getLeader().handleFollowerEpoch(departure.knownEpoch());
        }
    }

    /**
     * R6: only the leader of the follower's epoch answers, once that epoch has started. A lookup from an older epoch
     * gets no answer, because the follower will learn the new epoch from the metadata and ask again.
     */
    private void handleLookup(EpochLookup lookup) {
        Leader leader = leaderSet.findLeader(lookup.partitionId());
        if (leader != null && leader.getEpoch() == lookup.leaderEpoch() && leader.isStarted()) {

            answerLookup(leader.getLog(), lookup);
        } else if (leader == null || leader.getEpoch() <= lookup.leaderEpoch()) {
            waitingLookups.put(lookup.partitionId(), lookup);
            if (leader != null) {
                leader.handleFollowerEpoch(lookup.leaderEpoch());
            }
        }
    }

    private void answerLookup(PartitionLog log, EpochLookup lookup) {
        List<LogPosition> epochEnds = lookup.epochs().stream()
                .map(epoch -> log.getEpochHistory().findEpochEnd(epoch, log.getLogEndOffset()))
                .toList();
        response.getAnswers().add(new EpochAnswer(lookup.handle(), epochEnds));
        requestResponse();
    }

    /** Runs on arrival: a waiting lookup is answered inside a metadata update, where an exception stops the broker. */
    private static void validateLookup(EpochLookup lookup) {
        if (lookup.epochs().stream().anyMatch(epoch -> epoch > lookup.leaderEpoch())) {
            throw new MalformedDataException("lookup=" + lookup + " names an epoch above the leader's");
        }
    }

    private void handleStart(FetchStart start) {
        Leader leader = leaderSet.findLeader(start.partitionId());
        if (leader != null && leader.getEpoch() == start.leaderEpoch() && leader.isStarted()) {
            addSubscription(leader, start);
        }
    }

    private void addSubscription(Leader leader, FetchStart start) {
        if (subscriptions.containsKey(start.handle()) || !Subscription.isPrefix(start.position(), leader.getLog())) {
            throw new MalformedDataException("start=" + start + " repeats a handle or diverges from the leader's log");
        }
        Subscription subscription = new Subscription(this, start.handle(), leader, start.position());
        subscriptions.put(start.handle(), subscription);
        subscription.sendLogStart();
        subscription.requestRecords();
        recordSentPosition(
                subscription, start.position().epoch(), start.position().offset());
        requestResponse();
    }

    private void handleDurableResponses(long responseCount) {
        if (responseCount > sentResponseCount) {
            throw new MalformedDataException(
                    "durableResponseCount=" + responseCount + " exceeds sentResponseCount=" + sentResponseCount);
        }
        delayMeter.recordAcknowledgement(responseCount, lastContactMs);
        if (sentPositions.hasPositionWithin(responseCount)
                && lastContactMs - sentPositions.getOldestSentMs()
                        > context.settings().stallTimeoutMs() / 2
                && getUnacknowledgedMs(lastContactMs) <= context.settings().stallTimeoutMs() / 2) {
            lastQueuedProgressMs = lastContactMs;
        }
        if (sentPositions.hasPositionWithin(responseCount)) {
            long delayMs = lastContactMs - sentPositions.getOldestSentMs();
            context.metrics().replicateStage.recordNanos(TimeUnit.MILLISECONDS.toNanos(delayMs));
            peakDelayMs.recordSample(delayMs, lastContactMs);
        }
        for (int prefetchedCount = 0; sentPositions.hasPositionWithin(responseCount); prefetchedCount--) {
            if (prefetchedCount == 0) {
                prefetchedCount = sentPositions.prefetchLeaders(responseCount, leaderSet.getPrefetchBatch());
            }
            lastAcknowledgementMs = lastContactMs;
            sentPositions.acknowledgeOldest(lastContactMs);
        }
    }

    void requestResponse() {
        responseDue = true;
        leaderSet.requestSend();
    }

    private record PendingProbe(long sequence, Runnable onAnswer) {}

    /** Listens on a follower's connection, and opens the session on its first message if this broker is serving. */
    public static final class Handshake implements PeerListener {
        private final PeerConnection connection;
        private final Supplier<@Nullable LeaderSet> leaderSetSource;
        private @Nullable LeaderSession session;

        public Handshake(PeerConnection connection, Supplier<@Nullable LeaderSet> leaderSetSource) {
            this.connection = connection;
            this.leaderSetSource = leaderSetSource;
        }

        @Override
        public void handleMessage(ByteBuffer bytes) {
            FollowerMessage message = connection.decodeMessage(FollowerMessage.CODEC, bytes);
            if (session != null && message instanceof FollowerMessage.Fetch fetch) {
                session.handleFetch(fetch);
            } else if (session != null && message instanceof FollowerMessage.Clock(ClockReading reading)) {
                session.clockExchange.handleReading(reading);
            } else if (session != null && message instanceof FollowerMessage.BacklogSpace(long sizeBytes)) {
                session.backlogSpaceBytes = sizeBytes;
            } else if (session != null && message instanceof FollowerMessage.Receiving) {
                session.recordReceiving();
            } else if (session != null && message instanceof FollowerMessage.WarmingUp) {
                session.joinGate.recordWarmUp(session.context.clock().getActiveMs());
            } else if (session != null && message instanceof FollowerMessage.CompactionReport report) {
                session.handleCompactionReport(report);
            } else if (session != null && message instanceof FollowerMessage.LeaseRequests leases) {
                session.handleLeaseRequests(leases.requests());
            } else if (session == null && message instanceof FollowerMessage.Hello(long incarnation, int shardIndex)) {
                openSession(new BrokerIncarnation(connection.getRemoteNodeId(), incarnation), shardIndex);
            } else {
                throw new MalformedDataException("a replication session starts with exactly one Hello");
            }
        }

        @Override
        public void handleClose(CloseReason reason) {
            if (session != null) {
                List<Leader> leaders = session.listLeaders();
                BrokerIncarnation follower = session.getFollower();
                session.close();
                leaders.forEach(leader -> leader.handleFollowerDisconnect(follower));
            }
        }

        private void openSession(BrokerIncarnation follower, int shardIndex) {
            LeaderSet leaderSet = leaderSetSource.get();
            if (leaderSet == null
                    || follower.brokerId() == leaderSet.getContext().identity().brokerId()
                    || leaderSet.isSuperseded(follower)) {
                connection.close();
            } else {
                session = new LeaderSession(leaderSet, connection, new PeerShard(follower, shardIndex));
                leaderSet.addSession(session);
            }
        }
    }
}
