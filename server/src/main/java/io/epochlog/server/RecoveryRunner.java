package io.epochlog.server;

import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.raft.RaftSettings;
import io.epochlog.runtime.NodeRuntime;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.ProtocolVersions;
import io.epochlog.server.config.Catalog;
import io.epochlog.server.config.NodeConfig;
import io.epochlog.server.disk.FileDisk;
import io.epochlog.server.loop.IoLoop;
import io.epochlog.server.loop.WorkerThreads;
import io.epochlog.server.monitoring.PrometheusMetrics;
import io.epochlog.server.peer.TcpPeerNetwork;
import io.epochlog.server.security.NodeSecurity;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;

/** Runs a {@link ClusterRecovery} with the identity, the certificate and the data directory of a stopped controller. */
public final class RecoveryRunner {
    private RecoveryRunner() {}

    /** Blocks. An {@link OperatorException}, thrown or as the cause, says what the operator must correct. */
    public static ClusterRecovery.Result recoverMetadata(
            Path configFile, Map<Integer, Endpoint> brokers, Set<Integer> lostBrokerIds, long timeoutMs)
            throws IOException, InterruptedException, ExecutionException {
        NodeConfig config = NodeConfig.readConfig(configFile, System.getenv());
        if (config.isBroker()) {
            throw new OperatorException(configFile + " configures a broker; a recovery needs the file of a controller");
        }
        NodeSecurity security = NodeSecurity.load(config);
        CompletableFuture<ClusterRecovery.Result> failure = new CompletableFuture<>();
        try (FileDisk disk = FileDisk.lockDirectory(config.getDataDirectory())) {
            IoLoop loop = IoLoop.start("state", config.selectTransport(), failure::completeExceptionally);
            try {
                TcpPeerNetwork network = new TcpPeerNetwork(
                        config.getNodeId(), ProtocolVersions.SUPPORTED, loop, timeoutMs, 0, security.peerTls());
                NodeRuntime runtime = new NodeRuntime(
                        config.getNodeId(),
                        UUID.randomUUID(),
                        loop,
                        new WorkerThreads(failure::completeExceptionally),
                        disk,
                        storeName -> {
                            throw new IllegalStateException(
                                    "a recovery opens no proof file, but storeName=" + storeName);
                        },
                        network,
                        new SecureRandom(),
                        new PrometheusMetrics(config.getMaxSeriesCount()));
                ClusterRecovery.Options options = new ClusterRecovery.Options(
                        config.getValue(Catalog.CONTROLLERS),
                        config.applySettings(RaftSettings.DEFAULTS),
                        brokers,
                        lostBrokerIds,
                        timeoutMs);
                return ClusterRecovery.recoverMetadata(runtime, options)
                        .applyToEither(failure, Function.identity())
                        .get();
            } finally {
                loop.stop();
            }
        }
    }
}
