package io.epochlog.raft.common;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * R13: the known runs of each voter. A run ID has a sequence number in its high half, and a random low half, because a voter with
 * an old disk repeats sequence numbers. Only a voter's {@link #MAX_RUN_COUNT} highest IDs are kept, in descending order. Immutable.
 */
public record RunIds(Map<Integer, List<Long>> idsByNodeId) {
    public static final int MAX_RUN_COUNT = 16;
    public static final int MAX_NODE_COUNT = 24;
    /** Lower than every run ID. */
    public static final long NONE = 0;

    public static final RunIds EMPTY = new RunIds(Map.of());

    public long getHighestId(int nodeId) {
        return listIds(nodeId).isEmpty() ? NONE : listIds(nodeId).getFirst();
    }

    public boolean containsId(int nodeId, long runId) {
        return listIds(nodeId).contains(runId);
    }

    /** Returns whether merging {@code other} would add a run of {@code nodeId}. */
    public boolean lacksRun(int nodeId, RunIds other) {
        return !mergeLists(listIds(nodeId), other.listIds(nodeId)).equals(listIds(nodeId));
    }

    /** The added ID is the highest of {@code nodeId}. */
    public RunIds addRun(int nodeId, int randomBits) {
        long sequence = (getHighestId(nodeId) >>> Integer.SIZE) + 1;
        long runId = sequence << Integer.SIZE | Integer.toUnsignedLong(randomBits);
        return mergeIds(new RunIds(Map.of(nodeId, List.of(runId))));
    }

    public RunIds mergeIds(RunIds other) {
        Map<Integer, List<Long>> merged = new TreeMap<>(idsByNodeId);
        other.idsByNodeId.forEach((nodeId, ids) -> {
            if (merged.size() < MAX_NODE_COUNT || merged.containsKey(nodeId)) {
                merged.put(nodeId, mergeLists(listIds(nodeId), ids));
            }
        });
        return new RunIds(Collections.unmodifiableMap(merged));
    }

    private List<Long> listIds(int nodeId) {
        return idsByNodeId.getOrDefault(nodeId, List.of());
    }

    private static List<Long> mergeLists(List<Long> first, List<Long> second) {
        return first.equals(second)
                ? first
                : Stream.concat(first.stream(), second.stream())
                        .distinct()
                        .sorted(Comparator.reverseOrder())
                        .limit(MAX_RUN_COUNT)
                        .toList();
    }
}
