package io.epochlog.controller.client;

import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.ImageStamp;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.disk.DiskReport;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A broker's copy of the metadata, built from snapshots and from deltas that may arrive twice. Confined to the state
 * thread. The received image begins as the persisted one, and only its descendants replace it (R16). The published one
 * is the same, once it is recent enough (R13). The decoder thread computes each image; it counts as received only when it is back here.
 */
final class MetadataReplica {
    private final int brokerId;
    private final DecoderQueue decoder;
    private final Consumer<DecodedChange> listener;
    private final MetadataStore store;
    private MetadataImage receivedImage;
    private MetadataImage publishedImage = MetadataImage.EMPTY;
    private long minimumIndex;
    private int registeredGeneration;
    private @Nullable ImageStamp walImage;
    /** That of the broker's logs, which at feature version 1 is the only one on disk. */
    private @Nullable UUID directoryClusterId;

    MetadataReplica(int brokerId, MetadataStore store, DecoderQueue decoder, Consumer<DecodedChange> listener) {
        this.brokerId = brokerId;
        this.decoder = decoder;
        this.store = store;
        receivedImage = store.getImage();
        this.listener = listener;
    }

    MetadataImage getPublishedImage() {
        return publishedImage;
    }

    long getReceivedIndex() {
        return receivedImage.getIndex();
    }

    MetadataReport createReport() {
        return new MetadataReport(
                receivedImage.getClusterId() != null ? receivedImage.getClusterId() : directoryClusterId,
                store.getGeneration(),
                receivedImage.getHistory().getActivationId(),
                receivedImage.getIndex(),
                Math.max(minimumIndex, receivedImage.getIndex()),
                store.getPersistedBarrier(),
                getRecoveryBarrier(),
                store.hasImage() && (walImage == null || walImage.index() <= receivedImage.getIndex())
                        ? receivedImage.getStamp()
                        : walImage);
    }

    void recordDiskReport(DiskReport report) {
        directoryClusterId = report.clusterId();
        ActivationStamp activation = report.activation();
        walImage = activation == null ? null : new ImageStamp(report.metadataIndex(), activation);
        raiseMinimumIndex(report.metadataIndex());
    }

    /** The controllers have accepted this broker's report, so it no longer refuses the first images of their generation. */
    void setRegisteredGeneration(int generation) {
        registeredGeneration = generation;
    }

    void raiseMinimumIndex(long index) {
        minimumIndex = Math.max(minimumIndex, index);
    }

    /** Applies those deltas that continue the received image, and publishes them as one update. */
    void applyDeltas(List<ControllerMessage.Delta> deltas, DecoderQueue.Completion completion) {
        decoder.submitJob(() -> prepareDeltas(deltas), this::advanceImage, completion);
    }

    void applySnapshot(MetadataImage image, DecoderQueue.Completion completion) {
        decoder.submitJob(() -> prepareSnapshot(image), this::advanceImage, completion);
    }

    private @Nullable Supplier<DecodedChange> prepareDeltas(List<ControllerMessage.Delta> deltas) {
        MetadataImage published = publishedImage;
        MetadataImage received = receivedImage;
        return deltas.stream().anyMatch(delta -> DecodedChange.continuesImage(delta, received))
                ? () -> DecodedChange.createFromDeltas(published, received, deltas, brokerId)
                : null;
    }

    private Supplier<DecodedChange> prepareSnapshot(MetadataImage image) {
        MetadataImage published = publishedImage;
        return () -> DecodedChange.createFromImage(published, image, brokerId);
    }

    private void advanceImage(DecodedChange change) {
        MetadataImage image = change.getImage();
        if (image.getIndex() <= receivedImage.getIndex()
                || image.getGeneration() < store.getGeneration()
                || (image.getGeneration() > registeredGeneration
                        && image.getHistory().lacksBarrier(getRecoveryBarrier()))
                || !image.descendsFrom(receivedImage)) {
            return;
        }
        receivedImage = image;
        if (isRecentEnough(image)) {
            publishedImage = image;
            store.putChange(change);
            listener.accept(change);
        }
    }

    /** R16: of the stored image, because no recovery can obtain one that was only received. No majority has counted that one. */
    private long getRecoveryBarrier() {
        return store.getImage().getHistory().getRecoveryBarrier();
    }

    /** R13: a broker never acts on metadata older than any that it has persisted. */
    private boolean isRecentEnough(MetadataImage image) {
        return image.getIndex() >= minimumIndex;
    }
}
