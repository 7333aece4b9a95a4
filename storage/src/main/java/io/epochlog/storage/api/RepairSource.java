package io.epochlog.storage.api;

import io.epochlog.metadata.PartitionId;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica as a source of repairs (R14). Confined to the state thread. Every callback runs exactly once, never inside the
 * call, and gets null if the replica did not answer.
 */
public interface RepairSource {
    void readRange(RangeRequest request, Consumer<@Nullable RangeCopy> callback);

    /** Reads the state as of the requester's {@code logStartOffset}, or of the replica's first stored offset if that is higher. */
    void readSnapshot(PartitionId partitionId, long logStartOffset, Consumer<@Nullable SnapshotCopy> callback);

    /** Reads a bounded part of a snapshot's producer file. The result is also null if the replica no longer has the file. */
    void readProducerBlocks(ProducerBlocksRequest request, Consumer<@Nullable ByteBuffer> callback);
}
