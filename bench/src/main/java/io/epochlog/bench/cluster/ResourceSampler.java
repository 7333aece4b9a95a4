package io.epochlog.bench.cluster;

import io.epochlog.bench.measure.Measurements;
import io.epochlog.bench.measure.ProcessMonitor;
import io.epochlog.bench.workload.Fault;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Samples the brokers, the controllers and this process. Owned by the thread that runs the benchmark. */
public final class ResourceSampler {
    private final @Nullable LocalCluster cluster;
    private final List<ProcessMonitor> brokers = new ArrayList<>();
    private final List<ProcessMonitor> controllers = new ArrayList<>();
    private final ProcessMonitor clients = new ProcessMonitor();

    private final CounterSampler allocation = new CounterSampler("jvm_allocated_bytes_total");
    private final CounterSampler scrub = new CounterSampler("epochlog_storage_scrub_bytes_total");
    private final CounterSampler catchUp = new CounterSampler("epochlog_catch_up_sent_bytes_total");

    /** A scrape each second costs a broker 2% of a core, so other runs omit it. */
    private final boolean samplesCatchUp;

    private long firstSampleNanos;
    private long lastSampleNanos;
    private int sampleCount;

    public ResourceSampler(@Nullable LocalCluster cluster, List<Fault> faults) {
        this.cluster = cluster;
        samplesCatchUp = faults.stream()
                .anyMatch(fault ->
                        fault.action() == Fault.Action.WIPE_RESTART || fault.action() == Fault.Action.REBALANCE);
    }

    public void sample() {
        lastSampleNanos = System.nanoTime();
        if (sampleCount++ == 0) {
            firstSampleNanos = lastSampleNanos;
        }
        clients.sample(OptionalLong.of(ProcessHandle.current().pid()));
        if (cluster != null) {
            sampleAll(cluster, cluster.getBrokers(), brokers);
            sampleAll(cluster, cluster.getControllers(), controllers);
            if (samplesCatchUp) {
                catchUp.startSample(cluster);
            }
        }
    }

    /** The last two calls delimit the period whose allocation and scrub rate are reported. */
    public void sampleAllocation() {
        if (cluster != null) {
            allocation.startSample(cluster);
            scrub.startSample(cluster);
        }
    }

    /** Scales CPU time to {@code durationSeconds}, because an overloaded process takes its samples late. */
    public Measurements.Resources getResources(int durationSeconds) {
        double scale = durationSeconds * 1e9 / Math.max(1, lastSampleNanos - firstSampleNanos);
        return new Measurements.Resources(
                brokers.stream().map(monitor -> monitor.getUsage(scale)).toList(),
                controllers.stream().map(monitor -> monitor.getUsage(scale)).toList(),
                clients.getUsage(scale),
                allocation.findLastIncrease(),
                scrub.findLastIncrease(),
                catchUp.listIncreases());
    }

    private static void sampleAll(LocalCluster cluster, List<NodeSpec> nodes, List<ProcessMonitor> monitors) {
        for (int index = 0; index < nodes.size(); index++) {
            if (index == monitors.size()) {
                monitors.add(new ProcessMonitor());
            }
            monitors.get(index).sample(cluster.getPid(nodes.get(index).id()));
        }
    }
}
