package io.epochlog.cli.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.operator.RestoreTarget;
import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.epoch.EpochEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S19: a forced election has preferred uploads that end at offset 3 to the log, and they have deleted offset 1. Offset 0 was deleted before. */
final class ReplacedRecordsTest {
    private static final String REPLACED_FILE_NAME = "1-2-replaced.partition.batches";

    private final List<String> appendedValues = new ArrayList<>();

    private final RestoreTarget target = new RestoreTarget() {
        @Override
        public MemoryRecords fetchBatches(long offset) {
            throw new IllegalStateException(
                    "the log has no record after the gap, but offset=" + offset + " was fetched");
        }

        @Override
        public OptionalLong appendBatch(MemoryRecords batch, long expectedOffset) {
            batch.records().forEach(record -> appendedValues.add(Utils.utf8(record.value())));
            return OptionalLong.of(1_000);
        }
    };

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void listsReplacedRecordsAndRestoresThoseThatTheLogLacks(boolean hasRestoreGap) throws IOException {
        PartitionQuarantine quarantine = readQuarantine(REPLACED_FILE_NAME, hasRestoreGap, createSingleRecordBatches());

        assertThat(quarantine.listReplacedRanges()).containsExactly(new PartitionQuarantine.RemovedRange(1, 1, 3));
        assertThat(quarantine.getFileLocations()).hasSize(1);
        assertThat(new RestorePlan(quarantine, target, false, false).countRecords(RestorePlan.Status.UNCERTAIN))
                .isOne();
        new RestorePlan(quarantine, target, false, true).appendMissingRecords();
        assertThat(appendedValues).containsExactly("lost");
    }

    @Test
    void restoresRecordsBelowLogStartOfBatchThatItSplits() throws IOException {
        PartitionQuarantine quarantine = readQuarantine(
                REPLACED_FILE_NAME, true, List.of(createBatch(0, "deleted"), createBatch(1, "lost", "uploaded")));

        new RestorePlan(quarantine, target, false, true).appendMissingRecords();

        assertThat(appendedValues).containsExactly("lost");
    }

    /** A late follower quarantines its whole log, with records that consumers have read and that were then deleted. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deletedRecordsOfOtherFilesAreNotRestored(boolean hasRestoreGap) {
        PartitionQuarantine quarantine =
                readQuarantine("1-2.partition.batches", hasRestoreGap, createSingleRecordBatches());

        assertThat(quarantine.listReplacedRanges()).isEmpty();
        assertThat(quarantine.listBatches()).isEmpty();
    }

    private static PartitionQuarantine readQuarantine(String fileName, boolean restored, List<ByteBuffer> batches) {
        return new PartitionQuarantine(
                new ReplicaState(
                        new PartitionId(new UUID(1, 1), 0),
                        List.of(new EpochEntry(1, 0), new EpochEntry(5, 3)),
                        2,
                        3,
                        3,
                        new LogPosition(5, 3),
                        0),
                new OffsetGaps(
                        restored
                                ? List.of(new OffsetGap(4, 3, 500, 1, false, true), new OffsetGap(5, 3, 1_000, 1))
                                : List.of(new OffsetGap(5, 3, 1_000, 1))),
                List.of(new RestorePlanTest.InMemoryFile(fileName, batches)));
    }

    private static List<ByteBuffer> createSingleRecordBatches() {
        return List.of(createBatch(0, "deleted"), createBatch(1, "lost"), createBatch(2, "uploaded"));
    }

    private static ByteBuffer createBatch(int offset, String... values) {
        SimpleRecord[] records = Stream.of(values)
                .map(value -> new SimpleRecord(1, Utils.utf8(value)))
                .toArray(SimpleRecord[]::new);
        return MemoryRecords.withIdempotentRecords(offset, Compression.NONE, 7, (short) 0, offset, 1, records)
                .buffer();
    }
}
