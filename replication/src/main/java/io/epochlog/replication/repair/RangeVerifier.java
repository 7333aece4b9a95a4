package io.epochlog.replication.repair;

import io.epochlog.metadata.PartitionId;
import io.epochlog.runtime.EventLoop;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.api.RangeRequest;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.record.BatchHeader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * R12: reads this store's copy of a range for a former replica, which keeps its log until then. If the copy is damaged, the former
 * replica becomes a source of the repair. Confined to the state thread.
 */
final class RangeVerifier {
    private static final int READ_BYTES = 1 << 20;
    private static final int MAX_READS_PER_REQUEST = 64;
    private static final long SOURCE_EXPIRY_MS = 60_000;

    private final EventLoop loop;
    private final LogStore store;
    private final LogCompleteness completeness;
    private final Map<FormerReplica, Long> expiryTimesMs = new HashMap<>();

    private record FormerReplica(PartitionId partitionId, int brokerId) {}

    RangeVerifier(EventLoop loop, LogStore store, LogCompleteness completeness) {
        this.loop = loop;
        this.store = store;
        this.completeness = completeness;
    }

    /** {@code callback} gets the end of the verified prefix of the range, possibly inside the call. */
    void verifyRange(int requesterId, RangeRequest request, LongConsumer callback) {
        readNextBatches(requesterId, request, request.range().startOffset(), MAX_READS_PER_REQUEST, callback);
    }

    /** Returns the brokers whose verification of this log has recently met damage. */
    List<Integer> listFormerReplicas(PartitionId partitionId) {
        expiryTimesMs.values().removeIf(expiryMs -> expiryMs <= loop.getMonotonicMs());
        return expiryTimesMs.keySet().stream()
                .filter(replica -> replica.partitionId().equals(partitionId))
                .map(FormerReplica::brokerId)
                .sorted()
                .toList();
    }

    private void readNextBatches(
            int requesterId, RangeRequest request, long verifiedOffset, int remainingReadCount, LongConsumer callback) {
        PartitionId partitionId = request.partitionId();
        PartitionLog log = store.findLog(partitionId);
        if (log == null || remainingReadCount == 0 || !completeness.isCurrentMember(partitionId)) {
            callback.accept(verifiedOffset);
            return;
        }
        long offset = Math.max(verifiedOffset, log.getLogStartOffset());
        // A member holds every committed record.
        if (offset >= Math.min(request.range().endOffset(), log.getLogEndOffset())) {
            callback.accept(request.range().endOffset());
            return;
        }
        log.readStored(offset, log.getLogEndOffset(), READ_BYTES, ReadPriority.REBUILD, result -> {
            if (result instanceof ReadResult.Batches batches) {
                long endOffset = BatchHeader.findEndOffset(batches.batches());
                batches.releaseBuffer();
                readNextBatches(requesterId, request, endOffset, remainingReadCount - 1, callback);
                return;
            }
            if (result == ReadResult.Failure.DAMAGED) {
                expiryTimesMs.put(
                        new FormerReplica(partitionId, requesterId), loop.getMonotonicMs() + SOURCE_EXPIRY_MS);
            }
            callback.accept(offset);
        });
    }
}
