package io.epochlog.cli.bench;

import io.epochlog.bench.LocalBench;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that starts a cluster for a benchmark. */
final class LocalClusterOptions {

    @Option(
            names = "--work-directory",
            paramLabel = "DIR",
            description = "Where a started cluster keeps its data. Default: the temporary directory.")
    Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--kafka-libs",
            paramLabel = "DIR",
            description = "The jars of Apache Kafka. Default: download them from Maven Central.")
    @Nullable
    Path kafkaLibraries;

    LocalBench createLocalBench(int stockClientLimit, Consumer<String> progress) {
        return new LocalBench(workDirectory, kafkaLibraries, stockClientLimit, progress);
    }
}
