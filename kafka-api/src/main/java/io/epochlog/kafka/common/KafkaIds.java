package io.epochlog.kafka.common;

import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Converts between our identifiers and those of Kafka's protocol. */
public final class KafkaIds {

    private KafkaIds() {}

    public static UUID toUuid(Uuid id) {
        return new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits());
    }

    public static Uuid toKafkaUuid(UUID id) {
        return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());
    }

    /** The image of a registered broker always has a cluster ID. */
    public static String formatClusterId(MetadataImage image) {
        return toKafkaUuid(Objects.requireNonNull(image.getClusterId())).toString();
    }

    /** Finds the topic that a request names by {@code id}, or by {@code name} if {@code id} is zero. */
    public static @Nullable Topic findTopic(MetadataImage image, @Nullable String name, Uuid id) {
        if (!id.equals(Uuid.ZERO_UUID)) {
            return image.findVisibleTopic(toUuid(id));
        }
        return name == null ? null : image.findTopic(name);
    }

    /** Returns null for a broker without a rack, as the protocol expects. */
    public static @Nullable String findRack(BrokerState broker) {
        return broker.profile().rack().isEmpty() ? null : broker.profile().rack();
    }
}
