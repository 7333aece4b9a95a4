package io.epochlog.simulator.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.simulator.check.CommittedLog;
import io.epochlog.simulator.client.ConflictCheck.SentBatch;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Shows that each accepted cause of INVALID_RECORD needs all of its conditions. */
final class ConflictCheckTest {
    private final CommittedLog committed = new CommittedLog(new PartitionId(new UUID(1, 1), 0), true);
    private final ConflictCheck check = new ConflictCheck(committed);

    @Test
    void renumberedBatchMayFailOnlyIfStored() {
        sendBatch(10, 0, 1);
        SentBatch renumbered = sendBatch(10, 1, 0);
        assertThat(isConflictPossible(renumbered, false)).isFalse();
        committed.recordValue(0, 10, "test");
        assertThat(isConflictPossible(renumbered, false)).isTrue();
    }

    @Test
    void overtakenBatchMayFailOnlyIfSuccessorIsStored() {
        SentBatch overtaken = sendBatch(10, 0, 0);
        sendBatch(11, 0, 1);
        check.recordOvertaking(overtaken);
        assertThat(isConflictPossible(overtaken, false)).isFalse();
        committed.recordValue(0, 11, "test");
        assertThat(isConflictPossible(overtaken, false)).isTrue();
    }

    @Test
    void retryMayFailOnlyIfDeletedFromDiscontinuousEpoch() {
        SentBatch deleted = sendBatch(10, 0, 0);
        SentBatch retained = sendBatch(11, 0, 1);
        committed.recordValue(0, 10, "test");
        committed.recordValue(1, 11, "test");
        committed.recordLogStart(1);
        assertThat(isConflictPossible(deleted, true)).isFalse();
        check.recordDiscontinuity(0);
        assertThat(isConflictPossible(deleted, true)).isTrue();
        assertThat(isConflictPossible(retained, true)).isFalse();
    }

    @Test
    void newBatchOfHigherEpochMayFailOnlyIfItsPredecessorsAreDeleted() {
        sendBatch(10, 0, 0);
        SentBatch newBatch = sendBatch(11, 1, 0);
        committed.recordValue(5, 10, "test");
        committed.recordLogStart(5);
        assertThat(isConflictPossible(newBatch, true)).isFalse();
        committed.recordLogStart(6);
        assertThat(isConflictPossible(newBatch, true)).isTrue();
    }

    @Test
    void retainedPredecessorIsIgnoredOnlyIfItArrivedAndWasAppendedAfterTheRequest() {
        sendBatch(10, 0, 0);
        SentBatch predecessor = sendBatch(11, 0, 1);
        SentBatch newBatch = sendBatch(12, 1, 0);
        committed.recordValue(0, 10, "test");
        committed.recordLogStart(1);
        ConflictCheck.Arrival beforePredecessor = check.recordArrival(newBatch, 1);
        check.recordArrival(predecessor, 1);
        ConflictCheck.Arrival beforeAppend = check.recordArrival(newBatch, 1);
        committed.recordValue(1, 11, "test");
        assertThat(check.isConflictPossible(newBatch, beforePredecessor, false)).isTrue();
        assertThat(check.isConflictPossible(newBatch, beforeAppend, false)).isFalse();

        ConflictCheck.Arrival beforeRetry = check.recordArrival(newBatch, 2);
        check.recordArrival(predecessor, 2);
        assertThat(check.isConflictPossible(newBatch, beforeRetry, false)).isFalse();
    }

    private boolean isConflictPossible(SentBatch batch, boolean hasUnknownRecords) {
        return check.isConflictPossible(batch, check.recordArrival(batch, 0), hasUnknownRecords);
    }

    private SentBatch sendBatch(long recordId, int epoch, int sequence) {
        SentBatch batch = new SentBatch(recordId, recordId, epoch, sequence, 1);
        check.recordSend(batch);
        return batch;
    }
}
