package io.epochlog.controller.client;

import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.controller.protocol.RecordList;
import io.epochlog.metadata.ActivationStamp;
import io.epochlog.metadata.DiskReport;
import io.epochlog.metadata.ImageStamp;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A broker's copy of the metadata, built from snapshots and from deltas that may arrive twice. Confined to the state
 * thread. The received image begins as the persisted one, and only its descendants replace it (R16). The published one
 * is the same, once it is recent enough (R13).
 */
final class MetadataReplica {
    private final Consumer<MetadataUpdate> listener;
    private final MetadataStore store;
    private MetadataImage receivedImage;
    private MetadataImage publishedImage = MetadataImage.EMPTY;
    private long minimumIndex;
    private int registeredGeneration;
    private @Nullable ImageStamp walImage;
    /** That of the broker's logs, which at feature version 1 is the only one on disk. */
    private @Nullable UUID directoryClusterId;

    MetadataReplica(MetadataStore store, Consumer<MetadataUpdate> listener) {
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
    void applyDeltas(List<ControllerMessage.Delta> deltas) {
        MetadataImage image = receivedImage;
        List<MetadataRecord> records = new ArrayList<>();
        for (ControllerMessage.Delta delta : deltas) {
            if (delta.previousIndex() == image.getIndex()
                    && delta.previousActivationId() == image.getHistory().getActivationId()
                    && delta.index() > image.getIndex()) {
                List<MetadataRecord> deltaRecords =
                        RecordList.decodePayload(delta.records()).records();
                image = image.applyRecords(delta.index(), deltaRecords);
                records.addAll(deltaRecords);
            }
        }
        boolean contiguous = publishedImage.getIndex() == receivedImage.getIndex();
        advanceImage(image, contiguous ? records : null);
    }

    void applySnapshot(MetadataImage image) {
        advanceImage(image, null);
    }

    private void advanceImage(MetadataImage image, @Nullable List<MetadataRecord> changes) {
        if (image.getIndex() <= receivedImage.getIndex()
                || image.getGeneration() < store.getGeneration()
                || (image.getGeneration() > registeredGeneration
                        && image.getHistory().lacksBarrier(getRecoveryBarrier()))
                || !image.descendsFrom(receivedImage)) {
            return;
        }
        receivedImage = image;
        if (isRecentEnough(image)) {
            MetadataImage previousImage = publishedImage;
            publishedImage = image;
            store.putImage(image, changes);
            listener.accept(new MetadataUpdate(previousImage, image, changes != null ? changes : image.toRecords()));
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
