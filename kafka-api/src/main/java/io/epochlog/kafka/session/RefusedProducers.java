package io.epochlog.kafka.session;

import io.epochlog.kafka.operator.RefusedProducer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The latest refusal of each recently refused client and topic, for {@code cluster health}. Thread-safe. */
public final class RefusedProducers {
    private static final int MAX_COUNT = 20;
    private static final long RETENTION_MS = 300_000;

    private final SequencedMap<List<String>, Entry> entriesByClientAndTopic = new LinkedHashMap<>();

    private record Entry(RefusedProducer producer, long timeMs) {}

    public synchronized void addRefusal(RefusedProducer producer, long nowMs) {
        entriesByClientAndTopic.putLast(List.of(producer.client(), producer.topic()), new Entry(producer, nowMs));
        if (entriesByClientAndTopic.size() > MAX_COUNT) {
            entriesByClientAndTopic.pollFirstEntry();
        }
    }

    public synchronized List<RefusedProducer> listRecent(long nowMs) {
        return entriesByClientAndTopic.values().stream()
                .filter(entry -> nowMs - entry.timeMs() < RETENTION_MS)
                .map(Entry::producer)
                .toList();
    }
}
