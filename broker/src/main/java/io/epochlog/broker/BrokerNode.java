package io.epochlog.broker;

import io.epochlog.controller.client.ControllerClient;
import io.epochlog.kafka.KafkaApi;
import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.SharedReplication;
import io.epochlog.replication.replica.LocalReplicas;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Invariants;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.WalLogStore;
import io.epochlog.storage.api.LogStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A whole broker, with one shard for each {@link NodeRuntime}. The server and the simulator both run this class. Confined to the
 * state thread of shard 0, except where noted.
 */
public final class BrokerNode {
    private static final long READINESS_STALL_TIMEOUT_MS = 1_000;

    private final EventLoop loop;
    private final BrokerSettings settings;
    private final SharedReplication sharedReplication = new SharedReplication();
    private final ShardSet shards;
    private final ShardHealth health;
    private final ControllerClient controller;
    private final BrokerShard firstShard;
    private final ClientLoadMonitor clientLoad;
    private final Consumer<BrokerNode> onStarted;
    private @Nullable IncarnationCycle incarnationCycle;
    private @Nullable RestartProgress restartProgress;

    private BrokerNode(
            NodeRuntime runtime, BrokerSettings settings, WalLogStore store, Consumer<BrokerNode> onStarted) {
        this.settings = settings;
        this.onStarted = onStarted;
        loop = runtime.loop();
        shards = new ShardSet(loop);
        health = new ShardHealth(
                loop,
                store,
                () -> shards.getShards().firstEntry().getValue().getHiddenData().getReport(),
                settings.controllerClient().heartbeatIntervalMs());
        controller = new ControllerClient(
                runtime, settings.controllers(), settings.profile(), settings.controllerClient(), health);
        clientLoad = new ClientLoadMonitor(loop, controller, shards);
        firstShard = new BrokerShard(runtime, settings, controller, store, sharedReplication, null);
        runtime.metrics()
                .registerGauge(
                        "shards", "Shards of this broker, including offline ones.", settings.profile()::shardCount);
        runtime.metrics()
                .registerGauge(
                        "offline_shards",
                        "Shards whose disk was unusable at the start.",
                        settings.profile().offlineShardIndexes()::size);
    }

    /**
     * Recovers each store on its shard's thread, which blocks them, and begins to register. Call on the thread of shard 0, where
     * {@code onStarted} runs once all are recovered, possibly inside the call.
     *
     * @param runtimes those of the online shards of {@code settings.profile()}, in ascending order
     */
    public static void start(List<NodeRuntime> runtimes, BrokerSettings settings, Consumer<BrokerNode> onStarted) {
        List<Integer> shardIndexes =
                runtimes.stream().map(NodeRuntime::shardIndex).toList();
        Invariants.checkState(
                shardIndexes.equals(settings.profile().listOnlineShardIndexes()),
                "shardIndexes=%s differ from profile=%s",
                shardIndexes,
                settings.profile());
        NodeRuntime firstRuntime = runtimes.getFirst();
        AtomicReference<BrokerNode> started = new AtomicReference<>();
        for (NodeRuntime runtime : runtimes.subList(1, runtimes.size())) {
            runtime.loop().execute(() -> {
                WalLogStore store = openStore(runtime, settings);
                firstRuntime
                        .loop()
                        .execute(() -> Objects.requireNonNull(started.get()).createShard(runtime, store));
            });
        }
        BrokerNode node = new BrokerNode(firstRuntime, settings, openStore(firstRuntime, settings), onStarted);
        started.set(node);
        node.addShard(node.firstShard);
    }

    /** Accepts a Kafka client on shard 0, from where it can move. Any thread may call this. */
    public ClientSession openSession(ClientConnection connection) {
        return firstShard.getKafkaApi().openSession(connection);
    }

    /**
     * Closes an idle client connection for a new one, and returns whether shard 0 had one. Otherwise the caller refuses the new one,
     * and another shard closes one for the client's next attempt.
     *
     * @param principals the only ones whose connections may be closed, in order of preference; empty for any
     */
    public boolean evictIdleConnection(List<String> principals) {
        return clientLoad.evictIdleConnection(principals);
    }

    /** Hands over leaderships, leaves ISRs and stops serving, then runs {@code onReady} to end the process. */
    public void prepareStop(Runnable onReady) {
        prepareStop(() -> {}, onReady);
    }

    /** Also runs {@code portCloser} before it disconnects the clients, which would otherwise reconnect. */
    public void prepareStop(Runnable portCloser, Runnable onReady) {
        IncarnationCycle cycle = Objects.requireNonNull(incarnationCycle);
        new GracefulStop(loop, controller, shards, portCloser, () -> cycle.stopServing(onReady)).start();
    }

    /** The other shards begin and end an incarnation a moment after shard 0. */
    public boolean isServing() {
        return firstShard.getReplicas().isServing();
    }

    /** Returns whether all stores take records. A broker is ready only while they do, and it is serving. */
    public boolean canAppend() {
        return !health.isAnyDiskFull() && health.getAppendStallMs() < READINESS_STALL_TIMEOUT_MS;
    }

    /** Returns for how long the thread of some shard above 0 has been blocked. */
    public long getLoopStallMs() {
        return health.getLoopStallMs();
    }

    /** Returns whether the broker can append and has resumed its work since its start, so that another may be stopped. */
    public boolean isReady() {
        BrokerIncarnation identity = controller.getIdentity();
        if (identity == null || !isServing() || !canAppend()) {
            return false;
        }
        if (restartProgress == null || !restartProgress.getIdentity().equals(identity)) {
            restartProgress = new RestartProgress(identity);
        }
        return restartProgress.checkComplete(controller.getImage(), loop.getMonotonicMs());
    }

    public ControllerChannel getController() {
        return controller;
    }

    /** Returns those of the online shards. */
    public List<Integer> listShardIndexes() {
        return settings.profile().listOnlineShardIndexes();
    }

    /** The result is confined to the thread of that shard. */
    public ControllerChannel getController(int shardIndex) {
        return shards.getShard(shardIndex).getController();
    }

    /** The result is confined to the thread of that shard. */
    public LogStore getStore(int shardIndex) {
        return shards.getShard(shardIndex).getStore();
    }

    /** The result is confined to the thread of that shard. */
    public LocalReplicas getReplicas(int shardIndex) {
        return shards.getShard(shardIndex).getReplicas();
    }

    private static WalLogStore openStore(NodeRuntime runtime, BrokerSettings settings) {
        try {
            return WalLogStore.open(runtime, settings.storage());
        } catch (IOException failure) {
            throw new UncheckedIOException(
                    "cannot open the store of shardIndex=" + runtime.shardIndex() + ": " + failure, failure);
        }
    }

    private void createShard(NodeRuntime runtime, WalLogStore store) {
        ControllerChannel channel = controller.createShardChannel(runtime);
        runtime.loop().execute(() -> {
            BrokerShard shard = new BrokerShard(runtime, settings, channel, store, sharedReplication, firstShard);
            loop.execute(() -> addShard(shard));
        });
    }

    private void addShard(BrokerShard shard) {
        shards.addShard(shard);
        if (shards.getShards().size() == listShardIndexes().size()) {
            linkShards();
        }
    }

    private void linkShards() {
        ObservedLineages observedLineages = new ObservedLineages(
                firstShard.getRuntime(), controller.getDecoderLoop(), ObservedLineages.MAX_ENTRY_COUNT);
        controller.setDecoderListener(observedLineages::applyUpdate);
        IncarnationCycle cycle = new IncarnationCycle(shards, controller, observedLineages);
        incarnationCycle = cycle;

        SortedMap<Integer, KafkaApi> kafkaApis = new TreeMap<>();
        listShardIndexes()
                .forEach(index -> kafkaApis.put(index, shards.getShard(index).getKafkaApi()));
        shards.runOnShards(
                shard -> {
                    shard.getKafkaApi().linkShards(kafkaApis);
                    shard.startMonitors(
                            shard.getRuntime().shardIndex() == 0
                                    ? cycle::registerAgain
                                    : () -> loop.execute(cycle::registerAgain));
                },
                () -> {
                    startTimers();
                    cycle.register();
                    onStarted.accept(this);
                });
    }

    private void startTimers() {
        clientLoad.startReports(settings.controllerClient().heartbeatIntervalMs());
        if (shards.getShards().size() > 1) {
            health.observeShards(shards);
            loop.repeatEveryMs(
                    settings.controllerClient().heartbeatIntervalMs() / 2, () -> health.observeShards(shards));
        }
        if (!settings.profile().listenerEndpoints().isEmpty()) {
            loop.repeatEveryMs(
                    ListenerReporter.INTERVAL_MS,
                    new ListenerReporter(controller, settings.profile())::reportMissingListeners);
        }
    }
}
