package io.epochlog.storage;

/** A lookup needs the part of an {@link EpochHistory} that is only on disk. See {@link PartitionLog#runWithEpochHistory}. */
public final class EpochsNotLoadedException extends RuntimeException {
    EpochsNotLoadedException(EpochArchive archive) {
        super("the entries of archive=" + archive + " are not loaded");
    }
}
