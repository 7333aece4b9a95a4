package io.epochlog.controller.balance;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.LoadReport;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** The recent load of each partition, whichever leader reported it. Confined to the state thread. */
final class PartitionLoads {
    /** A broker sends no report for a window in which it took over a partition, so a load is kept for one to two of these. */
    private static final long GENERATION_MS = 3 * LoadReport.WINDOW_MS;

    private static final int[] NO_LOADS = {};

    private Map<UUID, int[]> currentLoads = new HashMap<>();
    private Map<UUID, int[]> previousLoads = new HashMap<>();
    private long generationEndMs;

    void putLoad(PartitionId partitionId, long load) {
        int[] loads = currentLoads.getOrDefault(partitionId.topicId(), NO_LOADS);
        if (partitionId.index() >= loads.length) {
            loads = Arrays.copyOf(loads, Math.max(partitionId.index() + 1, 2 * loads.length));
            currentLoads.put(partitionId.topicId(), loads);
        }
        loads[partitionId.index()] = Math.clamp(load, 0, Integer.MAX_VALUE);
    }

    void expireLoads(long nowMs) {
        if (nowMs >= generationEndMs) {
            generationEndMs = nowMs + GENERATION_MS;
            previousLoads = currentLoads;
            currentLoads = new HashMap<>();
        }
    }

    /** Returns 0 for an idle or unknown partition. */
    long getLoad(PartitionId partitionId) {
        int load = readLoad(currentLoads, partitionId);
        return load > 0 ? load : readLoad(previousLoads, partitionId);
    }

    private static int readLoad(Map<UUID, int[]> loadsByTopic, PartitionId partitionId) {
        int[] loads = loadsByTopic.getOrDefault(partitionId.topicId(), NO_LOADS);
        return partitionId.index() < loads.length ? loads[partitionId.index()] : 0;
    }
}
