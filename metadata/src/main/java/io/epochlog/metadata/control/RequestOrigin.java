package io.epochlog.metadata.control;

/**
 * The client connection behind a {@link ControllerRequest}. The request can have been delayed for as long as the connection
 * has existed, so the controller refuses it if it conflicts with a change that another connection made in that time.
 *
 * @param connectionId differs between all connections of all brokers
 * @param imageIndex an index that was committed before the client sent any request on the connection
 * @param checkOnly whether the controller is only to check for conflicts, and answers {@code Success} if there is none
 * @param clientHash a hash of the client's address and {@code client.id}
 * @param overridesSameClient whether the request may replace a value that another connection with {@code clientHash} has set
 * @param checkedImageIndex an index through which an earlier check found no conflict, or 0
 */
public record RequestOrigin(
        long connectionId,
        long imageIndex,
        boolean checkOnly,
        int clientHash,
        boolean overridesSameClient,
        long checkedImageIndex) {}
