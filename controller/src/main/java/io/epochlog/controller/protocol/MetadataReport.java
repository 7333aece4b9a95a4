package io.epochlog.controller.protocol;

import io.epochlog.metadata.MetadataImage;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * R16: what a broker knows of the metadata.
 *
 * @param clusterId null if the broker has never registered
 * @param generation the lowest generation that the broker accepts
 * @param activationId identifies, with {@code imageIndex}, the broker's newest image
 * @param highestIndex the highest index that the broker has acted on; after a restart it can exceed {@code imageIndex}
 * @param persistedBarrier the last barrier that is known to be durable, or {@link #NO_IMAGE}
 */
public record MetadataReport(
        @Nullable UUID clusterId,
        int generation,
        long activationId,
        long imageIndex,
        long highestIndex,
        long persistedBarrier) {
    public static final long NO_IMAGE = -1;
    public static final MetadataReport EMPTY = new MetadataReport(null, 0, 0, 0, 0, NO_IMAGE);

    public boolean isForeignTo(MetadataImage image) {
        return clusterId != null && image.getClusterId() != null && !clusterId.equals(image.getClusterId());
    }

    /** Returns whether {@code image} is of the broker's cluster, but lacks something that the broker has seen. */
    public boolean refusesImage(MetadataImage image) {
        return clusterId != null
                && clusterId.equals(image.getClusterId())
                && (generation > image.getGeneration()
                        || highestIndex > image.getIndex()
                        || !image.descendsFrom(activationId, imageIndex));
    }
}
