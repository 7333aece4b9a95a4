package io.epochlog.storage.repair;

import io.epochlog.storage.checkpoint.StoreJournal;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.log.LogReplacement;
import io.epochlog.storage.log.LogState;
import java.util.List;

/** Atomically sets {@code state} and marks the batches below {@code endOffset} as missing, unless the log has left {@code generation}. */
record PrefixDiscard(long generation, long endOffset, CompactionState state) {
    /** The caller ensures that no repair of {@code log} runs until {@code onApplied} does. */
    void applyTo(StoreJournal journal, RepairScheduler repairs, LogState log, Runnable onApplied) {
        OffsetRange offsets = new OffsetRange(0, endOffset);
        Runnable completion = () -> {
            if (generation == log.getGeneration()) {
                journal.setCompaction(log, state);
                repairs.restoreMarks(new ScrubState.DamageMarks(log.getPartitionId(), List.of(offsets), false));
            }
            onApplied.run();
        };
        if (generation == log.getGeneration()) {
            LogReplacement.Range missing = new LogReplacement.Range(offsets, List.of(), true);
            journal.replaceRanges(
                    log, new LogReplacement(List.of(missing), null, List.of(), state, () -> {}), completion);
        } else {
            completion.run();
        }
    }
}
