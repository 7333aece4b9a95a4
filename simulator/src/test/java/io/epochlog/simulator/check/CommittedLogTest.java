package io.epochlog.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.storage.WalLogStore;
import io.epochlog.storage.api.LogStore;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.epoch.EpochHistory;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.GapBatches;
import io.epochlog.testkit.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each check accepts a correct observation and fails on an incorrect one. Offsets 0 and 1 hold the records 10 and 11. */
final class CommittedLogTest {
    private static final PartitionId PARTITION_ID = new PartitionId(new UUID(1, 1), 0);

    private final CommittedLog committed = new CommittedLog(PARTITION_ID, true);

    @BeforeEach
    void commitTwoRecords() {
        committed.recordBatches(createBatch(1, 0, 10), "broker=0");
        committed.recordBatches(createBatch(1, 1, 11), "broker=0");
        committed.recordCommit(createHistory(), 2);
    }

    @Test
    void detectsOtherBytesAtACommittedOffset() {
        committed.recordBatches(createBatch(1, 1, 11), "broker=1");

        assertViolation(() -> committed.recordBatches(createBatch(1, 1, 12), "broker=1"), "P2", "other bytes");
        assertViolation(() -> committed.recordBatches(createBatch(2, 1, 11), "broker=1"), "P2", "other bytes");
    }

    @Test
    void detectsAnAcknowledgementOfAnotherRecordsOffset() {
        committed.recordValue(1, 11, "an acknowledgement");

        assertViolation(() -> committed.recordValue(1, 12, "an acknowledgement"), "P1", "which holds record=11");
    }

    @Test
    void detectsADuplicate() {
        assertViolation(() -> committed.recordBatches(createBatch(1, 2, 11), "broker=0"), "P4", "also at offset=1");
    }

    @Test
    void detectsReorderingWithinOneProducer() {
        committed.recordValue(2, 1L << 32, "another producer");
        committed.recordValue(5, 12, "an acknowledgement");

        assertViolation(() -> committed.recordValue(4, 13, "an acknowledgement"), "P4", "out of order");
        assertViolation(() -> committed.recordValue(3, 9, "an acknowledgement"), "P4", "out of order");
    }

    @Test
    void detectsMoreEqualRecordsThanWereSent() {
        committed.addEqualRecord(11);
        committed.recordValue(2, 11, "an acknowledgement");

        assertViolation(() -> committed.recordValue(3, 11, "an acknowledgement"), "P4", "also at offset=1");
    }

    @Test
    void countsNoOffsetOfAGapAsUnknown() {
        committed.recordBatches(GapBatches.createBatches(2, 1_000, 1), "broker=1");

        assertThat(committed.hasUnknownRecordsBetween(0, 1_000)).isFalse();
        assertThat(committed.hasUnknownRecordsBetween(0, 1_001)).isTrue();
    }

    @Test
    void detectsALeaderThatLacksCommittedRecords() throws IOException {
        committed.checkLeader(0, createLeaderLog(2));
        PartitionLog leaderLog = createLeaderLog(1);

        assertViolation(() -> committed.checkLeader(0, leaderLog), "P1", "lacks records");
        leaderLog.append(createBatch(2, 1, 12), 0);
        assertViolation(() -> committed.checkLeader(0, leaderLog), "P1", "lacks records");
    }

    @Test
    void detectsATruncationOfCommittedRecords() {
        committed.checkTruncation("broker=1", new LogPosition(1, 5), 2);

        assertViolation(
                () -> committed.checkTruncation("broker=1", new LogPosition(1, 5), 1),
                "P1",
                "held committed records up to offset=2");
    }

    @Test
    void forcedElectionVoidsOnlyWhatItsLeaderLacks() throws IOException {
        committed.applyForcedElection(2, createLeaderLog(1));

        assertThat(committed.getEndOffset()).isEqualTo(1);
        assertThat(List.of(0L, 1L, 2L)).filteredOn(committed::isRemovedOffset).containsExactly(1L);
        committed.recordBatches(createBatch(2, 1_000, 11), "broker=1");
        assertViolation(() -> committed.recordBatches(createBatch(2, 1, 12), "broker=1"), "P3", "reuses offset=1");
        assertViolation(() -> committed.getRemovedRecords().checkQuarantines(List.of()), "quarantine", "at offset=1");
        assertViolation(() -> committed.recordBatches(createBatch(2, 0, 13), "broker=1"), "P2", "other bytes");
    }

    @Test
    void detectsDivergenceAmongBatchesThatItNeverSaw() throws IOException {
        committed.recordCommit(createHistory(), 3);
        PartitionLog log = createLeaderLog(2);
        log.append(createBatch(2, 2, 13), 0);

        assertViolation(() -> committed.checkLeader(1, log), "P1", "lacks records committed up to offset=3");
        committed.applyForcedElection(2, log);
        assertThat(committed.getEndOffset()).isEqualTo(2);
    }

    private static EpochHistory createHistory() {
        EpochHistory history = new EpochHistory();
        history.addEntry(new EpochEntry(1, 0));
        return history;
    }

    /** Returns a log with the first {@code recordCount} committed records, which has started epoch 2. */
    private static PartitionLog createLeaderLog(int recordCount) throws IOException {
        Simulation simulation = new Simulation(1);
        LogStore store = WalLogStore.open(simulation.getNode(0).start(), StorageSettings.TINY);
        PartitionLog log = store.getOrCreateLog(PARTITION_ID);
        log.startEpoch(1);
        for (int offset = 0; offset < recordCount; offset++) {
            log.append(createBatch(1, offset, 10L + offset), 0);
        }
        log.startEpoch(2);
        return log;
    }

    private static ByteBuffer createBatch(int epoch, long offset, long recordId) {
        byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(recordId).array();
        ByteBuffer batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(0, value))
                .buffer();
        BatchHeader.assignPosition(batch, 0, offset, epoch);
        return batch;
    }

    private static void assertViolation(Runnable observation, String promise, String detail) {
        assertThatThrownBy(observation::run)
                .isInstanceOf(PromiseViolation.class)
                .hasMessageStartingWith(promise)
                .hasMessageContaining(detail);
    }
}
