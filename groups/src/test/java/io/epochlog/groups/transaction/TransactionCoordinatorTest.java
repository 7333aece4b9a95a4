package io.epochlog.groups.transaction;

import static io.epochlog.groups.transaction.Transaction.Outcome.ABORTED;
import static io.epochlog.groups.transaction.Transaction.Outcome.COMMITTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.metadata.PartitionId;
import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionRequest;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class TransactionCoordinatorTest {
    private static final String ID = "billing";
    private static final int TIMEOUT_MS = 10_000;
    private static final long NO_SPARE_ID = -1;
    private static final PartitionId PARTITION = new PartitionId(new UUID(1, 2), 0);

    private final CoordinatorHost host = new CoordinatorHost();
    private final ProducerIdentity producer = initProducer(ID, TIMEOUT_MS, null, 100);

    @Test
    void sendsNoMarkerForUncommittedDecision() {
        beginTransaction(producer);
        endInVersion2(producer, COMMITTED);
        host.loadCommittedRecords();
        assertThat(host.sentMarkers).isEmpty();
        endInVersion2(producer, ABORTED);
        host.commitChanges();
        host.loadCommittedRecords();
        assertThat(host.sentMarkers).extracting(Transaction::outcome).containsExactly(ABORTED, ABORTED);
    }

    @Test
    void purgeOfOneTopicDoesNotHideForcedElectionOfAnother() {
        PartitionId other = new PartitionId(new UUID(3, 4), 0);
        host.forcedIds = List.of(other);
        host.coordinator.addPartitions(ID, producer, List.of(PARTITION, other));
        host.forcedIds = List.of(PARTITION, other);
        host.purgedIds = List.of(other);

        assertRefused(() -> endInVersion2(producer, COMMITTED), Errors.PRODUCER_FENCED);
    }

    /** The AddPartitionsToTxn was lost or refused. */
    @Test
    void acceptsAbortOfVersion1BeforeFirstTransactionOfIdentity() {
        assertRefused(() -> endInVersion1(producer, COMMITTED), Errors.INVALID_TXN_STATE);
        assertThat(endInVersion1(producer, ABORTED)).isEqualTo(producer);
        host.commitChanges();
        host.completeMarkers();
        commitInVersion1(producer);

        ProducerIdentity next = initProducer(ID, TIMEOUT_MS, null, NO_SPARE_ID);

        assertThat(endInVersion1(next, ABORTED)).isEqualTo(next);
    }

    /** Its client can have missed the commit's response, and would then repeat the transaction. */
    @Test
    void refusesAbortOfVersion1AfterCommit() {
        commitInVersion1(producer);

        assertRefused(() -> endInVersion1(producer, ABORTED), Errors.INVALID_TXN_STATE);
    }

    /** The coordinator receives the same as above if the next transaction's AddPartitionsToTxn is lost. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void acceptsAbortOfVersion1WhoseTransactionNeverBegan() {
        commitInVersion1(producer);

        assertThatNoException().isThrownBy(() -> endInVersion1(producer, ABORTED));
    }

    @Test
    void repeatsEndAndInitAfterFailover() {
        beginTransaction(producer);
        ProducerIdentity next = endInVersion2(producer, COMMITTED);
        host.commitChanges();
        host.loadCommittedRecords();
        assertThat(endInVersion2(producer, COMMITTED)).isEqualTo(next).isEqualTo(new ProducerIdentity(100, 1));
        assertRefused(() -> endInVersion2(producer, ABORTED), Errors.INVALID_TXN_STATE);
        host.completeMarkers();
        ProducerIdentity recovered = initProducer(ID, TIMEOUT_MS, next, NO_SPARE_ID);
        host.commitChanges();
        host.loadCommittedRecords();
        assertThat(initProducer(ID, TIMEOUT_MS, next, NO_SPARE_ID))
                .isEqualTo(recovered)
                .isEqualTo(new ProducerIdentity(100, 2));
    }

    @Test
    void delayedRequestsOfVersion2LeaveNextTransactionOngoing() {
        beginTransaction(producer);
        ProducerIdentity next = endInVersion2(producer, COMMITTED);
        host.completeMarkers();
        beginTransaction(next);
        assertRefused(() -> endInVersion2(producer, COMMITTED), Errors.PRODUCER_FENCED);
        assertRefused(() -> beginTransaction(producer), Errors.PRODUCER_FENCED);
        assertRefused(() -> initProducer(ID, TIMEOUT_MS, producer, NO_SPARE_ID), Errors.PRODUCER_FENCED);
        assertThat(host.coordinator.verifyPartition(ID, next, PARTITION).number())
                .isEqualTo(2L << 32);
    }

    @Test
    void timeoutRestartsAtLoadAndFencesCommitButNotRecovery() {
        beginTransaction(producer);
        host.simulation.runForMs(TIMEOUT_MS - 1_000);
        host.loadCommittedRecords();
        host.simulation.runForMs(TIMEOUT_MS - 1_000);
        assertThat(host.table.findValue(ID).getStateName()).isEqualTo("Ongoing");
        host.simulation.runForMs(2_000);
        host.completeMarkers();
        assertRefused(() -> endInVersion2(producer, COMMITTED), Errors.PRODUCER_FENCED);
        assertRefused(
                () -> host.coordinator.endTransaction(ID, producer, COMMITTED, false, NO_SPARE_ID),
                Errors.PRODUCER_FENCED);
        assertRefused(() -> beginTransaction(producer), Errors.PRODUCER_FENCED);
        assertThat(endInVersion2(producer, ABORTED)).isEqualTo(new ProducerIdentity(100, 1));
    }

    @Test
    void newInstanceWaitsForAbortAndOldOneCannotRecover() {
        beginTransaction(producer);
        CompletableFuture<ProducerIdentity> successor =
                startOperation(() -> initProducer(ID, TIMEOUT_MS, null, NO_SPARE_ID));
        assertThat(successor).isNotDone();
        assertRefused(() -> endInVersion2(producer, ABORTED), Errors.PRODUCER_FENCED);
        host.completeMarkers();
        assertThat(successor).isCompletedWithValue(new ProducerIdentity(100, 2));
        assertRefused(() -> initProducer(ID, TIMEOUT_MS, producer, NO_SPARE_ID), Errors.PRODUCER_FENCED);
    }

    @Test
    void nextTransactionWaitsForMarkersForLimitedTime() {
        beginTransaction(producer);
        ProducerIdentity next = endInVersion2(producer, COMMITTED);
        Supplier<Long> addition = () ->
                host.coordinator.addPartitions(ID, next, List.of(PARTITION)).number();
        CompletableFuture<Long> expired = startOperation(addition);
        host.simulation.runForMs(3_000);
        assertThat(expired.exceptionNow()).isInstanceOf(ConcurrentTransactionsException.class);
        CompletableFuture<Long> waiting = startOperation(addition);
        host.completeMarkers();
        assertThat(waiting).isCompletedWithValue(2L << 32);
    }

    @Test
    void exhaustedEpochMovesToNewProducerId() {
        ProducerIdentity current = producer;
        while (current.epoch() < TransactionCoordinator.MAX_CLIENT_EPOCH) {
            current = endInVersion2(current, ABORTED);
        }
        ProducerIdentity last = current;
        beginTransaction(last);
        assertRefused(() -> endInVersion2(last, COMMITTED), Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertThat(host.coordinator.endTransaction(ID, last, COMMITTED, true, 150))
                .isEqualTo(new ProducerIdentity(150, 0));
        host.commitChanges();
        host.loadCommittedRecords();
        assertThat(host.coordinator.endTransaction(ID, last, COMMITTED, true, 200))
                .isEqualTo(new ProducerIdentity(150, 0));
        assertThat(host.sentMarkers).extracting(Transaction::producer).containsExactly(last, last);
        assertThat(host.coordinator
                        .resolveTransaction(
                                new TransactionRequest.Resolve(last, PARTITION, TransactionRequest.Reason.REVIEW))
                        .status())
                .isEqualTo(TransactionReply.Status.COMMITTED);
    }

    @Test
    void operatorAbortFencesProducerOfVersion2() {
        beginTransaction(producer);
        host.coordinator.resolveTransaction(
                new TransactionRequest.Resolve(producer, PARTITION, TransactionRequest.Reason.OPERATOR_ABORT));
        host.completeMarkers();
        assertRefused(() -> endInVersion2(producer, ABORTED), Errors.PRODUCER_FENCED);
        assertRefused(() -> initProducer(ID, TIMEOUT_MS, producer, NO_SPARE_ID), Errors.PRODUCER_FENCED);
    }

    @Test
    void commitThatOvertakesFirstBatchIsRetriableOnce() {
        assertRefused(() -> endInVersion2(producer, COMMITTED), Errors.COORDINATOR_LOAD_IN_PROGRESS);
        beginTransaction(producer);
        ProducerIdentity next = endInVersion2(producer, COMMITTED);
        host.completeMarkers();
        assertRefused(() -> endInVersion2(next, COMMITTED), Errors.COORDINATOR_LOAD_IN_PROGRESS);
        assertRefused(() -> endInVersion2(next, COMMITTED), Errors.INVALID_TXN_STATE);
    }

    @Test
    void limitRefusesNewIdsUntilIdleOnesCanBeRemoved() {
        host.maxHeapBytes = 40_000;
        assertRefused(
                () -> IntStream.range(0, 1_000)
                        .forEach(index -> initProducer("id-" + index, TIMEOUT_MS, null, 200 + index)),
                Errors.POLICY_VIOLATION);
        ProducerIdentity longRunning = initProducer(ID, 80_000_000, null, NO_SPARE_ID);
        beginTransaction(longRunning);
        host.simulation.runForMs(TimeUnit.HOURS.toMillis(2));
        host.loadCommittedRecords();
        IntStream.range(0, 100).forEach(index -> initProducer("new-" + index, TIMEOUT_MS, null, 2_000 + index));
        assertThat(host.table.getHeapBytes()).isLessThanOrEqualTo(30_000);
        assertThat(host.table.findValue("id-50")).isNull();
        assertThat(endInVersion2(longRunning, COMMITTED).epoch()).isEqualTo(2);
    }

    @Test
    void instanceOfAnotherPrincipalGetsItsOwnProducerId() {
        beginTransaction(producer);

        CompletableFuture<ProducerIdentity> successor = startOperation(
                () -> host.coordinator.initProducer(ID, TIMEOUT_MS, null, 150, producerId -> producerId == 150));
        host.completeMarkers();

        assertThat(successor).isCompletedWithValue(new ProducerIdentity(150, 0));
        assertThat(host.sentMarkers).extracting(Transaction::outcome).containsExactly(ABORTED);
        assertRefused(() -> beginTransaction(producer), Errors.INVALID_PRODUCER_ID_MAPPING);
    }

    private ProducerIdentity initProducer(String id, int timeoutMs, ProducerIdentity claimed, long spareProducerId) {
        return host.coordinator.initProducer(id, timeoutMs, claimed, spareProducerId, _ -> true);
    }

    private void beginTransaction(ProducerIdentity identity) {
        host.coordinator.addPartitions(ID, identity, List.of(PARTITION));
        host.commitChanges();
    }

    private void commitInVersion1(ProducerIdentity identity) {
        beginTransaction(identity);
        endInVersion1(identity, COMMITTED);
        host.commitChanges();
        host.completeMarkers();
    }

    private ProducerIdentity endInVersion1(ProducerIdentity identity, Transaction.Outcome outcome) {
        return host.coordinator.endTransaction(ID, identity, outcome, false, NO_SPARE_ID);
    }

    private ProducerIdentity endInVersion2(ProducerIdentity identity, Transaction.Outcome outcome) {
        return host.coordinator.endTransaction(ID, identity, outcome, true, NO_SPARE_ID);
    }

    private <T> CompletableFuture<T> startOperation(Supplier<T> operation) {
        CompletableFuture<T> reply = new CompletableFuture<>();
        host.coordinator.runOperation(ID, operation, reply);
        return reply;
    }

    private static void assertRefused(Runnable operation, Errors expectedError) {
        assertThatThrownBy(operation::run)
                .isInstanceOf(expectedError.exception().getClass());
    }
}
