package io.epochlog.kafka.session;

import io.epochlog.runtime.Metrics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** The latency histograms of frequent requests. Thread-safe. */
public final class RequestLatencies {
    private final Metrics.Histogram produce;
    private final Metrics.Histogram fetch;
    private final Metrics.Histogram offsetCommit;
    private final Metrics.Histogram metadata;
    private final Metrics.Histogram listOffsets;

    public RequestLatencies(Metrics metrics) {
        produce = metrics.createHistogram(
                "kafka_produce_seconds", "Time from the start of a Produce request to its result");
        fetch = metrics.createHistogram(
                "kafka_fetch_seconds", "Time to answer a Fetch request, with its wait for records");
        offsetCommit = metrics.createHistogram("kafka_offset_commit_seconds", "Time to answer an OffsetCommit request");
        metadata = metrics.createHistogram("kafka_metadata_seconds", "Time to answer a Metadata request");
        listOffsets = metrics.createHistogram("kafka_list_offsets_seconds", "Time to answer a ListOffsets request");
    }

    /** Returns null for an API without a histogram. */
    Metrics.@Nullable Histogram findHistogram(short apiKey) {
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
