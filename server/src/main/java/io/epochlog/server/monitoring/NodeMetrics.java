package io.epochlog.server.monitoring;

import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.Release;
import io.epochlog.server.disk.ShardDirectories;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The metrics of both roles that are read on the scraping thread, and so are also present during recovery or a stall. */
public final class NodeMetrics {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeMetrics.class);

    private NodeMetrics() {}

    public static void registerMetrics(Metrics metrics, int nodeId, String role, ShardDirectories directories) {
        metrics.registerGaugeFamily(new GaugeFamily(
                "node",
                "Always 1; the labels identify the node.",
                List.of("node_id", "role", "release"),
                Runnable::run,
                sink -> sink.addSample(1, Integer.toString(nodeId), role, Release.VERSION)));
        metrics.registerGauge(
                "uptime_seconds",
                "How long this process has run.",
                () -> ManagementFactory.getRuntimeMXBean().getUptime() / 1_000);
        registerDiskGauge(
                metrics,
                "disk_usable_bytes",
                "Free space of the data directory's file system; of several, the fullest.",
                () -> directories.findFullestFileStore().getUsableSpace());
        registerDiskGauge(
                metrics,
                "disk_size_bytes",
                "Size of the file system that disk_usable_bytes describes.",
                () -> directories.findFullestFileStore().getTotalSpace());
    }

    private static void registerDiskGauge(Metrics metrics, String name, String help, DiskQuery query) {
        metrics.registerGaugeFamily(new GaugeFamily(name, help, List.of(), Runnable::run, sink -> {
            try {
                sink.addSample(query.readBytes());
            } catch (IOException failure) {
                LOGGER.warn("Cannot read metric={}: {}", name, failure.toString());
            }
        }));
    }

    private interface DiskQuery {
        long readBytes() throws IOException;
    }
}
