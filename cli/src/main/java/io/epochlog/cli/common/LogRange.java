package io.epochlog.cli.common;

import org.apache.kafka.common.TopicPartition;

/** The offsets at which a consumer of a partition can be positioned, both bounds included. */
public record LogRange(TopicPartition partition, long startOffset, long endOffset) {
    /** Returns {@code offset}. Outside the range, a consumer would silently reset its position. */
    public long checkOffset(long offset) {
        if (offset < startOffset || offset > endOffset) {
            throw new CommandException(
                    "offset=%d is outside %d..%d of partition %s".formatted(offset, startOffset, endOffset, partition));
        }
        return offset;
    }
}
