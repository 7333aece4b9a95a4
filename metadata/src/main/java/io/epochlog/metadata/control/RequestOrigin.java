package io.epochlog.metadata.control;

import io.epochlog.runtime.codec.Since;

/**
 * The client connection behind a {@link ControllerRequest}. The request can have been delayed for as long as the connection
 * has existed, so the controller refuses it if it conflicts with a change that another connection made in that time.
 *
 * @param connectionId differs between all connections of all brokers
 * @param imageIndex an index that was committed before the client sent any request on the connection
 * @param checkOnly whether the controller is only to check for conflicts, and answers {@code Success} if there is none, after a commit
 * @param clientHash a hash of the client's address and {@code client.id}
 * @param overridesSameClient whether the request may replace a value that another connection with {@code clientHash} has set
 * @param checkedImageIndex an index through which an earlier check found no conflict, or 0
 * @param deadlineMs the monotonic time from which the request must not be executed, or {@link #NO_DEADLINE}. It is on the broker's
 *     clock until the request is sent, and then on the controller's
 * @param overridesDestructively whether {@code overridesSameClient} also lets a setting that deletes records replace another
 */
public record RequestOrigin(
        long connectionId,
        long imageIndex,
        boolean checkOnly,
        int clientHash,
        boolean overridesSameClient,
        long checkedImageIndex,
        @Since(5) long deadlineMs,
        @Since(5) boolean overridesDestructively) {
    /** Also what a controller reads from a broker of an earlier release. */
    public static final long NO_DEADLINE = 0;

    public boolean isExpired(long nowMs) {
        return deadlineMs != NO_DEADLINE && nowMs >= deadlineMs;
    }

    public RequestOrigin withConnectionId(long newConnectionId) {
        return new RequestOrigin(
                newConnectionId,
                imageIndex,
                checkOnly,
                clientHash,
                overridesSameClient,
                checkedImageIndex,
                deadlineMs,
                overridesDestructively);
    }

    /** Converts the deadline to a clock that is ahead by {@code offsetMs}. */
    public RequestOrigin shiftDeadline(long offsetMs) {
        return new RequestOrigin(
                connectionId,
                imageIndex,
                checkOnly,
                clientHash,
                overridesSameClient,
                checkedImageIndex,
                deadlineMs == NO_DEADLINE ? NO_DEADLINE : deadlineMs + offsetMs,
                overridesDestructively);
    }
}
