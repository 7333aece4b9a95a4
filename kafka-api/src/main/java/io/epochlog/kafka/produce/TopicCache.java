package io.epochlog.kafka.produce;

import io.epochlog.kafka.codec.RequestReader;
import io.epochlog.kafka.codec.TopicKey;
import io.epochlog.kafka.common.LeaderResolver;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the topics and partitions of Produce requests without allocation. It is a direct-mapped cache whose entries
 * are valid for one metadata image. Confined to the state thread.
 */
final class TopicCache {
    private static final int SLOT_COUNT = 4096;

    private final BrokerContext context;
    private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];
    private @Nullable MetadataImage cachedImage;

    TopicCache(BrokerContext context) {
        this.context = context;
    }

    /** Returns the entry of the topic at which {@code reader} stands, or null if that is unknown. */
    @Nullable
    Entry findEntry(RequestReader reader) {
        MetadataImage image = context.getImage();
        if (!image.equals(cachedImage)) {
            cachedImage = image;
            Arrays.fill(entries, null);
        }
        int slot = reader.computeTopicHash() & (SLOT_COUNT - 1);
        Entry entry = entries[slot];
        if (entry == null || !reader.matchesTopic(entry.key())) {
            TopicKey key = reader.getTopicKey();
            Topic topic = key.findTopic(image);
            entry = topic == null ? null : new Entry(key, topic, new Int2ObjectOpenHashMap<>());
            entries[slot] = entry;
        }
        return entry;
    }

    /** See {@link LeaderResolver#findServingLeader}. */
    @Nullable
    PartitionLeader findServingLeader(Entry entry, int partitionIndex) {
        PartitionLeader leader = entry.leadersByIndex().get(partitionIndex);
        if (leader == null || !leader.isServing()) {
            leader = context.leaders().findServingLeader(entry.topic(), partitionIndex, LeaderResolver.NO_EPOCH);
            if (leader != null) {
                entry.leadersByIndex().put(partitionIndex, leader);
            }
        }
        return leader;
    }

    record Entry(TopicKey key, Topic topic, Int2ObjectMap<PartitionLeader> leadersByIndex) {}
}
