package io.epochlog.groups.partition;

import io.epochlog.groups.api.RequestSource;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/**
 * A request on its way through a coordinator partition. Only the first outcome reaches the callback. Confined to the
 * state thread, except that the group thread reads what was set before the submission.
 */
public final class PendingRequest<T> {
    private final CoordinatorPartition.Operation<T> operation;
    private final Function<ApiError, T> errorResponse;
    private final Consumer<T> callback;
    private @Nullable RequestSource source;
    private @Nullable String groupId;
    private CoordinatorPartition.TopicCondition topicCondition = CoordinatorPartition.TopicCondition.NEVER;
    private boolean confirmationRequired;
    private boolean errorConfirmationRequired;
    private boolean membershipOperation;
    private boolean finished;

    public PendingRequest(
            CoordinatorPartition.Operation<T> operation, Function<ApiError, T> errorResponse, Consumer<T> callback) {
        this.operation = operation;
        this.errorResponse = errorResponse;
        this.callback = callback;
    }

    /** Makes the reply wait until the leadership is confirmed (R10). */
    public PendingRequest<T> requireConfirmation() {
        confirmationRequired = true;
        return this;
    }

    /** Like {@link #requireConfirmation}, only for a refusal by the operation. */
    public PendingRequest<T> requireConfirmationOfErrors() {
        errorConfirmationRequired = true;
        return this;
    }

    /** Required if the operation checks the {@link CoordinatorOrder}. */
    public PendingRequest<T> reportLateRequestTo(RequestSource requestSource) {
        source = requestSource;
        return this;
    }

    /** Only for an operation that changes no subscription, and neither reads nor accepts an offset of a topic that has changed. */
    public PendingRequest<T> acceptEarlierTopics(CoordinatorPartition.TopicCondition condition) {
        topicCondition = condition;
        return this;
    }

    /** For an operation on a group's members: accepts earlier topics if neither the group's nor {@code topicNames} have changed. */
    public PendingRequest<T> acceptEarlierSubscription(Supplier<List<String>> topicNames) {
        membershipOperation = true;
        return acceptEarlierTopics((earlier, current) -> earlier.hasSameExistingTopics(current, topicNames.get()));
    }

    boolean mayChangeSubscription() {
        return membershipOperation;
    }

    void setGroupId(String newGroupId) {
        groupId = newGroupId;
    }

    /** Returns null unless the request was routed by a group ID or a transactional ID. */
    @Nullable
    String findGroupId() {
        return groupId;
    }

    CoordinatorPartition.TopicCondition getTopicCondition() {
        return topicCondition;
    }

    boolean isConfirmationRequired(boolean failed) {
        return confirmationRequired || (failed && errorConfirmationRequired);
    }

    CoordinatorPartition.Operation<T> getOperation() {
        return operation;
    }

    void complete(T response) {
        if (!finished) {
            finished = true;
            callback.accept(response);
        }
    }

    public void fail(ApiError error) {
        if (!finished) {
            complete(errorResponse.apply(
                    source != null && error.is(CoordinatorOrder.LATE_REQUEST)
                            ? new ApiError(source.refuseLateRequest())
                            : error));
        }
    }

    public void fail(Errors error) {
        fail(new ApiError(error));
    }
}
