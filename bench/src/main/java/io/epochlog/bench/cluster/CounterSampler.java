package io.epochlog.bench.cluster;

import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one counter from the metrics of all brokers. Owned by the thread that runs the benchmark. */
final class CounterSampler {
    private static final int TIMEOUT_MS = 5000;

    private final Pattern samplePattern;

    /** Each maps process IDs to values. */
    private final List<CompletableFuture<Map<Long, Double>>> samples = new ArrayList<>();

    CounterSampler(String metricName) {
        samplePattern = Pattern.compile("(?m)^" + metricName + " (\\S+)$");
    }

    /** Does not block, since a broker may be paused. */
    void startSample(LocalCluster cluster) {
        samples.add(CompletableFuture.supplyAsync(() -> {
            Map<Long, Double> valuesByPid = new HashMap<>();
            for (NodeSpec broker : cluster.getBrokers()) {
                valuesByPid.put(cluster.getPid(broker.id()).orElse(-1), readCounter(broker));
            }
            return valuesByPid;
        }));
    }

    /** Returns the difference of the last two samples, or null unless both cover all of the same processes. */
    @Nullable
    Double findLastIncrease() {
        double increase = samples.size() < 2
                ? Double.NaN
                : streamIncreases(samples.size() - 1).sum();
        return Double.isNaN(increase) ? null : increase;
    }

    /** Returns the differences of consecutive samples, each over the processes that answered both times. */
    List<Double> listIncreases() {
        return IntStream.range(1, samples.size())
                .mapToObj(index ->
                        streamIncreases(index).filter(increase -> increase > 0).sum())
                .toList();
    }

    private DoubleStream streamIncreases(int sampleIndex) {
        Map<Long, Double> previous = samples.get(sampleIndex - 1).join();
        return samples.get(sampleIndex).join().entrySet().stream()
                .mapToDouble(entry -> entry.getValue() - previous.getOrDefault(entry.getKey(), Double.NaN));
    }

    /** Returns NaN if the broker does not answer, or is of a system or release without the metric. */
    private double readCounter(NodeSpec broker) {
        try {
            URLConnection connection = URI.create("http://" + broker.host() + ":" + broker.metricsPort() + "/metrics")
                    .toURL()
                    .openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MS);
            connection.setReadTimeout(TIMEOUT_MS);
            try (InputStream body = connection.getInputStream()) {
                Matcher sample = samplePattern.matcher(new String(body.readAllBytes(), StandardCharsets.UTF_8));
                return sample.find() ? Double.parseDouble(sample.group(1)) : Double.NaN;
            }
        } catch (IOException _) {
            return Double.NaN;
        }
    }
}
