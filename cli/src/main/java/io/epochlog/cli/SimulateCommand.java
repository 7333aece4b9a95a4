package io.epochlog.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import io.epochlog.cli.common.OutputOptions;
import io.epochlog.simulator.Campaign;
import io.epochlog.simulator.SeedResult;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a campaign of the deterministic simulator. */
@Command(name = "simulate", description = "Run seeded fault simulations of a whole cluster, and check every promise.")
final class SimulateCommand implements Callable<Integer> {
    private static final Pattern SEED_RANGE = Pattern.compile("\\s*(\\d{1,18})(?:\\s*\\.\\.\\s*(\\d{1,18}))?\\s*");
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    @Spec
    CommandSpec command;

    @Mixin
    OutputOptions output;

    @Option(
            names = "--seeds",
            required = true,
            paramLabel = "FIRST..LAST",
            description = "An inclusive range, or one seed.")
    String seedRange = "";

    @Option(names = "--threads", paramLabel = "COUNT", description = "Seeds to run at once. Default: one per core.")
    int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--max-failures",
            paramLabel = "COUNT",
            description = "Stop after this many failed seeds. Default: 1.")
    int maxFailureCount = 1;

    @Option(names = "--log", description = "Show the nodes' log lines; useful with one seed.")
    boolean isLogShown;

    private long completedCount;
    private long lastProgressNanos = System.nanoTime();

    @Override
    public Integer call() throws InterruptedException {
        Matcher range = SEED_RANGE.matcher(seedRange);
        long firstSeed = range.matches() ? Long.parseLong(range.group(1)) : -1;
        long lastSeed = firstSeed >= 0 && range.group(2) != null ? Long.parseLong(range.group(2)) : firstSeed;
        if (firstSeed < 0 || lastSeed < firstSeed) {
            throw new ParameterException(
                    command.commandLine(), "--seeds=" + seedRange + " is not a range such as 1..1000");
        }
        if (threadCount < 1 || maxFailureCount < 1) {
            throw new ParameterException(command.commandLine(), "--threads and --max-failures must be at least 1");
        }
        LoggerContext loggers = (LoggerContext) LoggerFactory.getILoggerFactory();
        loggers.getLoggerList().forEach(logger -> logger.setLevel(Level.OFF));
        loggers.getLogger("io.epochlog").setLevel(isLogShown ? Level.DEBUG : Level.OFF);

        long startNanos = System.nanoTime();
        Campaign.Report report =
                Campaign.runSeeds(firstSeed, lastSeed, threadCount, maxFailureCount, this::reportProgress);
        output.print(
                report, () -> formatReport(report, TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos)));
        return report.hasPassed() ? 0 : 1;
    }

    private void reportProgress(SeedResult result) {
        PrintWriter progress = command.commandLine().getErr();
        completedCount++;
        if (result.failure() != null) {
            progress.println("seed " + result.seed() + " failed: "
                    + result.failure().lines().findFirst().orElse(""));
        } else if (System.nanoTime() - lastProgressNanos > PROGRESS_INTERVAL_NANOS) {
            lastProgressNanos = System.nanoTime();
            progress.println(completedCount + " seeds done");
        }
        progress.flush();
    }

    private static String formatReport(Campaign.Report report, long durationSeconds) {
        StringBuilder text = new StringBuilder();
        if (report.failures().isEmpty()) {
            text.append(String.format("Seeds that reached each branch:%n"));
            report.seedCountsByBranch().forEach((name, count) -> text.append(String.format("%9d  %s%n", count, name)));
        }
        report.failures()
                .forEach(failure -> text.append(String.format("Seed %d: %s%n", failure.seed(), failure.failure())));
        report.missedBranches().forEach(name -> text.append(String.format("No seed reached the branch %s%n", name)));
        return text
                + String.format(
                        "%s: %d seeds, %d failed, %d steps, %d s",
                        report.hasPassed() ? "PASSED" : "FAILED",
                        report.seedCount(),
                        report.failures().size(),
                        report.stepCount(),
                        durationSeconds);
    }
}
