package io.epochlog.metadata.control;

import io.epochlog.metadata.PartitionId;
import java.util.Map;

/**
 * The load that clients have put on a broker in the last {@link #INTERVAL_MS}. A broker with little load sends none.
 *
 * @param responseWaitMs the mean time for which a due response waited on the slowest shard
 * @param connectionsRefused whether the broker refused a connection, and had no idle one to close
 * @param memberCounts the group members of each offsets partition that the broker leads, if it has any
 * @param uptimeMs the age of the process
 */
public record ClientLoadReport(
        long responseWaitMs, boolean connectionsRefused, Map<PartitionId, Integer> memberCounts, long uptimeMs) {
    public static final long INTERVAL_MS = 1_000;

    /** An offsets partition with fewer members is not worth a report. */
    public static final int MIN_MEMBER_COUNT = 1_000;

    /** Stands for a broker that has sent no report. */
    public static final ClientLoadReport NONE = new ClientLoadReport(0, false, Map.of(), 0);

    private static final long MIN_RESPONSE_WAIT_MS = 10;

    public boolean isNegligible() {
        return responseWaitMs < MIN_RESPONSE_WAIT_MS
                && !connectionsRefused
                && memberCounts.values().stream().allMatch(count -> count < MIN_MEMBER_COUNT);
    }
}
