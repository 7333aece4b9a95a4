package io.epochlog.kafka.admin;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.CompactionState;
import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.record.BatchChecksum;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Executes one {@link OperatorRequest.ChecksumRange} in small reads. The result depends only on the batches, never on how
 * the reads split them. Confined to the state thread.
 */
final class RangeChecksummer {
    private static final int READ_BYTES = 512 * 1024;
    private static final int MAX_RANGE_BYTES = 64 * 1024 * 1024;

    private final BrokerContext context;
    private final OperatorRequest.ChecksumRange range;
    private final Consumer<OperatorResponse> callback;
    private final CompactionState compaction;
    /** Two polynomials give 64 bits at hardware speed, one of them independent of the CRC that each batch contains. */
    private final CRC32 highBits = new CRC32();

    private final CRC32C lowBits = new CRC32C();
    private long nextOffset;
    private long sizeBytes;
    private long recordCount;

    RangeChecksummer(BrokerContext context, OperatorRequest.ChecksumRange range, Consumer<OperatorResponse> callback) {
        this.context = context;
        this.range = range;
        this.callback = callback;
        nextOffset = range.startOffset();
        compaction = readCompactionState();
    }

    void readNextBatches() {
        context.budget().diskReads().reserveBytes(READ_BYTES, reservation -> {
            Consumer<ByteBuffer> completion = batches -> {
                reservation.releaseBytes();
                addBatches(batches);
            };
            PartitionLog log = context.store().findLog(range.partitionId());
            if (log == null || nextOffset < log.getLogStartOffset() || nextOffset >= log.getHighWatermark()) {
                completion.accept(ByteBuffer.allocate(0));
            } else if (range.startOffset() < compaction.point()) {
                log.getCompaction().readChecksums(nextOffset, getCompactedEndOffset(), READ_BYTES, checksums -> {
                    reservation.releaseBytes();
                    addChecksums(checksums);
                });
            } else {
                log.readStored(
                        nextOffset,
                        log.getHighWatermark(),
                        READ_BYTES,
                        ReadPriority.CONSUMER,
                        result -> completion.accept(result.getBatchesOrEmpty()));
            }
        });
    }

    private void addBatches(ByteBuffer batches) {
        for (int position = batches.position();
                position < batches.limit();
                position += BatchHeader.getBatchSize(batches, position)) {
            int batchSize = BatchHeader.getBatchSize(batches, position);
            updateChecksum(batches.slice(position, batchSize));
            nextOffset = BatchHeader.getEndOffset(batches, position);
            sizeBytes += batchSize;
            if (isComplete(range.endOffset())) {
                sendChecksum(new OperatorResponse.Checksum(nextOffset, sizeBytes, getChecksum()));
                return;
            }
        }
        continueIfReadable(batches.hasRemaining());
    }

    /** Replicas divide the offsets without records differently, so batches without records do not count. */
    private void addChecksums(List<BatchChecksum> batches) {
        for (BatchChecksum batch : batches) {
            if (batch.recordCount() > 0) {
                updateChecksum(ByteBuffer.allocate(Long.BYTES).putLong(0, batch.checksum()));
            }
            nextOffset = batch.endOffset();
            sizeBytes += batch.sizeBytes();
            recordCount += batch.recordCount();
            if (isComplete(getCompactedEndOffset())) {
                sendChecksum(new OperatorResponse.RecordChecksum(
                        compaction.point(), compaction.horizon(), nextOffset, recordCount, sizeBytes, getChecksum()));
                return;
            }
        }
        continueIfReadable(!batches.isEmpty());
    }

    private void continueIfReadable(boolean readable) {
        PartitionLog log = context.store().findLog(range.partitionId());
        if (readable) {
            readNextBatches();
        } else {
            callback.accept(
                    log == null
                            ? new OperatorResponse.RangeUnavailable(0, 0)
                            : new OperatorResponse.RangeUnavailable(log.getLogStartOffset(), log.getHighWatermark()));
        }
    }

    private void sendChecksum(OperatorResponse checksum) {
        CompactionState current = readCompactionState();
        boolean changing =
                range.startOffset() < current.point() && (current.isPassDue() || !current.equals(compaction));
        callback.accept(changing ? new OperatorResponse.Compacting(current.point()) : checksum);
    }

    private CompactionState readCompactionState() {
        PartitionLog log = context.store().findLog(range.partitionId());
        return log == null ? CompactionState.NONE : log.getCompaction().getState();
    }

    private long getCompactedEndOffset() {
        return Math.min(range.endOffset(), compaction.point());
    }

    private boolean isComplete(long endOffset) {
        return nextOffset >= endOffset || sizeBytes >= Math.min(range.maxBytes(), MAX_RANGE_BYTES);
    }

    private void updateChecksum(ByteBuffer bytes) {
        highBits.update(bytes.duplicate());
        lowBits.update(bytes);
    }

    private long getChecksum() {
        return (highBits.getValue() << Integer.SIZE) | lowBits.getValue();
    }
}
