package io.epochlog.groups.transaction;

import io.epochlog.groups.common.TopicCatalog;
import io.epochlog.groups.offsets.CommittedOffset;
import io.epochlog.groups.offsets.OffsetChange;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.runtime.codec.Codec;
import java.util.List;
import java.util.UUID;

/**
 * An offset that a transaction has committed for a group, until its marker. {@code sequence} orders them by arrival.
 *
 * @param deleted R17: whether a request has deleted it since, so that the transaction's commit only makes it restorable
 */
public record PendingOffset(
        long sequence,
        ProducerIdentity producer,
        long transactionNumber,
        String groupId,
        String topicName,
        UUID topicId,
        CommittedOffset offset,
        boolean deleted) {
    public static final Codec<PendingOffset> CODEC = Codec.deriveFrom(PendingOffset.class);

    public long estimateHeapBytes() {
        return estimateHeapBytes(groupId, topicName, offset);
    }

    static long estimateHeapBytes(String groupId, String topicName, CommittedOffset offset) {
        return 400
                + 3L
                        * (groupId.length()
                                + topicName.length()
                                + offset.metadata().length());
    }

    PendingOffset withTopic(Topic topic) {
        return new PendingOffset(
                sequence, producer, transactionNumber, groupId, topic.name(), topic.getClientId(), offset, deleted);
    }

    PendingOffset withDeletion() {
        return new PendingOffset(sequence, producer, transactionNumber, groupId, topicName, topicId, offset, true);
    }

    public OffsetChange toChange() {
        return new OffsetChange(groupId, topicName, TopicCatalog.toKafkaUuid(topicId), List.of(offset), false);
    }
}
