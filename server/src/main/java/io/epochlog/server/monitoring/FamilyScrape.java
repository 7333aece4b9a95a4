package io.epochlog.server.monitoring;

import io.epochlog.runtime.GaugeFamily;
import io.epochlog.runtime.Metrics;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    private static final int CHUNK_LENGTH = 16 * 1024;

    private final List<CompletableFuture<Samples>> results = new ArrayList<>();
    private final GaugeFamily family;
    private final long maxSampleCount;

    /** Has no object for each sample, since a collection during the scrape would copy them all while the broker is paused. */
    private final class Samples implements GaugeFamily.Sink {
        private final LongArrayList values = new LongArrayList();
        private final List<String> labelValues = new ArrayList<>();
        private long droppedCount;

        @Override
        public void addSample(long value, String... sampleLabelValues) {
            if (!trySkipSamples(1)) {
                values.add(value);
                Collections.addAll(labelValues, sampleLabelValues);
            }
        }

        @Override
        public boolean trySkipSamples(long skippedCount) {
            boolean full = values.size() >= maxSampleCount;
            droppedCount += full ? skippedCount : 0;
            return full;
        }

        List<String> getLabelValues(int sampleIndex) {
            int labelCount = family.labelNames().size();
            return labelValues.subList(sampleIndex * labelCount, (sampleIndex + 1) * labelCount);
        }
    }

    /** Starts to collect the family of each shard. Samples after the first {@code maxSampleCount} are dropped. */
    FamilyScrape(List<GaugeFamily> families, long maxSampleCount, long timeoutMs) {
        family = families.getFirst();
        this.maxSampleCount = maxSampleCount;
        families.forEach(shardFamily -> results.add(collectSamples(shardFamily, timeoutMs)));
    }

    private CompletableFuture<Samples> collectSamples(GaugeFamily shardFamily, long timeoutMs) {
        CompletableFuture<Samples> result = new CompletableFuture<>();
        var _ = result.completeOnTimeout(new Samples(), timeoutMs, TimeUnit.MILLISECONDS);
        shardFamily.owner().execute(() -> {
            Samples samples = new Samples();
            shardFamily.collector().accept(samples);
            result.complete(samples);
        });
        return result;
    }

    private Samples mergeShards() {
        if (results.size() == 1) {
            return results.getFirst().join();
        }
        Samples merged = new Samples();
        Map<List<String>, Long> values = new LinkedHashMap<>();
        for (CompletableFuture<Samples> result : results) {
            Samples samples = result.join();
            merged.droppedCount += samples.droppedCount;
            for (int index = 0; index < samples.values.size(); index++) {
                values.merge(
                        samples.getLabelValues(index),
                        samples.values.getLong(index),
                        (first, second) -> Metrics.mergeGaugeValues(family.name(), first, second));
            }
        }
        values.forEach((labelValues, value) -> merged.addSample(value, labelValues.toArray(String[]::new)));
        return merged;
    }

    /**
     * Writes the series in the Prometheus text format, or nothing if the owner thread missed the timeout. The client
     * library validates and sorts each series, which for thousands of offsets delays the clients of a one-core broker.
     * Returns the number of dropped samples.
     */
    long writeSeries(ByteBuf output, String metricName) {
        Samples samples = mergeShards();
        StringBuilder text = new StringBuilder();
        if (!samples.values.isEmpty()) {
            text.append("# HELP ").append(metricName).append(' ').append(family.help());
            text.append("\n# TYPE ").append(metricName).append(" gauge\n");
        }
        int[] labelOrder = family.labelNames().stream()
                .sorted()
                .mapToInt(family.labelNames()::indexOf)
                .toArray();
        Set<String> shortenedSeries = new HashSet<>();
        for (int index = 0; index < samples.values.size(); index++) {
            int startIndex = text.length();
            boolean shortened = appendLabels(text.append(metricName), samples.getLabelValues(index), labelOrder);
            // The format forbids a repeated series, and checksums can collide.
            if (shortened && !shortenedSeries.add(text.substring(startIndex))) {
                text.setLength(startIndex);
            } else {
                text.append(' ').append(samples.values.getLong(index)).append(".0\n");
            }
            if (text.length() >= CHUNK_LENGTH || index == samples.values.size() - 1) {
                output.writeBytes(text.toString().getBytes(StandardCharsets.UTF_8));
                text.setLength(0);
            }
        }
        return samples.droppedCount;
    }

    /** Returns whether a label has the length of a shortened one. */
    private boolean appendLabels(StringBuilder text, List<String> labelValues, int[] labelOrder) {
        boolean shortened = false;
        char separator = '{';
        for (int index : labelOrder) {
            String value = shortenLabel(labelValues.get(index));
            shortened |= value.length() >= MAX_LABEL_LENGTH - 1;
            text.append(separator).append(family.labelNames().get(index)).append("=\"");
            text.append(value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n"))
                    .append('"');
            separator = ',';
        }
        text.append(labelOrder.length == 0 ? "" : "}");
        return shortened;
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
