package io.epochlog.broker;

import io.epochlog.groups.GroupCoordinator;
import io.epochlog.kafka.KafkaApi;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.disk.HiddenDataReport;
import io.epochlog.metadata.disk.StoreStatus;
import io.epochlog.replication.ReplicaManager;
import io.epochlog.replication.SharedReplication;
import io.epochlog.replication.repair.AssignedRepairPeers;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.storage.WalLogStore;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.RepairPeers;
import io.epochlog.tiering.SharedTiering;
import io.epochlog.tiering.TieredStorage;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One store with its replicas and client sessions. Confined to its own state thread, except where noted. */
final class BrokerShard {
    /** What the heartbeats report about a shard. */
    record Status(
            StoreStatus store,
            boolean spaceLow,
            HiddenDataReport hiddenData,
            long appendStallMs,
            boolean saturated,
            long fetchDelayMs,
            long responseWaitMs,
            long monotonicMs) {}

    private final NodeRuntime runtime;
    private final ControllerChannel controller;
    private final WalLogStore store;
    private final ReplicaManager replicas;
    private final KafkaApi kafkaApi;
    private final SharedTiering tiering;
    private final @Nullable GroupCoordinator groups;

    private final HiddenDataReporter hiddenData;
    private volatile Status status;

    /** {@code firstShard} is null for shard 0, which has the coordinators. */
    BrokerShard(
            NodeRuntime runtime,
            BrokerSettings settings,
            ControllerChannel controller,
            WalLogStore store,
            SharedReplication shared,
            @Nullable BrokerShard firstShard) {
        this.runtime = runtime;
        this.controller = controller;
        this.store = store;
        hiddenData = new HiddenDataReporter(runtime.loop(), controller, store);
        // The first listener, so that the store accepts an operation of a new version before any other listener starts
        // one.
        controller.addMetadataListener(
                update -> store.raiseFeatureVersion(update.image().getFeatureVersion()));
        replicas = new ReplicaManager(runtime, settings.replication(), controller, store, shared);
        tiering =
                firstShard == null ? new SharedTiering(settings.tiering(), settings.objectStore()) : firstShard.tiering;
        replicas.setRemoteStorage(new TieredStorage(runtime, tiering, controller, store, store.getRepairSource()));
        if (firstShard == null) {
            groups = new GroupCoordinator(runtime, settings.groups(), controller, replicas);
            kafkaApi = new KafkaApi(
                    runtime, settings.kafkaApi(), controller, replicas, store, groups, groups.getTransactionService());
        } else {
            groups = null;
            kafkaApi = new KafkaApi(runtime, settings.kafkaApi(), controller, replicas, store, firstShard.kafkaApi);
            runtime.loop()
                    .repeatEveryMs(
                            settings.controllerClient().heartbeatIntervalMs() / 2, () -> status = measureStatus());
        }
        RepairPeers peers = new AssignedRepairPeers(
                runtime, controller, replicas, store, store.getRepairSource(), shared.getSiblingStores());
        store.startRepairs(peers, settings.scrub(), runtime.metrics());
        status = measureStatus();
    }

    /** {@code registrationTask} runs on this shard's thread whenever it needs a new incarnation. */
    void startMonitors(Runnable registrationTask) {
        store.setListener(registrationTask::run);
        replicas.getPlannedLosses().setRegistrationTask(registrationTask);
        store.startFileMonitors();
    }

    /** Thread-safe. Only the shards above 0 renew it. */
    Status getStatus() {
        return status;
    }

    /** Thread-safe. */
    NodeRuntime getRuntime() {
        return runtime;
    }

    ControllerChannel getController() {
        return controller;
    }

    HiddenDataReporter getHiddenData() {
        return hiddenData;
    }

    LogStore getStore() {
        return store;
    }

    ReplicaManager getReplicas() {
        return replicas;
    }

    KafkaApi getKafkaApi() {
        return kafkaApi;
    }

    /** Only for shard 0. See {@link GroupCoordinator#countMembers}. */
    void countGroupMembers(Consumer<Map<PartitionId, Integer>> callback) {
        Objects.requireNonNull(groups).countMembers(callback);
    }

    int closeSessions(int maxCount) {
        return kafkaApi.closeSessions(maxCount);
    }

    private Status measureStatus() {
        return new Status(
                new StoreStatus(store.getDurableWalPosition(), store.isDiskFull()),
                store.isSpaceLow(),
                hiddenData.getReport(),
                store.getAppendStallMs(),
                runtime.batchingDelay().isAtMaximum() || runtime.cpuSaturation().isSaturated(),
                runtime.batchingDelay().getFetchDelayMs(),
                kafkaApi.getResponseWaitMs(),
                runtime.loop().getMonotonicMs());
    }
}
