package io.epochlog.bench;

import com.sun.management.UnixOperatingSystemMXBean;
import io.epochlog.bench.common.BenchException;
import io.epochlog.bench.report.BenchReport;
import io.epochlog.bench.workload.Workload;
import io.epochlog.launcher.LocalCluster;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;

/** Runs a workload in as many processes as the open-file limit needs. This process is shard 0, and injects the faults. */
public final class LocalShards {
    private static final int MAX_PROCESS_COUNT = 16;

    /** For jars, event loops and the admin client. */
    private static final int RESERVED_FILE_COUNT = 500;

    private static final int STOCK_SELECTOR_FILE_COUNT = 2;

    private LocalShards() {}

    /** Returns the merged and verified report. {@code options} names no shard. */
    public static BenchReport runWorkload(
            Workload workload, BenchOptions options, Consumer<String> progress, boolean shouldDeleteTopics) {
        long fileLimit = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
        int shardCount = countProcesses(
                workload.topology(), workload.getTotalGroupCount(), options.stockClientLimit() > 0, fileLimit);
        if (shardCount == 1) {
            return new BenchRun(workload, options, progress).runUnsharded(shouldDeleteTopics);
        }
        progress.accept("running " + shardCount + " processes of at most " + fileLimit
                + " open files; the progress lines cover the first");
        try {
            Path directory = Files.createTempDirectory("epochlog-bench-");
            try {
                return runShards(
                        workload,
                        options,
                        progress,
                        shouldDeleteTopics,
                        IntStream.range(0, shardCount)
                                .mapToObj(index -> directory.resolve(index + ".result"))
                                .toList());
            } finally {
                Utils.delete(directory.toFile());
            }
        } catch (IOException e) {
            throw new BenchException("cannot run " + shardCount + " processes", e);
        }
    }

    /** A client connects to a bootstrap server and to its leaders; a consumer also to its coordinator, and to any broker to find it. */
    static int countProcesses(Workload.Topology topology, int groupCount, boolean hasStockClients, long fileLimit) {
        long fixedCount = 1L + (hasStockClients ? STOCK_SELECTOR_FILE_COUNT : 0);
        int brokersPerProducer = Math.min(topology.brokerCount(), topology.getPartitionCount(0) + 1);
        int brokersPerConsumer =
                Math.min(topology.brokerCount(), Math.ceilDiv(topology.partitionCount(), topology.consumerCount()) + 1);
        long fileCount = topology.producerCount() * (fixedCount + brokersPerProducer)
                + (fixedCount + 1 + brokersPerConsumer) * topology.consumerCount() * groupCount;
        long processCount = Math.ceilDiv(fileCount, Math.max(fileLimit / 2, fileLimit - RESERVED_FILE_COUNT));
        if (processCount > MAX_PROCESS_COUNT) {
            throw new BenchException("the clients need " + fileCount + " open files, more than " + MAX_PROCESS_COUNT
                    + " processes have at ulimit -n " + fileLimit
                    + "; raise that limit, or use --shard on several machines");
        }
        return (int) processCount;
    }

    private static BenchReport runShards(
            Workload workload,
            BenchOptions options,
            Consumer<String> progress,
            boolean shouldDeleteTopics,
            List<Path> resultFiles)
            throws IOException {
        int shardCount = resultFiles.size();
        long runTimeMs = System.currentTimeMillis();
        LocalCluster cluster = options.cluster();
        Map<String, String> clientDefaults = cluster == null ? Map.of() : cluster.getClientSettings();
        List<ShardProcess> children = new ArrayList<>();
        try {
            for (int index = 1; index < shardCount; index++) {
                children.add(new ShardProcess(new ShardProcess.Task(
                        workload.properties(),
                        clientDefaults,
                        options.bootstrapServers(),
                        divideStockClients(options, index, shardCount),
                        index,
                        shardCount,
                        runTimeMs,
                        resultFiles.get(index).toString())));
            }
            Shard shard = new Shard(0, shardCount, Instant.ofEpochMilli(runTimeMs), value -> {
                long sum = value
                        + children.stream().mapToLong(ShardProcess::readAddend).sum();
                children.forEach(child -> child.writeSum(sum));
                return sum;
            });
            BenchOptions shardOptions = new BenchOptions(
                    options.bootstrapServers(),
                    cluster,
                    divideStockClients(options, 0, shardCount),
                    shard,
                    options.hasExternalFaults());
            ShardFiles.writeResult(
                    new BenchRun(workload, shardOptions, progress).runShard(shouldDeleteTopics),
                    resultFiles.getFirst());
            children.forEach(ShardProcess::awaitResult);
            return ShardFiles.mergeResults(resultFiles).report();
        } finally {
            children.forEach(ShardProcess::close);
        }
    }

    private static int divideStockClients(BenchOptions options, int shardIndex, int shardCount) {
        int limit = options.stockClientLimit();
        return limit == BenchOptions.ALL_STOCK ? limit : Math.ceilDiv(limit - shardIndex, shardCount);
    }
}
