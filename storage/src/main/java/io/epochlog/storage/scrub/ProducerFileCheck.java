package io.epochlog.storage.scrub;

import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.executor.StoreContext;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.SegmentInspector;
import io.epochlog.storage.snapshot.ProducerBlocks;
import io.epochlog.storage.snapshot.ProducerRun;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Reads the producer files of one log, and reports the first damage. Confined to the state thread.
 *
 * @param onTransientFailure runs instead of {@code onComplete}; if it is null, the read is repeated
 */
public record ProducerFileCheck(
        StoreContext context,
        StoreJournal journal,
        LogState log,
        ReadPriority priority,
        Runnable onComplete,
        @Nullable Runnable onTransientFailure) {
    /** Each read is bounded, because the other reads of its thread wait for it. */
    private static final int BLOCKS_PER_READ = SegmentInspector.READ_BYTES / ProducerBlocks.BLOCK_BYTES;

    public void verifyFiles() {
        verifyBlocks(new ArrayDeque<>(log.getStoredLog().listProducerFiles()), 0);
    }

    private void verifyBlocks(Deque<ProducerRun> runs, int firstIndex) {
        ProducerRun run = runs.peekFirst();
        if (run == null || log.isDeleted()) {
            onComplete.run();
            return;
        }
        if (firstIndex >= run.blockCount()
                || !log.getStoredLog().listProducerFiles().contains(run)) {
            runs.removeFirst();
            verifyBlocks(runs, 0);
            return;
        }
        long generation = log.getGeneration();
        context.readInBackground(
                log.getPartitionId(),
                priority,
                reader -> run.readVerifiedBlocks(reader.getDisk(), log.getPartitionId(), firstIndex, BLOCKS_PER_READ),
                _ -> verifyBlocks(runs, firstIndex + BLOCKS_PER_READ),
                damage -> {
                    if (generation == log.getGeneration()) {
                        journal.reportDamage(log, damage);
                    }
                    onComplete.run();
                },
                onTransientFailure);
    }
}
