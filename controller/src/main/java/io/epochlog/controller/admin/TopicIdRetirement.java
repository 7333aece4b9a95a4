package io.epochlog.controller.admin;

import io.epochlog.controller.common.WriteBatch;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.TopicIds;
import io.epochlog.runtime.FeatureVersion;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * R15: retires the IDs of the topics that this activation has created, so that deleting them leaves no tombstone. Confined
 * to the state thread. The delay only spares requests in flight a refusal; safety does not depend on it.
 */
public final class TopicIdRetirement {
    private final LongSupplier clockMs;
    private final long lifetimeMs;

    private long highestUsedIndex = -1;
    private long retiredEndIndex;
    private long scheduledEndIndex;
    private long scheduledTimeMs;

    public TopicIdRetirement(LongSupplier clockMs, long lifetimeMs) {
        this.clockMs = clockMs;
        this.lifetimeMs = lifetimeMs;
    }

    public void recordCreation(MetadataImage image, UUID topicId) {
        if (image.getFeatureVersion() >= FeatureVersion.V2
                && TopicIds.getSeries(topicId) == TopicIds.getSeries(image)) {
            highestUsedIndex = TopicIds.getIndex(image);
        }
    }

    /** Adds no record unless a topic was created since the last one. */
    public void runRound(WriteBatch batch) {
        if (scheduledEndIndex > retiredEndIndex) {
            if (clockMs.getAsLong() >= scheduledTimeMs) {
                batch.changeImage(
                        new MetadataRecord.RetireTopicIds(TopicIds.getSeries(batch.getImage()), scheduledEndIndex));
                retiredEndIndex = scheduledEndIndex;
            }
        } else if (highestUsedIndex >= retiredEndIndex) {
            scheduledEndIndex = TopicIds.getIndex(batch.getImage());
            scheduledTimeMs = clockMs.getAsLong() + lifetimeMs;
        }
    }
}
