package io.epochlog.kafka.produce;

import io.epochlog.kafka.codec.RequestReader;
import io.epochlog.kafka.codec.TopicKey;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the topics and partitions of Produce requests without allocation. It is a direct-mapped cache whose entries
 * are valid for one metadata image. Confined to the state thread.
 */
final class TopicCache {
    private static final int SLOT_COUNT = 4096;

    private final BrokerContext context;
    private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];
    private final Map<UUID, BatchRoutes> routesByTopicId = new HashMap<>();
    private @Nullable MetadataImage cachedImage;

    TopicCache(BrokerContext context) {
        this.context = context;
    }

    /** Returns the entry of the topic at which {@code reader} stands, or null if that is unknown. */
    @Nullable
    Entry findEntry(RequestReader reader) {
        int slot = reader.computeTopicHash() & (SLOT_COUNT - 1);
        Entry entry = getCurrentEntry(slot);
        return entry != null && reader.matchesTopic(entry.key()) ? entry : loadEntry(slot, reader.getTopicKey());
    }

    /** See {@link LeaderResolver#findServingLeader}. {@code requested} can be another shard's entry, from another image. */
    @Nullable
    PartitionLeader findServingLeader(Entry requested, int partitionIndex) {
        Entry entry = findOwnEntry(requested);
        if (entry == null) {
            return null;
        }
        boolean cached = partitionIndex >= 0 && partitionIndex < entry.leaders().length;
        PartitionLeader leader = cached ? entry.leaders()[partitionIndex] : null;
        if (leader == null || !leader.isServing()) {
            leader = context.leaders().findServingLeader(entry.topic(), partitionIndex, LeaderResolver.NO_EPOCH);
            if (cached) {
                entry.leaders()[partitionIndex] = leader;
            }
        }
        return leader;
    }

    @SuppressWarnings("ReferenceEquality")
    private @Nullable Entry findOwnEntry(Entry requested) {
        Entry entry = getCurrentEntry(requested.slot());
        if (entry == requested) {
            return entry;
        }
        if (entry == null || !entry.key().equals(requested.key())) {
            entry = loadEntry(requested.slot(), requested.key());
        }
        // A name can denote another topic in this image.
        return entry != null && entry.topic().id().equals(requested.topic().id()) ? entry : null;
    }

    private @Nullable Entry getCurrentEntry(int slot) {
        MetadataImage image = context.getImage();
        if (!image.equals(cachedImage)) {
            cachedImage = image;
            Arrays.fill(entries, null);
            routesByTopicId.keySet().removeIf(topicId -> image.findTopic(topicId) == null);
        }
        return entries[slot];
    }

    private @Nullable Entry loadEntry(int slot, TopicKey key) {
        Topic topic = key.findTopic(context.getImage());
        entries[slot] = topic == null
                ? null
                : new Entry(
                        slot,
                        key,
                        topic,
                        findRoutes(topic),
                        new PartitionLeader[topic.partitions().size()]);
        return entries[slot];
    }

    private @Nullable BatchRoutes findRoutes(Topic topic) {
        if (!context.shards().isSharded()) {
            return null;
        }
        BatchRoutes routes =
                routesByTopicId.computeIfAbsent(topic.id(), _ -> new BatchRoutes(context.shards()::findOwnerIndex));
        routes.updateTopic(topic);
        return routes;
    }

    /** Other shards read the first three components. {@code routes} is null on a broker with one shard. */
    @SuppressWarnings("ArrayRecordComponent") // A map would cost each batch two more cache misses.
    record Entry(
            int slot,
            TopicKey key,
            Topic topic,
            @Nullable BatchRoutes routes,
            @Nullable PartitionLeader[] leaders) {}
}
