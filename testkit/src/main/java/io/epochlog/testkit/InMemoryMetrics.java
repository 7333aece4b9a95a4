package io.epochlog.testkit;

import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.Metrics;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** Metrics that a single-threaded test reads back. Registering a gauge again replaces it. */
public final class InMemoryMetrics implements Metrics {
    private final Map<String, GaugeFamily> families = new TreeMap<>();
    private final Map<String, Count> counts;
    private final Map<String, LongSupplier> gauges = new TreeMap<>();
    private final Map<Integer, InMemoryMetrics> furtherShards = new TreeMap<>();

    public InMemoryMetrics() {
        this(new TreeMap<>());
    }

    private InMemoryMetrics(Map<String, Count> counts) {
        this.counts = counts;
    }

    /** Returns the registry of a shard above 0. What this instance reads includes it. */
    public InMemoryMetrics getShardMetrics(int shardIndex) {
        return furtherShards.computeIfAbsent(shardIndex, _ -> new InMemoryMetrics(counts));
    }

    @Override
    public Counter createCounter(String name, String help) {
        return counts.computeIfAbsent(name, _ -> new Count());
    }

    @Override
    public Histogram createHistogram(String name, String help) {
        Counter sampleCount = createCounter(name, help);
        return _ -> sampleCount.increment();
    }

    @Override
    public void registerGauge(String name, String help, LongSupplier value) {
        gauges.put(name, value);
    }

    /** Families are only exported, and the server's tests read them. */
    @Override
    public void registerGaugeFamily(GaugeFamily family) {
        families.put(family.name(), family);
    }

    /** Returns the sum of a family's samples. */
    public long sumGaugeFamily(String name) {
        long[] sum = {0};
        Objects.requireNonNull(families.get(name), name).collector().accept((value, _) -> sum[0] += value);
        return sum[0]
                + furtherShards.values().stream()
                        .filter(shard -> shard.families.containsKey(name))
                        .mapToLong(shard -> shard.sumGaugeFamily(name))
                        .sum();
    }

    /** Returns a counter's value or a histogram's sample count, or 0 if {@code name} was never created. */
    public long getCount(String name) {
        Count count = counts.get(name);
        return count == null ? 0 : count.value;
    }

    /** Returns {@link #getCount} of every counter and histogram, sorted by name. */
    public Map<String, Long> getCounts() {
        Map<String, Long> values = new TreeMap<>();
        counts.forEach((name, count) -> values.put(name, count.value));
        return values;
    }

    public long readGauge(String name) {
        return furtherShards.values().stream()
                .filter(shard -> shard.gauges.containsKey(name))
                .mapToLong(shard -> shard.readGauge(name))
                .reduce(
                        Objects.requireNonNull(gauges.get(name), name).getAsLong(),
                        (first, second) -> Metrics.mergeGaugeValues(name, first, second));
    }

    private static final class Count implements Counter {
        private long value;

        @Override
        public void add(long amount) {
            value += amount;
        }
    }
}
