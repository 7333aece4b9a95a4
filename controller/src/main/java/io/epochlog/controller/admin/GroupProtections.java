package io.epochlog.controller.admin;

import io.epochlog.controller.common.RequestException;
import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.placement.TopicValidation;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerError;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.setting.TopicConfig;
import java.util.List;

/** R11: the protected groups of topics, and the refusal of the changes that would delete their unread records. */
public final class GroupProtections {
    private static final int MAX_GROUPS_PER_TOPIC = 16;
    private static final int MAX_GROUP_ID_LENGTH = 512;

    private GroupProtections() {}

    public static void setProtection(WriteBatch batch, ControllerRequest.SetProtection request) {
        TopicValidation.checkFeatureVersion4(
                "a protected group", batch.getImage().getFeatureVersion());
        Topic topic = RequestException.requireTopic(batch.getImage(), request.topicId());
        TopicConfig config = topic.config().withProtection(request.groupId(), request.enabled());
        RequestException.requireWithinLimit("groupIdLength", request.groupId().length(), MAX_GROUP_ID_LENGTH);
        RequestException.requireWithinLimit(
                "protectedGroupCount", config.protectedGroupIds().size(), MAX_GROUPS_PER_TOPIC);
        if (request.enabled() && request.groupId().isEmpty()) {
            throw new RequestException(ControllerError.INVALID_REQUEST, "the group ID is empty");
        }
        if (request.enabled() && (topic.isInternal() || config.isCompacted())) {
            throw new RequestException(
                    ControllerError.INVALID_REQUEST,
                    "topic=" + topic.name() + " is compacted, which deletes unread records");
        }
        if (!config.equals(topic.config())) {
            batch.changeImage(new MetadataRecord.PutTopic(topic.id(), topic.name(), config));
        }
    }

    /** Throws unless every group that protects {@code topic} is one of {@code releasingGroupIds}. The error names no group. */
    static void checkReleased(Topic topic, List<String> releasingGroupIds) {
        if (!releasingGroupIds.containsAll(topic.config().protectedGroupIds())) {
            throw new RequestException(
                    ControllerError.PROTECTED,
                    "a protected group reads topic=" + topic.name() + "; 'epochlog group unprotect' releases it");
        }
    }
}
