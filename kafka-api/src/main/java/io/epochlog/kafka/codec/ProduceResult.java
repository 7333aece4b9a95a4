package io.epochlog.kafka.codec;

import org.jspecify.annotations.Nullable;

/** One partition of a Produce response. */
public class ProduceResult extends PartitionResult {
    protected static final int[] NO_INDEXES = {};

    /** The records that have caused the error; empty if it concerns the whole batch. */
    protected int[] invalidRecordIndexes = NO_INDEXES;

    protected long baseOffset;
    protected long logStartOffset;
    protected @Nullable String errorMessage;
}
