package io.epochlog.systemtests.history;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Records a history against a running cluster, and checks it. The caller injects the faults. */
@Command(
        name = "history",
        description = "Exit code 0: no violation; 1: a violation or a failure; 2: invalid arguments.")
public final class HistoryMain implements Callable<Integer> {
    @Option(names = "--bootstrap-server", description = "Without it, an existing history file is checked.")
    private @Nullable String bootstrapServers;

    @Option(names = "--command-config", description = "A properties file for every client, such as its TLS settings.")
    private @Nullable Path clientPropertiesFile;

    @Option(names = "--history", description = "Default: ${DEFAULT-VALUE}.")
    private Path historyFile = Path.of("history.log");

    @Option(names = "--report", description = "A file for a copy of the report.")
    private @Nullable Path reportFile;

    @Option(names = "--rate", description = "Records a second. Default: ${DEFAULT-VALUE}.")
    private int recordsPerSecond = 5_000;

    @Option(names = "--duration-s", description = "Default: ${DEFAULT-VALUE}.")
    private int durationSeconds = 60;

    @Option(names = "--partitions", description = "Default: ${DEFAULT-VALUE}.")
    private int partitionCount = 120;

    @Option(names = "--max-stall-ms", description = "Default: ${DEFAULT-VALUE}.")
    private long maxStallMs = 5_000;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new HistoryMain()).execute(arguments));
    }

    @Override
    public Integer call() throws Exception {
        if (recordsPerSecond < 1 || durationSeconds < 1 || partitionCount < 1) {
            System.err.println("--rate, --duration-s and --partitions must be positive");
            return CommandLine.ExitCode.USAGE;
        }
        if (bootstrapServers != null) {
            String topic = "history-" + System.currentTimeMillis();
            HistoryRecorder.recordHistory(
                    new Workload(
                            bootstrapServers,
                            readClientProperties(),
                            topic,
                            partitionCount,
                            recordsPerSecond,
                            Duration.ofSeconds(durationSeconds),
                            true),
                    historyFile,
                    () -> System.out.println("load on topic " + topic + " started at " + Instant.now()));
        }
        HistoryReport report = HistoryReport.checkHistory(HistoryFile.readEvents(historyFile), maxStallMs);
        System.out.print(report.text());
        if (reportFile != null) {
            Files.writeString(reportFile, report.text());
        }
        return report.violations().isEmpty() ? 0 : 1;
    }

    private Map<String, String> readClientProperties() throws IOException {
        return clientPropertiesFile == null
                ? Map.of()
                : Utils.propsToStringMap(Utils.loadProps(clientPropertiesFile.toString()));
    }
}
