package io.epochlog.controller.common;

import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.metadata.GenerationHistory;
import io.epochlog.metadata.ImageStamp;
import io.epochlog.metadata.MetadataHistory;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import java.util.Objects;

/**
 * R16: a disk that is abandoned (see {@link GenerationHistory}) must neither join nor halt the cluster, because its epochs would win over
 * records that were acknowledged since.
 */
public final class AbandonedDisks {
    private AbandonedDisks() {}

    /** Call when elections no longer wait for a newer disk of the broker. Below feature version 4, activations have the number 0. */
    public static void recordAcceptance(WriteBatch batch, int brokerId) {
        MetadataHistory history = batch.getImage().getHistory();
        if (history.getActivationNumber() > history.acceptanceNumbers().getOrDefault(brokerId, 0L)) {
            batch.changeImage(new MetadataRecord.SetAcceptance(brokerId, history.getActivationNumber()));
        }
    }

    public static boolean isAbandoned(MetadataImage image, int brokerId, MetadataReport report) {
        ImageStamp newestImage = report.newestImage();
        return newestImage != null
                && Objects.equals(report.clusterId(), image.getClusterId())
                && image.listGenerationHistories().stream()
                        .anyMatch(history -> history.isAbandoned(brokerId, newestImage));
    }

    public static String describeRefusal(int brokerId) {
        return "the data directory of brokerId=" + brokerId
                + " has metadata that a rollback of the controllers has lost, and the cluster has since continued with"
                + " another directory or declared that broker lost; move this directory aside, and start on an empty one";
    }
}
