package io.epochlog.storage.api;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.snapshot.ProducerRun;

/** Asks for the blocks from {@code firstIndex} on of {@code file}, which the source has named in a {@link LogSnapshot}. */
public record ProducerBlocksRequest(PartitionId partitionId, ProducerRun file, int firstIndex) {}
