package io.epochlog.bench.client.light;

import org.apache.kafka.common.Uuid;

/** The leader and leader epoch of each partition of one topic. Immutable once it is in a {@link MetadataCache}. */
final class TopicLeaders {
    final Uuid topicId;
    final int[] leaderIds;
    final int[] leaderEpochs;

    /** Whether any partition has an error after which the Java client refreshes again. */
    boolean hasPartitionError;

    TopicLeaders(Uuid topicId, int partitionCount) {
        this.topicId = topicId;
        leaderIds = new int[partitionCount];
        leaderEpochs = new int[partitionCount];
    }
}
