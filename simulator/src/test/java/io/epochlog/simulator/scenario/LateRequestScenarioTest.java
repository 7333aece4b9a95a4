package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.C;
import static io.epochlog.simulator.scenario.Scenario.TOPIC_NAME;
import static io.epochlog.simulator.scenario.TransactionScenario.GROUP_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.OrderRules;
import io.epochlog.metadata.Topic;
import io.epochlog.simulator.client.TransactionRequests;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests that reach a coordinator or a leader after their client has given up on them, and has continued on another connection. */
final class LateRequestScenarioTest {
    private final TransactionScenario producer = TransactionScenario.startProducer(1);
    private final TransactionRequests requests = producer.requests;
    private final ClusterScenario scenario = producer.scenario;

    /** {@code request} would undo {@code laterChange}, and {@code stateReader} would show that. */
    private record Conflict(ApiMessage request, int version, Runnable laterChange, Supplier<Object> stateReader) {}

    static Stream<Arguments> listKeyedApis() {
        return OrderRules.listApis(OrderRules.Rule.KEYED_AT_BROKER).stream()
                .flatMap(api -> Stream.of(Arguments.of(api, false), Arguments.of(api, true)));
    }

    @ParameterizedTest
    @MethodSource("listKeyedApis")
    void requestIsExecutedOnlyOnConnectionThatFollowsTheLaterChange(ApiKeys api, boolean failsOver) {
        Conflict conflict = createConflict(api);
        int brokerId = failsOver ? C : findReceiverId(api);
        KafkaTestClient abandoned = scenario.connectClient(brokerId);
        conflict.laterChange().run();
        if (failsOver) {
            producer.moveLeaders(C);
        }
        Object expectedState = conflict.stateReader().get();

        abandoned.sendRequest(conflict.request(), conflict.version());
        scenario.runForMs(500);
        assertThat(conflict.stateReader().get()).isEqualTo(expectedState);
        assertThat(abandoned.isClosed()).isTrue();

        scenario.connectClient(brokerId).sendRequest(conflict.request(), conflict.version());
        scenario.runForMs(500);
        assertThat(conflict.stateReader().get()).isNotEqualTo(expectedState);
    }

    @ParameterizedTest
    @CsvSource({
        "OFFSET_COMMIT, 8, scenario, , true",
        "INIT_PRODUCER_ID, 1, kafkajs, COORDINATOR_LOAD_IN_PROGRESS, true",
        "INIT_PRODUCER_ID, 4, sarama, , true",
        "PRODUCE, 7, kafkajs, NONE, false",
        "JOIN_GROUP, 5, kafkajs, NOT_COORDINATOR, true",
        "TXN_OFFSET_COMMIT, 1, kafkajs, UNKNOWN_TOPIC_OR_PARTITION, false",
        "TXN_OFFSET_COMMIT, 1, producer-1, UNKNOWN_TOPIC_OR_PARTITION, false",
        "TXN_OFFSET_COMMIT, 2, sarama, COORDINATOR_LOAD_IN_PROGRESS, true",
        "TXN_OFFSET_COMMIT, 0, kafka-python-producer-1, NONE, false",
        "TXN_OFFSET_COMMIT, 2, kafka-python-producer-1, NONE, false",
        "DELETE_GROUPS, 1, kafkajs, COORDINATOR_LOAD_IN_PROGRESS, true",
        "DELETE_GROUPS, 1, kafka-python-2.3.0, COORDINATOR_LOAD_IN_PROGRESS, false"
    })
    void answerSuitsTheClient(ApiKeys api, short version, String clientId, Errors expectedError, boolean closed) {
        Conflict conflict = createConflict(api);
        KafkaTestClient client = scenario.connectClient(findReceiverId(api));
        client.clientId = clientId;
        conflict.laterChange().run();

        client.sendRequest(conflict.request(), version);
        scenario.runForMs(100);

        assertThat(client.isClosed()).isEqualTo(closed);
        assertThat(client.hasResponse()).isEqualTo(expectedError != null);
        if (expectedError != null) {
            assertThat(receiveErrors(client, api, version)).containsExactly(expectedError);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "PRODUCE, librdkafka, scenario",
        "PRODUCE, apache-kafka-java, scenario",
        "TXN_OFFSET_COMMIT, librdkafka, scenario",
        "END_TXN, kafka-python, kafka-python-producer-1",
        "DELETE_GROUPS, kafka-python, kafka-python-2.3.0"
    })
    void clientThatDisconnectsAfterTimeoutsRepeatsItsRequestOnTheSameConnection(
            ApiKeys api, String softwareName, String clientId) {
        Conflict conflict = createConflict(api);
        KafkaTestClient client = scenario.connectClient(findReceiverId(api));
        client.clientId = clientId;
        client.sendSoftwareName(softwareName);
        conflict.laterChange().run();
        Object expectedState = conflict.stateReader().get();

        client.sendRequest(conflict.request(), conflict.version());
        assertThat(receiveErrors(client, api, conflict.version()))
                .singleElement()
                .matches(error -> error.exception() instanceof RetriableException);
        assertThat(conflict.stateReader().get()).isEqualTo(expectedState);

        client.sendRequest(conflict.request(), conflict.version());
        assertThat(receiveErrors(client, api, conflict.version())).containsExactly(Errors.NONE);
    }

    @Test
    void pipelinedBatchIsNoRetryOfItsRefusedPredecessor() {
        Conflict conflict = createConflict(ApiKeys.PRODUCE);
        KafkaTestClient abandoned = scenario.connectClient(A);
        abandoned.sendSoftwareName("librdkafka");
        conflict.laterChange().run();

        abandoned.callApi(conflict.request(), conflict.version());
        abandoned.callApi(createProduce(2), conflict.version());
        producer.endTransaction(true);

        assertThat(producer.readCommitted(0)).isEmpty();
    }

    @Test
    void earlierRequestIsAnsweredAndLaterOneIsNotStarted() {
        KafkaTestClient abandoned = producer.connectCoordinator();
        commitOffset(2);

        abandoned.sendFetch(0, -1, -1);
        abandoned.sendRequest(createCommit(1), 8);
        abandoned.sendRequest(requests.createAddOffsets(), 0);
        scenario.runForMs(500);

        assertThat(abandoned.receiveFetchResult()).isNotEqualTo(KafkaTestClient.DISCONNECTED);
        assertThat(abandoned.awaitResponse()).isFalse();
        assertThat(describeTransaction()).contains("Empty");
    }

    @ParameterizedTest
    @CsvSource({"kafkajs, 1, true", "sarama, 1, false", "kafkajs, 2, false"})
    void onlyKafkaJsEndsItsTransactionOnConnectionThatIsOlderThanTheCoordinator(
            String clientId, int version, boolean committed) {
        KafkaTestClient client = scenario.connectClient(C);
        client.clientId = clientId;
        producer.writeValue(0, "first");
        producer.moveLeaders(C);

        client.callApi(requests.createAddOffsets(), 1);
        client.sendRequest(requests.createEnd(true), version);
        scenario.runForMs(500);

        assertThat(client.isClosed()).isEqualTo(!committed);
        assertThat(producer.readCommitted(0)).hasSize(committed ? 1 : 0);
    }

    @Test
    void operatorsAbortKeepsLaterTransactionThatHasOnlyOffsets() {
        KafkaTestClient abandoned = producer.connectCoordinator();
        producer.writeGroupOffset(2);

        abandoned.sendRequest(createAbortMarker(Topic.OFFSETS_TOPIC_NAME), 1);
        scenario.waitUntil(abandoned::isClosed);
        producer.endTransaction(true);

        assertThat(producer.fetchStableGroupOffset()).isEqualTo("offset=2");
    }

    @ParameterizedTest
    @CsvSource({"false, offset=2", "true, offset=1"})
    void firstRequestCountsAsOldAsItsSlowHandshakeUnlessApiVersionsPrecedesIt(
            boolean negotiates, String expectedOffset) {
        commitOffset(2);
        scenario.runForMs(2_000);
        KafkaTestClient client = producer.connectCoordinator();
        client.maxHandshakeMs = 3_000;
        if (negotiates) {
            client.sendSoftwareName("librdkafka");
        }

        client.commitGroupOffset(1);

        assertThat(producer.fetchStableGroupOffset()).isEqualTo(expectedOffset);
    }

    /** The Transport of kafka-go has one request in flight on a connection. The other clients can have sent both commits at once. */
    @ParameterizedTest
    @CsvSource({"'', 1, 7, offset=3", "'', 1, 2, offset=2", "'', 0, 7, offset=2", "aiokafka-0.13, 1, 7, offset=2"})
    void commitOfKafkaGoCountsAsOldAsPreviousResponseOfItsConnection(
            String clientId, int firstCorrelationId, int version, String expectedOffset) {
        KafkaTestClient pooled = connectPooledClient(clientId, firstCorrelationId);
        commitOffset(2);
        pooled.callApi(createCommit(1).setGroupId("other"), version);

        pooled.sendRequest(createCommit(3), version);
        scenario.runForMs(500);

        assertThat(producer.fetchStableGroupOffset()).isEqualTo(expectedOffset);
    }

    @Test
    void commitOfKafkaGoKeepsChangeThatFollowsPreviousResponseOfItsConnection() {
        KafkaTestClient abandoned = connectPooledClient("", 1);
        abandoned.callApi(createCommit(1), 7);
        commitOffset(2);

        abandoned.sendRequest(createCommit(3), 7);
        scenario.runForMs(500);

        assertThat(producer.fetchStableGroupOffset()).isEqualTo("offset=2");
        assertThat(abandoned.isClosed()).isTrue();
    }

    /** It has the bytes and the timing of the abandoned commit above, and kafka-go does not repeat it. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void commitOfKafkaGoSucceedsOnPooledConnectionThatWasIdleDuringItsPreviousCommit() {
        String groupOffset = Scenario.runSetUp(() -> {
            KafkaTestClient idle = connectPooledClient("", 1);
            idle.callApi(createCommit(1), 7);
            connectPooledClient("", 1).callApi(createCommit(2), 7);

            idle.sendRequest(createCommit(3), 7);
            scenario.runForMs(500);
            return producer.fetchStableGroupOffset();
        });

        assertThat(groupOffset).isEqualTo("offset=3");
    }

    private KafkaTestClient connectPooledClient(String clientId, int firstCorrelationId) {
        KafkaTestClient client = producer.connectCoordinator();
        client.clientId = clientId;
        client.nextCorrelationId = firstCorrelationId;
        client.callApi(new ApiVersionsRequestData(), 0);
        return client;
    }

    /** sarama commits on the connection that it fetches on. A commit that it has abandoned there has the same bytes. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void commitSucceedsOnSharedConnectionThatIsOlderThanTheCoordinator() {
        String result = Scenario.runSetUp(() -> {
            assertThat(producer.getCoordinatorId()).isNotEqualTo(C);
            KafkaTestClient shared = scenario.connectClient(C);
            shared.clientId = "sarama";
            shared.findLeader();
            commitOffset(2);
            producer.moveLeaders(C);
            assertThat(producer.fetchStableGroupOffset()).isEqualTo("offset=2");
            return shared.commitGroupOffset(3);
        });

        assertThat(result).isEqualTo("committed");
    }

    @Test
    void kafkaJsBeginsTransactionWithOffsetsOnConnectionThatIsOlderThanTheCoordinator() {
        KafkaTestClient client = scenario.connectClient(C);
        producer.moveLeaders(C);

        client.callApi(requests.createAddOffsets(), 1);

        assertThat(describeTransaction()).contains("Ongoing");
    }

    @Test
    void commitKeepsLaterOffsetOfTransaction() {
        KafkaTestClient abandoned = producer.connectCoordinator();
        producer.writeGroupOffset(2);

        abandoned.sendRequest(createCommit(1), 8);
        scenario.runForMs(100);
        producer.endTransaction(true);

        assertThat(producer.fetchStableGroupOffset()).isEqualTo("offset=2");
    }

    /** A refusal after every commit would cost each transaction of protocol 1 a retry or a reconnection. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void batchThatItsProducerAbandonedBeforeCommittingJoinsNoLaterTransaction() {
        producer.writeValue(0, "first");
        KafkaTestClient abandoned = scenario.connectClient(A);
        producer.endTransaction(true);
        producer.beginTransaction();

        abandoned.callApi(createProduce(1), 10);
        producer.endTransaction(true);

        assertThat(producer.readCommitted(0)).containsExactly("first");
    }

    /** KafkaJS can lose and duplicate records when it retries, so none of its batches is refused. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void batchThatKafkaJsAbandonedBeforeAbortingJoinsNoLaterTransaction() {
        Conflict conflict = createConflict(ApiKeys.PRODUCE);
        KafkaTestClient abandoned = scenario.connectClient(A);
        conflict.laterChange().run();

        abandoned.sendRequest(conflict.request(), 7);
        scenario.runForMs(500);
        producer.endTransaction(true);

        assertThat(producer.readCommitted(0)).isEmpty();
    }

    /** KafkaJS keeps its connection after a timeout. The second request precedes the first one's refusal, or differs from it. */
    @ParameterizedTest
    @CsvSource({"0, 1", "200, 2"})
    void offsetsThatKafkaJsAbandonedTwiceJoinNoLaterTransaction(long delayMs, long secondOffset) {
        assertThat(areAbandonedOffsetsIgnored(delayMs, secondOffset)).isTrue();
    }

    /** The coordinator receives the same as from a KafkaJS producer that repeats the refused request. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void equalOffsetsThatArriveAfterTheRefusalJoinNoLaterTransaction() {
        assertThat(Scenario.runSetUp(() -> areAbandonedOffsetsIgnored(200, 1))).isTrue();
    }

    /** A proxy forwards an abandoned commit after its client's next one, over one connection of its own. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void lateCommitThroughMultiplexingProxyKeepsLaterOffset() {
        String offset = Scenario.runSetUp(() -> {
            KafkaTestClient proxy = producer.connectCoordinator();
            assertThat(proxy.commitGroupOffset(2)).isEqualTo("committed");
            proxy.callApi(createCommit(1), 8);
            return producer.fetchStableGroupOffset();
        });

        assertThat(offset).isEqualTo("offset=2");
    }

    /** The new coordinator receives the same as from KafkaJS, which cannot repeat a refused EndTxn. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void endOfUnnamedClientThatRepeatedItElsewhereCommitsNoLaterTransaction() {
        Conflict conflict = createConflict(ApiKeys.END_TXN);
        KafkaTestClient abandoned = scenario.connectClient(C);
        conflict.laterChange().run();
        producer.moveLeaders(C);

        abandoned.sendRequest(conflict.request(), 1);
        scenario.runForMs(500);

        assertThat(producer.readCommitted(0)).containsExactly("first");
    }

    private boolean areAbandonedOffsetsIgnored(long delayMs, long secondOffset) {
        Conflict conflict = createConflict(ApiKeys.TXN_OFFSET_COMMIT);
        KafkaTestClient abandoned = scenario.connectClient(findReceiverId(ApiKeys.TXN_OFFSET_COMMIT));
        abandoned.clientId = "kafkajs";
        conflict.laterChange().run();
        Object expectedState = conflict.stateReader().get();

        abandoned.sendRequest(conflict.request(), 1);
        if (delayMs > 0) {
            scenario.runForMs(delayMs);
        }
        abandoned.sendRequest(requests.createOffsetCommit(secondOffset), 1);
        scenario.runForMs(500);

        return conflict.stateReader().get().equals(expectedState);
    }

    private int findReceiverId(ApiKeys api) {
        return api == ApiKeys.PRODUCE || api == ApiKeys.WRITE_TXN_MARKERS ? A : producer.getCoordinatorId();
    }

    /** Also makes the changes that precede the request. */
    private Conflict createConflict(ApiKeys api) {
        return switch (api) {
            case OFFSET_COMMIT -> createOffsetConflict(createCommit(1), 8);
            case OFFSET_DELETE -> createOffsetConflict(createOffsetDeletion(), 0);
            case DELETE_GROUPS ->
                createOffsetConflict(new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP_ID)), 2);
            case JOIN_GROUP -> new Conflict(createJoin(), 9, this::joinClassicGroup, this::listClassicMembers);
            case LEAVE_GROUP -> new Conflict(createLeave(), 5, this::joinClassicGroup, this::listClassicMembers);
            case CONSUMER_GROUP_HEARTBEAT ->
                new Conflict(
                        createJoiningHeartbeat("earlier"),
                        1,
                        () -> producer.connectCoordinator().callApi(createJoiningHeartbeat(TOPIC_NAME), 1),
                        this::listSubscriptions);
            case INIT_PRODUCER_ID -> {
                producer.requests = requests.withIdentity(-1, (short) -1);
                yield new Conflict(
                        producer.requests.createInit(60_000), 4, producer::initProducer, this::describeTransaction);
            }
            case ADD_PARTITIONS_TO_TXN -> createBeginConflict(requests.createAddPartitions(List.of(0)));
            case ADD_OFFSETS_TO_TXN -> createBeginConflict(requests.createAddOffsets());
            case END_TXN -> createEndConflict(requests.createEnd(true), 2);
            case WRITE_TXN_MARKERS -> createEndConflict(createAbortMarker(TOPIC_NAME), 1);
            case PRODUCE -> {
                producer.writeValue(0, "aborted");
                yield new Conflict(
                        createProduce(1),
                        10,
                        () -> {
                            producer.endTransaction(false);
                            producer.beginTransaction();
                        },
                        () -> scenario.getLog(C).getLogEndOffset());
            }
            case TXN_OFFSET_COMMIT -> {
                producer.callCoordinator(requests.createAddOffsets(), 0);
                yield new Conflict(
                        requests.createOffsetCommit(1),
                        3,
                        () -> {
                            producer.endTransaction(false);
                            producer.callCoordinator(requests.createAddOffsets(), 0);
                        },
                        producer::fetchStableGroupOffset);
            }
            default -> throw new AssertionError("api=" + api + " has a key in OrderRules, but no scenario");
        };
    }

    private Conflict createOffsetConflict(ApiMessage request, int version) {
        return new Conflict(request, version, () -> commitOffset(2), producer::fetchStableGroupOffset);
    }

    private Conflict createBeginConflict(ApiMessage request) {
        return new Conflict(
                request,
                0,
                () -> {
                    producer.writeValue(0, "first");
                    producer.endTransaction(true);
                },
                this::describeTransaction);
    }

    private Conflict createEndConflict(ApiMessage request, int version) {
        producer.writeValue(0, "first");
        return new Conflict(
                request,
                version,
                () -> {
                    producer.endTransaction(true);
                    producer.writeValue(1, "second");
                },
                this::describeTransaction);
    }

    private void commitOffset(long offset) {
        assertThat(producer.connectCoordinator().commitGroupOffset(offset)).isEqualTo("committed");
    }

    private void joinClassicGroup() {
        KafkaTestClient member = producer.connectCoordinator();
        var join = (JoinGroupResponseData) member.callApi(createJoin(), 9);
        member.callApi(
                new SyncGroupRequestData()
                        .setGroupId(GROUP_ID)
                        .setMemberId(join.memberId())
                        .setGenerationId(join.generationId()),
                3);
    }

    private String describeTransaction() {
        var response = (DescribeTransactionsResponseData) producer.connectCoordinator()
                .callApi(
                        new DescribeTransactionsRequestData().setTransactionalIds(List.of(requests.transactionalId())),
                        0);
        var state = response.transactionStates().getFirst();
        return state.transactionState() + " with epoch=" + state.producerEpoch();
    }

    private List<String> listClassicMembers() {
        var response = (DescribeGroupsResponseData)
                producer.connectCoordinator().callApi(new DescribeGroupsRequestData().setGroups(List.of(GROUP_ID)), 5);
        return response.groups().getFirst().members().stream()
                .map(DescribeGroupsResponseData.DescribedGroupMember::memberId)
                .toList();
    }

    private List<String> listSubscriptions() {
        var response = (ConsumerGroupDescribeResponseData) producer.connectCoordinator()
                .callApi(new ConsumerGroupDescribeRequestData().setGroupIds(List.of(GROUP_ID)), 0);
        return response.groups().getFirst().members().getFirst().subscribedTopicNames();
    }

    private ApiMessage createProduce(int sequence) {
        return requests.createProduce(
                0,
                MemoryRecords.withTransactionalRecords(
                        Compression.NONE,
                        requests.producerId(),
                        requests.epoch(),
                        sequence,
                        new SimpleRecord(0, new byte[] {'x'})));
    }

    private ApiMessage createAbortMarker(String topicName) {
        return new WriteTxnMarkersRequestData()
                .setMarkers(List.of(new WriteTxnMarkersRequestData.WritableTxnMarker()
                        .setProducerId(requests.producerId())
                        .setProducerEpoch(requests.epoch())
                        .setTopics(List.of(new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
                                .setName(topicName)
                                .setPartitionIndexes(List.of(0))))));
    }

    private static List<Errors> receiveErrors(KafkaTestClient client, ApiKeys api, int version) {
        var bytes = MessageUtil.toByteBufferAccessor(client.receiveResponse(ApiMessage.class), (short) version);
        return List.copyOf(AbstractResponse.parseResponse(api, bytes, (short) version)
                .errorCounts()
                .keySet());
    }

    private static OffsetCommitRequestData createCommit(long offset) {
        return new OffsetCommitRequestData()
                .setGroupId(GROUP_ID)
                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName(TOPIC_NAME)
                        .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()
                                .setCommittedOffset(offset)))));
    }

    private static ApiMessage createOffsetDeletion() {
        OffsetDeleteRequestData request = new OffsetDeleteRequestData().setGroupId(GROUP_ID);
        request.topics()
                .add(new OffsetDeleteRequestData.OffsetDeleteRequestTopic()
                        .setName(TOPIC_NAME)
                        .setPartitions(List.of(new OffsetDeleteRequestData.OffsetDeleteRequestPartition())));
        return request;
    }

    private static ApiMessage createJoin() {
        JoinGroupRequestData request = new JoinGroupRequestData()
                .setGroupId(GROUP_ID)
                .setGroupInstanceId("instance")
                .setSessionTimeoutMs(45_000)
                .setRebalanceTimeoutMs(45_000)
                .setProtocolType("connect");
        request.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("default"));
        return request;
    }

    private static ApiMessage createLeave() {
        return new LeaveGroupRequestData()
                .setGroupId(GROUP_ID)
                .setMembers(List.of(new LeaveGroupRequestData.MemberIdentity().setGroupInstanceId("instance")));
    }

    private static ApiMessage createJoiningHeartbeat(String topicName) {
        return new ConsumerGroupHeartbeatRequestData()
                .setGroupId(GROUP_ID)
                .setMemberId("member")
                .setRebalanceTimeoutMs(45_000)
                .setSubscribedTopicNames(List.of(topicName))
                .setTopicPartitions(List.of());
    }
}
