package io.epochlog.metadata;

import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.codec.Since;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A topic and its partitions, by index.
 *
 * @param id the ID among nodes and on disk; see {@link #getClientId}
 * @param firstEpoch R12: the topic has no lower leader epoch, and its predecessors of the same name have only lower ones; 0 if
 *     it was created below feature version 3
 * @param undeleteState null for {@link UndeleteState#NONE}
 */
public record Topic(
        UUID id,
        String name,
        TopicConfig config,
        List<PartitionState> partitions,
        @Since(3) int firstEpoch,
        @Since(4) @Nullable UndeleteState undeleteState) {
    /** The internal topic of consumer groups. */
    public static final String OFFSETS_TOPIC_NAME = "__consumer_offsets";

    static final char ID_SEPARATOR = '#';

    public Topic(UUID id, String name, TopicConfig config, List<PartitionState> partitions) {
        this(id, name, config, partitions, 0, null);
    }

    public UndeleteState getUndeleteState() {
        return undeleteState == null ? UndeleteState.NONE : undeleteState;
    }

    /** R17: returns whether the topic is deleted for clients. Nodes replicate it like any other until it is purged. */
    public boolean isHidden() {
        return getUndeleteState().deletionIndex() > 0;
    }

    /** Returns the ID in Kafka's protocol. It differs from {@link #id} once the topic was undeleted under another name. */
    public UUID getClientId() {
        List<UUID> aliasIds = getUndeleteState().aliasIds();
        return aliasIds.isEmpty() ? id : aliasIds.getLast();
    }

    /** R17: returns the name in an operator's requests and reports. That of a hidden topic is {@code NAME#ID}, which no other can have. */
    public String getQualifiedName() {
        return isHidden() ? name + ID_SEPARATOR + id : name;
    }

    public Topic withQualifiedName() {
        return new Topic(id, getQualifiedName(), config, partitions, firstEpoch, undeleteState);
    }

    /** R12: returns the offset at which every partition began, which is above those of all predecessors. */
    public long getFirstOffset() {
        return partitions.getFirst().getGaps().getFirstOffset();
    }

    /** S11: returns whether the partition's elected leader has not started, and may be waiting for the bucket. */
    public boolean mayAwaitBucket(int partitionIndex) {
        PartitionState state = partitions.get(partitionIndex);
        return config.isRemoteStorageEnabled() && state.leader() != null && !state.isEpochStarted();
    }

    public boolean isInternal() {
        return name.equals(OFFSETS_TOPIC_NAME);
    }
}
