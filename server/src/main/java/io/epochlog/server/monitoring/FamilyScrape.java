package io.epochlog.server.monitoring;

import io.epochlog.runtime.GaugeFamily;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;

/**
 * One collection of a {@link GaugeFamily}. The family's owner thread only copies values; the scraping thread reads them
 * once the collection is complete.
 */
final class FamilyScrape {
    static final int MAX_LABEL_LENGTH = 255;

    private record Sample(long value, List<String> labelValues) {}

    private final CompletableFuture<List<Sample>> result = new CompletableFuture<>();
    private final GaugeFamily family;
    private volatile long droppedSampleCount;

    /** Starts the collection. Samples after the first {@code maxSampleCount} are dropped. */
    FamilyScrape(GaugeFamily family, long maxSampleCount, long timeoutMs) {
        this.family = family;
        var _ = result.completeOnTimeout(List.of(), timeoutMs, TimeUnit.MILLISECONDS);
        family.owner().execute(() -> {
            List<Sample> samples = new ArrayList<>();
            long[] sampleCount = {0};
            family.collector().accept(new GaugeFamily.Sink() {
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
            droppedSampleCount = sampleCount[0] - samples.size();
            result.complete(samples);
        });
    }

    /**
     * Appends the series in the Prometheus text format, or nothing if the owner thread missed the timeout. The client
     * library validates and sorts each series, which for thousands of offsets delays the clients of a one-core broker.
     */
    void appendSeries(StringBuilder text, String metricName) {
        List<Sample> samples = result.join();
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
        return droppedSampleCount;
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
