package io.epochlog.replication.follower;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.replication.common.ClockExchange;
import io.epochlog.replication.common.PeerShard;
import io.epochlog.replication.common.PeerStoreVersion;
import io.epochlog.replication.common.PrefetchBatch;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.replication.protocol.ClockReading;
import io.epochlog.replication.protocol.FollowerMessage;
import io.epochlog.replication.protocol.LeaderMessage;
import io.epochlog.replication.protocol.PartitionEntry;
import io.epochlog.replication.protocol.ReusableResponse;
import io.epochlog.replication.replica.Replica;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.PacedTask;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.CloseReason;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.snapshot.LogSnapshot;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The follower's end of the session with one shard of a leader incarnation. It carries all their common partitions, and reconnects
 * while any remain, or its link is cut. Credit for more records is granted as earlier ones become durable.
 */
final class FollowerSession {
    private static final Codec<LogSnapshot> SNAPSHOT_CODEC = Codec.deriveFrom(LogSnapshot.class);

    /** For this long after the store was backlogged, the sessions share its backlog limit. */
    private static final long SHARED_WINDOW_MS = 5_000;

    private final ReplicationContext context;
    private final BrokerIncarnation leader;
    private final int leaderShardIndex;
    private final Int2ObjectMap<Follower> followers = new Int2ObjectLinkedOpenHashMap<>();
    private final PacedTask fetchTask;
    private final CRC32C batchChecksum = new CRC32C();
    private final PrefetchBatch prefetchBatch = new PrefetchBatch();
    private final IntSupplier sessionCount;
    private final RebuildReporter rebuildReporter;
    private @Nullable Link link;
    private final long startMs;
    private int nextHandle;
    private long nextCutLinkReportMs = Long.MIN_VALUE;
    private long closeMs;
    private long sharedWindowEndMs = Long.MIN_VALUE;
    private long lastContactMs = Long.MIN_VALUE / 2;

    /** Whether the leader has closed the connection since it was last heard. */
    private boolean closedByLeader;

    FollowerSession(
            ReplicationContext context, PeerShard peer, IntSupplier sessionCount, RebuildReporter rebuildReporter) {
        this.rebuildReporter = rebuildReporter;
        this.sessionCount = sessionCount;
        this.context = context;
        leader = peer.broker();
        leaderShardIndex = peer.shardIndex();
        startMs = context.clock().getActiveMs();
        fetchTask = new PacedTask(context.getLoop(), 0, this::sendFetch);
        connect();
    }

    int getLeaderId() {
        return leader.brokerId();
    }

    RebuildReporter getRebuildReporter() {
        return rebuildReporter;
    }

    long getLastContactMs() {
        return lastContactMs;
    }

    /** Returns an instance that the session's followers share. */
    CRC32C getBatchChecksum() {
        return batchChecksum;
    }

    /** Returns whether the leader's process has probably ended, and the metadata does not show that yet. */
    boolean isElectionExpected() {
        return closedByLeader
                && !followers.isEmpty()
                && context.clock().getActiveMs() - closeMs < ReplicationSettings.ELECTION_TIMEOUT_MS;
    }

    /** Returns whether the leader has been silent for the stall timeout, although the controller hears it. */
    boolean isLinkCut() {
        return context.clock().getActiveMs() - Math.max(startMs, lastContactMs)
                        > context.settings().stallTimeoutMs()
                && context.controller().getImage().isLive(leader);
    }

    Collection<Follower> getFollowers() {
        return followers.values();
    }

    Follower addFollower(Replica replica, PartitionState state) {
        Follower follower = new Follower(context, this, nextHandle, replica, state);
        followers.put(nextHandle++, follower);
        sendRequest(follower);
        return follower;
    }

    void removeFollower(int handle, int knownEpoch) {
        followers.remove(handle);
        if (link != null) {
            link.departures.add(new FollowerMessage.Departure(handle, knownEpoch));
            fetchTask.requestRun();
        }
    }

    /** Ends the fetch of {@code handle}, so that its entries in flight are ignored, and returns its follower's new handle. */
    int replaceHandle(int handle, int knownEpoch) {
        Follower follower = followers.get(handle);
        removeFollower(handle, knownEpoch);
        followers.put(nextHandle, follower);
        return nextHandle++;
    }

    /** Has the next fetch carry the follower's lookup or fetch start. */
    void sendRequest(Follower follower) {
        if (link != null) {
            link.requesters.add(follower);
            fetchTask.requestRun();
        }
    }

    void handleTick() {
        long nowMs = context.clock().getActiveMs();
        if (nowMs >= nextCutLinkReportMs && isLinkCut()) {
            nextCutLinkReportMs = nowMs + ControllerChannel.CUT_LINK_REPORT_INTERVAL_MS;
            context.controller().reportCutLink(leader);
        }
        if (link != null && nowMs - link.lastReceiveMs > link.getSilenceTimeoutMs()) {
            disconnect();
        }
        if (link == null) {
            connect();
        } else if (context.heartbeats().isHeartbeatDue(link.lastSendMs)
                || link.sentDiskFull != context.store().isDiskFull()) {
            link.fetchDue = true;
            sendFetch();
        }
    }

    void reportWarmUp() {
        if (link != null && link.responseCount > 0 && link.connection.getProtocolVersion() >= FeatureVersion.V4) {
            link.connection.sendMessage(FollowerMessage.CODEC, new FollowerMessage.WarmingUp());
        }
    }

    /** Returns a task that sends {@code message} if the current connection is still open. */
    Runnable prepareMessage(FollowerMessage message) {
        Link target = link;
        return () -> {
            if (target != null && target.equals(link)) {
                target.connection.sendMessage(FollowerMessage.CODEC, message);
            }
        };
    }

    void disconnect() {
        if (link != null) {
            link.connection.close();

            link = null;
            List.copyOf(followers.values()).forEach(Follower::endReads);
        }
    }

    /** Returns null until a leader that grants leases has answered on the current connection. */
    @Nullable
    LeaseChannel findLeaseChannel() {
        return link != null && link.versionNegotiated && link.connection.getProtocolVersion() >= FeatureVersion.V4
                ? link.leaseChannel
                : null;
    }

    /** More than two leaders share two windows, down to a quarter each, since all fill the WAL ahead of live appends. */
    private int getCatchUpWindowBytes() {
        return context.settings().catchUpWindowBytes() * 2 / Math.clamp(sessionCount.getAsInt(), 2, 8);
    }

    /** Credit cannot be withdrawn, so the full windows of many leaders would take a slow disk seconds beyond its backlog limit. */
    private long getLiveWindowBytes() {
        long windowBytes = context.settings().liveWindowBytes();
        return context.clock().getActiveMs() < sharedWindowEndMs
                ? Math.min(
                        windowBytes,
                        Math.ceilDiv(context.store().getBacklogLimitBytes(), Math.max(1, sessionCount.getAsInt())))
                : windowBytes;
    }

    private void connect() {
        BrokerState broker = context.controller().getImage().findBroker(leader.brokerId());
        // A later incarnation has its own session, and accepts only one from this broker.
        if (broker != null && broker.identity().equals(leader)) {
            link = new Link(broker.profile().peerEndpoint());
            followers.values().forEach(this::sendRequest);
        }
    }

    private void sendFetch() {
        if (link != null) {
            link.sendFetch();
        }
    }

    /** The state of one connection. Nothing in it survives a reconnect. */
    private final class Link implements PeerListener {
        private final PeerConnection connection;
        private final ClockExchange clockExchange;
        private final LeaseChannel leaseChannel;
        private final ReusableResponse response = new ReusableResponse();
        private final BatchAssembler batchAssembler = new BatchAssembler();
        private final Set<Follower> requesters = new LinkedHashSet<>();

        private final List<FollowerMessage.Departure> departures = new ArrayList<>();
        private ByteArrayOutputStream snapshotBytes = new ByteArrayOutputStream(0);
        private long responseCount;
        private long durableResponseCount;
        private long durableLiveBytes;
        private long durableCatchUpBytes;
        private long liveLimitBytes;
        private long catchUpLimitBytes;
        private long probeSequence;
        private boolean fetchDue;
        private boolean pollingDisk;
        private boolean sentDiskFull;
        private boolean accepted;
        private boolean versionNegotiated;
        private long lastReceiveMs;
        private long lastSendMs;

        Link(Endpoint endpoint) {
            connection = context.runtime()
                    .network()
                    .connectToShard(leader.brokerId(), leaderShardIndex, endpoint, PeerService.REPLICATION, this);
            clockExchange = new ClockExchange(context, connection);
            leaseChannel = new LeaseChannel(context.getLoop(), connection);
            connection.sendMessage(
                    FollowerMessage.CODEC,
                    new FollowerMessage.Hello(
                            context.identity().incarnation(), context.runtime().shardIndex()));
            lastReceiveMs = context.clock().getActiveMs();
        }

        /** The first message takes up to four round trips: those of TCP, TLS, the handshake and the first fetch. */
        long getSilenceTimeoutMs() {
            long timeoutMs = context.settings().stallTimeoutMs() * 3 / 2;
            return accepted && !versionNegotiated ? 4 * timeoutMs : timeoutMs;
        }

        @Override
        public void handleConnect() {
            accepted = true;
        }

        @Override
        public void handleMessage(ByteBuffer bytes) {
            lastReceiveMs = context.clock().getActiveMs();
            lastContactMs = lastReceiveMs;
            closedByLeader = false;
            versionNegotiated = true;
            clockExchange.handleContact();
            if (response.decodeMessage(bytes, connection.getProtocolVersion())) {
                handleResponse();
                response.clearContent();
                return;
            }
            switch (connection.decodeMessage(LeaderMessage.CODEC, bytes)) {
                case LeaderMessage.Response _ -> throw new IllegalStateException("a Response was not decoded in place");
                case LeaderMessage.Clock(ClockReading reading) -> clockExchange.handleReading(reading);
                case LeaderMessage.SnapshotPart part -> handleSnapshotPart(part);
                case LeaderMessage.Compaction(int handle, CompactionState state) ->
                    deliverTo(handle, follower -> follower.handleCompactionState(state));
                case LeaderMessage.LeaseAnswers leases -> leaseChannel.handleAnswers(leases.answers());
                case LeaderMessage.BatchPart part -> handleBatchPart(part);
                case LeaderMessage.StoreVersion(int featureVersion) ->
                    PeerStoreVersion.adoptVersion(context.store(), featureVersion);
            }
        }

        @Override
        public void handlePartialMessage() {
            long nowMs = context.clock().getActiveMs();
            if (nowMs - lastReceiveMs >= ReplicationSettings.TICK_INTERVAL_MS) {
                lastReceiveMs = nowMs;
                lastContactMs = nowMs;
                if (connection.getProtocolVersion() >= FeatureVersion.V2) {
                    connection.sendMessage(FollowerMessage.CODEC, new FollowerMessage.Receiving());
                }
            }
        }

        @Override
        public void handleClose(CloseReason reason) {
            if (!closedByLeader) {
                closedByLeader = true;
                closeMs = context.clock().getActiveMs();
            }
            disconnect();
        }

        /** R1: an unknown handle belongs to an epoch that the follower has left, and is ignored (H8). */
        private void handleResponse() {
            for (LeaderMessage.EpochAnswer answer : response.getAnswers()) {
                deliverTo(answer.handle(), follower -> follower.handleAnswer(answer.epochEnds()));
            }
            for (int index = 0; index < response.getEntryCount(); index += PrefetchBatch.MAX_TARGET_COUNT) {
                handleEntries(index, Math.min(response.getEntryCount(), index + PrefetchBatch.MAX_TARGET_COUNT));
            }
            acknowledgeWhenDurable(++responseCount, response.getLiveBytes(), response.getCatchUpBytes());
            if (response.getProbeSequence() != probeSequence) {
                probeSequence = response.getProbeSequence();
                fetchDue = true;
                fetchTask.requestRun();
            }
        }

        private void handleEntries(int firstIndex, int endIndex) {
            prefetchEntries(firstIndex, endIndex);
            for (int index = firstIndex; index < endIndex; index++) {
                Follower follower = findFollower(index);
                if (follower != null) {
                    try {
                        follower.handleEntry(response.getEntry(index));
                    } catch (MalformedDataException e) {
                        handleRefusal(follower, e);
                    }
                }
            }
        }

        private void deliverTo(int handle, Consumer<Follower> handler) {
            Follower follower = followers.get(handle);
            if (follower != null) {
                try {
                    handler.accept(follower);
                } catch (MalformedDataException e) {
                    handleRefusal(follower, e);
                }
            }
        }

        /** Without the checksums of version 2, the entry can be another partition's, for which no acknowledgement may follow. */
        private void handleRefusal(Follower follower, MalformedDataException cause) {
            if (connection.getProtocolVersion() < FeatureVersion.V2) {
                throw cause;
            }
            follower.restartAfterRefusal(cause);
        }

        private void prefetchEntries(int firstIndex, int endIndex) {
            for (int index = firstIndex; index < endIndex; index++) {
                Follower follower = findFollower(index);
                if (follower != null) {
                    prefetchBatch.addTarget(follower);
                }
            }
            prefetchBatch.loadTargets(0);
            for (int index = firstIndex; index < endIndex; index++) {
                Follower follower = findFollower(index);
                if (follower != null) {
                    follower.prefetchEntry(response.getEntry(index));
                }
            }
        }

        private @Nullable Follower findFollower(int entryIndex) {
            return followers.get(response.getEntry(entryIndex).getHandle());
        }

        /** R5: a response is acknowledged only once it is durable. */
        private void acknowledgeWhenDurable(long responseNumber, long liveBytes, long catchUpBytes) {
            context.store().awaitDurable(() -> {
                durableResponseCount = Math.max(durableResponseCount, responseNumber);
                durableLiveBytes = Math.max(durableLiveBytes, liveBytes);
                durableCatchUpBytes = Math.max(durableCatchUpBytes, catchUpBytes);
                fetchDue = true;
                fetchTask.requestRun();
            });
        }

        private void handleBatchPart(LeaderMessage.BatchPart part) {
            LeaderMessage.PartitionData data = part.data();
            if (!followers.containsKey(data.handle())) {
                batchAssembler.discardBatch();
            }
            deliverTo(data.handle(), follower -> {
                ByteBuffer batch = batchAssembler.addPart(part);
                if (batch != null) {
                    PartitionEntry entry =
                            response.addEntry(data.handle(), data.highWatermark(), data.logStartOffset());
                    entry.setBatches(batch, 0, batch.limit(), data.appendTimeMs());
                    follower.handleEntry(entry);
                }
            });
            response.clearContent();
        }

        private void handleSnapshotPart(LeaderMessage.SnapshotPart part) {
            if (!part.isIntact()) {
                throw new MalformedDataException("a snapshot part of handle=" + part.handle() + " fails its CRC");
            }
            byte[] partBytes = new byte[part.bytes().remaining()];
            part.bytes().get(partBytes);
            snapshotBytes.writeBytes(partBytes);
            if (part.last()) {
                LogSnapshot snapshot =
                        connection.decodeMessage(SNAPSHOT_CODEC, ByteBuffer.wrap(snapshotBytes.toByteArray()));
                snapshotBytes = new ByteArrayOutputStream(0);
                deliverTo(part.handle(), follower -> follower.handleSnapshot(snapshot));
            }
        }

        private void sendFetch() {
            List<FollowerMessage.EpochLookup> lookups = new ArrayList<>();
            List<FollowerMessage.FetchStart> starts = new ArrayList<>();

            requesters.forEach(follower -> follower.addRequest(lookups, starts));

            boolean creditGranted = grantCredit(!starts.isEmpty());
            if (fetchDue || creditGranted || !requesters.isEmpty() || !departures.isEmpty()) {
                sentDiskFull = context.store().isDiskFull();
                if (sentDiskFull && versionNegotiated && connection.getProtocolVersion() >= FeatureVersion.V4) {
                    connection.sendMessage(
                            FollowerMessage.CODEC,
                            new FollowerMessage.BacklogSpace(context.store().getBacklogSpaceBytes()));
                }
                ClockReading reading = clockExchange.pollReading();
                if (reading != null) {
                    connection.sendMessage(FollowerMessage.CODEC, new FollowerMessage.Clock(reading));
                }
                connection.sendMessage(
                        FollowerMessage.CODEC,
                        new FollowerMessage.Fetch(
                                departures,
                                lookups,
                                starts,
                                durableResponseCount,
                                liveLimitBytes,
                                catchUpLimitBytes,
                                probeSequence,
                                sentDiskFull));
                lastSendMs = context.clock().getActiveMs();
            }
            fetchDue = false;
            requesters.clear();

            departures.clear();
        }

        /**
         * Raises the limits unless the disk is behind, and returns whether they changed. A full disk grants credit from its
         * reserve, which the leader spends only on consumer groups and epoch starts. Once that is exhausted, only a fetch
         * start gets a window: epoch starts need credit, and reads and retention need those.
         */
        private boolean grantCredit(boolean startsFetching) {
            long newLiveLimit = Math.max(liveLimitBytes, durableLiveBytes + getLiveWindowBytes());
            long newCatchUpLimit = Math.max(catchUpLimitBytes, durableCatchUpBytes + getCatchUpWindowBytes());
            if ((newLiveLimit == liveLimitBytes && newCatchUpLimit == catchUpLimitBytes)
                    || (context.store().isReserveExhausted() && !startsFetching)) {
                return false;
            }
            boolean backlogged = context.store().isBacklogged();
            boolean catchUpDelayed =
                    newCatchUpLimit != catchUpLimitBytes && context.store().isBusy();
            if (backlogged) {
                sharedWindowEndMs = context.clock().getActiveMs() + SHARED_WINDOW_MS;
            }
            if (backlogged || catchUpDelayed) {
                pollDisk();
            }
            if (backlogged || (catchUpDelayed && newLiveLimit == liveLimitBytes)) {
                return false;
            }
            liveLimitBytes = newLiveLimit;
            catchUpLimitBytes = catchUpDelayed ? catchUpLimitBytes : newCatchUpLimit;
            return true;
        }

        private void pollDisk() {
            if (!pollingDisk) {
                pollingDisk = true;
                context.getLoop().scheduleMs(ReplicationSettings.BACKLOG_POLL_INTERVAL_MS, () -> {
                    pollingDisk = false;
                    fetchTask.requestRun();
                });
            }
        }
    }
}
