package io.epochlog.storage.api;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.common.OffsetRange;

/**
 * R14: asks a replica for its copy of a range. An epoch has one leader, which writes each offset once, so a replica whose
 * history gives these offsets the same epoch holds the same batches. Any other replica holds different, valid ones.
 *
 * @param epoch the leader epoch of every batch in {@code range}
 * @param committed whether the range is below the requester's high watermark, and must then be below the source's too
 */
public record RangeRequest(PartitionId partitionId, OffsetRange range, int epoch, boolean committed) {}
