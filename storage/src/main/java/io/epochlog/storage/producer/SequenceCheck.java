package io.epochlog.storage.producer;

/**
 * How a batch's sequences relate to its producer's earlier batches in a log. Clients can reuse sequences, so only {@code
 * PartitionLog.matchBatch} shows that a batch is stored (P4).
 */
public sealed interface SequenceCheck {
    /**
     * The next batch: it continues the sequence, or has sequence 0 in a new producer epoch.
     *
     * @param entryMayBeLost whether the log has lost producer entries, so that the batch can still be a retry
     */
    record Next(boolean entryMayBeLost) implements SequenceCheck {
        public Next() {
            this(false);
        }
    }

    /** The sequences of one of the producer's last five batches. */
    record Duplicate(long baseOffset) implements SequenceCheck {}

    /** Other sequences that the producer had passed at {@code requiredOffset}. */
    record OldDuplicate(long requiredOffset) implements SequenceCheck {}

    /** An earlier batch is missing. */
    record Gap() implements SequenceCheck {}

    /** The log holds a higher epoch of this producer. */
    record StaleEpoch() implements SequenceCheck {}

    /** The entry may be on disk: call {@code PartitionLog.loadProducer}. */
    record NotLoaded() implements SequenceCheck {}
}
