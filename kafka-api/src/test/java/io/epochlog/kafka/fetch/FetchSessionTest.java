package io.epochlog.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.common.StorageSettings;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FetchSessionTest {
    private static final int PARTITION_COUNT = 20;

    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS, StorageSettings.DEFAULTS);
    private final Topic topic = cluster.createTopic("events", PARTITION_COUNT);
    private final TestClient producer = cluster.connectClient(1);
    private final TestClient consumer = cluster.connectClient(1);
    private int sessionId;
    private int nextEpoch;

    @Test
    void omitsPartitionsWithoutNewsAndRepeatsRecordsUntilTheOffsetMoves() {
        assertThat(fetchInSession(Requests.createPosition(0, 0), Requests.createPosition(1, 0)))
                .hasSize(2);
        assertThat(fetchInSession()).isEmpty();

        producer.produceRecords(topic, 1, 0, 2, 10);
        for (int count = 0; count < 2; count++) {
            assertThat(fetchInSession()).map(Requests::listOffsets).containsExactly(List.of(0L, 1L));
        }
        assertThat(fetchInSession(Requests.createPosition(1, 2))).isEmpty();

        cluster.findLeader(topic, 1, 1).advanceLogStart(1);
        assertThat(fetchInSession()).map(PartitionData::logStartOffset).containsExactly(1L);
        assertThat(fetchInSession()).isEmpty();
        assertThat(consumer.inPlaceCount).isPositive();
    }

    @Test
    void reportsLeadershipChangeOfOmittedPartitionUntilItReturns() {
        fetchInSession(Requests.createPosition(0, 0), Requests.createPosition(1, 0));
        cluster.moveLeader(topic, 1, 2);
        for (int count = 0; count < 2; count++) {
            assertThat(fetchInSession())
                    .map(PartitionData::errorCode)
                    .containsExactly(Errors.NOT_LEADER_OR_FOLLOWER.code());
        }
        cluster.moveLeader(topic, 1, 1);
        assertThat(fetchInSession()).map(PartitionData::highWatermark).containsExactly(0L);
        producer.produceRecords(topic, 1, 0, 1, 10);
        assertThat(fetchInSession()).map(Requests::listOffsets).containsExactly(List.of(0L));
    }

    @Test
    void refusesSessionOfOtherConnectionAndWrongEpoch() {
        fetchInSession(Requests.createPosition(0, 0));
        FetchRequestData request =
                Requests.createFetch(topic).setSessionId(sessionId).setSessionEpoch(1);
        assertThat(cluster.connectClient(1)
                        .callApi(request, FetchResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
        assertThat(consumer.callApi(request.setSessionEpoch(2), FetchResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());
    }

    @ParameterizedTest
    @CsvSource({"12, 18", "18, 12"})
    void refusesSessionThatChangesBetweenTopicNamesAndIds(short firstVersion, short nextVersion) {
        FetchRequestData request = Requests.createFetch(topic, Requests.createPosition(0, 0));
        consumer.sendRequest(request.setSessionEpoch(0), firstVersion);
        sessionId = consumer.receiveResponse(FetchResponseData.class).sessionId();

        consumer.sendRequest(request.setSessionId(sessionId).setSessionEpoch(1), nextVersion);

        assertThat(consumer.receiveResponse(FetchResponseData.class).errorCode())
                .isEqualTo(Errors.FETCH_SESSION_TOPIC_ID_ERROR.code());
        producer.produceRecords(topic, 0, 0, 1, 10);
        assertThat(fetchInSession(Requests.createPosition(0, 0)))
                .map(Requests::listOffsets)
                .containsExactly(List.of(0L));
    }

    @Test
    void endsLargeSessionsOverBudgetAndFreesCursorsOnClose() {
        FetchRequestData request = Requests.createFetch(
                        topic,
                        IntStream.range(0, 49_000)
                                .mapToObj(index -> Requests.createPosition(index, 0))
                                .toArray(FetchPartition[]::new))
                .setSessionEpoch(0);
        List<TestClient> clients =
                Stream.generate(() -> cluster.connectClient(1)).limit(7).toList();
        assertThat(clients.stream()
                        .map(client ->
                                client.callApi(request, FetchResponseData.class).sessionId() != 0))
                .containsExactly(true, true, true, true, true, false, false);
        fetchInSession(Requests.createPosition(0, 0));

        clients.forEach(TestClient::close);
        consumer.close();
        cluster.simulation.runForMs(10);
        assertThat(cluster.readGauge(1, "kafka_fetch_session_bytes")).isZero();
    }

    /** The Java client's handler rejects a response with a missing or an extra partition. Version 12 names topics, 18 has IDs. */
    @ParameterizedTest
    @ValueSource(shorts = {12, 18})
    void givesJavaClientEveryRecordWhileItsPartitionsChange(short version) {
        FetchSessionHandler handler = new FetchSessionHandler(new LogContext(), 1);
        Random random = new Random(version);
        int[] endOffsets = new int[PARTITION_COUNT];
        long[] positions = new long[PARTITION_COUNT];
        BitSet assignment = new BitSet();
        assignment.set(0, PARTITION_COUNT);
        for (int round = 0; round < 300; round++) {
            assignment.flip(random.nextInt(1, PARTITION_COUNT));
            positions[random.nextInt(PARTITION_COUNT)] /= random.nextInt(1, 3);
            int producedIndex = random.nextInt(PARTITION_COUNT);
            producer.produceRecords(topic, producedIndex, endOffsets[producedIndex], ++endOffsets[producedIndex], 10);

            FetchSessionHandler.Builder builder = handler.newBuilder();
            assignment.stream()
                    .forEach(index -> builder.add(
                            new TopicPartition(topic.name(), index),
                            new FetchRequest.PartitionData(
                                    KafkaIds.toKafkaUuid(topic.id()),
                                    positions[index],
                                    -1,
                                    1 << 20,
                                    Optional.empty())));
            FetchSessionHandler.FetchRequestData changes = builder.build();
            consumer.sendRequest(
                    FetchRequest.Builder.forConsumer(version, 0, 1, changes.toSend())
                            .metadata(changes.metadata())
                            .removed(changes.toForget())
                            .build(version)
                            .data(),
                    version);
            FetchResponseData response = consumer.receiveResponse(FetchResponseData.class);

            assertThat(handler.handleResponse(FetchResponse.of(response), version))
                    .isTrue();
            for (PartitionData result : listResults(response)) {
                Requests.listOffsets(result)
                        .forEach(offset -> assertThat(offset).isEqualTo(positions[result.partitionIndex()]++));
            }
            assertThat(assignment.stream()).allMatch(index -> positions[index] == endOffsets[index]);
        }
        assertThat(cluster.getCount(1, "kafka_incremental_fetch_responses_total"))
                .isEqualTo(299);
    }

    private List<PartitionData> fetchInSession(FetchPartition... positions) {
        FetchResponseData response = consumer.callApi(
                Requests.createFetch(topic, positions).setSessionId(sessionId).setSessionEpoch(nextEpoch++),
                FetchResponseData.class);
        sessionId = response.sessionId();
        assertThat(sessionId).isNotZero();
        return listResults(response);
    }

    private static List<PartitionData> listResults(FetchResponseData response) {
        return response.responses().stream()
                .flatMap(topicResponse -> topicResponse.partitions().stream())
                .toList();
    }
}
