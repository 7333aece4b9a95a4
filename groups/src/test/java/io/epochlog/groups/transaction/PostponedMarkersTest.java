package io.epochlog.groups.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.replication.transaction.TransactionReply.Status;
import io.epochlog.replication.transaction.TransactionRequest;
import io.epochlog.replication.transaction.TransactionRequest.Reason;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PostponedMarkersTest {
    private static final String ID = "billing";
    private static final PartitionId HIDDEN = new PartitionId(new UUID(1, 2), 0);
    private static final PartitionId VISIBLE = new PartitionId(new UUID(3, 4), 0);

    private final CoordinatorHost host = new CoordinatorHost();
    private final ProducerIdentity producer = host.coordinator.initProducer(ID, 10_000, null, 100, _ -> true);

    @Test
    void markerIsRemovedOnceItsPartitionAcceptsIt() {
        commitWithRefusedMarker(false);
        host.loadCommittedRecords();
        host.completeMarkers();
        assertThat(host.postponedTable.getValues()).hasSize(1);

        host.refusingIds = List.of();
        host.completeMarkers();

        assertThat(host.postponedTable.getValues()).isEmpty();
        assertThat(host.coordinator.addPartitions(ID, producer, List.of(HIDDEN)).isOngoing())
                .isTrue();
    }

    @Test
    void operatorAbortGetsDecisionAndSparesNextTransaction() {
        commitWithRefusedMarker(false);
        host.coordinator.addPartitions(ID, producer, List.of(VISIBLE));

        assertThat(resolveTransaction(Reason.OPERATOR_ABORT)).isEqualTo(Status.COMMITTED);
        assertThat(host.coordinator.hasOngoingTransaction(ID)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"true, COMMITTED", "false, UNKNOWN_OUTCOME"})
    void forcedElectionOfCoordinatorKeepsOnlyOutcomeOfUniqueIdentity(boolean raisesEpoch, Status expected) {
        commitWithRefusedMarker(raisesEpoch);
        host.lastForcedEpoch = 3;
        host.loadCommittedRecords();

        assertThat(host.postponedTable.getValues()).hasSize(raisesEpoch ? 1 : 0);
        assertThat(resolveTransaction(Reason.REVIEW)).isEqualTo(expected);
    }

    @Test
    void forcedElectionOfPartitionMakesOutcomeOfSharedIdentityUnknown() {
        host.coordinator.addPartitions(ID, producer, List.of(HIDDEN));
        host.coordinator.endTransaction(ID, producer, Transaction.Outcome.ABORTED, false, -1);
        host.completeMarkers();
        commitWithRefusedMarker(false);

        assertThat(resolveTransaction(Reason.FORCED_ELECTION)).isEqualTo(Status.NO_TRANSACTION);
    }

    @Test
    void transactionWaitsIfMarkersExceedHeapLimit() {
        host.maxHeapBytes = 1_000;
        commitWithRefusedMarker(false);
        assertThat(host.postponedTable.getValues()).isEmpty();
        assertThat(host.table.findValue(ID).getStateName()).isEqualTo("PrepareCommit");

        host.refusingIds = List.of();
        host.completeMarkers();

        assertThat(host.table.findValue(ID).getStateName()).isEqualTo("CompleteCommit");
    }

    private void commitWithRefusedMarker(boolean raisesEpoch) {
        host.refusingIds = List.of(HIDDEN);
        host.coordinator.addPartitions(ID, producer, List.of(HIDDEN, VISIBLE));
        host.coordinator.endTransaction(ID, producer, Transaction.Outcome.COMMITTED, raisesEpoch, -1);
        host.completeMarkers();
        host.commitChanges();
    }

    private Status resolveTransaction(Reason reason) {
        return host.coordinator
                .resolveTransaction(new TransactionRequest.Resolve(producer, HIDDEN, reason))
                .status();
    }
}
