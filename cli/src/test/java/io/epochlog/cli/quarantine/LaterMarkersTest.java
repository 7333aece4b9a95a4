package io.epochlog.cli.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.operator.ReplicaState;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.OffsetGaps;
import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A forced election has removed the marker of one transaction, and the records of its producer's next one. An operator has ended the first. */
final class LaterMarkersTest {
    private static final long PRODUCER_ID = 7;

    @ParameterizedTest
    @CsvSource({
        "false, 0, false, PROBABLY_COMMITTED",
        "false, 1, false, PROBABLY_COMMITTED",
        "false, 0, true, ABORTED",
        "false, 1, true, ABORTED",
        "true, 0, false, ABORTED"
    })
    void operatorsMarkerDoesNotDecideNextTransaction(
            boolean firstCommitted, short nextEpoch, boolean hasOwnAbort, RemovedBatch.Outcome expected) {
        LaterMarkers markers = readMarkers(createMarker(3, 1, 0, firstCommitted), createRecords(4, nextEpoch));

        markers.addLogBatch(RemovedBatch.decodeBatch(createMarker(1_000, 5, 0, false)));
        if (hasOwnAbort) {
            markers.addLogBatch(RemovedBatch.decodeBatch(createMarker(1_001, 5, nextEpoch, false)));
        }

        assertThat(markers.getOutcome(new LogPosition(1, 4))).isEqualTo(expected);
    }

    /** The first transaction was removed whole, so no operator has ended it, and the only marker in the log is the second one's. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void abortAfterRemovedAbortedTransactionIsFinal() {
        LaterMarkers markers =
                readMarkers(createRecords(3, (short) 0), createMarker(4, 1, 0, false), createRecords(5, (short) 0));

        markers.addLogBatch(RemovedBatch.decodeBatch(createMarker(1_000, 5, 0, false)));

        assertThat(markers.getOutcome(new LogPosition(1, 5))).isEqualTo(RemovedBatch.Outcome.ABORTED);
    }

    private static LaterMarkers readMarkers(ByteBuffer... batches) {
        PartitionQuarantine quarantine = new PartitionQuarantine(
                new ReplicaState(
                        new PartitionId(new UUID(1, 1), 0),
                        List.of(new EpochEntry(1, 0), new EpochEntry(5, 3)),
                        0,
                        3,
                        3,
                        new LogPosition(5, 3),
                        0),
                new OffsetGaps(List.of(new OffsetGap(5, 3, 1_000, 0))),
                List.of(new RestorePlanTest.InMemoryFile(List.of(batches))));
        return new LaterMarkers(quarantine.listBatches(), quarantine::findEarlierMarker);
    }

    private static ByteBuffer createRecords(long offset, short producerEpoch) {
        return MemoryRecords.withTransactionalRecords(
                        offset,
                        Compression.NONE,
                        PRODUCER_ID,
                        producerEpoch,
                        0,
                        1,
                        new SimpleRecord(1, Utils.utf8("debit")))
                .buffer();
    }

    private static ByteBuffer createMarker(long offset, int leaderEpoch, int producerEpoch, boolean committed) {
        ByteBuffer marker = TransactionBatches.createMarker(PRODUCER_ID, producerEpoch, committed, 1);
        BatchHeader.assignPosition(marker, 0, offset, leaderEpoch);
        return marker;
    }
}
