package io.epochlog.server;

import io.epochlog.broker.BrokerNode;
import io.epochlog.broker.BrokerSettings;
import io.epochlog.controller.ControllerNode;
import io.epochlog.controller.ControllerWarmUp;
import io.epochlog.controller.client.ControllerClientSettings;
import io.epochlog.controller.common.ControllerSettings;
import io.epochlog.groups.api.GroupSettings;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.disk.ProofDirectory;
import io.epochlog.runtime.network.ExitReport;
import io.epochlog.runtime.network.ProtocolVersions;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.server.client.KafkaListener;
import io.epochlog.server.config.Catalog;
import io.epochlog.server.config.ClientLimits;
import io.epochlog.server.config.NodeConfig;
import io.epochlog.server.disk.FileDisk;
import io.epochlog.server.disk.ShardDirectories;
import io.epochlog.server.disk.TmpfsProofDirectory;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.Sockets;
import io.epochlog.server.loop.Transport;
import io.epochlog.server.loop.UtilizationSampler;
import io.epochlog.server.loop.WorkerThreads;
import io.epochlog.server.monitoring.MonitoringServer;
import io.epochlog.server.monitoring.NodeMetrics;
import io.epochlog.server.monitoring.PrometheusMetrics;
import io.epochlog.server.monitoring.StallMonitor;
import io.epochlog.server.objectstore.S3ObjectStore;
import io.epochlog.server.objectstore.S3Settings;
import io.epochlog.server.os.CompilerThreads;
import io.epochlog.server.os.DataPathThreads;
import io.epochlog.server.os.Linux;
import io.epochlog.server.os.NativeLibraryDirectory;
import io.epochlog.server.peer.TcpPeerNetwork;
import io.epochlog.server.security.NodeSecurity;
import io.epochlog.server.watchdog.Watchdog;
import io.epochlog.storage.common.AdoptionSettings;
import io.epochlog.storage.common.ScrubSettings;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.record.CompressionCodecs;
import io.epochlog.tiering.TieringSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds a node from its configuration, on the main thread: first the resources that can be in use, then its role. */
final class NodeAssembly {
    /** Bounds a stop also if the state thread is stuck. */
    private static final long STOP_TIMEOUT_MS = 17_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(NodeAssembly.class);
    private static final int RECOVERY_LOG_INTERVAL_SECONDS = 5;

    private static final long ADDRESS_REFRESH_INTERVAL_MS = 60_000;

    private final NodeConfig config;
    private final ExitReport exitReport;
    private final Consumer<Throwable> failureHandler;
    private final PrometheusMetrics metrics;
    private final NodeSecurity security;
    private final Transport transport;
    private final IoLoop stateLoop;
    private final TcpPeerNetwork network;
    private final ClientLimits clientLimits;
    private final NodeRuntime runtime;
    private final ShardDirectories directories;
    private final SortedMap<Integer, IoLoop> shardLoops = new TreeMap<>();
    private final List<NodeRuntime> shardRuntimes = new ArrayList<>();
    private final MonitoringServer monitoring;
    private volatile @Nullable BrokerNode startedBroker;
    private volatile Runnable kafkaPortCloser = () -> {};

    /** Binds the peer port before anything registers: a refused connection would make the controller fail the broker. */
    NodeAssembly(NodeConfig config, Consumer<Throwable> failureHandler) {
        this.config = config;
        exitReport = new ExitReport(config.getNodeId(), UUID.randomUUID());
        this.failureHandler = failureHandler;
        if (config.isBroker()) {
            // On one core, the compiler would otherwise take a quarter of the time until the broker serves.
            CompilerThreads.lowerPriority();
        }
        FileDisk disk = FileDisk.lockDirectory(config.getDataDirectory());
        Linux.denyAccessToOthers(config.getDataDirectory());
        List<Path> entries = config.getDataDirectories();
        directories = ShardDirectories.openDirectories(
                disk,
                entries.subList(1, entries.size()),
                config.isBroker() ? new ShardCountPolicy(config, disk, MemoryLimit.measureLimit()) : _ -> 1);
        try (var _ = new NativeLibraryDirectory(config.getDataDirectory())) {
            security = NodeSecurity.load(config);
            transport = config.selectTransport();
            if (config.isBroker()) {
                CompressionCodecs.loadNativeCodecs();
            }
        }
        metrics = new PrometheusMetrics(config.getMaxSeriesCount());
        NodeMetrics.registerMetrics(metrics, config.getNodeId(), config.getValue(Catalog.NODE_ROLE), directories);
        security.reloader().start(metrics, new WorkerThreads(failureHandler));
        if (directories.shardCount() > 1 && transport == Transport.IO_URING) {
            throw new OperatorException(
                    "network.transport=io_uring cannot move a socket between threads, which shard.count="
                            + directories.shardCount() + " needs; use epoll");
        }
        stateLoop = startIoLoop("state");
        network = new TcpPeerNetwork(
                config.getNodeId(),
                ProtocolVersions.SUPPORTED,
                stateLoop,
                config.getValue(Catalog.PEER_CONNECT_TIMEOUT_MS),
                config.getValue(Catalog.PEER_MAX_CONNECTIONS).intValue(),
                security.peerTls());
        long descriptorCount =
                FileDisk.getAvailableDescriptorCount(directories.disks().size());
        clientLimits = config.applySettings(ClientLimits.DEFAULTS).limitToOpenFiles(descriptorCount);
        network.limitPendingConnections(descriptorCount - (config.isBroker() ? clientLimits.maxConnections() : 0));
        network.bindPort(config.getPeerAddress());
        monitoring = MonitoringServer.start(config.getMetricsAddress(), stateLoop, metrics, failureHandler);
        runtime = new NodeRuntime(
                config.getNodeId(),
                exitReport.computeProcessId(),
                stateLoop,
                new WorkerThreads(failureHandler),
                disk,
                openProofDirectory(disk),
                network,
                // A controller generates a secret, which the cluster ID from the same generator must not reveal.
                config.isBroker() ? new SplittableRandom(new SecureRandom().nextLong()) : new SecureRandom(),
                metrics);
        shardLoops.put(0, stateLoop);
        shardRuntimes.add(runtime);
        directories.disks().tailMap(1).forEach(this::addShard);
    }

    private void addShard(int shardIndex, FileDisk disk) {
        Consumer<Throwable> shardFailureHandler = failure -> {
            try {
                directories.failures().recordFailure(shardIndex, failure);
            } finally {
                failureHandler.accept(failure);
            }
        };
        IoLoop loop = IoLoop.start(NodeRuntime.formatThreadName("state", shardIndex), transport, shardFailureHandler);
        shardLoops.put(shardIndex, loop);
        shardRuntimes.add(runtime.createShardRuntime(
                shardIndex,
                loop,
                new WorkerThreads(shardFailureHandler),
                disk,
                openProofDirectory(disk),
                network.createShardNetwork(shardIndex, loop),
                metrics.createShardMetrics(loop)));
    }

    private ProofDirectory openProofDirectory(FileDisk disk) {
        return new TmpfsProofDirectory(config.getProofDirectory(System.getenv()), disk.getRoot(), config.getNodeId());
    }

    void startNode() {
        LOGGER.info(
                "Starting {} {}: data.directory={} shard.count={} peer.port={} metrics.port={} network.transport={}",
                config.getValue(Catalog.NODE_ROLE),
                config.getNodeId(),
                config.getEntries().get(Catalog.DATA_DIRECTORY.key()),
                directories.shardCount(),
                config.getPeerAddress().getPort(),
                monitoring.getPort(),
                stateLoop.getTransport().name().toLowerCase(Locale.ROOT));
        monitoring.markStarted(config.isBroker() ? startBroker() : startController(), this::isBrokerReady);
        shardLoops.values().forEach(loop -> StallMonitor.monitorLoop(loop, metrics));
    }

    /** Blocks until a broker has handed over its partitions. Any thread may call this. */
    void prepareStop() {
        BrokerNode broker = startedBroker;
        if (broker != null) {
            CompletableFuture<Boolean> ready = new CompletableFuture<>();
            stateLoop.execute(() -> broker.prepareStop(kafkaPortCloser, () -> ready.complete(true)));
            if (!ready.completeOnTimeout(false, STOP_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .join()) {
                LOGGER.warn("Stopping without a handover after timeoutMs={}", STOP_TIMEOUT_MS);
            }
        }
    }

    private boolean isBrokerReady() {
        BrokerNode broker = startedBroker;
        return broker == null || broker.isReady();
    }

    private BooleanSupplier startController() {
        ControllerSettings settings = config.applySettings(ControllerSettings.DEFAULTS);
        RaftSettings raftSettings = config.applySettings(RaftSettings.DEFAULTS);
        ControllerWarmUp.start(runtime);
        ControllerNode controller = awaitRecovery(result -> result.complete(
                ControllerNode.start(runtime, config.getValue(Catalog.CONTROLLERS), settings, raftSettings)));
        return controller::isCaughtUp;
    }

    /** Opens the Kafka port after recovery, because a client waits long on a silent broker but not on a refusal. */
    private BooleanSupplier startBroker() {
        S3Settings bucketSettings = S3Settings.readFrom(config);
        BrokerSettings settings = new BrokerSettings(
                config.getValue(Catalog.CONTROLLERS),
                config.getBrokerProfile().withShards(directories.shardCount(), directories.listOfflineShardIndexes()),
                config.applySettings(StorageSettings.DEFAULTS)
                        .withAdoption(config.applySettings(AdoptionSettings.DEFAULTS)),
                config.applySettings(ScrubSettings.DEFAULTS),
                config.applySettings(ControllerClientSettings.DEFAULTS),
                config.applySettings(ReplicationSettings.DEFAULTS),
                config.applySettings(GroupSettings.DEFAULTS),
                config.applySettings(KafkaApiSettings.DEFAULTS)
                        .withBrokerConfig(config.getEntries())
                        .withSecurity(security.settings()),
                config.applySettings(TieringSettings.DEFAULTS),
                bucketSettings == null ? null : new S3ObjectStore(bucketSettings));

        List<Integer> kafkaPorts = config.mapListeners((_, listener) -> checkPortIsFree(listener.getKafkaAddress()));
        Watchdog watchdog = new Watchdog(exitReport);
        network.setControlAddressListener(watchdog::trackController);
        BrokerNode broker = awaitRecovery(result -> BrokerNode.start(shardRuntimes, settings, result::complete));
        startedBroker = broker;
        stateLoop.execute(() -> prefetchPeerAddresses(broker.getController()));

        List<IoLoop> networkLoops = new ArrayList<>();
        int threadCount = shardLoops.size() > 1
                ? 0
                : config.computeNetworkThreadCount(Runtime.getRuntime().availableProcessors());
        for (int index = 0; index < threadCount; index++) {
            networkLoops.add(startIoLoop("network-" + index));
            StallMonitor.monitorLoop(networkLoops.getLast(), metrics);
        }
        if (threadCount > 0 || shardLoops.size() > 1) {
            DataPathThreads.shortenTimeSlices();
        }
        (networkLoops.isEmpty() ? shardLoops.values() : networkLoops)
                .forEach(loop -> loop.sampleReads(runtime.metrics()));
        for (NodeRuntime shard : shardRuntimes) {
            UtilizationSampler.startSampling(
                    shard.batchingDelay(),
                    shard.cpuSaturation(),
                    Objects.requireNonNull(shardLoops.get(shard.shardIndex())),
                    networkLoops,
                    shardRuntimes.size());
        }
        KafkaListener listener = new KafkaListener(
                List.copyOf(shardLoops.values()), networkLoops, clientLimits, metrics, broker::openSession);
        listener.setIdleConnectionEvictor(broker::evictIdleConnection);

        if (config.getValue(Catalog.WATCHDOG_ENABLE)) {
            listener.setConnectionTracker(watchdog::trackConnection);
            watchdog.startProcess(stateLoop, broker::getLoopStallMs, kafkaPorts, metrics);
        }
        for (NodeSecurity.ClientPort port : security.clientPorts()) {
            LOGGER.info(
                    "Listening for clients: kafka.port={} network.threads={} tls={} authentication={} listener={}",
                    listener.bindPort(port.address(), port.tls(), port.listener()),
                    threadCount,
                    port.tls() != null,
                    !port.listener().anonymous(),
                    port.listener().name());
        }
        kafkaPortCloser = listener::closePort;
        return broker::isServing;
    }

    /** A follower first connects to most of its peers in a failover, which must not depend on a name server. */
    private void prefetchPeerAddresses(ControllerChannel controller) {
        Runnable refreshTask = () -> {
            config.getValue(Catalog.CONTROLLERS).values().forEach(network::prefetchAddress);
            controller
                    .getImage()
                    .getBrokers()
                    .forEach(peer -> network.prefetchAddress(peer.profile().peerEndpoint()));
        };
        refreshTask.run();
        stateLoop.repeatEveryMs(ADDRESS_REFRESH_INTERVAL_MS, refreshTask);
        controller.addMetadataListener(update -> {
            for (MetadataRecord record : update.records()) {
                if (record instanceof MetadataRecord.PutBroker(BrokerState peer)) {
                    network.prefetchAddress(peer.profile().peerEndpoint());
                }
            }
        });
    }

    /** Reports a port in use before the broker has recovered and registered. Returns its number. */
    private static int checkPortIsFree(InetSocketAddress address) {
        try (Socket probe = new Socket()) {
            probe.setReuseAddress(true);
            probe.bind(address);
            return address.getPort();
        } catch (IOException failure) {
            throw Sockets.describeBindFailure(address, "kafka.port", failure);
        }
    }

    private IoLoop startIoLoop(String threadName) {
        return IoLoop.start(threadName, transport, failureHandler);
    }

    private <T> T awaitRecovery(Recovery<T> recovery) {
        CompletableFuture<T> result = new CompletableFuture<>();
        stateLoop.execute(() -> {
            try {
                recovery.start(result);
            } catch (IOException failure) {
                stateLoop.reportFailure(failure);
            }
        });
        for (int elapsedSeconds = RECOVERY_LOG_INTERVAL_SECONDS; ; elapsedSeconds += RECOVERY_LOG_INTERVAL_SECONDS) {
            result.copy()
                    .completeOnTimeout(null, RECOVERY_LOG_INTERVAL_SECONDS, TimeUnit.SECONDS)
                    .join();
            if (result.isDone()) {
                return result.join();
            }
            LOGGER.info("Still recovering data.directory={} after {} s", config.getDataDirectory(), elapsedSeconds);
        }
    }

    private interface Recovery<T> {
        /** Runs on the state thread. */
        void start(CompletableFuture<T> result) throws IOException;
    }
}
