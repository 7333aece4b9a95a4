package io.epochlog.groups.log;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A coordinator partition's access to its log, for one load of it. Called on the group thread, where callbacks also
 * run. After a failure no callback runs: the coordinator partition is unloaded instead.
 */
public interface CoordinatorPartitionLog {
    /** Appends the batches of one write in order. {@code onCommitted} gets the offset of the first. */
    void appendBatches(List<ByteBuffer> batches, LongConsumer onCommitted);

    void advanceLogStart(long offset);
}
