package io.epochlog.groups.api;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestContext;

/** The consumer group APIs of one broker. Called on the state thread, where callbacks also run. */
public interface GroupService {
    /** The APIs that {@link #handleRequest} serves, in every stable version of the codec. */
    List<ApiKeys> API_KEYS = List.of(
            ApiKeys.FIND_COORDINATOR,
            ApiKeys.JOIN_GROUP,
            ApiKeys.SYNC_GROUP,
            ApiKeys.HEARTBEAT,
            ApiKeys.LEAVE_GROUP,
            ApiKeys.CONSUMER_GROUP_HEARTBEAT,
            ApiKeys.OFFSET_COMMIT,
            ApiKeys.OFFSET_FETCH,
            ApiKeys.OFFSET_DELETE,
            ApiKeys.LIST_GROUPS,
            ApiKeys.DESCRIBE_GROUPS,
            ApiKeys.CONSUMER_GROUP_DESCRIBE,
            ApiKeys.DELETE_GROUPS);

    /**
     * Handles a decoded request, whose buffers the service may keep. The callback runs exactly once, with response data
     * that is valid for the request's version. {@code filter} restricts what the client's regular expression matches.
     */
    void handleRequest(
            RequestContext context,
            ApiMessage request,
            TopicFilter filter,
            GroupClient client,
            RequestSource source,
            Consumer<ApiMessage> callback);

    /** R17: passes a group's offsets that were deleted and can be restored, or nothing unless this broker coordinates it. */
    default void listDeletedOffsets(String groupId, Consumer<Optional<List<DeletedOffset>>> callback) {
        callback.accept(Optional.empty());
    }

    /** Returns whether {@code response} tells its client to look up the coordinator of its first group. */
    static boolean reportsOtherCoordinator(OffsetFetchResponseData response) {
        Errors error = Errors.forCode(
                response.groups().isEmpty()
                        ? response.errorCode()
                        : response.groups().getFirst().errorCode());
        return error == Errors.NOT_COORDINATOR || error == Errors.COORDINATOR_NOT_AVAILABLE;
    }
}
