package io.epochlog.cli.bench;

import io.epochlog.bench.BenchOptions;
import io.epochlog.bench.BenchRun;
import io.epochlog.bench.LocalShards;
import io.epochlog.bench.Shard;
import io.epochlog.bench.ShardFiles;
import io.epochlog.bench.ShardResult;
import io.epochlog.bench.cluster.CpuAffinity;
import io.epochlog.bench.cluster.SystemKind;
import io.epochlog.bench.report.BenchReport;
import io.epochlog.bench.report.TextReport;
import io.epochlog.bench.workload.Workload;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.launcher.ClusterSecurity;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.EpochlogProgram;
import io.epochlog.launcher.JvmShutdown;
import io.epochlog.launcher.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one workload, or one shard of it. */
@Command(
        name = "bench",
        description =
                "Run a workload in open loop and verify every record. Exits with 1 on a violation or a missed limit.",
        sortOptions = false,
        subcommands = {BenchCompareCommand.class, BenchMergeCommand.class, BenchTransactionsCommand.class})
public final class BenchCommand implements Callable<Integer> {
    private static final Duration CLEANUP_TIMEOUT = Duration.ofSeconds(45);
    private static final List<String> START_OPTIONS = List.of(
            "--system",
            "--broker-cpus",
            "--broker-set",
            "--broker-jvm-option",
            "--release",
            "--secure",
            "--work-directory",
            "--kafka-libs");
    private static final List<String> SHARD_OPTIONS = List.of("--shard", "--start-time", "--result-file");

    @Spec
    CommandSpec command;

    @Mixin
    RunOptions runOptions;

    @Mixin
    OutputOptions output;

    @Option(
            names = "--bootstrap-server",
            paramLabel = "HOST:PORT",
            description = "A running Kafka-protocol cluster. Default: start and remove a local cluster.")
    @Nullable
    String bootstrapServers;

    @Option(
            names = "--data-directory",
            paramLabel = "DIR",
            description = "A running local cluster, for faults and for the brokers' CPU and memory use.")
    @Nullable
    Path dataDirectory;

    @Option(
            names = "--system",
            paramLabel = "SYSTEM",
            description = "What to start: ${COMPLETION-CANDIDATES}. Default: epochlog.")
    SystemKind system = SystemKind.EPOCHLOG;

    @Option(
            names = "--broker-cpus",
            paramLabel = "CPUS",
            split = ":",
            description = "One CPU list for each broker, such as 0-1:2-3:4-5. Clients run on the other CPUs.")
    List<String> brokerCpus = new ArrayList<>();

    @Option(
            names = "--broker-set",
            paramLabel = "KEY=VALUE",
            description = "Configuration key of the started nodes. Repeatable.")
    Map<String, String> brokerSettings = new LinkedHashMap<>();

    @Option(
            names = "--broker-jvm-option",
            paramLabel = "OPTION",
            description = "JVM option of the started nodes, such as a profiler's. Repeatable.")
    List<String> brokerJvmOptions = new ArrayList<>();

    @Option(
            names = "--release",
            paramLabel = "DIR",
            description =
                    "An unpacked epochlog distribution for the nodes. Default: this build, which the clients always use.")
    @Nullable
    Path releaseDirectory;

    @Option(names = "--secure", description = "Start epochlog with mutual TLS on all connections. Needs stock clients.")
    boolean isSecure;

    @Option(
            names = "--external-faults",
            description = "Another program injects the workload's faults; only evaluate them.")
    boolean hasExternalFaults;

    @Option(
            names = "--warm-up-clients",
            description =
                    "With a running cluster: first run the clients through failovers of a temporary local one, for about 35 s.")
    boolean shouldWarmUpClients;

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            description = "Run shard I (from 0) of N. Verify afterwards with bench merge.")
    @Nullable
    String shardText;

    @Option(
            names = "--start-time",
            paramLabel = "SECONDS",
            description = "Unix time at which all shards start the load.")
    long startEpochSeconds;

    @Option(names = "--result-file", paramLabel = "FILE", description = "Where a shard writes its result.")
    @Nullable
    Path resultFile;

    @Override
    public Integer call() {
        Workload workload = runOptions.readWorkload();
        Shard shard = parseShard();
        LocalCluster cluster = dataDirectory == null ? null : LocalCluster.open(dataDirectory);
        String servers = bootstrapServers == null && cluster != null ? cluster.getBootstrapServers() : bootstrapServers;
        if (servers == null) {
            rejectOptions(
                    List.of("--shard", "--external-faults", "--warm-up-clients"),
                    "needs --bootstrap-server or --data-directory");
            if (system != SystemKind.EPOCHLOG || runOptions.getStockClientLimit() != BenchOptions.ALL_STOCK) {
                rejectOptions(List.of("--secure"), "needs --system epochlog and --clients stock");
            }
            ClusterSpec spec = ClusterSpec.DEFAULTS
                    .withBrokerCpus(brokerCpus)
                    .withSettings(isSecure ? ClusterSecurity.createSettings() : Map.of())
                    .withSettings(brokerSettings)
                    .withJvmOptions(brokerJvmOptions);
            if (releaseDirectory != null) {
                rejectOptions(List.of("--system"), "cannot be combined with --release");
                return printReport(
                        output,
                        runOptions
                                .createLocalBench()
                                .runWorkload(
                                        workload,
                                        releaseDirectory.toString(),
                                        EpochlogProgram.forRelease(releaseDirectory),
                                        spec));
            }
            return printReport(output, runOptions.createLocalBench().runWorkload(workload, system, spec));
        }
        rejectOptions(START_OPTIONS, "applies only to a cluster that bench starts");
        if (shouldWarmUpClients) {
            runOptions.createLocalBench().warmUpAllClients(workload);
        } else if (cluster != null && shard == null) {
            runOptions.createLocalBench().warmUpClients(workload);
        }
        BenchOptions options =
                new BenchOptions(servers, cluster, runOptions.getStockClientLimit(), shard, hasExternalFaults);
        try (CpuAffinity _ =
                new CpuAffinity(cluster == null ? List.of() : cluster.getSpec().brokerCpus())) {
            return resultFile == null
                    ? printReport(
                            output,
                            runInterruptibly(
                                    () -> LocalShards.runWorkload(workload, options, runOptions::printProgress, true)))
                    : runShard(new BenchRun(workload, options, runOptions::printProgress), resultFile);
        }
    }

    static int printReport(OutputOptions output, BenchReport report) {
        output.print(report, () -> TextReport.format(report).stripTrailing());
        return report.isPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private int runShard(BenchRun run, Path file) {
        Path directory = file.toAbsolutePath().getParent();
        if (directory == null || !Files.isWritable(directory) || Files.isDirectory(file)) {
            throw new ParameterException(
                    command.commandLine(), "--result-file=" + file + " is not a file in a writable directory");
        }
        ShardResult result = run.runShard();
        ShardFiles.writeResult(result, file);
        List<String> problems = Stream.concat(
                        result.verification().examples().stream(), result.measurements().errors().stream())
                .toList();
        problems.forEach(runOptions::printProgress);
        output.print(
                result.verification(),
                () -> "Wrote " + file + ". Run bench merge on all shards' files to verify the run.");
        return problems.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private @Nullable Shard parseShard() {
        if (SHARD_OPTIONS.stream().noneMatch(this::hasOption)) {
            return null;
        }
        if (shardText == null || !SHARD_OPTIONS.stream().allMatch(this::hasOption)) {
            throw new ParameterException(
                    command.commandLine(), String.join(", ", SHARD_OPTIONS) + " must be given together");
        }
        if (!shardText.matches("\\d{1,6}/\\d{1,6}")) {
            throw new ParameterException(
                    command.commandLine(), "--shard=" + shardText + " is invalid: expected I/N, such as 0/4");
        }
        long nowSeconds = Instant.now().getEpochSecond();
        if (startEpochSeconds < nowSeconds
                || startEpochSeconds > nowSeconds + Duration.ofDays(1).toSeconds()) {
            throw new ParameterException(
                    command.commandLine(),
                    "--start-time=" + startEpochSeconds + " is not within the next day; the Unix time is "
                            + nowSeconds);
        }
        String[] parts = shardText.split("/", -1);
        return new Shard(
                Integer.parseInt(parts[0]), Integer.parseInt(parts[1]), Instant.ofEpochSecond(startEpochSeconds), null);
    }

    private void rejectOptions(List<String> names, String reason) {
        for (String name : names) {
            if (hasOption(name)) {
                throw new ParameterException(command.commandLine(), name + " " + reason);
            }
        }
    }

    private boolean hasOption(String name) {
        return command.commandLine().getParseResult().hasMatchedOption(name);
    }

    /** Turns SIGINT and SIGTERM into an interrupt, and delays the exit until the run has deleted its topics. */
    private static BenchReport runInterruptibly(Supplier<BenchReport> run) {
        Thread runner = Thread.currentThread();
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        Thread hook = new Thread(() -> {
            runner.interrupt();
            completion
                    .completeOnTimeout(false, CLEANUP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
        });
        Runtime.getRuntime().addShutdownHook(hook);
        try {
            return run.get();
        } finally {
            completion.complete(true);
            if (!JvmShutdown.isInProgress()) {
                Runtime.getRuntime().removeShutdownHook(hook);
            }
        }
    }
}
