package io.epochlog.runtime;

import java.util.function.LongSupplier;

/**
 * Registry of a node's metrics. Names follow Prometheus conventions and omit the {@code epochlog_} prefix. Creating a
 * name again returns the existing counter or histogram. Counters and histograms are thread-safe; gauges are read on the
 * node's state thread. The simulator uses the counters to measure how often rare branches are reached.
 */
public interface Metrics {
    Counter createCounter(String name, String help);

    /** Creates a histogram of durations. The name ends in {@code _seconds}. */
    Histogram createHistogram(String name, String help);

    void registerGauge(String name, String help, LongSupplier value);

    /** Registering a name again replaces its family. */
    void registerGaugeFamily(GaugeFamily family);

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
