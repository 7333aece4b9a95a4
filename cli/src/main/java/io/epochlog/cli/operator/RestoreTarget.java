package io.epochlog.cli.operator;

import java.util.OptionalLong;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** The log that quarantined records return to. Both methods throw a {@code CommandException} if the leader does not answer. */
public interface RestoreTarget {
    long ANY_OFFSET = 0;

    /** Returns at least one committed batch, from the first record at or after {@code offset}. */
    MemoryRecords fetchBatches(long offset);

    /**
     * Returns the base offset once {@code batch}, or an earlier copy with its producer ID, is committed. Appends nothing and returns
     * no offset if the log does not end at {@code expectedOffset}, unless that is {@link #ANY_OFFSET}.
     */
    OptionalLong appendBatch(MemoryRecords batch, long expectedOffset);
}
