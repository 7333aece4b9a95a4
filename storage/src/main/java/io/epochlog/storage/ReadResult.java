package io.epochlog.storage;

import java.nio.ByteBuffer;
import java.util.List;

/** The outcome of {@link PartitionLog#read}. */
public sealed interface ReadResult {
    /** Returns the batches, or an empty buffer for a {@link Failure}. */
    default ByteBuffer getBatchesOrEmpty() {
        return this instanceof Batches result ? result.batches() : ByteBuffer.allocate(0);
    }

    /** At least one whole batch, with verified checksums, and the stamps that cover them. */
    record Batches(ByteBuffer batches, List<AppendTime> appendTimes) implements ReadResult {}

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
