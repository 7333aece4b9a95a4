package io.epochlog.cli.bench;

import io.epochlog.bench.BenchOptions;
import io.epochlog.bench.LocalBench;
import io.epochlog.bench.workload.Workload;
import io.epochlog.bench.workload.WorkloadParser;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that bench and bench compare share. */
final class RunOptions {
    enum ClientKind {
        STOCK,
        LIGHT
    }

    @Spec(Spec.Target.MIXEE)
    CommandSpec command;

    @Option(
            names = "--workload",
            paramLabel = "FILE",
            description = "Workload file, such as bench/workloads/dovecote.properties.")
    @Nullable
    Path workloadFile;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Override a key of the workload. Repeatable.")
    Map<String, String> overrides = new LinkedHashMap<>();

    @Option(
            names = "--clients",
            paramLabel = "stock|light",
            description = "Stock Java clients (default) or the light load generator.")
    ClientKind clientKind = ClientKind.STOCK;

    @Option(
            names = "--stock-clients",
            paramLabel = "COUNT",
            description = "With --clients light: how many producers, and consumers of each group, are stock clients.")
    int stockClientCount;

    @Mixin
    LocalClusterOptions cluster;

    Workload readWorkload() {
        if (workloadFile == null) {
            throw new ParameterException(command.commandLine(), "Missing required option: '--workload=FILE'");
        }
        return WorkloadParser.parseFile(workloadFile, overrides);
    }

    int getStockClientLimit() {
        if (stockClientCount < 0 || (stockClientCount > 0 && clientKind == ClientKind.STOCK)) {
            throw new ParameterException(
                    command.commandLine(),
                    "--stock-clients=" + stockClientCount + " must be positive and needs --clients light");
        }
        return clientKind == ClientKind.STOCK ? BenchOptions.ALL_STOCK : stockClientCount;
    }

    LocalBench createLocalBench() {
        return cluster.createLocalBench(getStockClientLimit(), this::printProgress);
    }

    /** Progress goes to stderr, so that stdout holds only the report. */
    void printProgress(String line) {
        PrintWriter output = command.commandLine().getErr();
        output.println(line);
        output.flush();
    }
}
