package io.epochlog.storage.checkpoint;

import io.epochlog.storage.log.StoreLoader;
import io.epochlog.storage.producer.ProducerTable;
import java.util.concurrent.atomic.AtomicLong;

/** Allocates the IDs of the producer files and segments that are written outside checkpoints. Thread-safe. */
public final class FileIdAllocator {
    /** Above the IDs of the files that checkpoints create. */
    public static final long MIN_FILE_ID = 1L << 59;

    private static final long MAX_FILES_PER_PROCESS = 1L << 36;

    private final long firstFileId;
    private final AtomicLong nextFileId;

    /** Each process takes a pseudorandom range of IDs, because a crash can leave a file and no record of its ID. */
    public FileIdAllocator(StoreLoader loader, long wallClockMs) {
        long seed = ProducerTable.computeHash(wallClockMs)
                + loader.getWalEnd().sequence()
                + loader.getCheckpoint().number();
        firstFileId = MIN_FILE_ID + Math.floorMod(ProducerTable.computeHash(seed), MIN_FILE_ID - MAX_FILES_PER_PROCESS);
        nextFileId = new AtomicLong(firstFileId);
    }

    public long allocateFileId() {
        return nextFileId.getAndIncrement();
    }

    boolean isAllocatedByThisProcess(long fileId) {
        return fileId >= firstFileId && fileId - firstFileId < MAX_FILES_PER_PROCESS;
    }
}
