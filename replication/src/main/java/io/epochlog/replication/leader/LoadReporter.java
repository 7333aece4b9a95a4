package io.epochlog.replication.leader;

import io.epochlog.metadata.control.LoadReport;
import io.epochlog.replication.common.ReplicationContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Reports the load of this broker's leaderships. It is estimated from counts, because measured CPU time follows the batching
 * delay and the machine, and cannot be divided among partitions (journal/load-balance.md). Confined to the state thread.
 */
final class LoadReporter {
    static final long COORDINATOR_REQUEST_NANOS = 20_000;
    private static final long BATCH_NANOS = 40_000;
    private static final long BYTE_NANOS = 4;

    private final ReplicationContext context;
    private long windowIndex;
    private boolean windowComplete;

    LoadReporter(ReplicationContext context) {
        this.context = context;
        windowIndex = computeWindowIndex();
    }

    static long estimateAppendNanos(int sizeBytes) {
        return BATCH_NANOS + BYTE_NANOS * sizeBytes;
    }

    /** Omits the current window's report, because a partition had another leader for a part of it. */
    void discardWindow() {
        windowComplete = false;
    }

    void handleTick(Collection<Leader> leaders) {
        long currentIndex = computeWindowIndex();
        if (currentIndex == windowIndex) {
            return;
        }
        List<LoadReport.PartitionLoad> partitions = new ArrayList<>();
        for (Leader leader : leaders) {
            long load = leader.takeWorkNanos() / LoadReport.WINDOW_MS;
            if (load > 0) {
                partitions.add(new LoadReport.PartitionLoad(leader.getPartitionId(), load));
            }
        }
        if (windowComplete && currentIndex == windowIndex + 1) {
            LoadReport report = new LoadReport(leaders.size(), partitions);
            // All brokers end their windows together, and the controller must not get all reports at once.
            long delayMs = context.identity().brokerId() * 3L % (LoadReport.WINDOW_MS / 4);
            context.getLoop().scheduleMs(delayMs, () -> context.controller().sendLoadReport(report));
        }
        windowComplete = currentIndex == windowIndex + 1;
        windowIndex = currentIndex;
    }

    private long computeWindowIndex() {
        return context.getLoop().getWallClockMs() / LoadReport.WINDOW_MS;
    }
}
