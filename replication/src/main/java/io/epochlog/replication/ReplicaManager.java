package io.epochlog.replication;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.api.PartitionFollower;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.RemoteStorage;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.replication.clock.HeartbeatSchedule;
import io.epochlog.replication.clock.MedianClock;
import io.epochlog.replication.clock.RetentionClock;
import io.epochlog.replication.common.MetadataRefresher;
import io.epochlog.replication.common.PlannedLosses;
import io.epochlog.replication.common.ProposalSender;
import io.epochlog.replication.common.ReplicationContext;
import io.epochlog.replication.common.ReplicationMetrics;
import io.epochlog.replication.common.ShardActivities;
import io.epochlog.replication.leader.Leader;
import io.epochlog.replication.leader.LeaderSession;
import io.epochlog.replication.leader.LeaderSet;
import io.epochlog.replication.leader.ReadLeases;
import io.epochlog.replication.replica.LocalReplicas;
import io.epochlog.replication.retention.RetentionChannel;
import io.epochlog.replication.retention.RetentionRequest;
import io.epochlog.replication.transaction.Participants;
import io.epochlog.runtime.ActiveClock;
import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.network.PeerConnection;
import io.epochlog.runtime.network.PeerListener;
import io.epochlog.runtime.network.PeerService;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.api.LogStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of replication on a shard. It serves between {@link #beginIncarnation} and {@link #endIncarnation},
 * and keeps no role, session or proposal from one incarnation to the next (R2). Confined to the state thread.
 */
public final class ReplicaManager implements LocalReplicas {
    private static final long ISOLATION_PERIOD_MS = 4_000;
    private static final long ISOLATION_DURATION_MS = 1_500;

    private final NodeRuntime runtime;
    private final ReplicationSettings settings;
    private final ControllerChannel controller;
    private final LogStore store;
    private final SharedReplication shared;
    private final ActiveClock clock;
    private final HeartbeatSchedule heartbeats;
    private final MedianClock medianClock;
    private final RetentionClock retentionClock;
    private final ReplicationMetrics metrics;
    private final List<Consumer<PartitionLeader>> leadershipListeners = new ArrayList<>();
    private final PlannedLosses plannedLosses;
    private final Set<PartitionId> continuousIds = new HashSet<>();
    private final Participants transactionParticipants;
    private final RetentionChannel retentionChannel;
    private @Nullable ReplicaSet replicas;
    private @Nullable RemoteStorage remoteStorage;
    /** Whether this broker has leaderships, and neither the controller nor the ISR of any confirms it. */
    private boolean unconfirmed;

    private long lastConfirmedMs;

    public ReplicaManager(
            NodeRuntime runtime,
            ReplicationSettings settings,
            ControllerChannel controller,
            LogStore store,
            SharedReplication shared) {
        this.shared = shared;
        store.listPartitions().forEach(partitionId -> shared.logHolders.addHolder(partitionId, runtime.shardIndex()));
        this.runtime = runtime;
        this.settings = settings;
        this.controller = controller;
        this.store = store;
        clock = new ActiveClock(runtime.loop(), ReplicationSettings.TICK_INTERVAL_MS);
        heartbeats = new HeartbeatSchedule(runtime.loop(), clock);
        medianClock = new MedianClock(runtime.loop(), runtime.nodeId(), controller::getImage);
        retentionClock = new RetentionClock(runtime.loop(), controller, medianClock);
        metrics = new ReplicationMetrics(runtime.metrics());
        plannedLosses = new PlannedLosses(runtime.loop());
        controller.addMetadataListener(update -> runIfServing(set -> set.applyUpdate(update)));
        runtime.network().listen(PeerService.REPLICATION, this::acceptFollower);
        retentionChannel = new RetentionChannel(runtime, controller, shared.retentionCalls, this::listBounds);
        transactionParticipants = new Participants(runtime, controller, shared.transactionCalls, this::findLeader);
        leadershipListeners.add(transactionParticipants::handleLeadership);
        runtime.loop().repeatEveryMs(ReplicationSettings.TICK_INTERVAL_MS, () -> {
            clock.recordTick();
            heartbeats.handleTick();
            medianClock.updateMedian();
            retentionClock.handleTick();
            runIfServing(ReplicaSet::handleTick);
            reviewConfirmation();
        });
        runtime.loop()
                .repeatEveryMs(
                        settings.retentionIntervalMs(),
                        () -> runIfServing(set -> {
                            set.getLeaders().getRetention().runRound();
                            set.getLeaders().getCompaction().runRound();
                        }));
        registerGauge(
                "leader_partitions",
                "Partitions that this broker leads.",
                set -> set.getLeaders().countLeaders(leader -> true));
        registerGauge(
                "isr_sync_timeout_milliseconds",
                "How long a lagging follower may acknowledge nothing; it grows with delays that most replicas share.",
                set -> set.getLeaders().getSyncTimeoutMs());
        registerGauge(
                "under_min_isr_partitions",
                "Led partitions that refuse writes because too few replicas are in sync.",
                set -> set.getLeaders().countLeaders(leader -> !leader.hasEnoughReplicas()));
        registerGauge(
                "under_replicated_partitions",
                "Led partitions with a replica that is not in sync.",
                set -> set.getLeaders().countLeaders(Leader::isUnderReplicated));
        registerGauge(
                "stopped_replicas",
                "Replicas that stopped because their leader contradicts committed data, or the metadata their shard.",
                set -> set.getFollowers().countStoppedFollowers() + set.countMisplacedLogs());
        registerGauge(
                "epoch_lookups_waiting_peak",
                "Most epoch lookups that have waited at once for their epoch to start.",
                set -> set.getLeaders().getPeakWaitingLookupCount());
        registerGauge(
                "clock_skew_milliseconds",
                "How far this broker's clock is ahead of the median of its peers' and its own.",
                _ -> medianClock.getLocalSkewMs());
        runtime.metrics()
                .registerGaugeFamily(new GaugeFamily(
                        "partition_high_watermark",
                        "The end of the committed records of each led partition, without offset gaps.",
                        List.of("topic", "partition"),
                        runtime.loop(),
                        this::collectHighWatermarks));
    }

    /** Call before {@link #beginIncarnation}. */
    public void setRemoteStorage(RemoteStorage storage) {
        remoteStorage = storage;
    }

    @Override
    public @Nullable RemoteStorage findRemoteStorage() {
        return remoteStorage;
    }

    public PlannedLosses getPlannedLosses() {
        return plannedLosses;
    }

    /** Starts to serve. The image holds the registration of {@code identity}, and the store has recorded it. */
    public void beginIncarnation(BrokerIncarnation identity) {
        plannedLosses.recordRegistration(identity);
        ProposalSender proposals = new ProposalSender(runtime.loop(), controller);
        replicas = new ReplicaSet(
                new ReplicationContext(
                        identity,
                        runtime,
                        settings,
                        controller,
                        new MetadataRefresher(controller),
                        store,
                        clock,
                        heartbeats,
                        medianClock,
                        retentionClock,
                        proposals,
                        plannedLosses,
                        continuousIds,
                        retentionChannel,
                        remoteStorage,
                        metrics,
                        shared.activities,
                        shared.logHolders),
                shared.logHolders,
                transactionParticipants,
                leader -> leadershipListeners.forEach(listener -> listener.accept(leader)));
        replicas.applyImage(controller.getImage());
    }

    /** Stops serving, and runs {@code onIdle} once no log is being changed, possibly inside this call. */
    public void endIncarnation(Runnable onIdle) {
        ReplicaSet closedReplicas = replicas;
        replicas = null;
        if (closedReplicas == null) {
            onIdle.run();
        } else {
            closedReplicas.close(onIdle);
        }
    }

    @Override
    public @Nullable PartitionLeader findLeader(PartitionId partitionId) {
        return replicas == null ? null : replicas.getLeaders().findLeader(partitionId);
    }

    @Override
    public @Nullable PartitionFollower findFollower(PartitionId partitionId, int epoch) {
        return replicas == null ? null : replicas.findFollower(partitionId, epoch);
    }

    @Override
    public List<BrokerState> listReadReplicas(PartitionId partitionId, String rack, long offset) {
        Leader leader = replicas == null ? null : replicas.getLeaders().findLeader(partitionId);
        return leader == null ? List.of() : ReadLeases.listReadReplicas(leader, controller.getImage(), rack, offset);
    }

    @Override
    public void addLeadershipListener(Consumer<PartitionLeader> listener) {
        leadershipListeners.add(listener);
    }

    @Override
    public boolean isServing() {
        return replicas != null;
    }

    @Override
    public boolean hasLeadership() {
        return publishActivity().hasLeader();
    }

    @Override
    public boolean isIsolated() {
        if (replicas == null || replicas.getContext().isConfirmedByController()) {
            return false;
        }
        ShardActivities.Activity activity = publishActivity();
        // A client asks its least busy connection for Metadata, and would keep learning from a deposed broker that it
        // leads.
        return (activity.fenced() && !activity.hasLeader()) || !activity.inContact();
    }

    /** It alternates, because the silent nodes may be down instead, and then no other broker can answer either. */
    @Override
    public boolean shouldRedirectClients() {
        return unconfirmed && (clock.getActiveMs() - lastConfirmedMs) % ISOLATION_PERIOD_MS < ISOLATION_DURATION_MS;
    }

    @Override
    public void awaitElections(Runnable task) {
        if (replicas == null) {
            task.run();
        } else {
            replicas.getFollowers().awaitElections(task);
        }
    }

    @Override
    public Participants getTransactionParticipants() {
        return transactionParticipants;
    }

    @Override
    public RetentionChannel getRetentionChannel() {
        return retentionChannel;
    }

    private Map<PartitionId, Long> listBounds(RetentionRequest.Bound bound) {
        Map<PartitionId, Long> offsets = new LinkedHashMap<>();
        runIfServing(set -> set.getLeaders()
                .forEachLeader(leader -> offsets.put(
                        leader.getPartitionId(),
                        bound == RetentionRequest.Bound.LOG_START
                                ? leader.getVisibleStartOffset()
                                : leader.getLog().getHighWatermark())));
        offsets.values().removeIf(offset -> offset == 0);
        return offsets;
    }

    /** Returns the activity of the whole broker. */
    private ShardActivities.Activity publishActivity() {
        ShardActivities.Activity activity = ShardActivities.Activity.NONE;
        if (replicas != null) {
            LeaderSet leaders = replicas.getLeaders();
            long lastContactMs =
                    Math.max(leaders.getLastContactMs(), replicas.getFollowers().getLastContactMs());
            activity = new ShardActivities.Activity(
                    leaders.hasLeader(),
                    leaders.hasServingLeader(),
                    leaders.isFencedSinceUpdate(),
                    clock.getActiveMs() - lastContactMs < ReplicationSettings.CONFIRMATION_TIMEOUT_MS);
        }
        return shared.activities.publishActivity(runtime.shardIndex(), activity);
    }

    private void reviewConfirmation() {
        ShardActivities.Activity activity = publishActivity();
        unconfirmed = replicas != null
                && !replicas.getContext().isConfirmedByController()
                && activity.hasLeader()
                && !activity.hasServingLeader();
        if (!unconfirmed) {
            lastConfirmedMs = clock.getActiveMs();
        }
    }

    private PeerListener acceptFollower(PeerConnection connection) {
        return new LeaderSession.Handshake(connection, () -> replicas == null ? null : replicas.getLeaders());
    }

    private void runIfServing(Consumer<ReplicaSet> action) {
        if (replicas != null) {
            action.accept(replicas);
        }
    }

    /** Omits a leader whose high watermark can still be stale, so that the metric does not decrease in a failover. */
    private void collectHighWatermarks(GaugeFamily.Sink sink) {
        runIfServing(set -> set.getLeaders().forEachLeader(leader -> {
            PartitionId partitionId = leader.getPartitionId();
            Topic topic = controller.getImage().findTopic(partitionId.topicId());
            if (topic != null && leader.isEpochCommitted()) {
                sink.addSample(
                        leader.getGaps().countRecordsBelow(leader.getLog().getHighWatermark()),
                        topic.name(),
                        Integer.toString(partitionId.index()));
            }
        }));
    }

    private void registerGauge(String name, String help, ToLongFunction<ReplicaSet> value) {
        runtime.metrics().registerGauge(name, help, () -> replicas == null ? 0 : value.applyAsLong(replicas));
    }
}
