package io.epochlog.kafka.codec;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import java.util.Comparator;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** How a request names a topic: by ID with an empty name, or in older versions by name with an ID of zero. */
public record TopicKey(long idHighBits, long idLowBits, String name) implements Comparable<TopicKey> {
    public static final TopicKey NONE = new TopicKey(0, 0, "");

    private static final Comparator<TopicKey> ORDER = Comparator.comparingLong(TopicKey::idHighBits)
            .thenComparingLong(TopicKey::idLowBits)
            .thenComparing(TopicKey::name);

    public boolean hasId() {
        return idHighBits != 0 || idLowBits != 0;
    }

    public UUID getId() {
        return new UUID(idHighBits, idLowBits);
    }

    public @Nullable Topic findTopic(MetadataImage image) {
        return hasId() ? image.findVisibleTopic(getId()) : image.findTopic(name);
    }

    /** Keeps a hash map fast when a client sends colliding keys. */
    @Override
    public int compareTo(TopicKey other) {
        return ORDER.compare(this, other);
    }
}
