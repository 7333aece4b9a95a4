package io.epochlog.kafka.codec;

import org.jspecify.annotations.Nullable;

/** One partition of a Produce response. */
public class ProduceResult extends PartitionResult {
    protected long baseOffset;
    protected long logStartOffset;
    protected @Nullable String errorMessage;
}
