package io.epochlog.controller.protocol;

import io.epochlog.metadata.ImageStamp;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.runtime.codec.Since;
import java.util.Objects;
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
 * @param newestImage the newer of the broker's image and the last one that its logs acted on; null if it has neither
 * @param unappliedIndexCount how far the slowest shard is behind {@code imageIndex}
 */
public record MetadataReport(
        @Nullable UUID clusterId,
        int generation,
        long activationId,
        long imageIndex,
        long highestIndex,
        long persistedBarrier,
        @Since(3) long recoveryBarrier,
        @Since(4) @Nullable ImageStamp newestImage,
        @Since(4) long unappliedIndexCount) {
    public static final long NO_IMAGE = -1;
    public static final MetadataReport EMPTY = new MetadataReport(null, 0, 0, 0, 0, NO_IMAGE, 0, null, 0);

    /** Returns the index up to which every shard of the broker acts on the metadata. */
    public long getAppliedIndex() {
        return imageIndex - unappliedIndexCount;
    }

    /** Returns this report as it is sent after {@code previous} on one connection: thousands of activations are not repeated. */
    public MetadataReport omitKnownAncestors(MetadataReport previous) {
        return newestImage != null && previous.hasActivationOf(newestImage)
                ? withNewestImage(newestImage.omitAncestors())
                : this;
    }

    /** Reverses {@link #omitKnownAncestors}. */
    public MetadataReport restoreAncestors(MetadataReport previous) {
        return newestImage != null && previous.hasActivationOf(newestImage)
                ? withNewestImage(new ImageStamp(
                        newestImage.index(),
                        Objects.requireNonNull(previous.newestImage).activation()))
                : this;
    }

    private boolean hasActivationOf(ImageStamp stamp) {
        return newestImage != null
                && newestImage.activation().getActivationId()
                        == stamp.activation().getActivationId();
    }

    private MetadataReport withNewestImage(ImageStamp stamp) {
        return new MetadataReport(
                clusterId,
                generation,
                activationId,
                imageIndex,
                highestIndex,
                persistedBarrier,
                recoveryBarrier,
                stamp,
                unappliedIndexCount);
    }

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
                        || !image.descendsFrom(activationId, imageIndex)
                        || (newestImage != null
                                && !image.descendsFrom(
                                        newestImage.activation().getActivationId(), newestImage.index())));
    }
}
