package io.epochlog.storage.common;

/**
 * Which batches are written only once, by leaving them in their WAL file (journal/storage-layout.md).
 *
 * @param minBatchBytes size from which a batch is large enough to be read with a disk operation of its own
 * @param minFilePercent share of a WAL file that such batches must fill, which bounds the space that the rest wastes
 */
public record AdoptionSettings(int minBatchBytes, int minFilePercent) {
    public static final AdoptionSettings DEFAULTS = new AdoptionSettings(32 * 1024, 67);

    /** Values with which the few small batches of a test are enough. */
    public static final AdoptionSettings TINY = new AdoptionSettings(100, 1);

    public AdoptionSettings {
        StorageSettings.checkRange("minBatchBytes", minBatchBytes, 1, Integer.MAX_VALUE);
        StorageSettings.checkRange("minFilePercent", minFilePercent, 1, 100);
    }
}
