package io.epochlog.cli.health;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.Table;
import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.control.EarlyRelease;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The controller quorum, as its active controller sees it.
 *
 * @param activeId null if no controller is active; the lists are then empty
 * @param diskFullBrokerIds from the heartbeats of the brokers; printed as a part of their health
 * @param fullShardIndexesByBroker empty if the controller runs an earlier release
 * @param declaredLostBrokerIds the brokers that no election waits for; empty below feature version 4
 * @param movedBrokerIds the brokers whose earlier processes on other hosts keep partitions from electing a leader
 * @param lastEarlyRelease the latest purge of deleted data for lack of space, if it was within 24 hours
 * @param error why {@code activeId} is null
 */
public record ControllerHealth(
        @Nullable Integer activeId,
        List<Integer> controllerIds,
        List<Integer> failedIds,
        @JsonIgnore List<Integer> diskFullBrokerIds,
        @JsonIgnore Map<Integer, List<Integer>> fullShardIndexesByBroker,
        @JsonIgnore List<Integer> declaredLostBrokerIds,
        List<Integer> movedBrokerIds,
        @Nullable EarlyRelease lastEarlyRelease,
        @Nullable String error) {
    /** Longer than a controller failover. */
    private static final int MAX_TIMEOUT_MS = 3_000;

    /** Asks through any broker, so it needs no access to the controllers' ports. */
    public static ControllerHealth fetchHealth(ClusterView view, Duration timeout) {
        try {
            OperatorResponse.Controllers quorum =
                    view.fetchControllers(Math.clamp(timeout.toMillis() / 2, 1, MAX_TIMEOUT_MS));
            return new ControllerHealth(
                    quorum.activeId(),
                    quorum.controllerIds(),
                    quorum.failedIds(),
                    quorum.diskFullBrokerIds(),
                    quorum.fullShardIndexesByBroker(),
                    quorum.declaredLostBrokerIds(),
                    quorum.movedBrokerIds(),
                    quorum.lastEarlyRelease(),
                    null);
        } catch (CommandException e) {
            return createUnknown(e.getMessage());
        }
    }

    public static ControllerHealth createUnknown(@Nullable String error) {
        return new ControllerHealth(null, List.of(), List.of(), List.of(), Map.of(), List.of(), List.of(), null, error);
    }

    /** Returns whether the broker's replica of {@code partition} is on a full disk. */
    public boolean isDiskFull(PartitionState partition, int brokerId) {
        return diskFullBrokerIds.contains(brokerId)
                && fullShardIndexesByBroker
                        .getOrDefault(brokerId, List.of(0))
                        .contains(partition.getShardIndex(brokerId));
    }

    public boolean hasFailure() {
        return activeId == null || !failedIds.isEmpty();
    }

    public String formatSummary() {
        if (activeId == null) {
            return "controllers: no active controller answered: " + Table.formatCell(error);
        }
        return "controllers: %d of %d in the quorum, %d is active%s"
                .formatted(
                        controllerIds.size() - failedIds.size(),
                        controllerIds.size(),
                        activeId,
                        failedIds.isEmpty() ? "" : "; failed: " + Table.formatCell(failedIds));
    }
}
