package io.epochlog.storage;

import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.producer.ProducerRun;

/** Asks for the blocks from {@code firstIndex} on of {@code file}, which the source has named in a {@link LogSnapshot}. */
public record ProducerBlocksRequest(PartitionId partitionId, ProducerRun file, int firstIndex) {}
