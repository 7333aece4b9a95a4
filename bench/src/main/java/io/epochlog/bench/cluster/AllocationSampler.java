package io.epochlog.bench.cluster;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the brokers' heap allocation from their metrics. Owned by the thread that runs the benchmark. */
final class AllocationSampler {
    private static final Pattern SAMPLE = Pattern.compile("(?m)^jvm_allocated_bytes_total (\\S+)$");
    private static final int TIMEOUT_MS = 5000;

    private CompletableFuture<Map<Long, Double>> previousBytesByPid = CompletableFuture.completedFuture(Map.of());
    private CompletableFuture<Map<Long, Double>> latestBytesByPid = previousBytesByPid;

    /** Does not block, since a broker may be paused. */
    void startSample(LocalCluster cluster) {
        previousBytesByPid = latestBytesByPid;
        latestBytesByPid = CompletableFuture.supplyAsync(() -> {
            Map<Long, Double> bytesByPid = new HashMap<>();
            for (NodeSpec broker : cluster.getBrokers()) {
                bytesByPid.put(cluster.getPid(broker.id()).orElse(-1), readAllocatedBytes(broker));
            }
            return bytesByPid;
        });
    }

    /** Returns the difference of the last two samples, or null unless both cover all of the same processes. */
    @Nullable
    Double findAllocatedBytes() {
        Map<Long, Double> previous = previousBytesByPid.join();
        Map<Long, Double> latest = latestBytesByPid.join();
        double bytes = latest.entrySet().stream()
                .mapToDouble(entry -> entry.getValue() - previous.getOrDefault(entry.getKey(), Double.NaN))
                .sum();
        return latest.isEmpty() || Double.isNaN(bytes) ? null : bytes;
    }

    /** Returns NaN if the broker does not answer, or is of a system or release without the metric. */
    private static double readAllocatedBytes(NodeSpec broker) {
        try {
            URLConnection connection = URI.create("http://" + broker.host() + ":" + broker.metricsPort() + "/metrics")
                    .toURL()
                    .openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MS);
            connection.setReadTimeout(TIMEOUT_MS);
            try (InputStream body = connection.getInputStream()) {
                Matcher sample = SAMPLE.matcher(new String(body.readAllBytes(), StandardCharsets.UTF_8));
                return sample.find() ? Double.parseDouble(sample.group(1)) : Double.NaN;
            }
        } catch (IOException _) {
            return Double.NaN;
        }
    }
}
