package io.epochlog.controller.client;

import io.epochlog.controller.protocol.ControllerMessage.Delta;
import io.epochlog.controller.protocol.RecordList;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PackedPartitions;
import io.epochlog.metadata.PartitionView;
import io.epochlog.metadata.Topic;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A candidate for the next published image, with everything that takes a pass over its records. Created on the decoder thread.
 *
 * @param localUpdate {@code completeUpdate}, restricted to this broker
 * @param deltas those that lead from the published image to this one, or null if there are none, as after a snapshot
 * @param raisesLogStart whether a partition's {@code minLogStartOffset} may have risen
 */
record DecodedChange(
        MetadataUpdate completeUpdate,
        MetadataUpdate localUpdate,
        @Nullable List<Delta> deltas,
        boolean raisesLogStart) {
    static DecodedChange createFromImage(MetadataImage publishedImage, MetadataImage image, int brokerId) {
        MetadataUpdate update = new MetadataUpdate(publishedImage, image, image.toPackedRecords());
        return new DecodedChange(update, update.restrictToBroker(brokerId), null, true);
    }

    /** Applies those {@code deltas} that continue {@code receivedImage}. */
    static DecodedChange createFromDeltas(
            MetadataImage publishedImage, MetadataImage receivedImage, List<Delta> deltas, int brokerId) {
        MetadataImage image = receivedImage;
        List<MetadataRecord> records = new ArrayList<>();
        List<Delta> appliedDeltas = new ArrayList<>();
        for (Delta delta : deltas) {
            if (continuesImage(delta, image)) {
                List<MetadataRecord> deltaRecords = PackedPartitions.packRecords(
                        RecordList.decodePayload(delta.records().duplicate()).records());
                image = image.applyRecords(delta.index(), deltaRecords);
                records.addAll(deltaRecords);
                appliedDeltas.add(delta);
            }
        }
        if (publishedImage.getIndex() != receivedImage.getIndex()) {
            return createFromImage(publishedImage, image, brokerId);
        }
        MetadataUpdate update = new MetadataUpdate(publishedImage, image, records);
        return new DecodedChange(
                update,
                update.restrictToBroker(brokerId),
                appliedDeltas,
                records.stream().anyMatch(record -> hasHigherLogStart(record, publishedImage)));
    }

    static boolean continuesImage(Delta delta, MetadataImage image) {
        return delta.previousIndex() == image.getIndex()
                && delta.previousActivationId() == image.getHistory().getActivationId()
                && delta.index() > image.getIndex();
    }

    MetadataImage getImage() {
        return localUpdate.image();
    }

    private static boolean hasHigherLogStart(MetadataRecord record, MetadataImage previousImage) {
        if (record instanceof MetadataRecord.PutPartitions put) {
            Topic previousTopic = previousImage.findTopic(put.topicId());
            PartitionView previous = new PartitionView();
            for (PackedPartitions cursor = PackedPartitions.openCursor(put); cursor.advanceCursor(); ) {
                long offset = cursor.decodeView().getMinLogStartOffset();
                if (offset > 0
                        && (!previous.wrapPartition(previousTopic, cursor.getPartitionIndex())
                                || offset > previous.getMinLogStartOffset())) {
                    return true;
                }
            }
        }
        // S6: a pointer lets replicas raise their local starts.
        return record instanceof MetadataRecord.PutRemotePointer;
    }
}
