package io.epochlog.server.monitoring;

import com.sun.management.ThreadMXBean;
import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.Metrics;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** {@link Metrics} on the Prometheus client. Thread-safe, except that {@link #readGauges} runs on the state thread. */
public final class PrometheusMetrics implements Metrics {
    private static final String PREFIX = "epochlog_";

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Map<String, Counter> counters = new ConcurrentHashMap<>();
    private final Map<String, Histogram> histograms = new ConcurrentHashMap<>();
    private final Set<String> gaugeNames = ConcurrentHashMap.newKeySet();
    private final ShardMetrics firstShard = new ShardMetrics(Runnable::run);
    private final List<ShardMetrics> furtherShards = new CopyOnWriteArrayList<>();
    private volatile Map<String, Long> gaugeValues = Map.of();

    private final long maxSeriesCount;

    private volatile long droppedSeriesCount;
    private boolean jvmMetricsRegistered;
    private int previousOutputBytes;

    /** {@code maxSeriesCount} bounds each {@link GaugeFamily} that has a topic label. */
    public PrometheusMetrics(long maxSeriesCount) {
        this.maxSeriesCount = maxSeriesCount;
        GaugeWithCallback.builder()
                .name(PREFIX + "dropped_series")
                .help("Series left out of this scrape because of metrics.max.series.")
                .callback(callback -> callback.call((double) droppedSeriesCount))
                .register(registry);
    }

    @Override
    public Counter createCounter(String name, String help) {
        return counters.computeIfAbsent(
                name,
                _ -> io.prometheus.metrics.core.metrics.Counter.builder()
                        .name(PREFIX + name)
                        .help(help)
                        .withoutExemplars()
                        .register(registry)::inc);
    }

    @Override
    public Histogram createHistogram(String name, String help) {
        return histograms.computeIfAbsent(name, _ -> {
            DurationHistogram histogram = new DurationHistogram(PREFIX + name, help);
            registry.register(histogram);
            return histogram;
        });
    }

    /** Registering a name again replaces its supplier. */
    @Override
    public void registerGauge(String name, String help, LongSupplier value) {
        firstShard.registerGauge(name, help, value);
    }

    /** Creates the registry of a shard above 0, whose gauges are read on {@code loop}. */
    public Metrics createShardMetrics(Executor loop) {
        ShardMetrics shard = new ShardMetrics(loop);
        furtherShards.add(shard);
        return shard;
    }

    private void exportGauge(String name, String help) {
        if (gaugeNames.add(name)) {
            GaugeWithCallback.builder()
                    .name(PREFIX + name)
                    .help(help)
                    .callback(callback -> {
                        Long lastValue = gaugeValues.get(name);
                        if (lastValue != null) {
                            callback.call((double) lastValue);
                        }
                    })
                    .register(registry);
        }
    }

    @Override
    public void registerGaugeFamily(GaugeFamily family) {
        firstShard.registerGaugeFamily(family);
    }

    /** Starts to collect each family on its owner thread. */
    Map<String, FamilyScrape> startFamilyScrapes(long timeoutMs) {
        Map<String, FamilyScrape> scrapes = new TreeMap<>();
        Stream.concat(Stream.of(firstShard), furtherShards.stream())
                .flatMap(shard -> shard.families.values().stream())
                .collect(Collectors.groupingBy(GaugeFamily::name))
                .forEach((name, families) -> scrapes.put(
                        name,
                        new FamilyScrape(
                                families,
                                families.getFirst().labelNames().contains("topic") ? maxSeriesCount : Long.MAX_VALUE,
                                timeoutMs)));
        return scrapes;
    }

    /** Call on the state thread of shard 0. The result completes once every shard has read its gauges. */
    CompletableFuture<Map<String, Long>> readGauges() {
        CompletableFuture<Map<String, Long>> result = firstShard.readGauges();
        for (ShardMetrics shard : furtherShards) {
            result = result.thenCombine(shard.readGauges(), (merged, values) -> {
                values.forEach((name, value) ->
                        merged.merge(name, value, (first, second) -> Metrics.mergeGaugeValues(name, first, second)));
                return merged;
            });
        }
        return result;
    }

    /** Returns the Prometheus text format. Gauges that are absent from {@code currentGaugeValues} are left out. */
    synchronized ByteBuf formatMetrics(Map<String, Long> currentGaugeValues, Map<String, FamilyScrape> familyScrapes)
            throws IOException {
        if (!jvmMetricsRegistered) {
            // Deferred to the first scrape, because loading the management classes would slow every start.
            jvmMetricsRegistered = true;
            JvmMemoryMetrics.builder().register(registry);
            JvmBufferPoolMetrics.builder().register(registry);
            JvmGarbageCollectorMetrics.builder().register(registry);
            ProcessMetrics.builder().register(registry);
            ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
            CounterWithCallback.builder()
                    .name("jvm_allocated_bytes_total")
                    .help("Heap bytes that all threads have allocated.")
                    .callback(callback -> callback.call((double) threads.getTotalThreadAllocatedBytes()))
                    .register(registry);
        }
        gaugeValues = currentGaugeValues;
        ByteBuf output = Unpooled.buffer(previousOutputBytes + previousOutputBytes / 16);
        droppedSeriesCount = familyScrapes.entrySet().stream()
                .mapToLong(entry -> entry.getValue().writeSeries(output, PREFIX + entry.getKey()))
                .sum();
        PrometheusTextFormatWriter.create().write(new ByteBufOutputStream(output), registry.scrape());
        previousOutputBytes = output.readableBytes();
        return output;
    }

    /** Shares counters and histograms with the other shards. */
    private final class ShardMetrics implements Metrics {
        private final Executor loop;
        private final Map<String, LongSupplier> gauges = new ConcurrentHashMap<>();
        private final Map<String, GaugeFamily> families = new ConcurrentHashMap<>();

        ShardMetrics(Executor loop) {
            this.loop = loop;
        }

        @Override
        public Counter createCounter(String name, String help) {
            return PrometheusMetrics.this.createCounter(name, help);
        }

        @Override
        public Histogram createHistogram(String name, String help) {
            return PrometheusMetrics.this.createHistogram(name, help);
        }

        @Override
        public void registerGauge(String name, String help, LongSupplier value) {
            gauges.put(name, value);
            exportGauge(name, help);
        }

        @Override
        public void registerGaugeFamily(GaugeFamily family) {
            families.put(family.name(), family);
        }

        CompletableFuture<Map<String, Long>> readGauges() {
            CompletableFuture<Map<String, Long>> result = new CompletableFuture<>();
            loop.execute(() -> {
                Map<String, Long> values = new HashMap<>();
                gauges.forEach((name, supplier) -> values.put(name, supplier.getAsLong()));
                result.complete(values);
            });
            return result;
        }
    }
}
