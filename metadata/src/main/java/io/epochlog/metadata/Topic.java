package io.epochlog.metadata;

import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.codec.Since;
import java.util.List;
import java.util.UUID;

/**
 * A topic and its partitions, by index.
 *
 * @param firstEpoch R12: the topic has no lower leader epoch, and its predecessors of the same name have only lower ones; 0 if
 *     it was created below feature version 3
 */
public record Topic(
        UUID id,
        String name,
        TopicConfig config,
        List<PartitionState> partitions,
        @Since(3) int firstEpoch) {
    /** The internal topic of consumer groups. */
    public static final String OFFSETS_TOPIC_NAME = "__consumer_offsets";

    public Topic(UUID id, String name, TopicConfig config, List<PartitionState> partitions) {
        this(id, name, config, partitions, 0);
    }

    public boolean isInternal() {
        return name.equals(OFFSETS_TOPIC_NAME);
    }
}
