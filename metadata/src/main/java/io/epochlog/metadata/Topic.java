package io.epochlog.metadata;

import java.util.List;
import java.util.UUID;

/** A topic and its partitions, by index. */
public record Topic(UUID id, String name, TopicConfig config, List<PartitionState> partitions) {
    /** The internal topic of consumer groups. */
    public static final String OFFSETS_TOPIC_NAME = "__consumer_offsets";

    public boolean isInternal() {
        return name.equals(OFFSETS_TOPIC_NAME);
    }
}
