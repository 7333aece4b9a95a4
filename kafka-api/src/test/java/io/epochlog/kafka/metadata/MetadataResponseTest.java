package io.epochlog.kafka.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.metadata.BrokerState;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.network.Endpoint;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Clients replace their cache with each Metadata response, so none may be incomplete. */
class MetadataResponseTest {
    private final TestCluster cluster = new TestCluster();

    @Test
    void closesConnectionsInsteadOfOmittingPartitionsUnderOverload() {
        cluster.createTopic("events", 2);
        cluster.controller.commitRecords(IntStream.range(0, 2_000)
                .<MetadataRecord>mapToObj(index ->
                        new MetadataRecord.PutTopic(new UUID(9, index), "t".repeat(240) + index, TopicConfig.DEFAULTS))
                .toList());
        List<TestClient> clients =
                Stream.generate(() -> cluster.connectClient(1)).limit(5_000).toList();
        for (int index = 0; index < clients.size(); index++) {
            clients.get(index).discardsResponses = index % 20 != 0;
            clients.get(index).sendRequest(new MetadataRequestData().setTopics(null));
        }

        cluster.simulation.runForMs(11_000);

        assertThat(clients)
                .filteredOn(client -> client.closed)
                .isNotEmpty()
                .hasSize((int) cluster.getCount(1, "kafka_metadata_refusals_total"))
                .anyMatch(client -> !client.discardsResponses)
                .allMatch(client -> client.getResponseCount() == 0);
        assertThat(clients)
                .filteredOn(client -> !client.closed && !client.discardsResponses)
                .map(client -> client.receiveResponse(MetadataResponseData.class)
                        .topics()
                        .find("events")
                        .partitions()
                        .size())
                .containsOnly(2);
    }

    @Test
    void sharesAllTopicBytesBetweenResponses() {
        cluster.createTopic("events", 800);
        cluster.createTopic("invoices", 1);
        TestClient first = cluster.connectClient(1);
        TestClient second = cluster.connectClient(1);

        first.callApi(new MetadataRequestData().setTopics(null), MetadataResponseData.class);
        second.callApi(new MetadataRequestData().setTopics(null), MetadataResponseData.class);

        Set<byte[]> firstBlocks = Collections.newSetFromMap(new IdentityHashMap<>());
        firstBlocks.addAll(Objects.requireNonNull(first.sharedBlocks));
        List<byte[]> secondBlocks = Objects.requireNonNull(second.sharedBlocks);
        assertThat(firstBlocks.contains(secondBlocks.get(1)))
                .as("the broker list")
                .isTrue();
        assertThat(secondBlocks.subList(3, secondBlocks.size() - 1))
                .as("the blocks between the topic count and the response's last fields")
                .hasSizeGreaterThanOrEqualTo(9)
                .allMatch(firstBlocks::contains);
    }

    @Test
    void unsentSharedResponseDelaysTheNextRequestOfItsConnection() {
        TestClient client = cluster.connectClient(1);
        client.setUnsentSharedBytes(1_680_000);
        client.sendRequest(new MetadataRequestData());
        cluster.simulation.runForMs(100);
        assertThat(client.getResponseCount()).isZero();

        client.setUnsentSharedBytes(0);
        cluster.simulation.runForMs(100);

        assertThat(client.getResponseCount()).isOne();
    }

    @Test
    void namesControllerThatHasTheListenerOfTheClient() {
        BrokerState broker = cluster.controller.getImage().findBroker(2);
        Endpoint endpoint = broker.profile().kafkaEndpoint();
        cluster.controller.commitRecords(List.of(new MetadataRecord.PutBroker(broker.withProfile(new BrokerProfile(
                endpoint, broker.profile().peerEndpoint(), "", "host", Map.of("outside", endpoint))))));
        cluster.simulation.runForMs(10);

        MetadataResponseData response =
                cluster.connectClient(2, "outside").callApi(new MetadataRequestData(), MetadataResponseData.class);

        assertThat(response.controllerId()).isEqualTo(2);
    }

    @Test
    void closesConnectionOfUnregisteredListenerInsteadOfListingNoBroker() {
        TestClient client = cluster.connectClient(2, "outside");

        client.sendRequest(new MetadataRequestData());
        cluster.simulation.runForMs(10);

        assertThat(client.closed).isTrue();
        assertThat(client.getResponseCount()).isZero();
    }

    @Test
    void describesTopicIdWithAuthorizedOperationsOnlyFromConfirmedImage() {
        UUID topicId = cluster.createTopic("events", 1).id();
        MetadataRequestData request = new MetadataRequestData()
                .setIncludeTopicAuthorizedOperations(true)
                .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic()
                        .setName(null)
                        .setTopicId(new Uuid(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits()))));
        assertThat(fetchTopicError(request)).isEqualTo(Errors.NONE);

        cluster.getBroker(1).channel().disconnect();

        assertThat(fetchTopicError(request)).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
        assertThat(fetchTopicError(request.setIncludeTopicAuthorizedOperations(false)))
                .isEqualTo(Errors.NONE);
    }

    /** KafkaJS sends admin requests to the named broker alone, and only the answering one is known to be reachable. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void namesAnsweringBrokerAsControllerToKafkaJs() {
        MetadataResponseData response = cluster.connectClient(2)
                .callApi(new MetadataRequestData().setTopics(List.of()), MetadataResponseData.class);

        assertThat(response.controllerId()).isEqualTo(2);
    }

    @Test
    void listsAllBrokersOnlyWhileNoneIsLive() {
        cluster.createTopic("events", 1);
        cluster.controller.setBrokerLive(2, false);
        cluster.controller.setBrokerLive(3, false);
        assertThat(fetchBrokerIds()).containsExactly(1);

        cluster.controller.setBrokerLive(1, false);
        assertThat(fetchBrokerIds()).containsExactly(1, 2, 3);
    }

    @Test
    void keepsFailedBrokerBrieflyOnlyForLibrdkafkaConsumers() {
        Topic topic = cluster.createTopic("events", 1);
        TestClient consumer = connectClient("librdkafka");
        consumer.fetchPartition(topic, Requests.createPosition(0, 0));
        TestClient admin = connectClient("confluent-kafka-python");
        cluster.controller.setBrokerLive(3, false);
        cluster.simulation.runForMs(3_000);

        assertThat(countBrokers(consumer, "events")).isEqualTo(3);
        assertThat(countBrokers(consumer)).isEqualTo(3);
        assertThat(countBrokers(admin, "events")).isEqualTo(2);
        assertThat(admin.callApi(Requests.createMetadata("events"), MetadataResponseData.class)
                        .brokers())
                .hasSize(2);
        assertThat(countBrokers(connectClient("apache-kafka-java"), "events")).isEqualTo(2);

        cluster.simulation.runForMs(8_000);
        assertThat(countBrokers(consumer, "events")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsFailedBrokerOnOtherConnectionOfLibrdkafkaConsumer(boolean fetches) {
        Topic topic = cluster.createTopic("events", 1);
        TestClient consumer = connectClient("librdkafka");
        if (fetches) {
            consumer.fetchPartition(topic, Requests.createPosition(0, 0));
        } else {
            consumer.sendRequest(new HeartbeatRequestData());
        }
        TestClient otherConnection = connectClient("librdkafka");
        cluster.controller.setBrokerLive(3, false);
        cluster.simulation.runForMs(100);

        assertThat(countBrokers(otherConnection, "events")).isEqualTo(3);
        assertThat(countBrokers(otherConnection))
                .as("an admin client's refresh of its brokers")
                .isEqualTo(2);
    }

    @Test
    void keepsFailedBrokerForLibrdkafkaConsumerThatHasOnlyValidatedPosition() {
        Topic topic = cluster.createTopic("events", 1);
        TestClient consumer = connectClient("librdkafka");
        consumer.callApi(Requests.createEpochLookup(topic, 0, -1), 2);
        cluster.controller.setBrokerLive(3, false);
        cluster.simulation.runForMs(100);

        assertThat(countBrokers(consumer, "events")).isEqualTo(3);
    }

    /** This request equals an admin client's DescribeTopics, which must not get the failed broker. */
    @Test
    @ExpectedToFail(withExceptions = AssertionFailedError.class)
    void keepsFailedBrokerForLibrdkafkaConsumerThatFetchesFromAnotherBroker() {
        Topic topic = cluster.createTopic("events", 1);
        cluster.moveLeader(topic, 0, 3);
        TestClient consumer = connectClient("librdkafka");
        cluster.controller.setBrokerLive(3, false);
        cluster.simulation.runForMs(100);

        assertThat(countBrokers(consumer, "events")).isEqualTo(3);
    }

    @Test
    void disconnectsJavaClientThatKnowsFewBrokersOnceAnotherReturns() {
        cluster.createTopic("events", 1);
        TestClient informed = connectClient("apache-kafka-java");
        TestClient uninformed = connectClient("apache-kafka-java");
        cluster.controller.setBrokerLive(3, false);
        cluster.simulation.runForMs(10);
        assertThat(countBrokers(informed, "events")).isEqualTo(2);
        cluster.controller.setBrokerLive(2, false);
        cluster.simulation.runForMs(10);
        assertThat(countBrokers(uninformed, "events")).isEqualTo(1);
        cluster.simulation.runForMs(500);
        assertThat(uninformed.closed).isFalse();

        cluster.controller.setBrokerLive(2, true);
        cluster.controller.setBrokerLive(3, true);
        cluster.simulation.runForMs(10);

        assertThat(uninformed.closed).isTrue();
        assertThat(informed.closed).isFalse();
    }

    @Test
    void failedValidationsCauseOneRefreshOfLibrdkafkaPerTopicAndInterval() {
        Topic first = cluster.createTopic("first", 1);
        Topic second = cluster.createTopic("second", 1);
        cluster.moveLeader(first, 0, 2);
        cluster.moveLeader(second, 0, 2);
        TestClient librdkafka = connectClient("librdkafka");
        TestClient javaClient = connectClient("apache-kafka-java");

        for (int round = 0; round < 2; round++) {
            assertThat(Stream.of(first, first, second).map(topic -> validatePosition(librdkafka, topic)))
                    .containsExactly(
                            Errors.NOT_LEADER_OR_FOLLOWER, Errors.REQUEST_TIMED_OUT, Errors.NOT_LEADER_OR_FOLLOWER);
            assertThat(Stream.of(first, first).map(topic -> validatePosition(javaClient, topic)))
                    .containsOnly(Errors.NOT_LEADER_OR_FOLLOWER);
            cluster.simulation.runForMs(500);
        }
    }

    private static Errors validatePosition(TestClient client, Topic topic) {
        return Errors.forCode(
                client.callApi(Requests.createEpochLookup(topic, 0, -1), OffsetForLeaderEpochResponseData.class)
                        .topics()
                        .find(topic.name())
                        .partitions()
                        .getFirst()
                        .errorCode());
    }

    private TestClient connectClient(String softwareName) {
        TestClient client = cluster.connectClient(1);
        client.callApi(new ApiVersionsRequestData().setClientSoftwareName(softwareName), ApiVersionsResponseData.class);
        return client;
    }

    private static int countBrokers(TestClient client, String... topicNames) {
        return client.callApi(
                        Requests.createMetadata(topicNames).setAllowAutoTopicCreation(false),
                        MetadataResponseData.class)
                .brokers()
                .size();
    }

    private Errors fetchTopicError(MetadataRequestData request) {
        MetadataResponseData response = cluster.connectClient(1).callApi(request, MetadataResponseData.class);
        return Errors.forCode(response.topics().iterator().next().errorCode());
    }

    private List<Integer> fetchBrokerIds() {
        cluster.simulation.runForMs(10);
        return cluster
                .connectClient(1)
                .callApi(Requests.createMetadata("events"), MetadataResponseData.class)
                .brokers()
                .stream()
                .map(MetadataResponseBroker::nodeId)
                .toList();
    }
}
