package io.epochlog.storage.common;

import java.nio.ByteBuffer;
import java.util.List;

/** The outcome of {@code PartitionLog.read}. */
public sealed interface ReadResult {
    /** Returns the batches, or an empty buffer for a {@link Failure}. */
    default ByteBuffer getBatchesOrEmpty() {
        return this instanceof Batches result ? result.batches() : ByteBuffer.allocate(0);
    }

    /** Lets a later read overwrite the batches. The call is optional: it only saves an allocation. */
    default void releaseBuffer() {}

    /** At least one whole batch, with verified checksums, and the stamps that cover them. */
    record Batches(ByteBuffer batches, List<AppendTime> appendTimes, Runnable releaseTask) implements ReadResult {
        /** Creates a result whose buffer is not reused. */
        public Batches(ByteBuffer batches, List<AppendTime> appendTimes) {
            this(batches, appendTimes, () -> {});
        }

        @Override
        public void releaseBuffer() {
            releaseTask.run();
        }
    }

    /** Why a read returned no batch. No value permits the caller to skip the offset. */
    enum Failure implements ReadResult {
        /** The stored copy of the batch is missing, unreadable or fails its checksum, until it is repaired. */
        DAMAGED,
        /** The log was truncated or replaced during the read. */
        TRUNCATED,
        /** The log was deleted, or its start passed the offset, during the read. */
        DELETED,
        /** An I/O error that says nothing about the data, such as a lack of file descriptors. */
        TRANSIENT
    }
}
