package io.epochlog.storage;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;

/** Asks a replica what follows {@code position}, the end of the requester's log, up to {@code endOffset}. {@code compaction} is the requester's. */
public record DigestRequest(
        PartitionId partitionId, LogPosition position, long endOffset, CompactionState compaction) {}
