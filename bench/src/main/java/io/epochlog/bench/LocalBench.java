package io.epochlog.bench;

import io.epochlog.bench.client.light.LightClientPool;
import io.epochlog.bench.cluster.CpuAffinity;
import io.epochlog.bench.cluster.KafkaProgram;
import io.epochlog.bench.cluster.SystemKind;
import io.epochlog.bench.common.BenchException;
import io.epochlog.bench.report.BenchReport;
import io.epochlog.bench.transaction.TransactionBench;
import io.epochlog.bench.transaction.TransactionLoad;
import io.epochlog.bench.transaction.TransactionReport;
import io.epochlog.bench.workload.FailoverWarmUp;
import io.epochlog.bench.workload.Workload;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.EpochlogProgram;
import io.epochlog.launcher.NodeProgram;
import io.epochlog.launcher.TemporaryCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs workloads on clusters that it starts and removes.
 *
 * @param workDirectory the parent of each cluster's temporary directory
 * @param kafkaLibraries the directory of Kafka's jars, or null to download them
 */
public record LocalBench(
        Path workDirectory, @Nullable Path kafkaLibraries, int stockClientLimit, Consumer<String> progress) {
    /** Light clients are cheap, and this many make the JVM compile their failure handling. */
    private static final int LIGHT_WARM_UP_MULTIPLIER = 16;

    /** Throws if the selected clients cannot run {@code workload}. */
    public void checkSupported(Workload workload) {
        if (stockClientLimit != BenchOptions.ALL_STOCK) {
            LightClientPool.checkSupported(workload);
        }
    }

    /** Runs the {@link FailoverWarmUp} of {@code workload}, if it has one. The measured cluster is not involved. */
    public void warmUpClients(Workload workload) {
        FailoverWarmUp.findWorkload(workload, stockClientLimit)
                .ifPresent(warmUp -> runWarmUp(warmUp, BenchOptions.ALL_STOCK));
    }

    /** Runs a {@link FailoverWarmUp} with the selected kinds of client, whatever their number. */
    public void warmUpAllClients(Workload workload) {
        int clientMultiplier = stockClientLimit == BenchOptions.ALL_STOCK ? 1 : LIGHT_WARM_UP_MULTIPLIER;
        runWarmUp(FailoverWarmUp.createWorkload(workload, clientMultiplier), stockClientLimit);
    }

    private void runWarmUp(Workload warmUp, int warmUpStockLimit) {
        progress.accept("warming up the clients' failure handling on a temporary cluster");
        BenchReport report = new LocalBench(workDirectory, null, warmUpStockLimit, _ -> {})
                .runWorkload(
                        warmUp,
                        SystemKind.EPOCHLOG,
                        ClusterSpec.DEFAULTS.withJvmOptions(List.of("-XX:TieredStopAtLevel=1")));
        if (report.verification().violationCount() > 0) {
            throw new BenchException("the clients' warm-up failed: " + String.join("; ", report.failures()));
        }
    }

    /** Runs {@code workload} on a new cluster with the CPU lists and settings of {@code spec}. */
    public BenchReport runWorkload(Workload workload, SystemKind system, ClusterSpec spec) {
        checkSupported(workload);
        return runWorkload(workload, system.getLabel(), createProgram(system), spec);
    }

    public TransactionReport runTransactions(TransactionLoad load, SystemKind system, ClusterSpec spec)
            throws ExecutionException, InterruptedException {
        NodeProgram program = createProgram(system);
        progress.accept("starting " + system.getLabel());
        try (CpuAffinity _ = new CpuAffinity(spec.brokerCpus());
                TemporaryCluster cluster = TemporaryCluster.start(workDirectory, spec, program)) {
            return new TransactionBench(load, cluster.getCluster()).runLoad();
        }
    }

    private NodeProgram createProgram(SystemKind system) {
        return system == SystemKind.EPOCHLOG
                ? new EpochlogProgram()
                : new KafkaProgram(
                        kafkaLibraries != null ? kafkaLibraries : KafkaProgram.downloadLibraries(progress),
                        system == SystemKind.KAFKA_FSYNC);
    }

    /** Runs {@code workload} on a new cluster of {@code program}, which the progress lines call {@code label}. */
    public BenchReport runWorkload(Workload workload, String label, NodeProgram program, ClusterSpec spec) {
        checkSupported(workload);
        warmUpClients(workload);
        int brokerCount = workload.topology().brokerCount();
        progress.accept("starting " + label + " with " + brokerCount + " brokers");
        try (CpuAffinity _ = new CpuAffinity(spec.brokerCpus());
                TemporaryCluster cluster =
                        TemporaryCluster.start(workDirectory, spec.withBrokerCount(brokerCount), program)) {
            BenchOptions options = BenchOptions.forCluster(cluster.getCluster()).withStockClientLimit(stockClientLimit);
            return LocalShards.runWorkload(workload, options, progress, false);
        }
    }
}
