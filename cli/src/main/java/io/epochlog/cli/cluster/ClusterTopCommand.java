package io.epochlog.cli.cluster;

import io.epochlog.cli.common.ConnectionOptions;
import io.epochlog.cli.common.OutputOptions;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A live view of brokers, topics and groups. It needs only the Kafka port. */
@Command(name = "top", description = "Show health, record rates and consumer lag, refreshed until Ctrl-C.")
final class ClusterTopCommand implements Callable<Integer> {
    @Spec
    CommandSpec command;

    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    @Option(names = "--interval", paramLabel = "DURATION", description = "Time between two refreshes. Default: 2s.")
    Duration interval = Duration.ofSeconds(2);

    @Option(names = "--count", paramLabel = "N", description = "Print N complete frames as plain text, and exit.")
    @Nullable
    Integer frameCount;

    @Override
    public Integer call() throws InterruptedException, IOException {
        if (interval.toMillis() < 100 || (frameCount != null && frameCount < 1)) {
            throw new CommandLine.ParameterException(
                    command.commandLine(), "--interval must be at least 100ms, and --count at least 1");
        }
        try (Admin admin = connection.createAdmin()) {
            if (frameCount == null && !output.isJson() && TerminalScreen.isAvailable()) {
                drawFrames(admin);
                return CommandLine.ExitCode.OK;
            }
            return printFrames(admin) ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
        }
    }

    private void drawFrames(Admin admin) throws InterruptedException, IOException {
        TopSample current = TopSample.fetchSample(admin, connection);
        TopSample previous = current;
        try (TerminalScreen screen = new TerminalScreen(command.commandLine().getOut())) {
            while (true) {
                TerminalScreen.Size size = screen.querySize();
                List<String> lines = new ArrayList<>(
                        TopFrame.compareSamples(previous, current).formatLines(size.lineCount() - 1));
                lines.addFirst("epochlog top  %tT  Ctrl-C quits".formatted(LocalTime.now(ZoneId.systemDefault())));
                screen.drawLines(lines, size);
                previous = current;
                current = fetchNextSample(admin);
            }
        }
    }

    /** Also ends when the reader of the output has exited. Returns false if a frame had only an error. */
    private boolean printFrames(Admin admin) throws InterruptedException {
        boolean successful = true;
        TopSample previous = TopSample.fetchSample(admin, connection);
        for (int index = 0; (frameCount == null || index < frameCount) && !System.out.checkError(); index++) {
            TopSample current = fetchNextSample(admin);
            TopFrame frame = TopFrame.compareSamples(previous, current);
            output.print(frame, () -> String.join("\n", frame.formatLines(Integer.MAX_VALUE)) + "\n");
            successful &= current.health().cluster().hasResult();
            previous = current;
        }
        return successful;
    }

    private TopSample fetchNextSample(Admin admin) throws InterruptedException {
        Thread.sleep(interval);
        return TopSample.fetchSample(admin, connection);
    }
}
