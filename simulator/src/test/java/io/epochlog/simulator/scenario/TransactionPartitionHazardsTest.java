package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.TransactionScenario.startProducer;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.replication.transaction.ProducerIdentity;
import io.epochlog.replication.transaction.TransactionReply;
import io.epochlog.replication.transaction.TransactionRequest;
import io.epochlog.simulator.client.TransactionRequests;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.testkit.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition's side of transactions, on whole brokers. */
final class TransactionPartitionHazardsTest {
    @ParameterizedTest
    @CsvSource({"1, INVALID_TXN_STATE", "2, INVALID_PRODUCER_EPOCH"})
    void batchAfterItsMarkerIsRefused(int protocolVersion, String expectedError) {
        TransactionScenario producer = startProducer(protocolVersion);
        TransactionRequests ended = producer.requests;
        producer.writeValue(0, "aborted");
        producer.endTransaction(false);

        producer.requests = ended;

        assertThat(producer.sendValue(1, "delayed").receiveProduceResult()).isEqualTo(expectedError);
        assertThat(producer.scenario.getLog(A).getLogEndOffset()).isEqualTo(2);
    }

    /** KafkaJS sets new timestamps for each retry, and every later instance of its transactional ID has an epoch above 0. */
    @Test
    void retryWithNewTimestampIsDuplicateOnlyWithinItsTransaction() {
        TransactionScenario producer = startProducer(1);
        producer.initProducer();
        assertThat(producer.requests.epoch()).isPositive();
        producer.writeValue(0, "charge");

        producer.timestampMs++;
        assertThat(producer.sendValue(0, "charge").receiveProduceResult()).isEqualTo("offset=0");
        producer.endTransaction(false);

        producer.timestampMs++;
        producer.beginTransaction();
        KafkaTestClient client = producer.sendValue(0, "charge");
        assertThat(client.receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
        assertThat(producer.resendValue(client, 0, "charge")).isEqualTo("offset=2");
        producer.endTransaction(true);
        assertThat(producer.readCommitted(0)).containsExactly("charge");
    }

    @Test
    void verificationHoldsNoOtherProducer() {
        TransactionScenario producer = startProducer(2);
        producer.scenario.getNode(B).stallLoops("groups", 500);

        KafkaTestClient held = producer.sendValue(0, "charge");
        producer.scenario.commitRecords(A, 1);

        assertThat(held.receiveProduceResult()).isEqualTo("offset=1");
    }

    @Test
    void refusalOfDelayedBatchDoesNotApplyToNextTransaction() {
        TransactionScenario producer = startProducer(1);
        producer.scenario.getNode(B).stallLoops("groups", 300);
        KafkaTestClient delayed = producer.sendValue(0, "delayed");
        producer.scenario.runForMs(50);

        producer.connectCoordinator().sendRequest(producer.requests.createAddPartitions(List.of(0)), 0);
        KafkaTestClient current = producer.sendValue(0, "current");

        assertThat(delayed.receiveProduceResult()).isEqualTo("INVALID_TXN_STATE");
        assertThat(current.receiveProduceResult()).isEqualTo("offset=0");
    }

    @Test
    void delayedMarkerDoesNotEndNextTransaction() {
        TransactionScenario producer = startProducer(1);
        producer.writeValue(0, "first");
        producer.endTransaction(true);
        producer.writeValue(1, "second");
        TransactionRequest delayed = new TransactionRequest.End(
                new ProducerIdentity(producer.requests.producerId(), 0), Scenario.PARTITION_ID, 1L << 32, true);

        for (int leaderId : List.of(A, C)) {
            producer.moveLeaders(leaderId);
            SimulatedBroker sender = producer.scenario.getBroker(B);
            List<TransactionReply> replies = new ArrayList<>();
            sender.runtime()
                    .loop()
                    .execute(() -> sender.node()
                            .getReplicas(0)
                            .getTransactionParticipants()
                            .getChannel()
                            .sendRequest(delayed, replies::add));
            producer.scenario.waitUntil(() -> replies.contains(TransactionReply.ENDED));

            assertThat(producer.readCommitted(0)).containsExactly("first");
        }
    }

    @Test
    void reusedSequenceIsNoDuplicateOfAbortedBatch() {
        TransactionScenario producer = startProducer(1);
        producer.writeValue(0, "charge");
        producer.endTransaction(false);
        producer.beginTransaction();

        KafkaTestClient client = producer.sendValue(0, "charge");
        assertThat(client.receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(producer.resendValue(client, 0, "charge")).isEqualTo("offset=2");
        }
        producer.endTransaction(true);

        assertThat(producer.readCommitted(0)).containsExactly("charge");
    }

    /** A client can add records to the batch that it retries. Outside the transaction, they would survive an abort. */
    @Test
    void remainderOfOverlappingRetryBelongsToTheTransaction() {
        TransactionScenario producer = startProducer(1);
        producer.writeValue(0, "first");

        KafkaTestClient client = producer.scenario.connectClient(A);
        assertThat(producer.resendValue(client, 0, "first", "second")).isEqualTo("NOT_ENOUGH_REPLICAS");
        assertThat(producer.resendValue(client, 0, "first", "second")).isEqualTo("offset=0");
        producer.endTransaction(true);

        // This read omits non-transactional batches.
        assertThat(producer.readCommitted(0)).containsExactly("first", "second");
    }

    /** librdkafka takes an acknowledgement for one of all earlier batches, and would commit without them. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void repeatedSequenceGapFailsTheBatch(int protocolVersion) {
        TransactionScenario producer = startProducer(protocolVersion);
        producer.writeValue(0, "first");

        KafkaTestClient client = producer.sendValue(2, "third");

        assertThat(client.receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
        assertThat(producer.resendValue(client, 2, "third")).isEqualTo("INVALID_RECORD");
    }

    @Test
    void stableOffsetPassesTransactionOnlyOnceItsMarkerIsCommitted() {
        TransactionScenario producer = startProducer(2);
        producer.writeValue(0, "charge");
        producer.scenario.commitRecords(A, 1);
        assertThat(producer.listStableOffset()).isZero();
        assertThat(producer.readCommitted(0)).isEmpty();

        producer.connectCoordinator().sendRequest(producer.requests.createEnd(true), 5);
        producer.scenario.waitUntil(() -> producer.scenario.getLog(A).getLogEndOffset() == 3);
        assertThat(producer.scenario.getLog(A).getStableOffset()).isZero();

        assertThat(producer.readCommitted(0)).containsExactly("charge");
        assertThat(producer.listStableOffset()).isEqualTo(3);
    }

    @Test
    void replicaThatLostItsManifestKnowsItsTransactions() throws IOException {
        TransactionScenario producer = startProducer(1);
        ClusterScenario scenario = producer.scenario;
        for (int sequence = 0; sequence < 10; sequence++) {
            producer.writeValue(sequence, "aborted".repeat(3_000));
            if (sequence == 0) {
                producer.endTransaction(false);
            }
        }
        scenario.getNode(C).kill();
        SimulatedDisk disk = scenario.getNode(C).getDisk();
        for (String path : disk.listFiles("manifest")) {
            disk.delete(path);
        }

        scenario.recoverBrokers(C);
        producer.moveLeaders(C);

        assertThat(producer.listStableOffset()).isEqualTo(2);
        assertThat(producer.readCommitted(0)).isEmpty();
    }

    @Test
    void everyReplicaListsAbortsAfterRebuildInsideTransaction() {
        TransactionScenario producer = startProducer(1);
        ClusterScenario scenario = producer.scenario;
        producer.writeValue(0, "deleted");
        producer.writeValue(1, "aborted");
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 1);
        assertThat(scenario.connectClient(A).deleteRecords(1)).isEqualTo("logStartOffset=1");
        scenario.getNode(C).kill();
        scenario.getNode(C).getDisk().wipe();
        scenario.recoverBrokers(C);
        producer.moveLeaders(C);
        assertThat(producer.listStableOffset()).isOne();

        producer.endTransaction(false);
        for (int sequence = 2; sequence < 12; sequence++) {
            producer.writeValue(sequence, sequence % 2 == 0 ? "committed" : "aborted".repeat(3_000));
            producer.endTransaction(sequence % 2 == 0);
        }

        for (int brokerId : List.of(C, B, A)) {
            producer.moveLeaders(brokerId);
            assertThat(producer.readCommitted(1)).hasSize(5).containsOnly("committed");
        }
    }

    /** The damage is in the aborted batch's transactional flag or producer ID, or in the type of its marker. */
    @ParameterizedTest
    @CsvSource({"0, 22", "0, 50", "1, 22", "1, 69"})
    void damagedWalChangesNoOutcome(int batchIndex, int byteIndex) {
        TransactionScenario producer = TransactionScenario.startProducerWithoutCheckpoints(1);
        producer.writeValue(0, "aborted");
        assertThat(producer.requestEnd(false)).isEqualTo(Errors.NONE);
        producer.writeValue(1, "committed");
        producer.restartWithDamagedWal(C, batchIndex, byteIndex);
        producer.moveLeaders(C);

        assertThat(producer.listStableOffset()).isEqualTo(2);
        producer.endTransaction(true);
        assertThat(producer.readCommitted(0)).containsExactly("committed");
    }

    /** Protected groups and uploads wait at the stable offset, so nothing else could free space. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void markerCommitsOnFullDisksAndAdmitsNoOtherBatch(boolean leaderFull) throws IOException {
        TransactionScenario producer = startProducer(2);
        ClusterScenario scenario = producer.scenario;
        producer.writeValue(0, "abandoned");
        scenario.fillDisks(leaderFull ? new int[] {A, B, C} : new int[] {B, C});
        scenario.sendRecordToLeader();

        scenario.runForMs(TransactionScenario.TRANSACTION_TIMEOUT_MS + 2_000);

        PartitionLog log = scenario.getLog(scenario.getLeaderId());
        long endOffset = log.getLogEndOffset();
        assertThat(producer.listStableOffset()).isEqualTo(endOffset);
        scenario.sendRecordToLeader();
        scenario.runForMs(2_000);
        assertThat(log.getLogEndOffset()).isEqualTo(endOffset);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void transactionIsDecidedWhileAllDisksAreFullAndGetsItsMarkerAfterward(boolean committed) throws IOException {
        TransactionScenario producer = startProducer(2);
        producer.writeValue(0, "charge");
        producer.scenario.fillDisks(A, B, C);
        producer.scenario.runForMs(1_000);

        assertThat(producer.sendValue(1, "refused").receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
        producer.writeGroupOffset(5);
        producer.endTransaction(committed);
        assertThat(producer.fetchStableGroupOffset()).isEqualTo(committed ? "offset=5" : "offset=-1");
        List.of(A, B, C)
                .forEach(brokerId ->
                        producer.scenario.getNode(brokerId).getDisk().setCapacityBytes(1L << 30));
        producer.scenario.runForMs(3_000);

        assertThat(producer.readCommitted(0)).hasSize(committed ? 1 : 0);
        assertThat(producer.listStableOffset())
                .isEqualTo(producer.scenario
                        .getLog(producer.scenario.getLeaderId())
                        .getLogEndOffset());
    }
}
