package io.epochlog.runtime;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * A gauge with labels, such as one value for each partition. It costs nothing between scrapes.
 *
 * @param owner runs {@code collector}, on the thread that owns the values
 * @param collector adds each combination of label values at most once
 */
public record GaugeFamily(String name, String help, List<String> labelNames, Executor owner, Consumer<Sink> collector) {
    /** Receives the samples of one scrape. */
    public interface Sink {
        /** {@code labelValues} follow {@code labelNames}, and may be any text. */
        void addSample(long value, String... labelValues);

        /** If the scrape takes no further samples, counts {@code sampleCount} as dropped and returns true. */
        default boolean trySkipSamples(long sampleCount) {
            return false;
        }
    }
}
