package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.simulator.cluster.NodeSettings;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A refused or deleted batch prevents the commit of its own transaction, and of no later one. */
final class TransactionRefusalTest {
    private static final String OVERSIZED_VALUE = "x".repeat(2_000);

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void transactionWithRefusedBatchCannotCommitAfterFailover(int protocolVersion) {
        TransactionScenario producer = startProducer(protocolVersion);
        producer.writeValue(0, "debit");
        assertThat(producer.sendValue(1, OVERSIZED_VALUE).receiveProduceResult())
                .isEqualTo("MESSAGE_TOO_LARGE");
        producer.writeGroupOffset(5);
        producer.moveLeaders(C);

        assertCommitFails(producer);
    }

    /** In protocol version 2, the coordinator knows no transaction yet. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void transactionWithInvalidFirstBatchCannotCommit(int protocolVersion) {
        TransactionScenario producer = startProducer(protocolVersion);
        producer.beginTransaction();
        MemoryRecords batch = MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                producer.requests.producerId(),
                producer.requests.epoch(),
                0,
                new SimpleRecord(new byte[1]));
        // The record count is wrong, and the new timestamp updates the checksum.
        ByteBuffer bytes = batch.buffer();
        bytes.putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, 2);
        batch.batches().iterator().next().setMaxTimestamp(TimestampType.CREATE_TIME, 1);

        KafkaTestClient client = producer.scenario.connectClient(A);
        client.sendRequest(producer.requests.createProduce(0, batch), protocolVersion == 1 ? 10 : 12);

        assertThat(client.receiveProduceResult()).isEqualTo("INVALID_RECORD");
        producer.writeValue(0, "debit");
        assertCommitFails(producer);
    }

    @Test
    void corruptedBatchGetsErrorThatEveryClientRetries() {
        TransactionScenario producer = startProducer(1);
        producer.beginTransaction();
        MemoryRecords batch = MemoryRecords.withTransactionalRecords(
                Compression.NONE,
                producer.requests.producerId(),
                producer.requests.epoch(),
                0,
                new SimpleRecord(new byte[4]));
        batch.buffer().put(batch.sizeInBytes() - 2, (byte) 1);

        KafkaTestClient client = producer.scenario.connectClient(A);
        client.sendRequest(producer.requests.createProduce(0, batch), 7);

        assertThat(client.receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
        producer.writeValue(0, "charge");
        producer.endTransaction(true);
    }

    /** If the application aborts while the batch is in flight, librdkafka queues its retry and never sends it. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void firstBatchAfterAbortedGapNeedsNoRetry() {
        TransactionScenario producer = startProducer(1);
        producer.writeValue(0, "aborted");
        producer.endTransaction(false);

        producer.writeValue(2, "charge");
    }

    @Test
    void refusalIsRetriableWhileTheCoordinatorIsUnavailable() {
        TransactionScenario producer = startProducer(1);
        producer.writeValue(0, "debit");
        producer.scenario.getNode(B).kill();

        assertThat(producer.sendValue(1, OVERSIZED_VALUE).receiveProduceResult())
                .isEqualTo("NOT_ENOUGH_REPLICAS");
    }

    /** librdkafka would queue the retry in a partition that it has removed, where nothing sends or expires it. */
    @ParameterizedTest
    @CsvSource({"librdkafka, INVALID_TOPIC_EXCEPTION", "apache-kafka-java, NOT_LEADER_OR_FOLLOWER"})
    void batchForDeletedTopicGetsFinalErrorOnlyFromLibrdkafka(String softwareName, String expectedError) {
        TransactionScenario producer = startProducer(1);
        producer.writeValue(0, "aborted");
        KafkaTestClient client = producer.scenario.connectClient(A);
        client.sendSoftwareName(softwareName);
        assertThat(producer.scenario.connectClient(A).deleteTopic()).isEqualTo("deleted");

        assertThat(producer.resendValue(client, 1, "refused")).isEqualTo(expectedError);

        producer.endTransaction(false);
        producer.scenario.callController(
                A, new ControllerRequest.UndeleteTopic(Scenario.TOPIC_ID, Scenario.TOPIC_NAME, new UUID(4, 4)));
        producer.scenario.runForMs(1_000);
        writeAfterGap(producer, 2, "charge");
        producer.endTransaction(true);
        assertThat(producer.readCommitted(0)).hasSize(1);
    }

    /** The topic may have been recreated or undeleted. */
    @Test
    void batchOfLibrdkafkaStaysRetriableUnlessControllerConfirmsTheDeletion() {
        TransactionScenario producer = startProducer(1);
        producer.writeValue(0, "debit");
        KafkaTestClient client = producer.scenario.connectClient(A);
        client.sendSoftwareName("librdkafka");
        assertThat(producer.scenario.connectClient(A).deleteTopic()).isEqualTo("deleted");
        producer.scenario.partitionNode(A, producer.scenario.cluster.getControllerIds());

        assertThat(producer.resendValue(client, 1, "credit")).isEqualTo("NOT_LEADER_OR_FOLLOWER");
    }

    @Test
    void batchThatJavaSplitsDoesNotPreventTheCommit() {
        TransactionScenario producer = startProducer(2);
        KafkaTestClient client = producer.scenario.connectClient(A);
        client.sendSoftwareName("apache-kafka-java");
        String value = "x".repeat(600);

        assertThat(producer.resendValue(client, 0, value, value)).isEqualTo("MESSAGE_TOO_LARGE");
        producer.writeValue(0, value);
        producer.writeValue(1, value);
        producer.endTransaction(true);

        assertThat(producer.readCommitted(0)).hasSize(2);
    }

    /** librdkafka and aiokafka keep their epoch after the abort, and skip the refused sequences. */
    @Test
    void nextTransactionSkipsTheSequencesOfRefusedBatch() {
        TransactionScenario producer = startProducer(1);
        producer.writeValue(0, "aborted");
        assertThat(producer.sendValue(1, OVERSIZED_VALUE).receiveProduceResult())
                .isEqualTo("MESSAGE_TOO_LARGE");
        producer.endTransaction(false);

        writeAfterGap(producer, 2, "charge");
        assertThat(producer.sendValue(2, "charge").receiveProduceResult()).isEqualTo("offset=2");
        producer.endTransaction(true);

        assertThat(producer.readCommitted(0)).containsExactly("charge");
    }

    /** KafkaJS can retry out of order, and sets new timestamps. */
    @Test
    void batchThatItsSuccessorHasOvertakenPreventsTheCommit() {
        TransactionScenario producer = startProducer(1);
        producer.initProducer();
        writeAfterGap(producer, 1, "second");

        producer.timestampMs++;
        assertThat(producer.sendValueTwice(0, "first")).isEqualTo("INVALID_RECORD");

        assertCommitFails(producer);
    }

    @Test
    void gapBeforeFirstBatchOfEpochPreventsTheCommit() {
        TransactionScenario producer = startProducer(2);

        assertThat(producer.sendValueTwice(1, "second")).isEqualTo("INVALID_RECORD");

        assertCommitFails(producer);
    }

    @Test
    void delayedBatchOfAbortedTransactionDoesNotPreventTheNextCommit() {
        TransactionScenario producer = startProducer(1);
        producer.writeValue(0, "aborted");
        producer.endTransaction(false);
        producer.writeGroupOffset(5);
        assertThat(producer.sendValue(1, "delayed").receiveProduceResult()).isEqualTo("INVALID_TXN_STATE");

        writeAfterGap(producer, 2, "charge");
        assertThat(producer.sendValue(1, "delayed").receiveProduceResult()).isEqualTo("NOT_ENOUGH_REPLICAS");
        producer.endTransaction(true);

        assertThat(producer.readCommitted(0)).containsExactly("charge");
    }

    @Test
    void recreatedTopicAcceptsTheNextTransaction() {
        TransactionScenario producer = startProducer(1);
        producer.writeValue(0, "first");
        producer.endTransaction(true);
        recreateTopic(producer.scenario);

        producer.beginTransaction();
        KafkaTestClient client = producer.scenario.connectClient(A);
        assertThat(producer.resendValue(client, 1, "second")).isEqualTo("NOT_ENOUGH_REPLICAS");
        assertThat(producer.resendValue(client, 1, "second")).startsWith("offset=");

        producer.endTransaction(true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recreationInsideTransactionPreventsTheCommit(boolean undeletedUnderOtherName) {
        TransactionScenario producer = startProducer(1);
        producer.writeValue(0, "first");
        recreateTopic(producer.scenario);
        if (undeletedUnderOtherName) {
            assertThat(producer.scenario.callController(
                            A, new ControllerRequest.UndeleteTopic(Scenario.TOPIC_ID, "restored", new UUID(4, 4))))
                    .isInstanceOf(ControllerReply.Success.class);
            producer.scenario.runForMs(1_000);
        }

        KafkaTestClient client = producer.scenario.connectClient(A);
        assertThat(producer.resendValue(client, 1, "second")).isEqualTo("INVALID_TXN_STATE");

        assertThat(producer.requestEnd(true)).isEqualTo(Errors.PRODUCER_FENCED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void partitionAcceptsProducerAfterManyEpochsWithoutIt(int protocolVersion) {
        TransactionScenario producer = startProducer(protocolVersion);
        producer.writeValue(0, "first");
        producer.endTransaction(true);
        for (int index = 0; index < 1_030; index++) {
            producer.initProducer();
        }

        producer.writeValue(0, "second");
        assertThat(producer.sendValue(0, "second").receiveProduceResult()).isEqualTo("offset=2");
        producer.endTransaction(true);

        assertThat(producer.readCommitted(0)).containsExactly("first", "second");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void deletionOfItsFirstBatchPreventsTheCommit(int protocolVersion) {
        TransactionScenario producer = startProducer(protocolVersion);
        producer.writeValue(0, "debit");
        producer.writeValue(1, "credit");
        producer.scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 1);

        assertThat(producer.scenario.connectClient(A).deleteRecords(1)).isEqualTo("logStartOffset=1");

        assertThat(producer.requestEnd(true)).isEqualTo(Errors.PRODUCER_FENCED);
        producer.scenario.runForMs(500);
        assertThat(producer.readCommitted(1)).isEmpty();
    }

    @Test
    void deletionThatTheControllersCannotCheckAllowsTheCommit() {
        TransactionScenario producer = startProducer(2);
        ClusterScenario scenario = producer.scenario;
        producer.writeValue(0, "debit");
        List<Integer> controllerIds = scenario.cluster.getControllerIds();
        controllerIds.forEach(controllerId -> scenario.getNode(controllerId).kill());
        String result = scenario.connectClient(A).deleteRecords(1);
        controllerIds.forEach(scenario.cluster::startNode);
        scenario.runForMs(5_000);

        assertThat(result).isEqualTo("REQUEST_TIMED_OUT");
        assertThat(scenario.getState().getVisibleStartOffset()).isZero();
        assertThat(producer.requestEnd(true)).isEqualTo(Errors.NONE);
    }

    /** The coordinator must know of a deletion before the controller commits it, and cannot learn that it failed. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void failedDeletionAllowsTheCommitWheneverTheControllersFail() {
        for (long delayMs = 0; delayMs < 50; delayMs += 2) {
            long failureDelayMs = delayMs;
            assertThat(Scenario.runSetUp(() -> isDeletedOrCommitted(failureDelayMs)))
                    .isTrue();
        }
    }

    private static boolean isDeletedOrCommitted(long failureDelayMs) {
        TransactionScenario producer = startProducer(2);
        ClusterScenario scenario = producer.scenario;
        producer.writeValue(0, "debit");
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 1);
        List<Integer> controllerIds = scenario.cluster.getControllerIds();
        scenario.simulation.scheduleNanos(
                failureDelayMs * 1_000_000,
                () -> controllerIds.forEach(
                        controllerId -> scenario.getNode(controllerId).kill()));
        var _ = scenario.connectClient(A).deleteRecords(1);
        scenario.runForMs(100);
        controllerIds.forEach(scenario.cluster::startNode);
        scenario.runForMs(5_000);
        return scenario.getState().getVisibleStartOffset() > 0 || producer.requestEnd(true) == Errors.NONE;
    }

    @Test
    void openTransactionExpiresOnlyOnceItCannotCommit() {
        TransactionScenario producer = new TransactionScenario(
                2, NodeSettings.FIXED_LEADERS, List.of(3, 4, 5), Map.of("retention.ms", "3000"));
        ClusterScenario scenario = producer.scenario;
        producer.initProducer();
        scenario.commitRecords(A, 1);
        producer.writeValue(0, "debit");
        List.of(3, 4, 5).forEach(brokerId -> scenario.getNode(brokerId).pause());

        scenario.runForMs(20_000);
        assertThat(scenario.getState().getVisibleStartOffset()).isLessThanOrEqualTo(1);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 2);
        assertThat(scenario.connectClient(A).deleteRecords(2)).isEqualTo("REQUEST_TIMED_OUT");

        List.of(3, 4, 5).forEach(brokerId -> scenario.getNode(brokerId).resume());
        scenario.waitUntil(() -> scenario.getState().getVisibleStartOffset() == 2);
        assertThat(producer.requestEnd(true)).isEqualTo(Errors.PRODUCER_FENCED);
    }

    private static TransactionScenario startProducer(int protocolVersion) {
        TransactionScenario producer = new TransactionScenario(
                protocolVersion,
                NodeSettings.FIXED_LEADERS,
                List.of(B, C, A),
                Map.of("max.message.bytes", "1024", "undelete.retention.ms", "60000"));
        producer.initProducer();
        return producer;
    }

    private static void writeAfterGap(TransactionScenario producer, int sequence, String value) {
        producer.beginTransaction();
        assertThat(producer.sendValueTwice(sequence, value)).startsWith("offset=");
    }

    private static void assertCommitFails(TransactionScenario producer) {
        assertThat(producer.requestEnd(true)).isEqualTo(Errors.PRODUCER_FENCED);
        producer.scenario.runForMs(500);
        assertThat(producer.readCommitted(0)).isEmpty();
        assertThat(producer.fetchStableGroupOffset()).isEqualTo("offset=-1");
    }

    private static void recreateTopic(ClusterScenario scenario) {
        assertThat(scenario.connectClient(A).deleteTopic()).isEqualTo("deleted");
        scenario.callController(
                A,
                new ControllerRequest.CreateTopic(
                        new UUID(3, 3), Scenario.TOPIC_NAME, -1, -1, List.of(List.of(A, B, C)), Map.of(), false));
        scenario.runForMs(1_000);
    }
}
