package io.epochlog.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.simulator.check.CommittedLog;
import io.epochlog.simulator.client.ConflictCheck.SentBatch;
import io.epochlog.storage.epoch.EpochEntry;
import io.epochlog.storage.epoch.EpochHistory;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Shows that each accepted cause of INVALID_RECORD needs all of its conditions. */
final class ConflictCheckTest {
    private final CommittedLog committed = new CommittedLog(new PartitionId(new UUID(1, 1), 0), true);
    private final ConflictCheck check = new ConflictCheck(committed, true, true);

    @Test
    void renumberedBatchMayFailOnlyIfStored() {
        sendBatch(10, 0, 1);
        SentBatch renumbered = sendBatch(10, 1, 0);
        assertThat(check.isConflictPossible(renumbered, _ -> false)).isFalse();
        committed.recordValue(0, 10, "test");
        assertThat(check.isConflictPossible(renumbered, _ -> false)).isTrue();
    }

    @Test
    void overtakenBatchMayFailOnlyIfSuccessorIsStored() {
        SentBatch overtaken = sendBatch(10, 0, 0);
        sendBatch(11, 0, 1);
        check.recordOvertaking(overtaken);
        assertThat(check.isConflictPossible(overtaken, _ -> false)).isFalse();
        committed.recordValue(0, 11, "test");
        assertThat(check.isConflictPossible(overtaken, _ -> false)).isTrue();
    }

    @Test
    void retryMayFailOnlyIfDeletedFromDiscontinuousEpoch() {
        SentBatch deleted = sendBatch(10, 0, 0);
        SentBatch retained = sendBatch(11, 0, 1);
        committed.recordValue(0, 10, "test");
        committed.recordValue(1, 11, "test");
        committed.recordLogStart(1);
        assertThat(check.isConflictPossible(deleted, _ -> true)).isFalse();
        check.recordDiscontinuity(0);
        assertThat(check.isConflictPossible(deleted, _ -> true)).isTrue();
        assertThat(check.isConflictPossible(retained, _ -> true)).isFalse();
    }

    @Test
    void newBatchOfHigherEpochMayFailOnlyIfItsPredecessorsAreDeleted() {
        sendBatch(10, 0, 0);
        SentBatch newBatch = sendBatch(11, 1, 0);
        for (long offset = 0; offset < 5; offset++) {
            committed.recordValue(offset, offset, "test");
        }
        committed.recordValue(5, 10, "test");
        committed.recordLogStart(5);
        assertThat(check.isConflictPossible(newBatch, _ -> true)).isFalse();
        committed.recordLogStart(6);
        assertThat(check.isConflictPossible(newBatch, _ -> true)).isTrue();
    }

    @Test
    void deletionExcusesNoFailureAfterRetainedSequenceZero() {
        sendBatch(10, 0, 0);
        check.recordAcknowledgement(sendBatch(11, 1, 0), 1);
        committed.recordValue(0, 10, "test");
        committed.recordValue(1, 11, "test");
        EpochHistory history = new EpochHistory();
        history.addEntry(new EpochEntry(0, 0));
        committed.recordCommit(history, 2);
        committed.recordLogStart(1);
        SentBatch newBatch = sendBatch(12, 2, 0);
        assertThat(check.isConflictPossible(newBatch, _ -> false)).isFalse();
        committed.recordLogStart(2);
        assertThat(check.isConflictPossible(newBatch, _ -> false)).isTrue();
    }

    private SentBatch sendBatch(long recordId, int epoch, int sequence) {
        SentBatch batch = new SentBatch(List.of(recordId), recordId, recordId, epoch, sequence);
        check.recordSend(batch);
        return batch;
    }
}
