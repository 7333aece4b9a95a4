package io.epochlog.storage;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * A log's state as of its log start (R11).
 *
 * @param offset the base offset of the batch that contains the log start, or the log end if the log is empty
 * @param history the entries that start below {@code offset}
 * @param producerState the effect of all batches below {@code offset}, in an encoding that is private to storage
 */
public record LogSnapshot(long offset, List<EpochEntry> history, ByteBuffer producerState) {
    public static final LogSnapshot EMPTY = new LogSnapshot(0, List.of(), ByteBuffer.allocate(0));

    /** Returns whether the components can belong to one log, which a snapshot from another node must be checked for. */
    public boolean isWellFormed() {
        EpochEntry previous = new EpochEntry(-1, 0);
        for (EpochEntry entry : history) {
            if (entry.epoch() <= previous.epoch() || entry.startOffset() < previous.startOffset()) {
                return false;
            }
            previous = entry;
        }
        return previous.startOffset() <= offset && producerState.remaining() % ProducerBlocks.BLOCK_BYTES == 0;
    }
}
