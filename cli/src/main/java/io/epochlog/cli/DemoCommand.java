package io.epochlog.cli;

import io.epochlog.bench.BenchOptions;
import io.epochlog.bench.BenchRun;
import io.epochlog.bench.report.BenchReport;
import io.epochlog.bench.report.TextReport;
import io.epochlog.bench.workload.Workload;
import io.epochlog.bench.workload.WorkloadParser;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.Installation;
import io.epochlog.launcher.JvmShutdown;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.TemporaryCluster;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the demo workload, which includes a broker failure, on a temporary cluster. */
@Command(
        name = "demo",
        description =
                "Start a temporary cluster, kill a leader under load and verify every record. Takes about a minute.")
final class DemoCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Option(
            names = "--temporary-directory",
            paramLabel = "DIR",
            description = "Parent of the cluster's directory, which is deleted afterwards. Default: ${DEFAULT-VALUE}.")
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Override
    public Integer call() {
        Workload workload = WorkloadParser.parseFile(
                Installation.getHomeDirectory().resolve("bench/workloads/demo.properties"), Map.of());
        printProgress("Starting 3 controllers and 3 brokers as separate processes.");
        BenchReport report;
        try (TemporaryCluster temporary = TemporaryCluster.start(parentDirectory, ClusterSpec.DEFAULTS)) {
            LocalCluster cluster = temporary.getCluster();
            printProgress("Cluster is ready at %s, in %s."
                    .formatted(
                            cluster.getBootstrapServers(),
                            cluster.getDirectory().root()));
            printProgress(
                    "Stock Kafka clients now produce and consume container events. Broker 0, a partition leader, gets SIGKILL under load.\n");
            report = new BenchRun(workload, BenchOptions.forCluster(cluster), line -> printProgress("  " + line)).run();
            if (!report.isPassed()) {
                printLine(command.commandLine().getOut(), "\n" + TextReport.format(report));
                return CommandLine.ExitCode.SOFTWARE;
            }
            cluster.waitUntilHealthy();
        }
        printLine(
                command.commandLine().getOut(),
                String.format(
                        Locale.ROOT,
                        """

                Longest stall  %,.0f ms
                Verification   PASSED: %,d records acknowledged and read by %d consumer groups;
                               none lost, duplicated, reordered or changed
                Broker 0       restarted and in sync again

                The cluster is stopped and its data deleted. To run your own: bin/epochlog cluster start""",
                        report.longestStallMs(),
                        report.verification().acknowledgedCount(),
                        workload.topology().groupCount()));
        return CommandLine.ExitCode.OK;
    }

    private void printProgress(String line) {
        printLine(command.commandLine().getErr(), line);
    }

    /** Prints nothing after SIGINT, when the clients only report that their cluster is being deleted. */
    private static void printLine(PrintWriter output, String line) {
        if (!JvmShutdown.isInProgress()) {
            output.println(line);
        }
    }
}
