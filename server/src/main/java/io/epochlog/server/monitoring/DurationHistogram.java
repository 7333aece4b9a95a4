package io.epochlog.server.monitoring;

import io.epochlog.runtime.Metrics;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.DoubleAdder;

/** A classic histogram. That of the Prometheus client allocates for each observation, and every request makes one. Thread-safe. */
final class DurationHistogram implements Metrics.Histogram, Collector {
    private static final double[] BUCKET_SECONDS = {
        0.0001,
        0.00025,
        0.0005,
        0.001,
        0.0025,
        0.005,
        0.01,
        0.025,
        0.05,
        0.1,
        0.25,
        0.5,
        1,
        2.5,
        5,
        10,
        Double.POSITIVE_INFINITY
    };

    private final String name;
    private final String help;
    private final AtomicLongArray bucketCounts = new AtomicLongArray(BUCKET_SECONDS.length);
    private final DoubleAdder sumSeconds = new DoubleAdder();

    DurationHistogram(String name, String help) {
        this.name = name;
        this.help = help;
    }

    @Override
    public void recordNanos(long durationNanos) {
        double durationSeconds = durationNanos / 1e9;
        int index = 0;
        while (durationSeconds > BUCKET_SECONDS[index]) {
            index++;
        }
        bucketCounts.incrementAndGet(index);
        sumSeconds.add(durationSeconds);
    }

    @Override
    public HistogramSnapshot collect() {
        long[] counts = new long[BUCKET_SECONDS.length];
        Arrays.setAll(counts, bucketCounts::get);
        return HistogramSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(HistogramSnapshot.HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(ClassicHistogramBuckets.of(BUCKET_SECONDS, counts))
                        .sum(sumSeconds.sum())
                        .build())
                .build();
    }
}
