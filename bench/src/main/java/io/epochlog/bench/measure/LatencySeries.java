package io.epochlog.bench.measure;

import io.epochlog.bench.common.BenchException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** One latency histogram for each second of intended send time, in microseconds to 1% precision. Thread-safe. */
public final class LatencySeries {
    private static final long RESOLUTION_US = 8;
    private static final long MAX_LATENCY_US = Duration.ofMinutes(15).toNanos() / 1000;
    private static final int SIGNIFICANT_DIGITS = 2;

    private final AtomicHistogram[] histograms;

    public LatencySeries(int secondCount) {
        histograms = new AtomicHistogram[secondCount];
        Arrays.setAll(histograms, _ -> new AtomicHistogram(RESOLUTION_US, MAX_LATENCY_US, SIGNIFICANT_DIGITS));
    }

    public void recordLatency(long intendedTimeUs, long completionTimeUs) {
        histograms[(int) (intendedTimeUs / 1_000_000)].recordValue(
                Math.clamp(completionTimeUs - intendedTimeUs, 0, MAX_LATENCY_US));
    }

    /** Summarizes the records intended from {@code startSecond} (inclusive) to {@code endSecond} (exclusive). */
    public LatencySummary summarize(int startSecond, int endSecond) {
        Histogram total = new Histogram(RESOLUTION_US, MAX_LATENCY_US, SIGNIFICANT_DIGITS);
        for (int second = Math.max(0, startSecond); second < Math.min(endSecond, histograms.length); second++) {
            total.add(histograms[second]);
        }
        return new LatencySummary(
                total.getTotalCount(),
                total.getValueAtPercentile(50) / 1000.0,
                total.getValueAtPercentile(99) / 1000.0,
                total.getValueAtPercentile(99.9) / 1000.0,
                total.getMaxValue() / 1000.0);
    }

    public List<byte[]> encode() {
        List<byte[]> encoded = new ArrayList<>();
        for (AtomicHistogram histogram : histograms) {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int size = histogram.encodeIntoCompressedByteBuffer(buffer);
            encoded.add(Arrays.copyOf(buffer.array(), size));
        }
        return encoded;
    }

    /** Adds the output of {@link #encode}. */
    public void addEncoded(List<byte[]> encoded) {
        for (int second = 0; second < encoded.size(); second++) {
            try {
                histograms[second].add(
                        Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded.get(second)), 0));
            } catch (DataFormatException e) {
                throw new BenchException("the latency histogram of second " + second + " is damaged", e);
            }
        }
    }
}
