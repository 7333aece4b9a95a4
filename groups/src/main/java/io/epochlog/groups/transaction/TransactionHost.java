package io.epochlog.groups.transaction;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.Timer;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/** What a {@link TransactionCoordinator} needs from its offsets partition. No callback runs after that is unloaded. */
public interface TransactionHost {
    /** Runs {@code task} once all changes so far are committed. */
    void runAfterCommit(Runnable task);

    Timer scheduleTask(long delayMs, Runnable task);

    /** Implemented by {@link MarkerSender#sendMarkers}. */
    void sendMarkers(Transaction transaction, boolean skipsHidden, Consumer<List<PartitionId>> onComplete);

    /** Returns a sum over the partitions that increases with each forced election of one of them. */
    long sumForcedEpochs(List<PartitionId> partitionIds);

    /** Returns whether the topic is hidden or purged, or was undeleted under another name. */
    boolean hasTopicLostName(PartitionId partitionId);

    boolean isTopicPurged(PartitionId partitionId);

    /** Returns the epoch of the last forced election of the offsets partition itself, or -1. */
    int getLastForcedEpoch();

    /** Returns the heap that the registrations may take. */
    long getMaxHeapBytes();

    /** Logs a refusal at a limit, and returns its exception. */
    ApiException recordRefusal(Errors error, String message);
}
