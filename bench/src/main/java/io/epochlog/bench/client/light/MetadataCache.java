package io.epochlog.bench.client.light;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Decodes each distinct Metadata response once. Every client still sends its own request and receives the whole
 * response, but thousands of them need not decode and retain the same 40,000 partitions. Thread-safe.
 */
final class MetadataCache {
    private static final int MAX_ENTRIES_PER_SUBSCRIPTION = 8;

    private record Entry(ByteBuffer body, MetadataSnapshot snapshot) {}

    private final Map<List<String>, List<Entry>> entriesByTopics = new ConcurrentHashMap<>();

    MetadataSnapshot decode(List<String> topicNames, ByteBuffer body, short version) {
        List<Entry> entries = entriesByTopics.getOrDefault(topicNames, List.of());
        for (Entry entry : entries) {
            if (entry.body().equals(body)) {
                return entry.snapshot();
            }
        }
        ByteBuffer copy =
                ByteBuffer.allocate(body.remaining()).put(body.duplicate()).flip();
        Entry decoded =
                new Entry(copy, new MetadataSnapshot(new MetadataResponseData(new ByteBufferAccessor(body), version)));
        entriesByTopics.put(
                topicNames,
                Stream.concat(Stream.of(decoded), entries.stream())
                        .limit(MAX_ENTRIES_PER_SUBSCRIPTION)
                        .toList());
        return decoded.snapshot();
    }
}
