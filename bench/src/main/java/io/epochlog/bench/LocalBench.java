package io.epochlog.bench;

import io.epochlog.bench.client.light.LightClientPool;
import io.epochlog.bench.cluster.CpuAffinity;
import io.epochlog.bench.cluster.KafkaProgram;
import io.epochlog.bench.cluster.SystemKind;
import io.epochlog.bench.report.BenchReport;
import io.epochlog.bench.workload.FailoverWarmUp;
import io.epochlog.bench.workload.Workload;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.EpochlogProgram;
import io.epochlog.launcher.NodeProgram;
import io.epochlog.launcher.TemporaryCluster;
import java.nio.file.Path;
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
    /** Throws if the selected clients cannot run {@code workload}. */
    public void checkSupported(Workload workload) {
        if (stockClientLimit != BenchOptions.ALL_STOCK) {
            LightClientPool.checkSupported(workload);
        }
    }

    /** Runs the {@link FailoverWarmUp} of {@code workload}, if it has one. The measured cluster is not involved. */
    public void warmUpClients(Workload workload) {
        FailoverWarmUp.findWorkload(workload, stockClientLimit).ifPresent(warmUp -> {
            progress.accept("warming up the clients' failure handling on a temporary cluster");
            BenchReport report = new LocalBench(workDirectory, null, BenchOptions.ALL_STOCK, _ -> {})
                    .runWorkload(warmUp, SystemKind.EPOCHLOG, ClusterSpec.DEFAULTS);
            if (report.verification().violationCount() > 0) {
                throw new BenchException("the clients' warm-up failed: " + String.join("; ", report.failures()));
            }
        });
    }

    /** Runs {@code workload} on a new cluster with the CPU lists and settings of {@code spec}. */
    public BenchReport runWorkload(Workload workload, SystemKind system, ClusterSpec spec) {
        checkSupported(workload);
        NodeProgram program = system == SystemKind.EPOCHLOG
                ? new EpochlogProgram()
                : new KafkaProgram(
                        kafkaLibraries != null ? kafkaLibraries : KafkaProgram.downloadLibraries(progress),
                        system == SystemKind.KAFKA_FSYNC);
        return runWorkload(workload, system.getLabel(), program, spec);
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
