package io.epochlog.kafka.session;

import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.Stage;
import io.epochlog.runtime.StageSampler;
import java.util.Arrays;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** The latency histograms of frequent requests. Confined to the state thread. */
public final class RequestLatencies {
    private static final int MAX_COUNTED_MS = 9_999;

    /** Produce requests since {@link #takeProduceP99Ms}, by whole milliseconds. */
    private final long[] produceCounts = new long[MAX_COUNTED_MS];

    private final Metrics.Histogram produce;
    private final Metrics.Histogram fetch;
    private final Metrics.Histogram offsetCommit;
    private final Metrics.Histogram metadata;
    private final Metrics.Histogram listOffsets;
    private final StageSampler appendSampler;
    private final Metrics.Histogram respondStage;

    public RequestLatencies(Metrics metrics) {
        produce = metrics.createHistogram(
                "kafka_produce_seconds", "Time from the start of a Produce request to its result");
        fetch = metrics.createHistogram(
                "kafka_fetch_seconds", "Time to answer a Fetch request, with its wait for records");
        offsetCommit = metrics.createHistogram("kafka_offset_commit_seconds", "Time to answer an OffsetCommit request");
        metadata = metrics.createHistogram("kafka_metadata_seconds", "Time to answer a Metadata request");
        listOffsets = metrics.createHistogram("kafka_list_offsets_seconds", "Time to answer a ListOffsets request");
        appendSampler = new StageSampler(Stage.APPEND, metrics);
        respondStage = Stage.RESPOND.createHistogram(metrics);
    }

    public StageSampler getAppendSampler() {
        return appendSampler;
    }

    /** Returns the histogram for the responses to the requests that {@link #getAppendSampler} has selected. */
    public Metrics.Histogram getRespondStage() {
        return respondStage;
    }

    void recordLatency(short apiKey, long durationNanos) {
        Metrics.Histogram histogram = findHistogram(apiKey);
        if (histogram != null) {
            histogram.recordNanos(durationNanos);
        }
        if (apiKey == ApiKeys.PRODUCE.id) {
            produceCounts[Math.clamp(durationNanos / 1_000_000, 0, MAX_COUNTED_MS - 1)]++;
        }
    }

    /** Returns the 99th percentile since the last call, rounded up, or -1 if there was no request. */
    long takeProduceP99Ms() {
        long remainingCount = Math.ceilDiv(Arrays.stream(produceCounts).sum() * 99, 100);
        int durationMs = 0;
        while (remainingCount > 0) {
            remainingCount -= produceCounts[durationMs];
            durationMs++;
        }
        Arrays.fill(produceCounts, 0);
        return durationMs == 0 ? -1 : durationMs;
    }

    private Metrics.@Nullable Histogram findHistogram(short apiKey) {
        if (apiKey == ApiKeys.PRODUCE.id) {
            return produce;
        } else if (apiKey == ApiKeys.FETCH.id) {
            return fetch;
        } else if (apiKey == ApiKeys.OFFSET_COMMIT.id) {
            return offsetCommit;
        } else if (apiKey == ApiKeys.METADATA.id) {
            return metadata;
        }
        return apiKey == ApiKeys.LIST_OFFSETS.id ? listOffsets : null;
    }
}
