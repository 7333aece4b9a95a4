package io.epochlog.cli.cluster;

import io.epochlog.cli.common.OutputOptions;
import io.epochlog.controller.recovery.ClusterInitialization;
import io.epochlog.server.PeerCommands;
import io.epochlog.server.config.Catalog;
import io.epochlog.server.config.NodeConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates the cluster ID on running, empty controllers. */
@Command(
        name = "init",
        description = "Create a new cluster on its running controllers. An existing cluster is not changed.")
final class ClusterInitCommand implements Callable<Integer> {
    @Mixin
    OutputOptions output;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "Configuration file of any node of the cluster. EPOCHLOG_CONFIG_* variables override it.")
    @Nullable
    Path configFile;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "How long to wait for the controllers. Default: 60s.")
    Duration timeout = Duration.ofSeconds(60);

    @Override
    public Integer call() throws InterruptedException {
        NodeConfig config = NodeConfig.readConfig(configFile, System.getenv());
        ClusterInitialization.Result result =
                PeerCommands.initializeCluster(config, config.getValue(Catalog.CONTROLLERS), timeout.toMillis());
        output.print(
                result,
                () -> result.created()
                        ? "Created cluster " + result.clusterId() + "."
                        : "Cluster " + result.clusterId() + " already exists. Nothing was changed.");
        return 0;
    }
}
