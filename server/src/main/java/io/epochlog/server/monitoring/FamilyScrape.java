package io.epochlog.server.monitoring;

import io.epochlog.runtime.GaugeFamily;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;

/**
 * One collection of a {@link GaugeFamily}. The family's owner thread only copies values; the scraping thread reads them
 * once the collection is complete.
 */
final class FamilyScrape {
    static final int MAX_LABEL_LENGTH = 255;

    record Sample(long value, List<String> labelValues) {}

    private final CompletableFuture<List<Sample>> result = new CompletableFuture<>();
    private volatile long droppedSampleCount;

    /** Starts the collection. Samples after the first {@code maxSampleCount} are dropped. */
    FamilyScrape(GaugeFamily family, long maxSampleCount, long timeoutMs) {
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

    /** Returns samples with distinct labels of bounded length, or none if the owner thread missed the timeout. */
    List<Sample> awaitSamples() {
        Map<List<String>, Sample> samplesByLabels = new LinkedHashMap<>();
        for (Sample sample : result.join()) {
            List<String> labelValues = sample.labelValues().stream()
                    .map(FamilyScrape::shortenLabel)
                    .toList();
            // A repeated series would make the client library fail the whole scrape.
            samplesByLabels.putIfAbsent(labelValues, new Sample(sample.value(), labelValues));
        }
        return List.copyOf(samplesByLabels.values());
    }

    long getDroppedSampleCount() {
        return droppedSampleCount;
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
