package io.epochlog.kafka.metadata;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;

/**
 * The brokers that have just failed, which Metadata responses to librdkafka still list. If one response both omits a broker
 * and moves its partitions, librdkafka can discard their new leaders with the broker, and asks again only up to a second
 * later. Confined to the state thread.
 */
final class RecentFailures {
    /** Covers the time until a stopping broker has disconnected its last client. */
    private static final long RETENTION_MS = 5_000;

    private final EventLoop loop;
    private final Map<Integer, Long> expiryMsByBrokerId = new HashMap<>();

    RecentFailures(EventLoop loop) {
        this.loop = loop;
    }

    void handleMetadataUpdate(MetadataUpdate update) {
        for (MetadataRecord record : update.records()) {
            if (record instanceof MetadataRecord.PutBroker put
                    && !put.broker().live()
                    && update.previousImage().isLive(put.broker().identity())) {
                long nowMs = loop.getMonotonicMs();
                expiryMsByBrokerId.values().removeIf(expiryMs -> expiryMs <= nowMs);
                expiryMsByBrokerId.put(put.broker().identity().brokerId(), nowMs + RETENTION_MS);
            }
        }
    }

    boolean containsBroker(int brokerId) {
        return loop.getMonotonicMs() < expiryMsByBrokerId.getOrDefault(brokerId, Long.MIN_VALUE);
    }
}
