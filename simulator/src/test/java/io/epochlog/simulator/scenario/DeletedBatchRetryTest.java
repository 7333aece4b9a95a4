package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerRequest;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A producer sends a batch again whose original the leader has never had, because it was rebuilt after the deletion. */
final class DeletedBatchRetryTest {
    private static final int PRODUCER_ID_INDEX = 50;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void retryOfFirstBatchOfTransactionIsAcknowledged(int protocolVersion) {
        TransactionScenario producer = TransactionScenario.startProducer(protocolVersion);
        producer.writeValue(0, "deleted");
        producer.writeValue(1, "retained");
        rebuildAtOffset(producer.scenario, C, 1);
        producer.moveLeaders(C);

        assertThat(producer.sendValue(0, "deleted").receiveProduceResult()).isEqualTo("offset=0");
        assertThat(producer.scenario.getLog(C).getLogEndOffset()).isEqualTo(2);
    }

    @Test
    void retryInTransactionWithoutRetainedBatchIsAcknowledged() {
        TransactionScenario producer = TransactionScenario.startProducer(1);
        producer.writeValue(0, "deleted");
        rebuildAtOffset(producer.scenario, C, 1);
        producer.moveLeaders(C);

        assertThat(producer.sendValue(0, "deleted").receiveProduceResult()).isEqualTo("offset=0");
        assertThat(producer.scenario.getLog(C).getLogEndOffset()).isOne();
    }

    @Test
    void repetitionOfAbortedBatchIsAppended() {
        TransactionScenario producer = TransactionScenario.startProducer(1);
        producer.writeValue(0, "charge");
        producer.endTransaction(false);
        rebuildAtOffset(producer.scenario, C, 2);
        producer.moveLeaders(C);

        assertRepetitionCommits(producer, 2);
    }

    @Test
    void untrackedBatchIsRefusedUntilItsProducerAborts() {
        TransactionScenario producer = startUntrackedTransaction(1);
        producer.moveLeaders(C);

        assertThat(producer.sendValueTwice(0, "charge")).isEqualTo("INVALID_RECORD");
        KafkaTestClient client = producer.scenario.connectClient(C);
        assertThat(producer.resendValue(client, 0, "charge", "added")).isEqualTo("NOT_ENOUGH_REPLICAS");
        assertThat(producer.resendValue(client, 0, "charge", "added")).isEqualTo("INVALID_RECORD");
        producer.endTransaction(false);

        assertRepetitionCommits(producer, 4);
    }

    /** The leader cannot tell this retry from the repetition of an aborted batch. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void untrackedBatchIsAcknowledgedWithoutEpochPerTransaction() {
        String result = Scenario.runSetUp(() -> {
            TransactionScenario producer = startUntrackedTransaction(1);
            producer.moveLeaders(C);
            return producer.sendValueTwice(0, "charge");
        });

        assertThat(result).isEqualTo("offset=0");
    }

    @Test
    void untrackedBatchIsAcknowledgedWithEpochPerTransaction() {
        TransactionScenario producer = startUntrackedTransaction(2);
        producer.moveLeaders(C);

        assertThat(producer.sendValue(0, "charge").receiveProduceResult()).isEqualTo("offset=0");
        assertThat(producer.scenario.getLog(C).getLogEndOffset()).isEqualTo(3);
    }

    @Test
    void batchStaysUntrackedInReplicaThatIsRebuiltFromSuchLeader() {
        TransactionScenario producer = startUntrackedTransaction(1);
        producer.moveLeaders(C);
        rebuildReplica(producer.scenario, B);
        producer.moveLeaders(B);

        assertThat(producer.sendValueTwice(0, "charge")).isEqualTo("INVALID_RECORD");
    }

    /** The answer to the first batch is lost, and the client sends later batches while that one waits for its retry. */
    @Test
    void laterBatchesProveNoAnswerToUnknownClient() {
        ClusterScenario scenario = new ClusterScenario();
        KafkaTestClient client = scenario.connectClient(A);
        assertThat(client.produceBatch(0, createBatch(0, 0, 0))).isEqualTo("offset=0");
        rebuildAtOffset(scenario, C, 1);
        for (int sequence = 1; sequence <= 11; sequence++) {
            assertThat(client.produceBatch(0, createBatch(0, sequence, sequence)))
                    .isEqualTo("offset=" + sequence);
        }
        scenario.callController(A, new ControllerRequest.SetDraining(A, true));
        scenario.callController(A, new ControllerRequest.SetDraining(B, true));
        scenario.waitUntil(() -> scenario.getLeaderId() == C && scenario.isEpochCommitted(C, Scenario.PARTITION_ID));

        assertThat(scenario.connectClient(C).produceBatch(0, createBatch(1, 0, 0)))
                .isEqualTo("INVALID_RECORD");
    }

    /** Broker C is rebuilt above the open transaction's only batch, and must then recompute its transactions. */
    private static TransactionScenario startUntrackedTransaction(int protocolVersion) {
        TransactionScenario producer = TransactionScenario.startProducerWithoutCheckpoints(protocolVersion);
        producer.writeValue(0, "charge");
        rebuildAtOffset(producer.scenario, C, 1);
        producer.scenario.commitRecords(A, 1);
        // Damage in the last frame of the WAL would pass for a torn write.
        producer.scenario.commitRecords(A, 1);
        producer.scenario.waitUntil(() -> producer.scenario.getHighWatermark(C) == 3);
        producer.restartWithDamagedWal(C, 1, PRODUCER_ID_INDEX);
        return producer;
    }

    private static void assertRepetitionCommits(TransactionScenario producer, long expectedOffset) {
        producer.beginTransaction();
        KafkaTestClient client = producer.sendValue(0, "charge");
        assertThat(client.receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
        assertThat(producer.resendValue(client, 0, "charge")).isEqualTo("offset=" + expectedOffset);
        producer.endTransaction(true);
        assertThat(producer.readCommitted(expectedOffset)).containsExactly("charge");
    }

    private static void rebuildAtOffset(ClusterScenario scenario, int brokerId, long logStartOffset) {
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, logStartOffset);
        assertThat(scenario.connectClient(A).deleteRecords(logStartOffset))
                .isEqualTo("logStartOffset=" + logStartOffset);
        rebuildReplica(scenario, brokerId);
    }

    private static void rebuildReplica(ClusterScenario scenario, int brokerId) {
        scenario.getNode(brokerId).kill();
        scenario.getNode(brokerId).getDisk().wipe();
        scenario.recoverBrokers(brokerId);
    }

    private static MemoryRecords createBatch(int producerEpoch, int sequence, long recordId) {
        byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(recordId).array();
        return MemoryRecords.withIdempotentRecords(
                Compression.NONE, 7, (short) producerEpoch, sequence, new SimpleRecord(0, value));
    }
}
