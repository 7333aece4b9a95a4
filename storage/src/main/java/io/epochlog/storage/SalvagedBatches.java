package io.epochlog.storage;

import io.epochlog.storage.api.BatchCopy;
import io.epochlog.storage.cache.CacheView;
import io.epochlog.storage.cache.CachedBatches;
import io.epochlog.storage.common.OffsetRange;
import io.epochlog.storage.log.LogReplacement;
import io.epochlog.storage.log.LogState;
import io.epochlog.storage.log.StoreState;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.repair.ScrubState;
import io.epochlog.storage.wal.WalFrameSalvage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Takes the batches that {@link WalFrameSalvage} could not verify out of the replayed logs, before anything can read them. */
final class SalvagedBatches {
    private SalvagedBatches() {}

    /** Has the next checkpoint store each batch at one of {@code addresses} as a damaged range, and returns those ranges. */
    static List<ScrubState.DamageMarks> requestReplacements(StoreState state, CacheView view, Set<Long> addresses) {
        List<ScrubState.DamageMarks> marks = new ArrayList<>();
        for (LogState log : state.getLogs()) {
            CachedBatches batches = log.getCachedBatches();
            List<LogReplacement.Range> ranges = new ArrayList<>();
            for (int index = 0; index < batches.getCount(); index++) {
                if (addresses.contains(batches.getAddress(index))) {
                    ByteBuffer batch = view.copyBytes(batches.getAddress(index), batches.getSizeBytes(index));
                    BatchCopy copy = new BatchCopy(
                            batch, batches.getEndMark(index).appendTimeMs(), BatchCopy.Evidence.UNEXPLAINED);
                    OffsetRange offsets =
                            new OffsetRange(batches.getBaseOffset(index), batches.getBaseOffset(index + 1));
                    ranges.add(new LogReplacement.Range(
                            offsets, BatchHeader.hasValidChecksum(batch) ? List.of(copy) : List.of(), false));
                }
            }
            if (!ranges.isEmpty()) {
                log.requestReplacement(new LogReplacement(ranges, null));
                long firstOffset = ranges.getFirst().offsets().startOffset();
                log.getOrCreateTransactions(firstOffset).invalidateFrom(firstOffset);
                marks.add(new ScrubState.DamageMarks(
                        log.getPartitionId(),
                        ranges.stream().map(LogReplacement.Range::offsets).toList(),
                        false));
            }
        }
        return marks;
    }
}
