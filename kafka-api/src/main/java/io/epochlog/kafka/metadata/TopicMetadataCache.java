package io.epochlog.kafka.metadata;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.Topic;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.jspecify.annotations.Nullable;

/**
 * Encoded topic entries of Metadata responses. After a failover all clients refresh at once, and each then costs one
 * memory copy per topic. Confined to the state thread.
 */
final class TopicMetadataCache {
    private final Map<UUID, Map<Short, EncodedTopicMetadata>> versionsByTopicId = new HashMap<>();
    private long imageIndex;

    /** For the image at {@code imageIndex}, from its first response on. */
    private @Nullable PartitionEncoder encoder;

    /** Must see every update, in order. A broker's liveness shows in each partition that it holds. */
    void handleMetadataUpdate(MetadataUpdate update) {
        imageIndex = update.image().getIndex();
        encoder = null;
        if (versionsByTopicId.isEmpty()) {
            return;
        }
        update.changedPartitionsByTopicId()
                .forEach((topicId, indexes) -> versionsByTopicId
                        .getOrDefault(topicId, Map.of())
                        .values()
                        .forEach(encoded -> encoded.markPartitionsChanged(indexes)));
        for (MetadataRecord record : update.records()) {
            switch (record) {
                case MetadataRecord.PutBroker put ->
                    markBrokerChanged(put.broker().identity().brokerId());
                case MetadataRecord.RemoveBroker removal -> markBrokerChanged(removal.brokerId());
                // An undeletion can change the name and the ID.
                case MetadataRecord.PutTopic put
                when put.undeleteState() != null -> versionsByTopicId.remove(put.topicId());
                case MetadataRecord.RemoveTopic removal -> versionsByTopicId.remove(removal.topicId());
                // Only a snapshot repeats this record, and a snapshot omits removed brokers.
                case MetadataRecord.SetClusterId _ -> {
                    versionsByTopicId.clear();
                    return;
                }
                default -> {}
            }
        }
    }

    MetadataResponseTopic getResponseTopic(MetadataImage image, Topic topic, short version) {
        if (image.getIndex() != imageIndex) {
            // A listener that precedes this one has caused the response.
            return new EncodedTopicMetadata(version).createResponseTopic(new PartitionEncoder(image), topic);
        }
        if (encoder == null) {
            encoder = new PartitionEncoder(image);
        }
        return versionsByTopicId
                .computeIfAbsent(topic.id(), _ -> new HashMap<>())
                .computeIfAbsent(version, EncodedTopicMetadata::new)
                .createResponseTopic(encoder, topic);
    }

    private void markBrokerChanged(int brokerId) {
        versionsByTopicId
                .values()
                .forEach(versions -> versions.values().forEach(encoded -> encoded.markBrokerChanged(brokerId)));
    }
}
