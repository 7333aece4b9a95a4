package io.epochlog.storage.checkpoint;

import io.epochlog.runtime.disk.Disk;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.PreparedDrop;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Requests the checkpoint that drops expired segments once it is worth its padding. A checkpoint pads the new batches of every
 * log to a block, so frequent ones would make slow partitions take many times their size. Confined to the state thread.
 */
final class DropPacer {
    private static final int FREED_BYTES_PER_PADDING_BYTE = 16;

    /** The further padding that each {@code checkpointDelayMs} of waiting allows, so that every drop happens in time. */
    private static final int PADDING_BYTES_PER_DELAY = 8 * Disk.BLOCK_SIZE;

    private final StoreContext context;
    private final StoreJournal journal;
    private final DiskSpaceMonitor diskSpace;
    private final Set<LogState> preparedLogs = new LinkedHashSet<>();
    private boolean timerPending;
    private long delayCount;
    private long checkpointCount;

    DropPacer(StoreContext context, StoreJournal journal, DiskSpaceMonitor diskSpace) {
        this.context = context;
        this.journal = journal;
        this.diskSpace = diskSpace;
    }

    /** Call when {@code log} gets a {@link PreparedDrop}. */
    void addLog(LogState log) {
        removeCheckpointedLogs();
        preparedLogs.add(log);
        scheduleReview();
    }

    private void scheduleReview() {
        if (!timerPending) {
            timerPending = true;
            context.loop().scheduleMs(context.settings().checkpointDelayMs(), this::requestCheckpointIfDue);
        }
    }

    private void requestCheckpointIfDue() {
        timerPending = false;
        removeCheckpointedLogs();
        if (preparedLogs.isEmpty()) {
            return;
        }
        delayCount++;
        long freedBytes =
                preparedLogs.stream().mapToLong(LogState::getExpiredBytes).sum();
        long allowedBytes = freedBytes / FREED_BYTES_PER_PADDING_BYTE + delayCount * PADDING_BYTES_PER_DELAY;
        if (diskSpace.isDiskFull() || estimatePaddingBytes() <= allowedBytes) {
            journal.getCheckpointer().requestCheckpoint(() -> {});
        } else {
            scheduleReview();
        }
    }

    /** A checkpoint takes the drops of all logs at once. */
    private void removeCheckpointedLogs() {
        if (checkpointCount != journal.getCheckpointer().getStartedCount()) {
            checkpointCount = journal.getCheckpointer().getStartedCount();
            preparedLogs.clear();
            delayCount = 0;
        }
    }

    private long estimatePaddingBytes() {
        return journal.getState().getLogs().stream()
                .mapToLong(LogState::getUnflushedBytes)
                .map(sizeBytes -> FileIo.alignUp(sizeBytes) - sizeBytes)
                .sum();
    }
}
