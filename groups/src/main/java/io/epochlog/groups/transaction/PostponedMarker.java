package io.epochlog.groups.transaction;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.codec.Codec;

/**
 * The decision of a transaction for one partition of a hidden topic, which has refused its marker. From feature version 5 on.
 *
 * @param transaction lists only that partition
 * @param identityUnique whether its EndTxn raised the epoch, so that no other transaction can have its producer identity
 * @param forcedEpoch that of the {@link ProducerRegistration}
 */
public record PostponedMarker(
        String transactionalId, Transaction transaction, boolean identityUnique, int forcedEpoch) {
    public static final Codec<PostponedMarker> CODEC = Codec.deriveFrom(PostponedMarker.class);

    /** A partition has at most one open transaction for each producer ID. */
    public record Key(long producerId, PartitionId partitionId) {}

    /** Includes the state of the {@link MarkerSender}. */
    public long estimateHeapBytes() {
        return 600L + 3L * transactionalId.length();
    }

    Key getKey() {
        return new Key(
                transaction.producer().producerId(), transaction.partitionIds().getFirst());
    }
}
