package io.epochlog.controller.protocol;

import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.runtime.codec.Since;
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
 * @param recoveryBarrier see {@link io.epochlog.metadata.MetadataHistory#getRecoveryBarrier}
 * @param activationTimeMs that of {@code activationId}
 * @param walImage the last image that the logs have acted on; the broker's copy can be older or lost
 */
public record MetadataReport(
        @Nullable UUID clusterId,
        int generation,
        long activationId,
        long imageIndex,
        long highestIndex,
        long persistedBarrier,
        @Since(3) long recoveryBarrier,
@Since(4) long activationTimeMs,
@Since(4) @Nullable WalImage walImage) {
    public static final long NO_IMAGE = -1;
    public static final MetadataReport EMPTY = new MetadataReport(null, 0, 0, 0, 0, NO_IMAGE, 0, 0, null);

    /** Returns whether {@code image} is of the broker's cluster, and has everything that the broker has seen. */
    public boolean acceptsImage(MetadataImage image) {
        return clusterId != null && clusterId.equals(image.getClusterId()) && !refusesImage(image);
    }

    /** Returns whether {@code image} is of the broker's cluster, but lacks something that the broker has seen. */
    public boolean refusesImage(MetadataImage image) {
        return clusterId != null
                && clusterId.equals(image.getClusterId())
                && (generation > image.getGeneration()
                        || highestIndex > image.getIndex()
                        || image.getHistory().lacksBarrier(recoveryBarrier)
                        || hasImageOutsideHistory(image));
    }

    /**
     * Returns whether the broker's disk is of a history that left that of {@code image} before its activation at {@code timeMs}. An
     * image that descends from that activation has no lower time, whatever the clocks show.
     */
    public boolean hasDivergedBefore(MetadataImage image, long timeMs) {
        return refusesImage(image)
                && generation <= image.getGeneration()
                && hasImageOutsideHistory(image)
                && Math.max(activationTimeMs, walImage == null ? 0 : walImage.activation().timeMs()) < timeMs;
    }

    private boolean hasImageOutsideHistory(MetadataImage image) {
        return !image.descendsFrom(activationId, imageIndex)
                || (walImage != null && !image.descendsFrom(walImage.activation().activationId(), walImage.index()));
    }

    public record WalImage(long index, ActivationStamp activation) {}
}
