package io.epochlog.storage.api;

import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.record.BatchChecksum;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The key compaction of one log. The store runs the passes that the state calls for. Confined to the state thread. */
public interface LogCompaction {
    CompactionState getState();

    /** Writes {@code state} to the WAL, unless it is unchanged. Requires feature version 2. */
    void setState(CompactionState state);

    /** Sets what runs after each change of the state, never inside a call to the store, and before the change affects a read. */
    void setListener(@Nullable Runnable listener);

    /** Returns the size of the batches between the last known boundaries at or below the two offsets. */
    long estimateBytes(long startOffset, long endOffset);

    /**
     * Starts to replace the batches below {@code endOffset} by those of replicas with {@code baseEpoch}, and afterwards adopts that. A
     * restart, a truncation or a change of this log's base epoch ends the copy. While it runs, another call for the same epoch has no effect.
     */
    void copyPrefix(int baseEpoch, long endOffset);

    /**
     * Passes {@code batches} on if they begin at {@code offset} or later, and otherwise only the first of them, without its records
     * below that offset. The batches can be from the bucket. They are decoded on a reader thread.
     */
    void removeRecordsBelow(ByteBuffer batches, long offset, Consumer<ReadResult> callback);

    /** Like {@link PartitionLog#read}, with a checksum in place of each batch. The list is empty after a failure. */
    void readChecksums(long offset, long endOffset, int maxBytes, Consumer<List<BatchChecksum>> callback);

    /**
     * Like {@link PartitionLog#read}, for a consumer. If there is a record from {@code offset} to {@code endOffset}, the first batch
     * has one. KafkaJS never gets past a response without records, and librdkafka takes it for a partial batch.
     */
    void readRecords(long offset, long endOffset, int maxBytes, Consumer<ReadResult> callback);
}
