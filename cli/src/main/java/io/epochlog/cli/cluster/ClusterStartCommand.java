package io.epochlog.cli.cluster;

import io.epochlog.launcher.ClusterSecurity;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.JvmShutdown;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.ProcessLifetime;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Starts a local cluster and, unless detached, supervises it until SIGINT or until all its nodes have exited. */
@Command(
        name = "start",
        description = {
            "Start a cluster of separate processes on this machine.",
            "An existing cluster in DIR is restarted with its stored options, except those given here."
        })
final class ClusterStartCommand implements Callable<Integer> {
    private static final Duration SUPERVISION_INTERVAL = Duration.ofMillis(500);

    @Spec
    CommandSpec command;

    @Mixin
    ClusterCommand.DirectoryOption directory;

    @Option(names = "--brokers", paramLabel = "COUNT", description = "Number of brokers. Default: 3.")
    @Nullable
    Integer brokerCount;

    @Option(
            names = "--controllers",
            paramLabel = "COUNT",
            description = "Number of controllers: 1, 3 or 5. Default: 3.")
    @Nullable
    Integer controllerCount;

    @Option(names = "--racks", paramLabel = "COUNT", description = "Put broker N into rack N modulo COUNT.")
    @Nullable
    Integer rackCount;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "Kafka port of broker 0 and first of the cluster's consecutive ports. Default: 9092.")
    @Nullable
    Integer basePort;

    @Option(
            names = "--broker-cpus",
            paramLabel = "CPUS:CPUS:...",
            description = "One CPU list for each broker, such as 0-1:2-3:4-5. An empty value removes the pinning.")
    @Nullable
    String brokerCpus;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Configuration key of every node. Repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--jvm-option",
            paramLabel = "OPTION",
            description = "Additional JVM option of every node, such as --jvm-option=-Xmx256m. Repeatable.")
    @Nullable
    List<String> jvmOptions;

    @Option(
            names = "--secure",
            description =
                    "Use TLS, authentication and ACLs, with generated certificates. Clients use DIR/client.properties.")
    boolean isSecure;

    @Option(names = "--detach", description = "Return once the cluster accepts writes, and leave it running.")
    boolean isDetached;

    @Override
    public Integer call() throws InterruptedException {
        LocalCluster cluster =
                new LocalCluster(directory.path, isDetached ? ProcessLifetime.DETACHED : ProcessLifetime.ATTACHED);
        cluster.startCluster(applyOptions(cluster.findSpec().orElse(ClusterSpec.DEFAULTS)));
        if (!isDetached) {
            Runtime.getRuntime().addShutdownHook(new Thread(cluster::stopCluster, "cluster-stop"));
        }
        PrintWriter output = command.commandLine().getOut();
        Path root = cluster.getDirectory().root();
        output.printf(
                "Cluster is running with %d brokers and %d controllers.%n",
                cluster.getBrokers().size(), cluster.getControllers().size());
        output.println("Bootstrap servers: " + cluster.getBootstrapServers());
        if (ClusterSecurity.isSecure(cluster.getSpec())) {
            output.println(
                    "Connect with: --command-config " + cluster.getSecurity().getClientConfigFile());
        }
        output.println("Data, configuration and logs: " + root);
        output.println(
                isDetached
                        ? "Stop it with: epochlog cluster stop --data-directory " + root
                        : "Press Ctrl-C to stop it.");
        if (!isDetached) {
            superviseNodes(cluster, command.commandLine().getErr());
        }
        return CommandLine.ExitCode.OK;
    }

    private ClusterSpec applyOptions(ClusterSpec stored) {
        ClusterSpec spec = stored.withBrokerCount(Objects.requireNonNullElse(brokerCount, stored.brokerCount()))
                .withControllerCount(Objects.requireNonNullElse(controllerCount, stored.controllerCount()))
                .withBasePort(Objects.requireNonNullElse(basePort, stored.basePort()))
                .withJvmOptions(Objects.requireNonNullElse(jvmOptions, stored.jvmOptions()))
                .withSettings(isSecure ? ClusterSecurity.createSettings() : Map.of())
                .withSettings(settings);
        if (rackCount != null) {
            spec = spec.withRacks(rackCount);
        }
        if (brokerCpus == null) {
            return spec;
        }
        return spec.withBrokerCpus(
                brokerCpus.isBlank() ? List.of() : List.of(brokerCpus.strip().split("\\s*:\\s*", -1)));
    }

    private static void superviseNodes(LocalCluster cluster, PrintWriter errorOutput) throws InterruptedException {
        List<Integer> runningIds = cluster.listRunningNodeIds();
        while (!runningIds.isEmpty()) {
            Thread.sleep(SUPERVISION_INTERVAL);
            cluster.refreshManifest();
            List<Integer> currentIds = cluster.listRunningNodeIds();
            for (int nodeId : runningIds) {
                if (!currentIds.contains(nodeId) && !JvmShutdown.isInProgress()) {
                    errorOutput.printf(
                            "%s exited; its log is %s%n",
                            cluster.getNode(nodeId), cluster.getDirectory().getLogFile(nodeId));
                }
            }
            runningIds = currentIds;
        }
    }
}
