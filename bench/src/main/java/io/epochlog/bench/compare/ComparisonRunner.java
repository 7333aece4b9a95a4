package io.epochlog.bench.compare;

import io.epochlog.bench.LocalBench;
import io.epochlog.bench.cluster.CpuAffinity;
import io.epochlog.bench.common.BenchException;
import io.epochlog.bench.report.BenchReport;
import io.epochlog.bench.report.TextReport;
import io.epochlog.bench.workload.Workload;
import io.epochlog.bench.workload.WorkloadParser;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.JvmShutdown;
import io.epochlog.launcher.LauncherException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Runs every contender at every rate, each on a new cluster. Contenders alternate innermost, so that drift of the
 * machine affects them alike, and each repeat uses the next seed.
 */
public final class ComparisonRunner {
    private final LocalBench bench;
    private final Workload workload;
    private final List<Contender> contenders;

    public ComparisonRunner(LocalBench bench, Workload workload, List<Contender> contenders) {
        this.bench = bench;
        this.workload = workload;
        this.contenders = contenders;
    }

    /** Passes the comparison so far to {@code listener} before the first run and after every run. */
    public Comparison runAll(
            String title, List<Double> ratesPerBroker, int repeatCount, Consumer<Comparison> listener) {
        // Reject bad arguments before the first run, not hours later.
        contenders.forEach(this::createSpec);
        ratesPerBroker.forEach(rate -> deriveWorkload(rate, 0));
        bench.checkSupported(workload);

        String environment = describeEnvironment();
        List<Comparison.Run> runs = new ArrayList<>();
        Comparison comparison = new Comparison(title, environment, workload.getPublicProperties(), List.of());
        listener.accept(comparison);
        int runCount = repeatCount * ratesPerBroker.size() * contenders.size();
        for (int repeat = 0; repeat < repeatCount; repeat++) {
            for (double rate : ratesPerBroker) {
                for (Contender contender : contenders) {
                    bench.progress()
                            .accept(String.format(
                                    Locale.ROOT,
                                    "%nrun %d of %d: %s, %,.0f msg/s per broker",
                                    runs.size() + 1,
                                    runCount,
                                    contender.getLabel(),
                                    rate));
                    runs.add(runOnce(contender, rate, repeat));
                    comparison = new Comparison(title, environment, comparison.workload(), List.copyOf(runs));
                    listener.accept(comparison);
                }
            }
        }
        return comparison;
    }

    private Comparison.Run runOnce(Contender contender, double rate, int repeat) {
        try {
            BenchReport report =
                    bench.runWorkload(deriveWorkload(rate, repeat), contender.system(), createSpec(contender));
            bench.progress().accept(TextReport.format(report).stripTrailing());
            return new Comparison.Run(contender, rate, repeat, report, null);
        } catch (BenchException | LauncherException e) {
            if (JvmShutdown.isInProgress()) {
                throw e;
            }
            bench.progress().accept("error: " + e.getMessage());
            return new Comparison.Run(contender, rate, repeat, null, e.getMessage());
        }
    }

    private ClusterSpec createSpec(Contender contender) {
        return ClusterSpec.DEFAULTS.withBrokerCpus(
                CpuAffinity.allocateCpus(workload.topology().brokerCount(), contender.coresPerBroker()));
    }

    private Workload deriveWorkload(double ratePerBroker, int repeat) {
        return WorkloadParser.parseProperties(
                workload.properties(),
                Map.of(
                        "rate_per_broker",
                        Double.toString(ratePerBroker),
                        "seed",
                        Long.toString(workload.traffic().seed() + repeat)));
    }

    private static String describeEnvironment() {
        return Runtime.getRuntime().availableProcessors() + " CPUs, " + System.getProperty("os.name") + " "
                + System.getProperty("os.version") + " " + System.getProperty("os.arch") + ", Java " + Runtime.version()
                + ", loopback, started " + Instant.now().truncatedTo(ChronoUnit.SECONDS);
    }
}
