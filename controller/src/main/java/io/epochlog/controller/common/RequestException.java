package io.epochlog.controller.common;

import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerReply;
import java.util.UUID;

/** A {@link ControllerRequest} is refused. The message is shown to the user. */
public final class RequestException extends RuntimeException {
    private final ControllerError error;

    public RequestException(ControllerError error, String message) {
        super(message, null, false, false);
        this.error = error;
    }

    public RequestException withPrefix(String prefix) {
        return new RequestException(error, prefix + getMessage());
    }

    /** Refuses a hidden topic. */
    public static Topic requireTopic(MetadataImage image, UUID topicId) {
        Topic topic = requireStoredTopic(image, topicId);
        if (topic.isHidden()) {
            throw new RequestException(ControllerError.UNKNOWN_TOPIC, "topicId=" + topicId + " is deleted");
        }
        return topic;
    }

    public static Topic requireStoredTopic(MetadataImage image, UUID topicId) {
        Topic topic = image.findTopic(topicId);
        if (topic == null) {
            throw new RequestException(ControllerError.UNKNOWN_TOPIC, "topicId=" + topicId + " does not exist");
        }
        return topic;
    }

    public static PartitionState requirePartition(MetadataImage image, PartitionId partitionId) {
        Topic topic = requireStoredTopic(image, partitionId.topicId());
        PartitionState partition = image.findPartition(partitionId);
        if (partition == null) {
            throw new RequestException(
                    ControllerError.UNKNOWN_PARTITION,
                    "topic '" + topic.name() + "' has no partition=" + partitionId.index() + ": partitionCount="
                            + topic.partitions().size());
        }
        return partition;
    }

    public static BrokerState requireBroker(MetadataImage image, int brokerId) {
        BrokerState broker = image.findBroker(brokerId);
        if (broker == null) {
            throw new RequestException(ControllerError.UNKNOWN_BROKER, "brokerId=" + brokerId + " is not registered");
        }
        return broker;
    }

    public RequestException withHint(String hint) {
        return new RequestException(error, getMessage() + "; " + hint);
    }

    public ControllerReply getReply() {
        return new ControllerReply.Failure(error, String.valueOf(getMessage()));
    }

    public static void requireWithinLimit(String name, int count, int limit) {
        if (count > limit) {
            throw new RequestException(
                    ControllerError.INVALID_REQUEST, name + "=" + count + " would exceed the limit of " + limit);
        }
    }
}
