package io.epochlog.server.monitoring;

import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.Metrics;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/**
 * One collection of a {@link GaugeFamily}. The family's owner thread only copies values; the scraping thread reads them
 * once the collection is complete.
 */
final class FamilyScrape {
    static final int MAX_LABEL_LENGTH = 255;

    private record Sample(long value, List<String> labelValues) {}

    private final List<CompletableFuture<List<Sample>>> results = new ArrayList<>();
    private final GaugeFamily family;
    private final long maxSampleCount;
    private final AtomicLong droppedSampleCount = new AtomicLong();

    /** Starts to collect the family of each shard. Samples after the first {@code maxSampleCount} are dropped. */
    FamilyScrape(List<GaugeFamily> families, long maxSampleCount, long timeoutMs) {
        family = families.getFirst();
        this.maxSampleCount = maxSampleCount;
        families.forEach(shardFamily -> results.add(collectSamples(shardFamily, timeoutMs)));
    }

    private CompletableFuture<List<Sample>> collectSamples(GaugeFamily shardFamily, long timeoutMs) {
        CompletableFuture<List<Sample>> result = new CompletableFuture<>();
        var _ = result.completeOnTimeout(List.of(), timeoutMs, TimeUnit.MILLISECONDS);
        shardFamily.owner().execute(() -> {
            List<Sample> samples = new ArrayList<>();
            long[] sampleCount = {0};
            shardFamily.collector().accept(new GaugeFamily.Sink() {
                @Override
                public void addSample(long value, String... labelValues) {
                    if (++sampleCount[0] <= maxSampleCount) {
                        samples.add(new Sample(value, List.of(labelValues)));
                    }
                }

                @Override
                public boolean trySkipSamples(long skippedCount) {
                    boolean full = sampleCount[0] >= maxSampleCount;
                    sampleCount[0] += full ? skippedCount : 0;
                    return full;
                }
            });
            droppedSampleCount.addAndGet(sampleCount[0] - samples.size());
            result.complete(samples);
        });
        return result;
    }

    private List<Sample> mergeShards() {
        if (results.size() == 1) {
            return results.getFirst().join();
        }
        Map<List<String>, Long> values = new LinkedHashMap<>();
        results.forEach(result -> result.join()
                .forEach(sample -> values.merge(
                        sample.labelValues(),
                        sample.value(),
                        (first, second) -> Metrics.mergeGaugeValues(family.name(), first, second))));
        droppedSampleCount.addAndGet(Math.max(0, values.size() - maxSampleCount));
        return values.entrySet().stream()
                .limit(maxSampleCount)
                .map(entry -> new Sample(entry.getValue(), entry.getKey()))
                .toList();
    }

    /**
     * Appends the series in the Prometheus text format, or nothing if the owner thread missed the timeout. The client
     * library validates and sorts each series, which for thousands of offsets delays the clients of a one-core broker.
     */
    void appendSeries(StringBuilder text, String metricName) {
        List<Sample> samples = mergeShards();
        if (samples.isEmpty()) {
            return;
        }
        text.append("# HELP ").append(metricName).append(' ').append(family.help());
        text.append("\n# TYPE ").append(metricName).append(" gauge\n");
        int[] labelOrder = family.labelNames().stream()
                .sorted()
                .mapToInt(family.labelNames()::indexOf)
                .toArray();
        Set<String> writtenLabels = HashSet.newHashSet(samples.size());
        for (Sample sample : samples) {
            String labels = formatLabels(sample, labelOrder);
            // The format forbids a repeated series.
            if (writtenLabels.add(labels)) {
                text.append(metricName)
                        .append(labels)
                        .append(' ')
                        .append(sample.value())
                        .append(".0\n");
            }
        }
    }

    long getDroppedSampleCount() {
        return droppedSampleCount.get();
    }

    private String formatLabels(Sample sample, int[] labelOrder) {
        StringBuilder labels = new StringBuilder(128);
        for (int index : labelOrder) {
            String value = shortenLabel(sample.labelValues().get(index));
            labels.append(labels.isEmpty() ? '{' : ',')
                    .append(family.labelNames().get(index))
                    .append("=\"");
            labels.append(value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n"))
                    .append('"');
        }
        return labels.isEmpty() ? "" : labels.append('}').toString();
    }

    /** A group ID can have 32,767 bytes. The checksum keeps IDs with a common prefix apart. */
    private static String shortenLabel(String value) {
        if (value.length() <= MAX_LABEL_LENGTH) {
            return value;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(value.getBytes(StandardCharsets.UTF_8));
        String suffix = "~" + HexFormat.of().toHexDigits((int) checksum.getValue());
        int prefixLength = MAX_LABEL_LENGTH - suffix.length();
        boolean splitsSurrogatePair = Character.isHighSurrogate(value.charAt(prefixLength - 1));
        return value.substring(0, splitsSurrogatePair ? prefixLength - 1 : prefixLength) + suffix;
    }
}
