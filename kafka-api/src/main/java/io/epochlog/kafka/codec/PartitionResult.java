package io.epochlog.kafka.codec;

import org.jspecify.annotations.Nullable;

/** The fields that a partition has in both Produce and Fetch responses. Handlers reuse these objects. */
public abstract class PartitionResult {
    protected TopicKey topicKey = TopicKey.NONE;
    protected int partitionIndex;
    protected short errorCode;
    protected @Nullable CurrentLeader currentLeader;

    PartitionResult() {}
}
