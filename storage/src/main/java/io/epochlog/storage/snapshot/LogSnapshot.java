package io.epochlog.storage.snapshot;

import io.epochlog.runtime.codec.Since;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.producer.DroppedTimestamps;
import io.epochlog.storage.transaction.OpenTransactions;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log's state as of its log start (R11).
 *
 * @param offset the base offset of the batch that contains the log start, or the log end if the log is empty
 * @param history the entries that start below {@code offset}
 * @param producerState the effect of all batches below {@code offset}, in an encoding that is private to storage
 * @param producerFile if not null, holds that effect instead; see {@code PartitionLog.downloadSnapshot}
 * @param droppedTimestamps of the batches below {@code offset}, or null if unknown
 * @param openTransactions at {@code offset}, or null if there is none
 */
public record LogSnapshot(
        long offset,
        List<EpochEntry> history,
        ByteBuffer producerState,
        @Since(2) @Nullable ProducerRun producerFile,
        @Since(3) @Nullable DroppedTimestamps droppedTimestamps,
        @Since(4) @Nullable OpenTransactions openTransactions) {
    public static final LogSnapshot EMPTY = new LogSnapshot(0, List.of(), ByteBuffer.allocate(0));

    public LogSnapshot(long offset, List<EpochEntry> history, ByteBuffer producerState) {
        this(offset, history, producerState, null, null, null);
    }

    public LogSnapshot withProducers(ProducerRun run) {
        ByteBuffer content = run.content();
        return content != null
                ? new LogSnapshot(offset, history, content, null, droppedTimestamps, openTransactions)
                : new LogSnapshot(offset, history, EMPTY.producerState, run, droppedTimestamps, openTransactions);
    }

    public LogSnapshot withOpenTransactions(OpenTransactions transactions) {
        return new LogSnapshot(offset, history, producerState, producerFile, droppedTimestamps, transactions);
    }

    public LogSnapshot markEntriesOmitted() {
        return droppedTimestamps == null ? this : withDroppedTimestamps(droppedTimestamps.markEntriesOmitted());
    }

    public LogSnapshot markProducersLost(long wallClockMs, boolean idsKnown) {
        DroppedTimestamps timestamps =
                droppedTimestamps != null ? droppedTimestamps : DroppedTimestamps.deriveFromAppendTime(wallClockMs);
        return withDroppedTimestamps(timestamps.markProducersLost(wallClockMs, idsKnown));
    }

    private LogSnapshot withDroppedTimestamps(DroppedTimestamps timestamps) {
        return new LogSnapshot(offset, history, producerState, producerFile, timestamps, openTransactions);
    }

    public ProducerSnapshot toProducerSnapshot() {
        ProducerSnapshot producers = producerFile == null
                ? ProducerSnapshot.createInMemory(offset, producerState)
                : ProducerSnapshot.createFrom(offset, List.of(producerFile));
        return producers.withDroppedTimestamps(droppedTimestamps);
    }

    /** Returns whether the components can belong to one log, which a snapshot from another node must be checked for. */
    public boolean isWellFormed() {
        EpochEntry previous = new EpochEntry(-1, 0);
        for (EpochEntry entry : history) {
            if (entry.epoch() <= previous.epoch() || entry.startOffset() < previous.startOffset()) {
                return false;
            }
            previous = entry;
        }
        boolean validFile = producerFile == null
                || (producerFile.offset() == offset
                        && producerFile.blockCount() > 0
                        && producerFile.entryCount() > 0
                        && producerFile.content() == null);
        return validFile
                && (openTransactions == null || openTransactions.isWellFormed(offset))
                && previous.startOffset() <= offset
                && producerState.remaining() % ProducerBlocks.BLOCK_BYTES == 0;
    }
}
