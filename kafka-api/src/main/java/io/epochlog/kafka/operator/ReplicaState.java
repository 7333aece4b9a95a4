package io.epochlog.kafka.operator;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.epoch.EpochEntry;
import java.util.List;

/** One broker's replica of a partition. */
public record ReplicaState(
        PartitionId partitionId,
        List<EpochEntry> history,
        long logStartOffset,
        long highWatermark,
        long logEndOffset,
        LogPosition durablePosition,
        long sizeBytes) {}
