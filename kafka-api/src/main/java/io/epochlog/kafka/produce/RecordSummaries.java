package io.epochlog.kafka.produce;

import io.epochlog.replication.api.RecordSummary;
import java.util.ArrayList;
import java.util.List;

/** The {@link RecordSummary} of each valid batch of one request. It is reusable, and serves one thread at a time. */
final class RecordSummaries {
    private final List<RecordSummary> summaries = new ArrayList<>();

    RecordSummary getOrCreateSummary(int batchIndex) {
        while (summaries.size() <= batchIndex) {
            summaries.add(new RecordSummary());
        }
        return summaries.get(batchIndex);
    }
}
