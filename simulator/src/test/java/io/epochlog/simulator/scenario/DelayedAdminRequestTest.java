package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static io.epochlog.simulator.scenario.Scenario.B;
import static io.epochlog.simulator.scenario.Scenario.C;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.kafka.session.Session;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.security.Acl;
import io.epochlog.runtime.Invariants;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.wire.EncodedRequest;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Administrative requests that reach a broker or the controller after their client gave up. */
final class DelayedAdminRequestTest {
    private static final PartitionId NEW_PARTITION_ID = new PartitionId(new UUID(2, 2), 0);

    private final ClusterScenario scenario = new ClusterScenario();

    @Test
    void deletionFromOlderConnectionKeepsRecordsOfRecreatedTopic() {
        KafkaTestClient delayedClient = scenario.connectClient(A);
        scenario.callController(B, new ControllerRequest.DeleteTopic(Scenario.TOPIC_ID));
        scenario.callController(
                B,
                new ControllerRequest.CreateTopic(
                        NEW_PARTITION_ID.topicId(),
                        Scenario.TOPIC_NAME,
                        -1,
                        -1,
                        List.of(List.of(A, B, C)),
                        Map.of(),
                        false));
        scenario.waitUntil(() -> scenario.isEpochCommitted(A, NEW_PARTITION_ID));
        scenario.commitRecords(A, 10);

        assertThat(delayedClient.deleteRecords(5)).isEqualTo("NOT_CONTROLLER");
        assertThat(delayedClient.isClosed()).isTrue();
        assertThat(scenario.getImage().findPartition(NEW_PARTITION_ID).minLogStartOffset())
                .isZero();

        scenario.checker.getDeletionChecker().recordDeletionRequest(NEW_PARTITION_ID, 5);
        assertThat(scenario.connectClient(A).deleteRecords(5)).isEqualTo("logStartOffset=5");
    }

    @Test
    void refusedProduceRequestMakesNoOwnChangeConflict() {
        KafkaTestClient client = scenario.connectClient(A);
        client.sendSoftwareName("librdkafka");
        client.sendRequest(createRetentionChange("5000"), 2);
        scenario.runForMs(1_000);
        MemoryRecords corruptBatch = KafkaTestClient.createBatch(1, 0, 1);
        corruptBatch.buffer().put(corruptBatch.sizeInBytes() - 1, (byte) 1);
        client.sendProduce(0, corruptBatch);
        scenario.runForMs(1_000);

        client.sendRequest(createRetentionChange("6000"), 2);
        scenario.runForMs(5_000);

        assertThat(scenario.getImage().findTopic(Scenario.TOPIC_ID).config().getRetentionMs())
                .isEqualTo(6_000);
    }

    @Test
    void deletionByNameFailsAtBrokerThatMissedTheRecreation() {
        scenario.partitionNode(A, SimulatedCluster.CONTROLLER_IDS);
        scenario.callController(B, new ControllerRequest.DeleteTopic(Scenario.TOPIC_ID));
        scenario.callController(
                B,
                new ControllerRequest.CreateTopic(
                        NEW_PARTITION_ID.topicId(), Scenario.TOPIC_NAME, 1, 3, List.of(), Map.of(), false));
        scenario.simulation.scheduleMs(1_100, scenario.simulation.getNetwork()::unblockAllLinks);

        assertThat(scenario.connectClient(A).deleteTopic()).isEqualTo("REQUEST_TIMED_OUT");
    }

    @Test
    void deletionIsNotSentToControllersThatStartAfterItsClientDisconnected() {
        scenario.commitRecords(A, 10);
        scenario.runForMs(500);
        SimulatedCluster.CONTROLLER_IDS.forEach(id -> scenario.getNode(id).kill());
        KafkaTestClient client = scenario.connectClient(A);
        scenario.simulation.scheduleMs(1_500, client::close);
        assertThat(client.deleteRecords(5)).isEqualTo(KafkaTestClient.DISCONNECTED);

        SimulatedCluster.CONTROLLER_IDS.forEach(scenario.cluster::startNode);
        scenario.runForMs(6_000);

        assertThat(scenario.getState().minLogStartOffset()).isZero();
    }

    @Test
    void connectionAcceptedAfterPauseCountsAsOlderThanThePause() {
        ControllerChannel channel = scenario.getBroker(C).node().getController();
        long indexBeforePause = channel.getImageIndexForNewConnection();
        scenario.getNode(C).pause();
        scenario.runForMs(3_000);
        scenario.getNode(C).resume();
        scenario.waitUntil(() -> channel.getImage().getIndex() > indexBeforePause);
        assertThat(channel.getImageIndexForNewConnection()).isEqualTo(indexBeforePause);

        scenario.runForMs(1_000);
        assertThat(channel.getImageIndexForNewConnection())
                .isEqualTo(channel.getImage().getIndex());
    }

    @Test
    void kafkaPythonRepeatsRefusedDeletionOnTheSameConnection() {
        RecordingConnection connection = new RecordingConnection();
        ClientSession session = scenario.getBroker(A).node().openSession(connection);
        scenario.callController(
                B,
                new ControllerRequest.CreateTopic(
                        NEW_PARTITION_ID.topicId(), "newer", 1, 3, List.of(), Map.of(), false));
        ApiMessage deletion = new DeleteTopicsRequestData().setTopicNames(List.of(Scenario.TOPIC_NAME, "newer"));

        sendAsKafkaPython(session, deletion);
        assertThat(scenario.getImage().listVisibleTopics()).hasSize(2);
        assertThat(connection.responseCount).isEqualTo(1);
        assertThat(connection.closed).isFalse();

        sendAsKafkaPython(session, deletion);
        assertThat(scenario.getImage().listVisibleTopics()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1500, 1000", "60000, -1"})
    void kafkaPythonRaisesItsOwnRetentionOverAnOlderConnectionThatStaysOpen(long disconnectDelayMs, long expectedMs) {
        assertThat(sendSettingOverOlderConnection("1000", "-1", disconnectDelayMs))
                .isEqualTo(expectedMs);
    }

    @Test
    void clientThatPicksAnyConnectionRecreatesAndAltersItsTopic() {
        List<KafkaTestClient> connections =
                IntStream.of(A, B, C).mapToObj(scenario::connectClient).toList();
        List<ApiMessage> requests = List.of(
                new DeleteTopicsRequestData().setTopicNames(List.of(Scenario.TOPIC_NAME)),
                createTopicCreation(),
                createRetentionChange("5000"),
                createRetentionChange("6000"));

        for (int index = 0; index < requests.size(); index++) {
            connections.get(index % connections.size()).sendRequest(requests.get(index), 2);
            scenario.runForMs(3_000);
        }

        assertThat(connections).noneMatch(KafkaTestClient::isClosed);
        assertThat(scenario.getImage().findTopic(Scenario.TOPIC_NAME).config().getRetentionMs())
                .isEqualTo(6_000);
    }

    /** The first row is KafkaJS, which sends no software name. */
    @ParameterizedTest
    @CsvSource({
        "billing, , 1",
        "sarama, , 3",
        "billing, sarama, 3",
        "kafka-python-2.3.0, , 3",
        "billing, kgo, 4",
        "aiokafka-0.10.0, , 3",
        "billing, , 3"
    })
    void delayedDeletionKeepsTopicThatTheSameClientRecreated(String clientId, String softwareName, int version) {
        assertThat(deleteRecreatedTopicOverOlderConnection(clientId, softwareName, version, 1_000))
                .isFalse();
    }

    /** A client whose connection is reset abandons the request before its timeout. */
    @Test
    void deletionWithinItsTimeoutKeepsTopicThatKafkaPythonRecreated() {
        assertThat(deleteRecreatedTopicOverOlderConnection("kafka-python-2.3.0", null, 3, 30_000))
                .isFalse();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void javaClientReplacesItsOwnSettingOverAnOlderConnection() {
        KafkaTestClient olderConnection = scenario.connectClient(A);
        olderConnection.sendSoftwareName("apache-kafka-java");
        scenario.connectClient(B).sendRequest(createRetentionChange("5000"), 2);
        scenario.runForMs(1_000);

        olderConnection.sendRequest(createRetentionChange("6000"), 2);
        scenario.runForMs(5_000);

        assertThat(olderConnection.isClosed()).isFalse();
    }

    /** The deletion resembles one that the client abandoned before it created the topic. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aiokafkaDeletesItsOwnTopicOverAnOlderConnection() {
        String result = Scenario.runSetUp(() -> {
            assertThat(scenario.connectClient(A).deleteTopic()).isEqualTo("deleted");
            KafkaTestClient olderConnection = scenario.connectClient(A);
            KafkaTestClient newerConnection = scenario.connectClient(B);
            olderConnection.clientId = "aiokafka-0.12.0";
            newerConnection.clientId = olderConnection.clientId;
            newerConnection.callApi(createTopicCreation(), 3);
            scenario.waitUntil(() -> scenario.getImage().findTopic(Scenario.TOPIC_NAME) != null);
            return olderConnection.deleteTopic();
        });

        assertThat(result).isEqualTo("deleted");
    }

    @Test
    void librdkafkaDoesNotReplaceTheSettingOfAClientWithTheSameId() {
        KafkaTestClient delayedClient = scenario.connectClient(A);
        delayedClient.sendSoftwareName("librdkafka");
        scenario.connectClient(A).sendRequest(createRetentionChange("-1"), 2);
        scenario.runForMs(1_000);

        delayedClient.sendRequest(createRetentionChange("1000"), 2);
        scenario.runForMs(5_000);

        assertThat(scenario.getImage().findTopic(Scenario.TOPIC_ID).config().getRetentionMs())
                .isEqualTo(-1);
    }

    @ParameterizedTest
    @CsvSource({"1500, -1", "60000, 1000"})
    void kafkaPythonLowersItsOwnRetentionOnlyIfItStaysConnected(long disconnectDelayMs, long expectedMs) {
        assertThat(sendSettingOverOlderConnection("-1", "1000", disconnectDelayMs))
                .isEqualTo(expectedMs);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void kafkaPythonWhoseDisconnectIsDelayedDoesNotReplaceItsLaterSetting() {
        assertThat(sendSettingOverOlderConnection("-1", "1000", 3_000)).isEqualTo(-1);
    }

    /** The brokers receive the same as from a client that creates the topic and then sets its retention. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void settingOfUnnamedClientSparesTopicThatItCreatedLater() {
        KafkaTestClient abandoned = scenario.connectClient(A);
        KafkaTestClient client = scenario.connectClient(B);
        client.deleteTopic();
        client.callApi(createTopicCreation(), 2);

        abandoned.sendRequest(createRetentionChange("1000"), 2);
        scenario.runForMs(5_000);

        assertThat(scenario.getImage().findTopic(Scenario.TOPIC_NAME).config().getRetentionMs())
                .isEqualTo(-1);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void deletionTakesNoEffectAfterItsTimeoutWheneverTheControllersStall() {
        for (long delayNanos = 0; delayNanos < 50_000_000; delayNanos += 500_000) {
            ClusterScenario stalling = new ClusterScenario();
            stalling.simulation.scheduleNanos(
                    delayNanos,
                    () -> SimulatedCluster.CONTROLLER_IDS.forEach(
                            id -> stalling.getNode(id).stallLoops("raft", 8_000)));
            stalling.connectClient(A).deleteTopic();
            boolean deletedInTime = stalling.getImage().findTopic(Scenario.TOPIC_NAME) == null;
            stalling.runForMs(10_000);

            assertThat(stalling.getImage().findTopic(Scenario.TOPIC_NAME) == null)
                    .isEqualTo(deletedInTime);
        }
    }

    @Test
    void delayedPurgeKeepsRecordsThatFollowedAnotherPurge() {
        scenario.commitRecords(A, 10);
        KafkaTestClient delayedClient = scenario.connectClient(A);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 10);
        assertThat(scenario.connectClient(A).deleteRecords(-1)).isEqualTo("logStartOffset=10");
        scenario.commitRecords(A, 20);

        assertThat(delayedClient.deleteRecords(-1)).isEqualTo("NOT_CONTROLLER");
        assertThat(scenario.getState().minLogStartOffset()).isEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({
        "apache-kafka-java, 200, 0",
        "apache-kafka-java, 60000, 0",
        "librdkafka, 200, 0",
        "librdkafka, 60000, 10"
    })
    void purgeOnIdleConnectionNeedsAClientThatStillWaits(
            String softwareName, long disconnectDelayMs, long expectedStartOffset) {
        KafkaTestClient client = scenario.connectClient(A);
        client.sendSoftwareName(softwareName);
        scenario.runForMs(3_000);
        scenario.commitRecords(A, 10);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 10);
        scenario.simulation.scheduleMs(disconnectDelayMs, client::close);

        client.deleteRecords(-1);
        scenario.runForMs(1_000);

        assertThat(scenario.getState().minLogStartOffset()).isEqualTo(expectedStartOffset);
        KafkaTestClient newClient = scenario.connectClient(A);
        newClient.sendSoftwareName(softwareName);
        assertThat(newClient.deleteRecords(-1)).isEqualTo("logStartOffset=10");
    }

    @ParameterizedTest
    @CsvSource({"0, 200, 0", "400, 400, 0", "0, 60000, 10"})
    void purgeBehindDelayedMetadataRequestWaitsForDisconnect(
            long arrivalGapMs, long disconnectDelayMs, long expectedStartOffset) {
        KafkaTestClient client = scenario.connectClient(A);
        client.sendSoftwareName("librdkafka");
        scenario.runForMs(3_000);
        scenario.commitRecords(A, 10);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 10);
        client.findLeader();
        scenario.runForMs(arrivalGapMs);
        scenario.simulation.scheduleMs(disconnectDelayMs, client::close);

        client.deleteRecords(-1);
        scenario.runForMs(1_000);

        assertThat(scenario.getState().minLogStartOffset()).isEqualTo(expectedStartOffset);
    }

    /** Java sends nothing before the response to its previous request. */
    @Test
    void purgeOfJavaClientNeedsOnlyResponseThatFollowsTheLastRecord() {
        KafkaTestClient client = scenario.connectClient(A);
        client.sendSoftwareName("apache-kafka-java");
        scenario.commitRecords(A, 10);
        scenario.runForMs(10);
        client.findLeader();
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 10);

        assertThat(client.deleteRecords(-1)).isEqualTo("logStartOffset=10");
    }

    @ParameterizedTest
    @CsvSource({
        "scenario, false, 0, logStartOffset=10",
        "scenario, true, 0, disconnected",
        "other, false, 0, disconnected",
        "scenario, false, 6000, disconnected"
    })
    void onlyRepetitionOfRefusedPurgeDeletesUpToItsHighWatermark(
            String clientId, boolean connectsBeforeRefusal, long delayMs, String expectedResult) {
        KafkaTestClient olderClient = scenario.connectClient(A);
        olderClient.sendSoftwareName("apache-kafka-java");
        KafkaTestClient refusedClient = scenario.connectClient(A);
        refusedClient.sendSoftwareName("apache-kafka-java");
        scenario.runForMs(10);
        scenario.commitRecords(A, 10);
        assertThat(refusedClient.deleteRecords(-1)).isEqualTo(KafkaTestClient.DISCONNECTED);
        scenario.runForMs(delayMs);
        KafkaTestClient client = connectsBeforeRefusal ? olderClient : scenario.connectClient(A);
        client.clientId = clientId;
        if (!connectsBeforeRefusal) {
            client.sendSoftwareName("apache-kafka-java");
        }
        scenario.runForMs(10);
        scenario.commitRecords(A, 5);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 10);

        assertThat(client.deleteRecords(-1)).isEqualTo(expectedResult);
    }

    @Test
    void deletionThatTimesOutWhileTheQuorumCannotWriteNeverTakesEffect() {
        scenario.runForMs(3_000);
        SimulatedCluster.CONTROLLER_IDS.forEach(id -> scenario.getNode(id).stallLoops("raft", 15_000));

        assertThat(scenario.connectClient(A).deleteTopic()).isEqualTo("REQUEST_TIMED_OUT");
        scenario.runForMs(30_000);

        assertThat(scenario.getImage().findTopic(Scenario.TOPIC_NAME)).isNotNull();
        assertThat(scenario.connectClient(A).deleteTopic()).isEqualTo("deleted");
    }

    @Test
    void purgeKeepsRecordsThatAreCommittedWhileItWaitsForTheController() {
        scenario.commitRecords(A, 10);
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 15);
        scenario.partitionNode(A, SimulatedCluster.CONTROLLER_IDS);
        scenario.simulation.scheduleMs(100, () -> scenario.sendRecords(A, 5));
        scenario.simulation.scheduleMs(300, scenario.simulation.getNetwork()::unblockAllLinks);

        assertThat(scenario.connectClient(A).deleteRecords(-1)).isEqualTo("logStartOffset=10");
        assertThat(scenario.getLog(A).getHighWatermark()).isEqualTo(15);
    }

    @Test
    void settingOfJavaClientWithLateDisconnectSparesNewerTopic() {
        KafkaTestClient client = scenario.connectClient(A);
        client.sendSoftwareName("apache-kafka-java");
        scenario.runForMs(3_000);
        scenario.callController(
                B,
                new ControllerRequest.CreateTopic(
                        NEW_PARTITION_ID.topicId(), "newer", 1, 3, List.of(), Map.of(), false));
        AlterConfigsRequestData request = createRetentionChange("1000");
        request.resources().iterator().next().setResourceName("newer");

        client.sendRequest(request, 2);
        scenario.runForMs(1_000);

        assertThat(scenario.getImage().findTopic("newer").config().getRetentionMs())
                .isEqualTo(-1);
    }

    @Test
    void checkedRequestIsExecutedWholeAlthoughItEvictsForeignChanges() {
        ClientSession session = scenario.getBroker(A).node().openSession(new RecordingConnection());
        scenario.callController(
                B,
                new ControllerRequest.AlterAcls(
                        IntStream.range(0, 9_999)
                                .mapToObj(index -> new Acl("User:" + index, "*", 2, "events", false, 3, true))
                                .toList(),
                        false));
        scenario.runForMs(100);
        var request = new CreateTopicsRequestData();
        IntStream.range(0, 5)
                .forEach(index -> request.topics()
                        .add(new CreateTopicsRequestData.CreatableTopic()
                                .setName("topic" + index)
                                .setNumPartitions(1)
                                .setReplicationFactor((short) 3)));

        sendAsKafkaPython(session, request);

        assertThat(scenario.getImage().listVisibleTopics()).hasSize(6);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void delayedPurgeKeepsRecordsThatWereAcknowledgedAfterItWasSent() {
        KafkaTestClient delayedClient = scenario.connectClient(A);
        scenario.runForMs(10);
        scenario.sendRecords(A, 10).receiveProduceResult();
        scenario.checker.getDeletionChecker().recordDeletionRequest(Scenario.PARTITION_ID, 10);

        delayedClient.deleteRecords(-1);

        assertThat(scenario.getState().minLogStartOffset()).isEqualTo(0);
    }

    @ParameterizedTest
    @CsvSource({"librdkafka", "apache-kafka-java", "sarama"})
    void delayedGroupDeletionsKeepLaterCommit(String softwareName) {
        int coordinatorId = waitForCoordinatorId();
        KafkaTestClient delayedClient = scenario.connectClient(coordinatorId);
        delayedClient.sendSoftwareName(softwareName);
        KafkaTestClient client = scenario.connectClient(coordinatorId);
        assertThat(client.commitGroupOffset(0)).isEqualTo("committed");

        for (int index = 0; index < 2; index++) {
            delayedClient.sendRequest(new DeleteGroupsRequestData().setGroupsNames(List.of("billing")), 2);
        }
        scenario.runForMs(6_000);

        assertThat(delayedClient.isClosed()).isTrue();
        assertThat(client.fetchGroupOffset()).isEqualTo("offset=0");
    }

    private int waitForCoordinatorId() {
        return IntStream.generate(() -> {
                    scenario.runForMs(1_000);
                    return scenario.connectClient(A).findCoordinatorId();
                })
                .limit(10)
                .max()
                .orElseThrow();
    }

    /** Returns whether the recreated topic was deleted. */
    private boolean deleteRecreatedTopicOverOlderConnection(
            String clientId, String softwareName, int version, int timeoutMs) {
        Session olderSession = (Session) scenario.getBroker(A).node().openSession(new RecordingConnection());
        ClientSession newerSession = scenario.getBroker(A).node().openSession(new RecordingConnection());
        if (softwareName != null) {
            olderSession.setClientSoftware(softwareName, "1");
        }
        ApiMessage deletion = new DeleteTopicsRequestData()
                .setTopicNames(List.of(Scenario.TOPIC_NAME))
                .setTimeoutMs(timeoutMs);
        for (ApiMessage request : List.of(deletion, createTopicCreation())) {
            enqueueRequest(newerSession, request, 2, clientId);
            scenario.runForMs(1_000);
        }
        Invariants.checkState(
                !scenario.getImage().findTopic(Scenario.TOPIC_NAME).id().equals(Scenario.TOPIC_ID),
                "the topic was not recreated");

        enqueueRequest(olderSession, deletion, version, clientId);
        scenario.runForMs(5_000);
        return scenario.getImage().findTopic(Scenario.TOPIC_NAME) == null;
    }

    private static CreateTopicsRequestData createTopicCreation() {
        var creation = new CreateTopicsRequestData();
        creation.topics()
                .add(new CreateTopicsRequestData.CreatableTopic()
                        .setName(Scenario.TOPIC_NAME)
                        .setNumPartitions(1)
                        .setReplicationFactor((short) 3));
        return creation;
    }

    /** Returns the resulting {@code retention.ms}. */
    private long sendSettingOverOlderConnection(String firstValue, String secondValue, long disconnectDelayMs) {
        ClientSession olderSession = scenario.getBroker(A).node().openSession(new RecordingConnection());
        sendAsKafkaPython(
                scenario.getBroker(A).node().openSession(new RecordingConnection()), createRetentionChange(firstValue));
        scenario.getBroker(A).runtime().loop().scheduleMs(disconnectDelayMs, olderSession::handleClose);
        sendAsKafkaPython(olderSession, createRetentionChange(secondValue));
        scenario.runForMs(5_000);
        return scenario.getImage().findTopic(Scenario.TOPIC_ID).config().getRetentionMs();
    }

    private static AlterConfigsRequestData createRetentionChange(String retentionMs) {
        var resource = new AlterConfigsRequestData.AlterConfigsResource()
                .setResourceType(ConfigResource.Type.TOPIC.id())
                .setResourceName(Scenario.TOPIC_NAME);
        resource.configs()
                .add(new AlterConfigsRequestData.AlterableConfig()
                        .setName("retention.ms")
                        .setValue(retentionMs));
        var request = new AlterConfigsRequestData();
        request.resources().add(resource);
        return request;
    }

    private void sendAsKafkaPython(ClientSession session, ApiMessage request) {
        enqueueAsKafkaPython(session, request);
        scenario.runForMs(1_000);
    }

    private void enqueueAsKafkaPython(ClientSession session, ApiMessage request) {
        enqueueRequest(session, request, 2, "kafka-python-2.3.0");
    }

    private void enqueueRequest(ClientSession session, ApiMessage request, int version, String clientId) {
        scenario.getBroker(A)
                .runtime()
                .loop()
                .execute(session.decodeRequest(EncodedRequest.encodeRequest(request, version, clientId, 0)
                        .payload()));
    }

    private static final class RecordingConnection implements ClientConnection {
        private int responseCount;
        private boolean closed;

        @Override
        public InetAddress getClientAddress() {
            return InetAddress.getLoopbackAddress();
        }

        @Override
        public void send(ResponseFrame frame) {
            responseCount++;
        }

        @Override
        public void setReadingPaused(boolean paused) {}

        @Override
        public void close() {
            closed = true;
        }
    }
}
