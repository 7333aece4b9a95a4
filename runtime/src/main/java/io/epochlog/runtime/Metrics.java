package io.epochlog.runtime;

import java.util.function.LongSupplier;

/**
 * Registry of a node's metrics. Names follow Prometheus conventions and omit the {@code epochlog_} prefix. Creating a
 * name again returns the existing counter or histogram. Counters and histograms are thread-safe; gauges are read on the
 * state thread of the shard that registered them, and merged by {@link #mergeGaugeValues}. The simulator uses the counters to measure how often rare branches are reached.
 */
public interface Metrics {
    Counter createCounter(String name, String help);

    /** Creates a histogram of durations. The name ends in {@code _seconds}. */
    Histogram createHistogram(String name, String help);

    void registerGauge(String name, String help, LongSupplier value);

    /** Registering a name again replaces its family. */
    void registerGaugeFamily(GaugeFamily family);

    /** Merges the values of two shards: a duration, a flag or a progress is that of the worse shard, and everything else is a sum. */
    static long mergeGaugeValues(String name, long first, long second) {
        if (name.endsWith("_milliseconds") || name.endsWith("_seconds") || name.endsWith("_full")) {
            return Math.abs(first) >= Math.abs(second) ? first : second;
        }
        return name.endsWith("_percent") ? Math.min(first, second) : first + second;
    }

    /** A monotonic count. */
    interface Counter {
        void add(long amount);

        default void increment() {
            add(1);
        }
    }

    /** A distribution of durations. */
    interface Histogram {
        void recordNanos(long durationNanos);
    }
}
