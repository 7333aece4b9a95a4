package io.epochlog.server;

import io.epochlog.controller.recovery.ClusterInitialization;
import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.raft.common.RaftSettings;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.ProtocolVersions;
import io.epochlog.runtime.node.NodeRuntime;
import io.epochlog.server.config.Catalog;
import io.epochlog.server.config.NodeConfig;
import io.epochlog.server.disk.DirectoryOwnership;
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
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Runs the commands that connect to peer ports, with the identity and the certificate of a node. Each method blocks, and throws an
 * {@link OperatorException} that says what the operator must correct.
 */
public final class PeerCommands {
    private PeerCommands() {}

    public static ClusterInitialization.Result initializeCluster(
            NodeConfig config, Map<Integer, Endpoint> controllers, long timeoutMs) throws InterruptedException {
        return runCommand(
                config,
                timeoutMs,
                (loop, network) -> ClusterInitialization.initializeCluster(loop, network, controllers, timeoutMs));
    }

    /** Uses the data directory of the stopped controller that {@code configFile} describes. */
    public static ClusterRecovery.Result recoverMetadata(
            Path configFile, Map<Integer, Endpoint> brokers, Set<Integer> lostBrokerIds, long timeoutMs)
            throws IOException, InterruptedException {
        NodeConfig config = NodeConfig.readConfig(configFile, System.getenv());
        if (config.isBroker()) {
            throw new OperatorException(configFile + " configures a broker; a recovery needs the file of a controller");
        }
        ClusterRecovery.Options options = new ClusterRecovery.Options(
                config.getValue(Catalog.CONTROLLERS),
                config.applySettings(RaftSettings.DEFAULTS),
                brokers,
                lostBrokerIds,
                timeoutMs);
        DirectoryOwnership.checkCommandUser(config.getDataDirectory());
        try (FileDisk disk = FileDisk.lockDirectory(config.getDataDirectory())) {
            return runCommand(config, timeoutMs, (loop, network) -> {
                NodeRuntime runtime = new NodeRuntime(
                        config.getNodeId(),
                        UUID.randomUUID(),
                        loop,
                        new WorkerThreads(loop::reportFailure),
                        disk,
                        storeName -> {
                            throw new IllegalStateException(
                                    "a recovery opens no proof file, but storeName=" + storeName);
                        },
                        network,
                        new SecureRandom(),
                        new PrometheusMetrics(config.getMaxSeriesCount()));
                return ClusterRecovery.recoverMetadata(runtime, options);
            });
        }
    }

    private static <T> T runCommand(
            NodeConfig config, long connectTimeoutMs, BiFunction<IoLoop, PeerNetwork, CompletableFuture<T>> command)
            throws InterruptedException {
        NodeSecurity security = NodeSecurity.load(config);
        CompletableFuture<T> failure = new CompletableFuture<>();
        IoLoop loop = IoLoop.start("state", config.selectTransport(), failure::completeExceptionally);
        try {
            TcpPeerNetwork network = new TcpPeerNetwork(
                    config.getNodeId(), ProtocolVersions.SUPPORTED, loop, connectTimeoutMs, 0, security.peerTls());
            return command.apply(loop, network)
                    .applyToEither(failure, Function.identity())
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof OperatorException cause ? cause : e;
        } finally {
            loop.stop();
        }
    }
}
