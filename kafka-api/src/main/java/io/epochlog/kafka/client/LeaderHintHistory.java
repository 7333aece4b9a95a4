package io.epochlog.kafka.client;

import io.epochlog.metadata.PartitionId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Detects that a producer keeps writing to a former leader although the responses name the current one. See
 * {@link ClientBehavior#MAY_STAY_AT_FORMER_LEADER}. One for each connection, confined to its state thread.
 */
public final class LeaderHintHistory {
    /** The requests that were in flight at the first hint have been answered by then. */
    static final long MIN_IGNORED_MS = 2_000;

    /** Further partitions are tracked once an entry has been removed or has expired. */
    static final int MAX_PARTITION_COUNT = 64;

    static final long EXPIRY_MS = 10_000;

    private final SequencedMap<PartitionId, FirstHint> firstHints = new LinkedHashMap<>();

    private record FirstHint(int leaderEpoch, long timeMs) {}

    /** Returns true, and forgets {@code partitionId}, if the client has ignored a hint with {@code leaderEpoch}. */
    public boolean recordHint(PartitionId partitionId, int leaderEpoch, long nowMs) {
        FirstHint first = firstHints.get(partitionId);
        if (first != null && first.leaderEpoch() == leaderEpoch) {
            return nowMs - first.timeMs() >= MIN_IGNORED_MS && firstHints.remove(partitionId, first);
        }
        firstHints.remove(partitionId);
        if (firstHints.size() == MAX_PARTITION_COUNT
                && nowMs - firstHints.firstEntry().getValue().timeMs() >= EXPIRY_MS) {
            firstHints.pollFirstEntry();
        }
        if (firstHints.size() < MAX_PARTITION_COUNT) {
            firstHints.put(partitionId, new FirstHint(leaderEpoch, nowMs));
        }
        return false;
    }
}
