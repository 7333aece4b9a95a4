package io.epochlog.kafka.admin;

import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.storage.BatchHeader;
import io.epochlog.storage.PartitionLog;
import io.epochlog.storage.ReadPriority;
import java.nio.ByteBuffer;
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
    /** Two polynomials give 64 bits at hardware speed, one of them independent of the CRC that each batch contains. */
    private final CRC32 highBits = new CRC32();

    private final CRC32C lowBits = new CRC32C();
    private long nextOffset;
    private long sizeBytes;

    RangeChecksummer(BrokerContext context, OperatorRequest.ChecksumRange range, Consumer<OperatorResponse> callback) {
        this.context = context;
        this.range = range;
        this.callback = callback;
        nextOffset = range.startOffset();
    }

    void readNextBatches() {
        context.budget().diskReads().reserveBytes(READ_BYTES, reservation -> {
            Consumer<ByteBuffer> completion = batches -> {
                reservation.releaseBytes();
                addBatches(batches);
            };
            PartitionLog log = context.store().findLog(range.partitionId());
            if (log != null && nextOffset >= log.getLogStartOffset() && nextOffset < log.getHighWatermark()) {
                log.readStored(
                        nextOffset,
                        log.getHighWatermark(),
                        READ_BYTES,
                        ReadPriority.CONSUMER,
                        result -> completion.accept(result.getBatchesOrEmpty()));
            } else {
                completion.accept(ByteBuffer.allocate(0));
            }
        });
    }

    private void addBatches(ByteBuffer batches) {
        if (!batches.hasRemaining()) {
            PartitionLog log = context.store().findLog(range.partitionId());
            callback.accept(
                    log == null
                            ? new OperatorResponse.RangeUnavailable(0, 0)
                            : new OperatorResponse.RangeUnavailable(log.getLogStartOffset(), log.getHighWatermark()));
            return;
        }
        int position = batches.position();
        while (position < batches.limit()) {
            int batchSize = BatchHeader.getBatchSize(batches, position);
            highBits.update(batches.slice(position, batchSize));
            lowBits.update(batches.slice(position, batchSize));
            nextOffset = BatchHeader.getEndOffset(batches, position);
            sizeBytes += batchSize;
            position += batchSize;
            if (nextOffset >= range.endOffset() || sizeBytes >= Math.min(range.maxBytes(), MAX_RANGE_BYTES)) {
                callback.accept(new OperatorResponse.Checksum(
                        nextOffset, sizeBytes, (highBits.getValue() << Integer.SIZE) | lowBits.getValue()));
                return;
            }
        }
        readNextBatches();
    }
}
