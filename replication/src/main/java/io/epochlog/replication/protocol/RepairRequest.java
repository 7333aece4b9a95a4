package io.epochlog.replication.protocol;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.Since;
import io.epochlog.runtime.codec.WireTag;
import io.epochlog.storage.api.ProducerBlocksRequest;
import io.epochlog.storage.api.RangeRequest;

/** R14: the only message that a damaged replica sends on a repair connection. One {@link RepairResponse} answers it. */
public sealed interface RepairRequest {
    Codec<RepairRequest> CODEC = Codec.deriveFrom(RepairRequest.class);

    /** With {@code verifiesOnly}, an ISR member reads its own batches at these offsets, of any epoch, and sends none (R12). */
    @WireTag(70)
    record ReadRange(RangeRequest request, @Since(5) boolean verifiesOnly) implements RepairRequest {}

    @WireTag(71)
    record ReadSnapshot(PartitionId partitionId, long logStartOffset) implements RepairRequest {}

    @WireTag(200)
    record ReadProducerBlocks(ProducerBlocksRequest request) implements RepairRequest {}
}
