package io.epochlog.cli.cluster;

import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.health.HealthReport;
import io.epochlog.launcher.ClusterHealth;
import io.epochlog.launcher.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Reports the health of partitions and controllers through the exit code. */
@Command(
        name = "health",
        description =
                "Check that every partition has a leader and a complete in-sync set, and that all controllers run.",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:healthy",
            "1:unreachable, or unauthorized: the caller lacks Describe on the cluster",
            "2:invalid arguments",
            "3:degraded: all partitions accept writes, but a replica is not in sync, a disk is full, a broker is slow or a controller has failed",
            "4:unavailable: a partition refuses writes"
        })
final class ClusterHealthCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Option(
            names = "--wait",
            paramLabel = "DURATION",
            arity = "0..1",
            fallbackValue = "60s",
            description = "Poll until the cluster is healthy, at most this long. Without a value: 60s.")
    Duration waitTimeout = Duration.ZERO;

    @Override
    public Integer call() {
        HealthReport health = Polling.pollUntil(
                waitTimeout,
                Duration.ofMillis(250),
                () -> HealthReport.fetchReport(connection),
                result -> result.cluster().status() == ClusterHealth.Status.HEALTHY
                        || result.cluster().status() == ClusterHealth.Status.UNAUTHORIZED);
        output.print(health, () -> health.formatWithCommands(formatConnectionArguments()));
        return switch (health.cluster().status()) {
            case HEALTHY -> 0;
            case UNREACHABLE, UNAUTHORIZED -> 1;
            case DEGRADED -> 3;
            case UNAVAILABLE -> 4;
        };
    }

    private String formatConnectionArguments() {
        Path commandConfig = command.findOption("--command-config").getValue();
        return "--bootstrap-server " + quoteForShell(connection.getBootstrapServers())
                + (commandConfig == null ? "" : " --command-config " + quoteForShell(commandConfig.toString()));
    }

    private static String quoteForShell(String argument) {
        return argument.matches("[\\w./:,-]+") ? argument : "'" + argument.replace("'", "'\\''") + "'";
    }
}
