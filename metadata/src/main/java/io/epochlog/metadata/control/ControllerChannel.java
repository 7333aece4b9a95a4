package io.epochlog.metadata.control;

import io.epochlog.metadata.BrokerIncarnation;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.metadata.PartitionId;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A broker's link to the controllers. All calls and callbacks happen on the state thread, never nested. */
public interface ControllerChannel {
    /** The interval of {@link #reportCutLink} while a link stays cut. */
    long CUT_LINK_REPORT_INTERVAL_MS = 1_000;

    /** R10: for this long after {@link #getLastConfirmationMs}, a leader answers Fetch without confirming its leadership. */
    long RECENT_CONFIRMATION_MS = 800;

    /** Returns the latest applied image. Its index never decreases. */
    MetadataImage getImage();

    /** Returns an image index that was committed before a client connection that is accepted now was established. Thread-safe. */
    default long getImageIndexForNewConnection() {
        return 0;
    }

    /** Returns this broker's incarnation once the image holds its registration (R2), and null before. */
    @Nullable
    BrokerIncarnation getIdentity();

    /**
     * Adds a listener of image changes, which are {@linkplain MetadataUpdate#restrictToBroker restricted} to this broker. Listeners
     * run in the order added, after {@link #getImage} has changed.
     */
    void addMetadataListener(Consumer<MetadataUpdate> listener);

    /** Sends proposals once, as one message, in the name of {@link #getIdentity}. They are dropped if disconnected. */
    void sendProposals(List<PartitionProposal> proposals);

    /** Sends {@code report} once. It is dropped if disconnected, or below feature version 2. */
    default void sendFollowerReport(FollowerReport report) {}

    /** Tells the controller that this broker is copying its replicas now, and has no capacity for leadership. It may be lost. */
    default void reportRebuild() {}

    /** Tells the controller that this broker's followers do not reach {@code leader}. It may be lost. */
    default void reportCutLink(BrokerIncarnation leader) {}

    /** Like {@link #sendFollowerReport}. */
    default void sendLoadReport(LoadReport report) {}

    /** R11: tells the controller the latest time at which the retention time may begin. It may be lost. */
    default void reportWallClock(long timeMs) {}

    /** R11: {@code listener} runs for each answer to a heartbeat, once the retention time is in use. */
    default void setRetentionTimeListener(Consumer<RetentionTimeSample> listener) {}

    /**
     * Sends a request, resending it across controller failovers until {@code timeoutMs} has passed. The callback runs
     * exactly once and, unless the request timed out, only after the image reflects the reply.
     */
    void sendRequest(ControllerRequest request, long timeoutMs, Consumer<ControllerReply> callback);

    /**
     * Like {@link #sendRequest}, for a client's change. The connection ID of {@code origin} need only be unique in this
     * process. The request is not sent, or sent again, once {@code isAbandoned} is true.
     */
    default void sendClientChange(
            ControllerRequest request,
            RequestOrigin origin,
            BooleanSupplier isAbandoned,
            long timeoutMs,
            Consumer<ControllerReply> callback) {
        sendRequest(origin.checkOnly() ? new ControllerRequest.RefreshMetadata() : request, timeoutMs, callback);
    }

    /**
     * Returns the monotonic time in milliseconds at which the active controller last confirmed that the image is
     * current. It serves liveness (R10), never safety.
     */
    long getLastConfirmationMs();

    /** Returns why no controller is active, with the remedy, or null if no controller has given a reason. */
    default @Nullable String findInactiveReason() {
        return null;
    }

    /**
     * R16: runs {@code task} once no recovery can undo the operators' changes in the current image, inside this call if that
     * is so already. Whatever deletes data because of the metadata waits for this. A recovery drops waiting tasks.
     */
    default void awaitStableMetadata(Runnable task) {
        task.run();
    }

    /**
     * Like {@link #awaitStableMetadata}, for a log start. An expiry has no barrier, so this also waits until enough brokers have
     * persisted the log starts of the current image.
     */
    default void awaitStableLogStarts(Runnable task) {
        awaitStableMetadata(task);
    }

    /** Runs {@code task} once no broker is live whose failure the controller expects, or after a timeout; usually inside this call. */
    default void awaitElections(Runnable task) {
        task.run();
    }

    /** R16: returns whether the local log lost data and has not rejoined the ISR since. */
    default boolean isLogLost(PartitionId partitionId) {
        return false;
    }
}
