package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.kafka.operator.RefusedProducer;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.replication.api.AppendResult;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProduceTest {
    /** The codes after which both Java and librdkafka retry with unchanged sequences. */
    private static final Set<Errors> RETRIED_UNCHANGED = Set.of(
            Errors.NOT_LEADER_OR_FOLLOWER,
            Errors.NOT_ENOUGH_REPLICAS,
            Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND,
            Errors.REQUEST_TIMED_OUT);

    private final TestCluster cluster = new TestCluster();
    private final Topic topic = cluster.createTopic("events", 2);
    private final TestClient client = cluster.connectClient(1);

    /** The client sends its first request through a network thread, and the second in place. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void closesConnectionInsteadOfAcknowledgingRequestWithoutBatches(int earlierBatchCount) {
        client.clientId = "kafkajs";
        client.produceRecords(topic, 0, 0, earlierBatchCount, 10);

        client.sendRequest(new ProduceRequestData().setAcks((short) -1), 7);

        assertThat(client.awaitResponse()).isFalse();
        assertThat(cluster.getCount(1, "kafka_bad_requests_total")).isOne();
    }

    @ParameterizedTest
    @CsvSource({"kafkajs, 7, true", "billing, 7, true", "billing, 8, false", "kafka-python-producer-1, 7, false"})
    void endsOnlyConnectionsOfKafkaJsProducersWithReset(String clientId, int version, boolean expectedReset) {
        client.clientId = clientId;
        client.callApi(new ApiVersionsRequestData(), 2);
        assertThat(client.resetOnClose).isFalse();

        client.callApi(Requests.createProduce(topic, 0, Requests.createBatch(0, 1, 10)), version);

        assertThat(client.resetOnClose).isEqualTo(expectedReset);
    }

    /** In {@code keyPattern}, k is a record with a key. Without record errors, clients report the batch's error for each record. */
    @ParameterizedTest
    @CsvSource({"k-kk-, 8, '[1, 4]'", "--k-, 12, '[0, 1, 3]'", "---, 12, []"})
    void namesRecordsWithoutKeyInBatchOfCompactedTopic(String keyPattern, int version, String expectedIndexes) {
        Topic compacted = cluster.createTopic("table", 1, Map.of("cleanup.policy", "compact"));
        MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                Requests.PRODUCER_ID,
                (short) 0,
                0,
                keyPattern
                        .chars()
                        .mapToObj(symbol -> new SimpleRecord(1_000L, symbol == 'k' ? new byte[1] : null, new byte[1]))
                        .toArray(SimpleRecord[]::new));

        client.sendRequest(Requests.createProduce(compacted, 0, batch), version);

        PartitionProduceResponse response = client.receiveProduceResponse();
        assertThat(response.errorCode()).isEqualTo(Errors.INVALID_RECORD.code());
        assertThat(response.recordErrors().stream()
                        .map(error -> error.batchIndex())
                        .toList())
                .hasToString(expectedIndexes);
    }

    @Test
    void answersRequestWithoutBatchesFromKafkaPython() {
        client.clientId = "kafka-python-producer-1";

        client.sendRequest(new ProduceRequestData().setAcks((short) -1), 7);

        assertThat(client.receiveResponse(ProduceResponseData.class).responses())
                .isEmpty();
    }

    @Test
    void acknowledgesAfterReplicationInEveryVersion() {
        int sequence = 0;
        for (short version : ApiKeys.PRODUCE.allVersions()) {
            client.sendRequest(
                    Requests.createProduce(topic, 0, Requests.createBatch(sequence, 1, 10))
                            .setAcks((short) 1),
                    version);
            assertThat(client.receiveProduceResponse().baseOffset()).isEqualTo(sequence++);
            assertThat(cluster.findLog(topic, 0, 3).getDurablePosition().offset())
                    .isEqualTo(sequence);
        }
    }

    @ParameterizedTest
    @EnumSource(
            value = AppendResult.Status.class,
            names = {
                "COMMITTED",
                "STALE_PRODUCER_EPOCH",
                "TOO_LARGE",
                "UNSPLITTABLE",
                "TIMESTAMP_AHEAD",
                "MISSING_KEY",
                "TIMESTAMP_BEHIND",
                "RECORD_TOO_LARGE",
                "OFFSET_MISMATCH",
                "CONFLICT",
                "NO_TRANSACTION",
                "UNKNOWN_PRODUCER"
            },
            mode = EnumSource.Mode.EXCLUDE)
    void mapsTransientStatusToUnchangedRetry(AppendResult.Status status) {
        assertThat(ProduceErrors.convertStatus(status).error()).isIn(RETRIED_UNCHANGED);
    }

    @Test
    void appendsRestoredBatchOnlyAtItsBaseOffset() {
        client.produceRecords(topic, 0, 0, 2, 10);

        assertError(client.produceBatch(topic, 0, createBatchAt(1, 1L << 62)), Errors.OFFSET_OUT_OF_RANGE);
        assertThat(client.produceBatch(topic, 0, createBatchAt(2, 1L << 62)).baseOffset())
                .isEqualTo(2);
        assertThat(client.produceBatch(topic, 0, createBatchAt(2, 1L << 62)).baseOffset())
                .as("a retry")
                .isEqualTo(2);
        assertError(client.produceBatch(topic, 0, createBatchAt(3, 77)), Errors.INVALID_RECORD);
    }

    private static MemoryRecords createBatchAt(long baseOffset, long producerId) {
        return MemoryRecords.withIdempotentRecords(
                baseOffset, Compression.NONE, producerId, (short) 0, 0, -1, new SimpleRecord(1, new byte[10]));
    }

    @Test
    void h19RetriesPipelinedGapInOrder() {
        TestClient producer = cluster.connectClient(2);
        assertError(producer.produceBatch(topic, 0, Requests.createBatch(0, 5, 10)), Errors.NOT_LEADER_OR_FOLLOWER);
        cluster.moveLeader(topic, 0, 2);
        assertError(producer.produceBatch(topic, 0, Requests.createBatch(5, 5, 10)), Errors.NOT_ENOUGH_REPLICAS);
        assertThat(producer.produceBatch(topic, 0, Requests.createBatch(0, 5, 10))
                        .baseOffset())
                .isZero();
        assertThat(producer.produceBatch(topic, 0, Requests.createBatch(5, 5, 10))
                        .baseOffset())
                .isEqualTo(5);
        assertThat(cluster.findLog(topic, 0, 2).getLogEndOffset()).isEqualTo(10);
    }

    @Test
    void h20KeepsOneCopyDespiteGapOnAnotherPartition() {
        client.produceRecords(topic, 0, 0, 11, 10);
        assertThat(Errors.forCode(client.produceBatch(topic, 1, Requests.createBatch(5, 1, 10))
                        .errorCode()))
                .isIn(RETRIED_UNCHANGED);
        assertThat(client.produceBatch(topic, 0, Requests.createBatch(10, 1, 10))
                        .baseOffset())
                .isEqualTo(10);
        assertThat(client.produceBatch(topic, 0, Requests.createBatch(0, 1, 10)).baseOffset())
                .isZero();
        assertThat(cluster.findLog(topic, 0, 1).getLogEndOffset()).isEqualTo(11);
    }

    @Test
    void namesNewLeaderWhenPendingBatchIsDeposed() {
        cluster.partitionBroker(1);
        client.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(0, 1, 10)));
        cluster.simulation.runForMs(20);
        cluster.controller.electLeader(topic, 0, 3);
        ProduceResponseData response = client.receiveResponse(ProduceResponseData.class);
        PartitionProduceResponse result =
                response.responses().iterator().next().partitionResponses().getFirst();
        assertError(result, Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(List.of(
                        result.currentLeader().leaderId(),
                        result.currentLeader().leaderEpoch()))
                .containsExactly(3, 2);
        assertThat(response.nodeEndpoints().find(3).host()).isEqualTo("broker3");
        client.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(0, 1, 10)), 7);
        assertError(client.receiveProduceResponse(), Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void requiresIdempotenceUnlessTopicOptsOut() {
        PartitionProduceResponse refusal = client.produceBatch(
                topic, 0, MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
        assertError(refusal, Errors.POLICY_VIOLATION);
        assertThat(refusal.errorMessage()).contains("enable.idempotence=true", "require.idempotence=false");
        Topic lenientTopic = cluster.createTopic("lenient", 1, Map.of("require.idempotence", "false"));
        assertThat(client.produceBatch(
                                lenientTopic,
                                0,
                                MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])))
                        .baseOffset())
                .isZero();
    }

    @Test
    void listsEachRefusedProducerOnceForFiveMinutes() {
        MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
        client.produceBatch(topic, 0, batch);
        String reason = client.produceBatch(topic, 0, batch).errorMessage();

        assertThat(client.callOperator(new OperatorRequest.ListRefusedProducers()))
                .isEqualTo(new OperatorResponse.RefusedProducers(
                        List.of(new RefusedProducer("client.id=test at 127.0.0.1", topic.name(), reason))));
        cluster.simulation.runForMs(300_000);
        assertThat(client.callOperator(new OperatorRequest.ListRefusedProducers()))
                .isEqualTo(new OperatorResponse.RefusedProducers(List.of()));
    }

    @Test
    void acknowledgesRetryAfterSizeLimitWasLowered() {
        assertThat(client.produceBatch(topic, 0, Requests.createBatch(0, 1, 5_000))
                        .baseOffset())
                .isZero();
        cluster.controller.commitRecords(List.of(new MetadataRecord.PutTopic(
                topic.id(), topic.name(), new TopicConfig(Map.of("max.message.bytes", "2000")))));
        cluster.simulation.runForMs(50);

        assertThat(client.produceBatch(topic, 0, Requests.createBatch(0, 1, 5_000))
                        .baseOffset())
                .isZero();
        assertError(
                cluster.connectClient(2).produceBatch(topic, 0, Requests.createBatch(0, 1, 5_000)),
                Errors.NOT_LEADER_OR_FOLLOWER);
        assertError(client.produceBatch(topic, 0, Requests.createBatch(1, 1, 5_000)), Errors.MESSAGE_TOO_LARGE);
        assertThat(cluster.findLog(topic, 0, 1).getLogEndOffset()).isEqualTo(1);
    }

    @Test
    void refusesInvalidWritesWithoutAppending() {
        Topic internalTopic = cluster.createTopic(Topic.OFFSETS_TOPIC_NAME, 1);
        assertError(
                client.produceBatch(internalTopic, 0, Requests.createBatch(0, 1, 10)), Errors.INVALID_TOPIC_EXCEPTION);
        assertError(client.produceBatch(topic, 0, Requests.createBatch(0, 1, 2 << 20)), Errors.MESSAGE_TOO_LARGE);
        assertError(client.produceBatch(topic, 0, null), Errors.INVALID_RECORD);
        assertError(client.produceBatch(topic, -1, Requests.createBatch(0, 1, 10)), Errors.NOT_LEADER_OR_FOLLOWER);
        client.sendRequest(
                Requests.createProduce(topic, 0, Requests.createBatch(0, 1, 10)).setAcks((short) 2));
        assertError(client.receiveProduceResponse(), Errors.INVALID_REQUIRED_ACKS);
        assertError(
                client.produceBatch(
                        topic,
                        0,
                        MemoryRecords.withTransactionalRecords(
                                Compression.NONE, 7, (short) 0, 0, new SimpleRecord(new byte[1]))),
                Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
        assertThat(cluster.findLog(topic, 0, 1).getLogEndOffset()).isZero();
        assertThat(cluster.findLog(internalTopic, 0, 1).getLogEndOffset()).isZero();
    }

    @Test
    void answersTopicThatBrokerHasNotSeenWithUnchangedRetry() {
        cluster.getBroker(1).channel().setUpdateDelayMs(1_000);
        Topic newTopic = cluster.controller.createTopic("new", 1, Map.of());
        assertError(client.produceBatch(newTopic, 0, Requests.createBatch(0, 1, 10)), Errors.NOT_LEADER_OR_FOLLOWER);
    }

    @Test
    void answersAcksZeroOnlyByClosingOnError() {
        client.sendRequest(
                Requests.createProduce(topic, 0, Requests.createBatch(0, 1, 10)).setAcks((short) 0));
        assertThat(client.produceBatch(topic, 0, Requests.createBatch(1, 1, 10)).baseOffset())
                .isEqualTo(1);
        client.sendRequest(
                Requests.createProduce(topic, 9, Requests.createBatch(0, 1, 10)).setAcks((short) 0));
        cluster.simulation.runUntil(() -> client.closed, 100);
        assertThat(client.getResponseCount()).isZero();
    }

    @Test
    void acceptsAcksZeroWithoutIdempotence() {
        client.sendRequest(Requests.createProduce(
                        topic, 0, MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])))
                .setAcks((short) 0));
        cluster.simulation.runUntil(() -> cluster.findLog(topic, 0, 1).getHighWatermark() == 1, 1_000);
        assertThat(client.closed).isFalse();
    }

    @Test
    void assignsDistinctProducerIds() {
        IntStream.range(0, 5)
                .forEach(_ -> client.sendRequest(new InitProducerIdRequestData().setTransactionalId(null)));
        assertThat(IntStream.range(0, 5)
                        .mapToLong(_ -> client.receiveResponse(InitProducerIdResponseData.class)
                                .producerId()))
                .containsExactly(1100L, 1101L, 1400L, 1401L, 1500L);

        cluster.getBroker(2).channel().disconnect();
        assertThat(IntStream.range(0, 2)
                        .mapToLong(_ -> cluster.connectClient(2)
                                .callApi(
                                        new InitProducerIdRequestData().setTransactionalId(null),
                                        InitProducerIdResponseData.class)
                                .producerId()))
                .as("the block that broker 2 requested before it lost the controllers")
                .containsExactly(1200L, 1201L);
        assertThat(cluster.connectClient(2)
                        .callApi(
                                new InitProducerIdRequestData().setTransactionalId(null),
                                InitProducerIdResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    }

    private static void assertError(PartitionProduceResponse result, Errors expectedError) {
        assertThat(Errors.forCode(result.errorCode())).isEqualTo(expectedError);
        assertThat(result.baseOffset()).isEqualTo(-1);
    }
}
