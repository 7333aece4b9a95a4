package io.epochlog.controller.client;

import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.ImageStamp;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.disk.DiskReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    /** The last images that the stores have acted on, and those of the shards above 0. */
    private final List<ImageStamp> walImages = new ArrayList<>();

    private final List<ImageStamp> furtherWalImages = new ArrayList<>();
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

    MetadataReport createReport(long unappliedIndexCount) {
        return new MetadataReport(
                receivedImage.getClusterId() != null ? receivedImage.getClusterId() : directoryClusterId,
                store.getGeneration(),
                receivedImage.getHistory().getActivationId(),
                receivedImage.getIndex(),
                Math.max(minimumIndex, receivedImage.getIndex()),
                store.getPersistedBarrier(),
                getRecoveryBarrier(),
                selectNewestImage(),
                unappliedIndexCount);
    }

    /** A store that has acted on another history is reported instead, so that the controllers refuse it as they would a broker's only store. */
    private @Nullable ImageStamp selectNewestImage() {
        ImageStamp newest = walImages.stream()
                .max(Comparator.comparingLong(ImageStamp::index))
                .orElse(null);
        if (!store.hasImage() || (newest != null && newest.index() > receivedImage.getIndex())) {
            return newest;
        }
        return findDivergedStore(receivedImage).orElse(receivedImage.getStamp());
    }

    /** Shard 0 is exempt, because its directory holds the image that all others descend from. */
    private Optional<ImageStamp> findDivergedStore(MetadataImage image) {
        return furtherWalImages.stream()
                .filter(stamp -> !image.descendsFrom(stamp.activation().getActivationId(), stamp.index()))
                .findFirst();
    }

    void recordDiskReports(Map<Integer, DiskReport> reports) {
        directoryClusterId = null;
        walImages.clear();
        furtherWalImages.clear();
        reports.forEach(this::recordDiskReport);
    }

    private void recordDiskReport(int shardIndex, DiskReport report) {
        if (directoryClusterId == null) {
            directoryClusterId = report.clusterId();
        }
        ActivationStamp activation = report.activation();
        if (activation != null) {
            walImages.add(new ImageStamp(report.metadataIndex(), activation));
            if (shardIndex > 0) {
                furtherWalImages.add(walImages.getLast());
            }
        }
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
        return image.getIndex() >= minimumIndex && findDivergedStore(image).isEmpty();
    }
}
