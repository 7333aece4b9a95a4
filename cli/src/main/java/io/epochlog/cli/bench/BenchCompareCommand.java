package io.epochlog.cli.bench;

import io.epochlog.bench.cluster.SystemKind;
import io.epochlog.bench.common.BenchException;
import io.epochlog.bench.compare.Comparison;
import io.epochlog.bench.compare.ComparisonRunner;
import io.epochlog.bench.compare.Contender;
import io.epochlog.bench.compare.HtmlReport;
import io.epochlog.bench.workload.Workload;
import io.epochlog.cli.common.OutputOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Compares systems on one workload. */
@Command(
        name = "compare",
        description = "Run epochlog and Apache Kafka alternately at several rates and write an HTML report."
                + " Exits with 1 unless every record of every epochlog run was verified.",
        sortOptions = false)
final class BenchCompareCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    RunOptions runOptions;

    @Mixin
    OutputOptions output;

    @Option(
            names = "--systems",
            paramLabel = "SYSTEM:CORES",
            split = ",",
            description = "Systems and their cores per broker. Default: epochlog:2,kafka:4,kafka-fsync:4.")
    List<String> systems = List.of("epochlog:2", "kafka:4", "kafka-fsync:4");

    @Option(
            names = "--rates",
            paramLabel = "RATE",
            split = ",",
            description = "Messages per second per broker. Default: 1/8, 1/2 and all of the workload's rate.")
    List<Double> rates = new ArrayList<>();

    @Option(
            names = "--repeats",
            paramLabel = "COUNT",
            description = "Runs of each system at each rate. Default: ${DEFAULT-VALUE}.")
    int repeatCount = 3;

    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "The report, rewritten after every run. Default: ${DEFAULT-VALUE}.")
    Path outputFile = Path.of("comparison.html");

    @Override
    public Integer call() {
        Workload workload = runOptions.readWorkload();
        if (repeatCount < 1) {
            throw new ParameterException(command.commandLine(), "--repeats=" + repeatCount + " must be at least 1");
        }
        double fullRate = workload.traffic().rate() / workload.topology().brokerCount();
        List<Double> selectedRates =
                rates.isEmpty() ? List.of(Math.ceil(fullRate / 8), Math.ceil(fullRate / 2), fullRate) : rates;
        String title =
                "Benchmark: " + Objects.requireNonNull(runOptions.workloadFile).getFileName();
        Comparison comparison = new ComparisonRunner(
                        runOptions.createLocalBench(),
                        workload,
                        systems.stream().map(Contender::parse).distinct().toList())
                .runAll(title, selectedRates.stream().distinct().toList(), repeatCount, this::writeReport);
        output.print(comparison, () -> "Wrote " + outputFile);
        boolean isVerified = comparison.runs().stream()
                .filter(run -> run.contender().system() == SystemKind.EPOCHLOG)
                .allMatch(Comparison.Run::hasVerifiedAllRecords);
        return isVerified ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private void writeReport(Comparison comparison) {
        try {
            Files.writeString(outputFile, HtmlReport.render(comparison));
        } catch (IOException e) {
            throw new BenchException("cannot write " + outputFile, e);
        }
    }
}
