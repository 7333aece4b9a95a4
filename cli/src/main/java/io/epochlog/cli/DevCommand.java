package io.epochlog.cli;

import io.epochlog.launcher.PortRange;
import io.epochlog.runtime.OperatorException;
import io.epochlog.server.EmbeddedCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.ref.Reference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a disposable cluster in this JVM. */
@Command(
        name = "dev",
        description = {
            "Run an empty cluster in one process, for the tests of an application.",
            "It prints its bootstrap servers once it is ready, creates topics automatically, and deletes its data when it is stopped."
        })
final class DevCommand implements Callable<Integer> {
    private static final int MAX_PORT = 65_536 - EmbeddedCluster.BROKER_COUNT;

    @Spec
    CommandSpec command;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The first of three consecutive Kafka ports, or 0 for free ones. Default: 9092.")
    int port = 9092;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Configuration key of every node. Repeatable.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (port < 0 || port > MAX_PORT) {
            throw new CommandLine.ParameterException(
                    command.commandLine(), "--port=" + port + " is not from 0 to " + MAX_PORT);
        }
        EmbeddedCluster cluster = new EmbeddedCluster();
        PrintWriter output = command.commandLine().getOut();
        // Nodes log to standard output, which here carries only the result.
        System.setOut(System.err);
        try (PortRange ports =
                PortRange.reservePorts(EmbeddedCluster.INTERNAL_PORT_COUNT + EmbeddedCluster.BROKER_COUNT)) {
            int firstKafkaPort = port == 0 ? ports.getBasePort() + EmbeddedCluster.INTERNAL_PORT_COUNT : port;
            cluster.startNodes(firstKafkaPort, ports.getBasePort(), settings);
            String bootstrapServers = IntStream.range(0, EmbeddedCluster.BROKER_COUNT)
                    .mapToObj(index -> "127.0.0.1:" + (firstKafkaPort + index))
                    .collect(Collectors.joining(","));
            enableTopicCreation(bootstrapServers);
            output.println(bootstrapServers);
            output.flush();
            Thread.currentThread().join();
        } catch (OperatorException e) {
            throw new CommandLine.ParameterException(command.commandLine(), e.getMessage(), e);
        } finally {
            Reference.reachabilityFence(cluster);
        }
        return CommandLine.ExitCode.OK;
    }

    private static void enableTopicCreation(String bootstrapServers) throws InterruptedException, ExecutionException {
        try (Admin admin = Admin.create(Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "retry.backoff.ms",
                10,
                "retry.backoff.max.ms",
                10,
                "reconnect.backoff.ms",
                10,
                "reconnect.backoff.max.ms",
                10))) {
            AlterConfigOp change =
                    new AlterConfigOp(new ConfigEntry("auto.create.topics.enable", "true"), AlterConfigOp.OpType.SET);
            admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.BROKER, ""), List.of(change)))
                    .all()
                    .get();
        }
    }
}
