package io.epochlog.server.monitoring;

import com.sun.management.ThreadMXBean;
import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.Metrics;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** {@link Metrics} on the Prometheus client. Thread-safe, except that {@link #readGauges} runs on the state thread. */
public final class PrometheusMetrics implements Metrics {
    private static final String PREFIX = "epochlog_";

    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Map<String, Counter> counters = new ConcurrentHashMap<>();
    private final Map<String, Histogram> histograms = new ConcurrentHashMap<>();
    private final Map<String, LongSupplier> gauges = new ConcurrentHashMap<>();
    private volatile Map<String, Long> gaugeValues = Map.of();
    private final Map<String, GaugeFamily> families = new ConcurrentHashMap<>();
    private final long maxSeriesCount;

    private volatile long droppedSeriesCount;
    private boolean jvmMetricsRegistered;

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
        if (gauges.put(name, value) == null) {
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
        families.put(family.name(), family);
    }

    /** Starts to collect each family on its owner thread. */
    Map<String, FamilyScrape> startFamilyScrapes(long timeoutMs) {
        Map<String, FamilyScrape> scrapes = new TreeMap<>();
        families.forEach((name, family) -> scrapes.put(
                name,
                new FamilyScrape(
                        family, family.labelNames().contains("topic") ? maxSeriesCount : Long.MAX_VALUE, timeoutMs)));
        return scrapes;
    }

    Map<String, Long> readGauges() {
        Map<String, Long> values = new HashMap<>();
        gauges.forEach((name, supplier) -> values.put(name, supplier.getAsLong()));
        return values;
    }

    /** Returns the Prometheus text format. Gauges that are absent from {@code currentGaugeValues} are left out. */
    synchronized byte[] formatMetrics(Map<String, Long> currentGaugeValues, Map<String, FamilyScrape> familyScrapes)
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
        StringBuilder familyText = new StringBuilder();
        familyScrapes.forEach((name, scrape) -> scrape.appendSeries(familyText, PREFIX + name));
        droppedSeriesCount = familyScrapes.values().stream()
                .mapToLong(FamilyScrape::getDroppedSampleCount)
                .sum();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(output, registry.scrape());
        output.writeBytes(familyText.toString().getBytes(StandardCharsets.UTF_8));
        return output.toByteArray();
    }
}
