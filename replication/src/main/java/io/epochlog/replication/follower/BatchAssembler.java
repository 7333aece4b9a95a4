package io.epochlog.replication.follower;

import io.epochlog.replication.protocol.LeaderMessage;
import io.epochlog.runtime.codec.MalformedDataException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Joins the parts that a {@code LargeBatchSender} sends on one connection. Confined to the state thread. */
final class BatchAssembler {
    /** Release 0.4.0 compacted a batch to about the size of its uncompressed records, which can exceed 64 MiB. */
    private static final int MAX_BATCH_BYTES = 128 << 20;

    private @Nullable ByteBuffer batch;

    void discardBatch() {
        batch = null;
    }

    /** Returns the batch if {@code part} completes it, and otherwise null. */
    @Nullable
    ByteBuffer addPart(LeaderMessage.BatchPart part) {
        if (part.position() == 0 && part.batchBytes() > 0 && part.batchBytes() <= MAX_BATCH_BYTES) {
            batch = ByteBuffer.allocate(part.batchBytes());
        }
        ByteBuffer target = batch;
        ByteBuffer bytes = part.data().batches();
        if (target == null
                || part.position() != target.position()
                || part.batchBytes() != target.capacity()
                || bytes.remaining() > target.remaining()) {
            throw new MalformedDataException("partBytes=" + bytes.remaining() + " at position=" + part.position()
                    + " do not continue a batch of batchBytes=" + part.batchBytes());
        }
        if (target.put(bytes).hasRemaining()) {
            return null;
        }
        batch = null;
        return target.flip();
    }
}
