package io.epochlog.storage;

/** How a batch relates to its producer's earlier batches in a log (P4). */
public sealed interface SequenceCheck {
    /** The next batch: it continues the sequence, or has sequence 0 in a new producer epoch. */
    record Next() implements SequenceCheck {}

    /** A retry of one of the producer's last five batches. */
    record Duplicate(long baseOffset) implements SequenceCheck {}

    /** A retry of an older batch, which is committed once the high watermark reaches {@code requiredOffset}. */
    record OldDuplicate(long requiredOffset) implements SequenceCheck {}

    /** An earlier batch is missing. */
    record Gap() implements SequenceCheck {}

    /** The log holds a higher epoch of this producer. */
    record StaleEpoch() implements SequenceCheck {}

    /** The entry may be on disk: call {@link PartitionLog#loadProducer}. */
    record NotLoaded() implements SequenceCheck {}
}
