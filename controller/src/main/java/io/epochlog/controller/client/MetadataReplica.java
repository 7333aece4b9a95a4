package io.epochlog.controller.client;

import io.epochlog.controller.protocol.ControllerMessage;
import io.epochlog.controller.protocol.RecordList;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A broker's copy of the metadata, built from snapshots and from deltas that may arrive twice. Confined to the state
 * thread. The received image only moves forward; the published one is the same, once it is recent enough (R13).
 */
final class MetadataReplica {
    private final Consumer<MetadataUpdate> listener;
    private MetadataImage receivedImage = MetadataImage.EMPTY;
    private MetadataImage publishedImage = MetadataImage.EMPTY;
    private long minimumIndex;

    MetadataReplica(Consumer<MetadataUpdate> listener) {
        this.listener = listener;
    }

    MetadataImage getPublishedImage() {
        return publishedImage;
    }

    long getReceivedIndex() {
        return receivedImage.getIndex();
    }

    void raiseMinimumIndex(long index) {
        minimumIndex = Math.max(minimumIndex, index);
    }

    /** Applies those deltas that continue the received image, and publishes them as one update. */
    void applyDeltas(List<ControllerMessage.Delta> deltas) {
        MetadataImage image = receivedImage;
        List<MetadataRecord> records = new ArrayList<>();
        for (ControllerMessage.Delta delta : deltas) {
            if (delta.previousIndex() == image.getIndex() && delta.index() > image.getIndex()) {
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
        if (image.getIndex() <= receivedImage.getIndex()) {
            return;
        }
        receivedImage = image;
        if (isRecentEnough(image)) {
            MetadataImage previousImage = publishedImage;
            publishedImage = image;
            listener.accept(new MetadataUpdate(previousImage, image, changes != null ? changes : image.toRecords()));
        }
    }

    /** R13: a broker never acts on metadata older than any that it has persisted. */
    private boolean isRecentEnough(MetadataImage image) {
        return image.getIndex() >= minimumIndex;
    }
}
