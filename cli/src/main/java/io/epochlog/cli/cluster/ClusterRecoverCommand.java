package io.epochlog.cli.cluster;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.NodeLists;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.controller.recovery.ClusterRecovery;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.server.PeerCommands;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Rebuilds the controllers' metadata from the brokers' copies (R16). */
@Command(
        name = "recover",
        description =
                "Rebuild the metadata from the brokers, after all controllers were lost or restored from a backup.")
final class ClusterRecoverCommand implements Callable<Integer> {
    @Mixin
    OutputOptions output;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "Configuration file of the controller on this machine. All controllers must be stopped.")
    @Nullable
    Path configFile;

    @Option(
            names = "--data-directory",
            paramLabel = "DIR",
            description =
                    "Directory of a local cluster, instead of --config. Its nodes are stopped and started as needed.")
    @Nullable
    Path clusterDirectory;

    @Option(
            names = "--brokers",
            paramLabel = "ID@HOST:PEER_PORT,...",
            description = "At least one running broker, unless the controller's own data names one.")
    @Nullable
    String brokerList;

    @Option(
            names = "--lost-brokers",
            paramLabel = "ID",
            split = ",",
            description =
                    "Brokers whose disks are gone, and that the recovery must not wait for. Needs --accept-data-loss.")
    Set<Integer> lostBrokerIds = new TreeSet<>();

    @Option(
            names = "--accept-data-loss",
            description = "Confirm that metadata and records which only the lost brokers held may be lost.")
    boolean isDataLossAccepted;

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "How long each step waits for a node to answer. Default: 10s.")
    Duration timeout = Duration.ofSeconds(10);

    record RecoveryReport(
            int generation,
            int sourceNodeId,
            int topicCount,
            int userCount,
            int aclCount,
            List<Integer> absentBrokers) {
        String formatText() {
            return "Recovered %d topics, %d users and %d ACLs from node %d as generation %d."
                            .formatted(topicCount, userCount, aclCount, sourceNodeId, generation)
                    + (absentBrokers.isEmpty()
                            ? ""
                            : " Brokers " + absentBrokers
                                    + " took no part; elections wait until they start or are declared lost.");
        }
    }

    @Override
    public Integer call() throws Exception {
        if (!lostBrokerIds.isEmpty() && !isDataLossAccepted) {
            throw new CommandException("nothing was changed, because --lost-brokers needs --accept-data-loss");
        }
        if (configFile != null && clusterDirectory == null) {
            printResult(
                    PeerCommands.recoverMetadata(configFile, parseBrokers(), lostBrokerIds, timeout.toMillis()),
                    "Now start all controllers.");
        } else if (clusterDirectory != null && configFile == null && brokerList == null) {
            printResult(recoverLocalCluster(LocalCluster.open(clusterDirectory)), "The controllers are running.");
        } else {
            throw new CommandException("expected either --config, with or without --brokers, or --data-directory");
        }
        return 0;
    }

    private Map<Integer, Endpoint> parseBrokers() {
        return brokerList == null ? Map.of() : NodeLists.parseEndpoints("--brokers", brokerList);
    }

    private ClusterRecovery.Result recoverLocalCluster(LocalCluster cluster) throws Exception {
        Map<Integer, Endpoint> brokers = new TreeMap<>();
        for (NodeSpec broker : cluster.getBrokers()) {
            brokers.put(broker.id(), new Endpoint(broker.host(), broker.peerPort()));
            if (cluster.getPid(broker.id()).isEmpty() && !lostBrokerIds.contains(broker.id())) {
                cluster.startNode(broker.id());
            }
        }
        List<Integer> controllerIds =
                cluster.getControllers().stream().map(NodeSpec::id).toList();
        controllerIds.forEach(cluster::stopNode);
        try {
            return PeerCommands.recoverMetadata(
                    cluster.getDirectory().getConfigFile(controllerIds.getFirst()),
                    brokers,
                    lostBrokerIds,
                    timeout.toMillis());
        } finally {
            controllerIds.forEach(cluster::startNode);
        }
    }

    private void printResult(ClusterRecovery.Result result, String nextStep) {
        MetadataImage image = result.image();
        RecoveryReport report = new RecoveryReport(
                result.generation(),
                result.sourceNodeId(),
                (int) image.listVisibleTopics().stream()
                        .filter(topic -> !topic.isInternal())
                        .count(),
                image.getSecurity().getUserNames().size(),
                image.getSecurity().getAclCount(),
                result.absentBrokerIds());
        output.print(report, () -> report.formatText() + System.lineSeparator() + nextStep);
    }
}
