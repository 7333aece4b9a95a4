package io.epochlog.broker;

import io.epochlog.controller.client.BrokerDiskStatus;
import io.epochlog.controller.client.ControllerClient;
import io.epochlog.groups.GroupCoordinator;
import io.epochlog.kafka.KafkaApi;
import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.replication.ReplicaManager;
import io.epochlog.replication.repair.AssignedRepairPeers;
import io.epochlog.replication.replica.LocalReplicas;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.WalLogStore;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.RepairPeers;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A whole broker on a {@link NodeRuntime}. The server and the simulator both run this class. */
public final class BrokerNode {
    private static final long READINESS_STALL_TIMEOUT_MS = 1_000;

    private final EventLoop loop;
    private final LogStore store;
    private final ControllerClient controller;
    private final ReplicaManager replicas;
    private final KafkaApi kafkaApi;
    private @Nullable RestartProgress restartProgress;

    private BrokerNode(NodeRuntime runtime, BrokerSettings settings, LogStore store) {
        this.store = store;
        loop = runtime.loop();
        controller = new ControllerClient(
                runtime,
                settings.controllers(),
                settings.profile(),
                settings.controllerClient(),
                new DiskStatus(store));
        // The first listener, so that the store accepts an operation of a new version before any other listener starts
        // one.
        controller.addMetadataListener(
                update -> store.raiseFeatureVersion(update.image().getFeatureVersion()));
        replicas = new ReplicaManager(runtime, settings.replication(), controller, store);
        GroupCoordinator groups = new GroupCoordinator(runtime, settings.groups(), controller, replicas);
        kafkaApi = new KafkaApi(
                runtime, settings.kafkaApi(), controller, replicas, store, groups, groups.getTransactionService());
    }

    /** Recovers the store, which blocks, and begins to register. Call on the state thread. */
    public static BrokerNode start(NodeRuntime runtime, BrokerSettings settings) throws IOException {
        WalLogStore store = WalLogStore.open(runtime, settings.storage());
        BrokerNode node = new BrokerNode(runtime, settings, store);
        RepairPeers peers =
                new AssignedRepairPeers(runtime, node.controller, node.replicas, store, store.getRepairSource());
        store.startRepairs(peers, settings.scrub(), runtime.metrics());
        ObservedLineages observedLineages =
                new ObservedLineages(runtime, node.controller.getDecoderLoop(), ObservedLineages.MAX_ENTRY_COUNT);
        node.controller.setDecoderListener(observedLineages::applyUpdate);
        IncarnationCycle cycle = new IncarnationCycle(node.store, node.controller, node.replicas, observedLineages);
        node.store.setListener(cycle);
        store.startFileMonitors();
        if (!settings.profile().listenerEndpoints().isEmpty()) {
            runtime.loop()
                    .repeatEveryMs(
                            ListenerReporter.INTERVAL_MS,
                            new ListenerReporter(node.controller, settings.profile())::reportMissingListeners);
        }
        cycle.register();
        return node;
    }

    /** Accepts a Kafka client. Any thread may call this. */
    public ClientSession openSession(ClientConnection connection) {
        return kafkaApi.openSession(connection);
    }

    /** Hands over leaderships and leaves ISRs, then runs {@code onReady} to end the process. Call on the state thread. */
    public void prepareStop(Runnable onReady) {
        prepareStop(() -> {}, onReady);
    }

    /** Also runs {@code portCloser} before it disconnects the clients, which would otherwise reconnect. */
    public void prepareStop(Runnable portCloser, Runnable onReady) {
        new GracefulStop(loop, controller, store, kafkaApi, portCloser, onReady).start();
    }

    public boolean isServing() {
        return replicas.isServing();
    }

    /** Returns whether the store takes records. A broker is ready only while it does, and is serving. */
    public boolean canAppend() {
        return !store.isDiskFull() && store.getAppendStallMs() < READINESS_STALL_TIMEOUT_MS;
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

    public LogStore getStore() {
        return store;
    }

    public ControllerChannel getController() {
        return controller;
    }

    public LocalReplicas getReplicas() {
        return replicas;
    }

    private record DiskStatus(LogStore store) implements BrokerDiskStatus {
        @Override
        public WalPosition getDurableWalPosition() {
            return store.getDurableWalPosition();
        }

        @Override
        public long getAppendStallMs() {
            return store.getAppendStallMs();
        }

        @Override
        public boolean isDiskFull() {
            return store.isDiskFull();
        }
    }
}
