package io.epochlog.replication.retention;

import io.epochlog.metadata.PartitionId;
import java.util.Map;

/** The answer to a {@link RetentionRequest}. It has no offsets after a failure. */
public record RetentionReply(Map<PartitionId, Long> offsets) {
    public static final RetentionReply FAILURE = new RetentionReply(Map.of());
}
