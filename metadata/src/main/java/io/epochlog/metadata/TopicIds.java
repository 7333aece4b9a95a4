package io.epochlog.metadata;

import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * The layout of topic IDs. Besides 48 random bits, an ID names the image from which it was generated: its <i>series</i> is
 * the top of that image's activation ID, and its <i>index</i> is the image's index within the generation. One record can
 * therefore stand for any number of deleted topics (see {@link DeletedTopics}).
 */
public final class TopicIds {
    private static final int RANDOM_BITS = 24;
    private static final long RANDOM_MASK = (1L << RANDOM_BITS) - 1;

    private TopicIds() {}

    /** The high half is positive. That avoids Kafka's reserved IDs, and IDs whose text starts with a dash like an option. */
    public static UUID generateId(MetadataImage image, RandomGenerator random) {
        if (image.getHistory().getActivationId() == 0) {
            return new UUID(random.nextLong(1, Long.MAX_VALUE), random.nextLong());
        }
        return new UUID(
                (getSeries(image) << RANDOM_BITS) | (random.nextLong() & RANDOM_MASK),
                (image.getIndex() << RANDOM_BITS) | (random.nextLong() & RANDOM_MASK));
    }

    public static long getSeries(MetadataImage image) {
        return Math.max(1, image.getHistory().getActivationId() >>> RANDOM_BITS);
    }

    public static long getSeries(UUID topicId) {
        return topicId.getMostSignificantBits() >>> RANDOM_BITS;
    }

    public static long getIndex(MetadataImage image) {
        return image.getIndex() - Generations.getFirstIndex(image.getGeneration());
    }

    public static long getIndex(UUID topicId) {
        return topicId.getLeastSignificantBits() >>> RANDOM_BITS;
    }

    static UUID getLowestId(long series) {
        return new UUID(series << RANDOM_BITS, Long.MIN_VALUE);
    }
}
