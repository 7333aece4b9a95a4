package io.epochlog.tiering;

/**
 * Sizes and timing of tiered storage.
 *
 * @param objectBytes the size at which an object ends
 * @param uploadDelayMs how long a record waits for that size
 * @param blockBytes the unit of reads and checksums
 * @param pageEntryCount the fan-out of the index
 * @param cacheBytes memory for the blocks that consumers read; the index gets an eighth of it in addition
 * @param uploadCount objects that are in memory or being sent at once
 * @param collectionIntervalMs how often a partition's unreferenced objects are deleted
 * @param claimIntervalMs S18: how often a claim is renewed; all copies of a cluster must agree on it
 */
public record TieringSettings(
        int objectBytes,
        long uploadDelayMs,
        int blockBytes,
        int pageEntryCount,
        long cacheBytes,
        int uploadCount,
        long tickIntervalMs,
        long collectionIntervalMs,
        long claimIntervalMs) {
    public static final TieringSettings DEFAULTS =
            new TieringSettings(32 << 20, 900_000, 1 << 20, 64, 128 << 20, 2, 1_000, 3_600_000, 5_000);

    /** For tests: a few seconds pass every limit. */
    public static final TieringSettings TINY = new TieringSettings(1_500, 300, 500, 3, 64 << 10, 2, 100, 700, 100);
}
