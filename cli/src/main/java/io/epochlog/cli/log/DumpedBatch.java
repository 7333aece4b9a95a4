package io.epochlog.cli.log;

import io.epochlog.cli.common.OutputOptions;
import io.epochlog.cli.consume.RecordPrinter;
import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.RetryEvidence;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A batch as {@code log dump} prints it. {@code partition} is set only for a quarantined file, and {@code transaction} only for a transactional batch or a marker. */
record DumpedBatch(
        @Nullable String partition,
        long baseOffset,
        long lastOffset,
        int leaderEpoch,
        long producerId,
        int producerEpoch,
        int baseSequence,
        String compression,
        int sizeBytes,
        int recordCount,
        @Nullable String transaction,
        @Nullable List<DumpedRecord> records) {
    record DumpedRecord(
            long offset,
            long timestamp,
            @Nullable Object key,
            @Nullable Object value,
            List<RecordPrinter.JsonHeader> headers) {
        String formatText() {
            return "  offset=%d timestamp=%d key=%s value=%s%s"
                    .formatted(
                            offset,
                            timestamp,
                            OutputOptions.formatJson(key),
                            OutputOptions.formatJson(value),
                            headers.isEmpty() ? "" : " headers=" + OutputOptions.formatJson(headers));
        }
    }

    static DumpedBatch createFrom(@Nullable PartitionId partitionId, ByteBuffer bytes, boolean includesRecords) {
        RecordBatch batch = MemoryRecords.readableRecords(RetryEvidence.toPlainBatches(bytes))
                .batches()
                .iterator()
                .next();
        TransactionBatches.Kind kind = TransactionBatches.getKind(bytes, 0);
        return new DumpedBatch(
                partitionId == null ? null : partitionId.toString(),
                batch.baseOffset(),
                batch.lastOffset(),
                batch.partitionLeaderEpoch(),
                batch.producerId(),
                batch.producerEpoch(),
                batch.baseSequence(),
                batch.compressionType().name,
                batch.sizeInBytes(),
                BatchHeader.getRecordCount(bytes, 0),
                kind == TransactionBatches.Kind.NONE ? null : kind.name().toLowerCase(Locale.ROOT),
                includesRecords ? readRecords(batch) : null);
    }

    String formatText() {
        StringJoiner lines = new StringJoiner("\n")
                .add(
                        "offsets=%d..%d leaderEpoch=%d producerId=%d producerEpoch=%d baseSequence=%d compression=%s sizeBytes=%d recordCount=%d%s%s"
                                .formatted(
                                        baseOffset,
                                        lastOffset,
                                        leaderEpoch,
                                        producerId,
                                        producerEpoch,
                                        baseSequence,
                                        compression,
                                        sizeBytes,
                                        recordCount,
                                        transaction == null ? "" : " transaction=" + transaction,
                                        partition == null ? "" : " partition=" + partition));
        if (records != null) {
            records.forEach(record -> lines.add(record.formatText()));
        }
        return lines.toString();
    }

    private static List<DumpedRecord> readRecords(RecordBatch batch) {
        List<DumpedRecord> records = new ArrayList<>();
        for (Record record : batch.isControlBatch() ? List.<Record>of() : batch) {
            records.add(new DumpedRecord(
                    record.offset(),
                    record.timestamp(),
                    RecordPrinter.convertToJson(Utils.toNullableArray(record.key())),
                    RecordPrinter.convertToJson(Utils.toNullableArray(record.value())),
                    RecordPrinter.convertHeaders(record.headers())));
        }
        return records;
    }
}
