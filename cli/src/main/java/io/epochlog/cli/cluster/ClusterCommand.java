package io.epochlog.cli.cluster;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Groups the commands that act on a whole cluster. */
@Command(
        name = "cluster",
        description = "Start, stop, check and rebalance a cluster.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            ClusterInitCommand.class,
            ClusterStartCommand.class,
            ClusterCommand.StartNodeCommand.class,
            ClusterCommand.StopNodeCommand.class,
            ClusterCommand.AddBrokerCommand.class,
            ClusterAddControllersCommand.class,
            ClusterCommand.StopCommand.class,
            ClusterDefaultsCommand.class,
            ClusterRebalanceCommand.class,
            ClusterRecoverCommand.class,
            ClusterClaimBucketCommand.class,
            ClusterHealthCommand.class,
            ClusterTopCommand.class,
            ClusterVerifyCommand.class,
            ClusterFinalizeUpgradeCommand.class,
        })
public final class ClusterCommand {
    static final class DirectoryOption {
        @Option(
                names = "--data-directory",
                paramLabel = "DIR",
                description = "Directory of the local cluster. Default: ${DEFAULT-VALUE}.")
        Path path = Path.of("epochlog-data");
    }

    /** The options that select one node of a local cluster. */
    abstract static class NodeCommand implements Runnable {
        @Spec
        CommandSpec command;

        @Mixin
        DirectoryOption directory;

        @Option(
                names = "--node-id",
                paramLabel = "ID",
                required = true,
                description = "ID of the node in cluster.json.")
        int nodeId;
    }

    @Command(name = "start-node", description = "Start one stopped node of a local cluster in the background.")
    static final class StartNodeCommand extends NodeCommand {
        @Override
        public void run() {
            LocalCluster cluster = LocalCluster.open(directory.path);
            cluster.startNode(nodeId);
            command.commandLine()
                    .getOut()
                    .printf(
                            "Started %s with pid %d.%n",
                            cluster.getNode(nodeId), cluster.getPid(nodeId).orElse(-1));
        }
    }

    @Command(name = "stop-node", description = "Stop one node of a local cluster with SIGTERM. Its data is kept.")
    static final class StopNodeCommand extends NodeCommand {
        @Override
        public void run() {
            LocalCluster cluster = LocalCluster.open(directory.path);
            cluster.stopNode(nodeId);
            command.commandLine().getOut().printf("Stopped %s.%n", cluster.getNode(nodeId));
        }
    }

    @Command(name = "add-broker", description = "Add a broker to a running local cluster, in the background.")
    static final class AddBrokerCommand implements Runnable {
        @Spec
        CommandSpec command;

        @Mixin
        DirectoryOption directory;

        @Option(
                names = "--cpus",
                paramLabel = "CPUS",
                description = "CPU list of the broker, if the cluster was started with --broker-cpus.")
        @Nullable
        String cpuList;

        @Override
        public void run() {
            NodeSpec broker = LocalCluster.open(directory.path).addBroker(cpuList);
            command.commandLine()
                    .getOut()
                    .printf(
                            "Started %s at %s. 'epochlog cluster rebalance' moves replicas to it.%n",
                            broker, broker.getKafkaAddress());
        }
    }

    @Command(name = "stop", description = "Stop all nodes of a local cluster. Their data is kept.")
    static final class StopCommand implements Runnable {
        @Spec
        CommandSpec command;

        @Mixin
        DirectoryOption directory;

        @Override
        public void run() {
            command.commandLine()
                    .getOut()
                    .printf(
                            "Stopped %d nodes.%n",
                            LocalCluster.open(directory.path).stopCluster());
        }
    }
}
