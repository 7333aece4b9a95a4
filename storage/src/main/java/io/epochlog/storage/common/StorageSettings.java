package io.epochlog.storage.common;

import io.epochlog.runtime.disk.Disk;

/**
 * Sizes and intervals of a {@code WalLogStore}. Any of them may change between restarts.
 *
 * @param cacheBytes capacity of the tail cache, which is allocated as it fills; also bounds the WAL to replay
 * @param cacheBlockBytes allocation unit of the tail cache and largest single write, a power of two
 * @param checkpointIntervalBytes WAL bytes between checkpoints, at most three quarters of {@code cacheBytes}
 * @param checkpointDelayMs delay of the checkpoint that frees files after retention or deletion
 * @param walFileBytes capacity of the largest WAL file; the first files are smaller
 * @param walBacklogBytes unsynced WAL bytes above which the store is backlogged; on a slow disk down to an eighth of that
 * @param commitIntervalNanos interval of group commits under load
 * @param segmentBytes size of a full segment; see {@code SegmentPolicy}
 * @param chunkBytes segment bytes per checksum and index entry
 * @param maxResidentProducers producer entries in memory, over all logs
 * @param producerSnapshotIntervalBatches batches of one log between its producer snapshots
 * @param maxCompactionKeys keys that one compaction pass indexes, at 32 bytes each outside the heap
 * @param diskReserveBytes free space below which the disk counts as full; capped at an eighth of the disk
 * @param retryDelayMs delay before a failed write is retried, and interval of space checks while the disk is full
 * @param adoption which batches stay in their WAL file
 */
public record StorageSettings(
        long cacheBytes,
        int cacheBlockBytes,
        long checkpointIntervalBytes,
        long checkpointDelayMs,
        int walFileBytes,
        long walBacklogBytes,
        long commitIntervalNanos,
        int segmentBytes,
        int chunkBytes,
        int writerThreadCount,
        int readerThreadCount,
        int maxResidentProducers,

        int producerSnapshotIntervalBatches,
        int maxCompactionKeys,
        long diskReserveBytes,
        long retryDelayMs,
        AdoptionSettings adoption) {
    private static final int SPARSE_FILE_FACTOR = 4;
    private static final int MIB = 1 << 20;

    public static final int MAX_CHUNK_BYTES = 16 * MIB;

    public static final StorageSettings DEFAULTS = new StorageSettings(
            480L * MIB,
            2 * MIB,
            272L * MIB,
            5_000,
            16 * MIB,
            32L * MIB,
            8_000_000,
            1024 * MIB,
            128 * 1024,
            4,
            2,
            6_500_000,
            8_192,
            4 * MIB,
            1024L * MIB,
            250,
            AdoptionSettings.DEFAULTS);

    /** Sizes with which a few dozen writes reach checkpoints, eviction, new segments and spilled producers. */
    public static final StorageSettings TINY = new StorageSettings(
            64 * 1024,
            8 * 1024,
            32 * 1024,
            200,
            32 * 1024,
            32 * 1024,
            3_000_000,
            16 * 1024,
            1024,
            2,
            1,
            4,
            8,
            24,
            256 * 1024,
            50,
            AdoptionSettings.DEFAULTS);

    public StorageSettings {
        checkRange("cacheBlockBytes", cacheBlockBytes, Disk.BLOCK_SIZE, 64 * MIB);
        checkRange("cacheBytes", cacheBytes, 2L * cacheBlockBytes, Long.MAX_VALUE);
        checkRange("checkpointIntervalBytes", checkpointIntervalBytes, 1, cacheBytes / 4 * 3);
        checkRange("checkpointDelayMs", checkpointDelayMs, 0, Integer.MAX_VALUE);
        checkRange("walFileBytes", walFileBytes, Disk.BLOCK_SIZE, 1024 * MIB);
        checkRange("walBacklogBytes", walBacklogBytes, 1, 1024 * MIB);
        checkRange("commitIntervalNanos", commitIntervalNanos, 0, 1_000_000_000);
        checkRange("segmentBytes", segmentBytes, 1, 1024 * MIB);
        checkRange("chunkBytes", chunkBytes, 1, MAX_CHUNK_BYTES);
        checkRange("writerThreadCount", writerThreadCount, 1, 64);
        checkRange("readerThreadCount", readerThreadCount, 1, 64);
        checkRange("maxResidentProducers", maxResidentProducers, 1, Integer.MAX_VALUE);

        checkRange("producerSnapshotIntervalBatches", producerSnapshotIntervalBatches, 1, MIB);
        checkRange("maxCompactionKeys", maxCompactionKeys, 1, Integer.MAX_VALUE);
        checkRange("diskReserveBytes", diskReserveBytes, 0, Long.MAX_VALUE);
        checkRange("retryDelayMs", retryDelayMs, 1, Integer.MAX_VALUE);
        if (Integer.bitCount(cacheBlockBytes) != 1) {
            throw new IllegalArgumentException("cacheBlockBytes=" + cacheBlockBytes + " is not a power of two");
        }
    }

    /** Returns a copy with another cache size, and a checkpoint interval of half that size. */
    public StorageSettings withCacheBytes(long sizeBytes) {
        return copyWith(sizeBytes, sizeBytes / 2, adoption);
    }

    public StorageSettings withAdoption(AdoptionSettings newAdoption) {
        return copyWith(cacheBytes, checkpointIntervalBytes, newAdoption);
    }

    /** Returns the capacity of a WAL file that is expected to be adopted. Several fit between two checkpoints. */
    public int getSparseWalFileBytes() {
        long capacityBytes =
                Math.min((long) walFileBytes * SPARSE_FILE_FACTOR, checkpointIntervalBytes / SPARSE_FILE_FACTOR);
        return (int) FileIo.alignUp(Math.clamp(capacityBytes, 1, 1024 * MIB));
    }

    public StorageSettings withSegmentSizes(int newSegmentBytes, int newChunkBytes) {
        return copyWith(cacheBytes, checkpointIntervalBytes, newSegmentBytes, newChunkBytes, adoption);
    }

    public StorageSettings copyWith(long newCacheBytes, long newIntervalBytes, AdoptionSettings newAdoption) {
        return copyWith(newCacheBytes, newIntervalBytes, segmentBytes, chunkBytes, newAdoption);
    }

    private StorageSettings copyWith(
            long newCacheBytes,
            long newIntervalBytes,
            int newSegmentBytes,
            int newChunkBytes,
            AdoptionSettings newAdoption) {
        return new StorageSettings(
                newCacheBytes,
                cacheBlockBytes,
                newIntervalBytes,
                checkpointDelayMs,
                walFileBytes,
                walBacklogBytes,
                commitIntervalNanos,
                newSegmentBytes,
                newChunkBytes,
                writerThreadCount,
                readerThreadCount,
                maxResidentProducers,
                producerSnapshotIntervalBatches,
                maxCompactionKeys,
                diskReserveBytes,
                retryDelayMs,
                newAdoption);
    }

    static void checkRange(String name, long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(name + "=" + value + " is outside [" + minimum + ", " + maximum + "]");
        }
    }
}
