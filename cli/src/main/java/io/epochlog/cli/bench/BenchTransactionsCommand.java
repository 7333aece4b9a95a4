package io.epochlog.cli.bench;

import io.epochlog.bench.BenchOptions;
import io.epochlog.bench.cluster.CpuAffinity;
import io.epochlog.bench.cluster.SystemKind;
import io.epochlog.bench.transaction.TransactionLoad;
import io.epochlog.bench.transaction.TransactionReport;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.launcher.ClusterSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a {@link TransactionBench} on a temporary cluster. */
@Command(
        name = "transactions",
        description = "Commit transactions in a loop on three new brokers, and verify every record.",
        sortOptions = false)
final class BenchTransactionsCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    OutputOptions output;

    @Mixin
    LocalClusterOptions cluster;

    @Option(names = "--system", paramLabel = "NAME", description = "epochlog (default), kafka or kafka-fsync.")
    SystemKind system = SystemKind.EPOCHLOG;

    @Option(names = "--producers", paramLabel = "COUNT", description = "Default: 1.")
    int producerCount = 1;

    @Option(names = "--partitions", paramLabel = "COUNT", description = "Partitions in each transaction. Default: 3.")
    int partitionCount = 3;

    @Option(names = "--records", paramLabel = "COUNT", description = "Records in each transaction. Default: 12.")
    int recordCount = 12;

    @Option(names = "--warmup", paramLabel = "SECONDS", description = "Default: 60.")
    int warmupSeconds = 60;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Default: 20.")
    int durationSeconds = 20;

    @Option(names = "--cores", paramLabel = "COUNT", description = "Cores of each broker. Default: 1.")
    int coreCount = 1;

    @Option(
            names = "--broker-jvm-option",
            paramLabel = "OPTION",
            description = "Pass an option to the nodes' JVMs. Repeatable.")
    List<String> jvmOptions = new ArrayList<>();

    @Override
    public Integer call() throws ExecutionException, InterruptedException {
        TransactionLoad load =
                new TransactionLoad(producerCount, partitionCount, recordCount, warmupSeconds, durationSeconds);
        ClusterSpec spec = ClusterSpec.DEFAULTS.withJvmOptions(jvmOptions);
        TransactionReport report = cluster.createLocalBench(
                        BenchOptions.ALL_STOCK, command.commandLine().getErr()::println)
                .runTransactions(
                        load, system, spec.withBrokerCpus(CpuAffinity.allocateCpus(spec.brokerCount(), coreCount)));
        output.print(report, report::formatText);
        return 0;
    }
}
