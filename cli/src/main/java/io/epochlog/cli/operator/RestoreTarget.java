package io.epochlog.cli.operator;

import org.apache.kafka.common.record.internal.MemoryRecords;

/** The log that quarantined records return to. Both methods throw a {@code CommandException} if the leader does not answer. */
public interface RestoreTarget {
    /** Returns at least one committed batch, from the first record at or after {@code offset}. */
    MemoryRecords fetchBatches(long offset);

    /** Returns once {@code batch}, or an earlier copy with its producer ID, is committed. */
    void appendBatch(MemoryRecords batch);
}
