package io.epochlog.kafka.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.operator.OperatorProtocol;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.metadata.Topic;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersRequestData.TopicPartitions;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionTest {
    private static final KafkaApiSettings SETTINGS = new KafkaApiSettings(
            1 << 20,
            1 << 20,
            4,
            10_000,
            15_000,
            1 << 20,
            1 << 20,
            30,
            false,
            1_000,
            Map.of(),
            50_000,
            SecuritySettings.DISABLED);

    private final TestCluster cluster = new TestCluster(SETTINGS);
    private final Topic topic = cluster.createTopic("events", 2);
    private final TestClient client = cluster.connectClient(1);

    @Test
    void appendsPipelinedRequestsAtOnceAndAnswersInOrder() {
        cluster.partitionBroker(1);
        IntStream.range(0, 3)
                .forEach(sequence ->
                        client.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(sequence, 1, 10))));
        client.sendRequest(Requests.createProduce(topic, 9, Requests.createBatch(0, 1, 10)));
        cluster.simulation.runForMs(50);
        assertThat(cluster.findLog(topic, 0, 1).getLogEndOffset()).isEqualTo(3);
        assertThat(client.getResponseCount()).isZero();
        assertThat(client.readingPaused).isTrue();
        cluster.simulation.getNetwork().unblockAllLinks();
        assertThat(IntStream.range(0, 4)
                        .mapToLong(_ -> client.receiveProduceResponse().baseOffset()))
                .containsExactly(0L, 1L, 2L, -1L);
        assertThat(client.readingPaused).isFalse();
    }

    @Test
    void pausesAllProducersButNoConsumerAtBrokerLimit() {
        TestClient idleProducer = cluster.connectClient(1);
        idleProducer.produceRecords(topic, 1, 0, 1, 10);
        TestClient consumer = cluster.connectClient(1);
        consumer.fetchPartition(topic, Requests.createPosition(1, 0));
        cluster.partitionBroker(1);
        client.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(0, 1, 11_000)));
        cluster.simulation.runForMs(10);
        assertThat(List.of(client.readingPaused, idleProducer.readingPaused)).containsExactly(true, false);
        cluster.connectClient(1).sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(1, 1, 5_000)));
        cluster.simulation.runForMs(10);
        assertThat(List.of(idleProducer.readingPaused, consumer.readingPaused)).containsExactly(true, false);
        client.close();
        cluster.simulation.getNetwork().unblockAllLinks();
        cluster.simulation.runUntil(() -> !idleProducer.readingPaused, 500);
    }

    @Test
    void buildsNoResponseWhileClientTakesNone() {
        client.setUnsentBytes(1 << 20);
        client.sendRequest(Requests.createMetadata("events"));
        cluster.simulation.runForMs(50);
        assertThat(client.getResponseCount()).isZero();
        client.setUnsentBytes(0);
        assertThat(client.receiveResponse(MetadataResponseData.class).topics()).hasSize(1);
    }

    @Test
    void pipelinesOffsetCommitsButNotOffsetFetchBehindThem() {
        client.sendRequest(new OffsetCommitRequestData());
        client.sendRequest(new OffsetCommitRequestData());
        client.sendRequest(new OffsetFetchRequestData());
        cluster.simulation.runForMs(10);
        assertThat(cluster.groupCallbacks).hasSize(2);
        cluster.groupCallbacks.get(1).accept(new OffsetCommitResponseData().setThrottleTimeMs(1));
        cluster.groupCallbacks.get(0).accept(new OffsetCommitResponseData().setThrottleTimeMs(0));
        assertThat(client.receiveResponse(OffsetCommitResponseData.class).throttleTimeMs())
                .isZero();
        cluster.simulation.runForMs(10);
        assertThat(cluster.groupCallbacks).hasSize(3);
    }

    @ParameterizedTest
    @CsvSource({
        "''",
        "0012",
        "7fff000000000001ffff",
        "0000000200000001ffff",
        "0001006300000001ffff",
        "001a000000000001ffff",
        "0003000100000001ffff7fffffff",
        "4e20000000000001ffff7e"
    })
    void closesOnlyOffendingConnectionAfterEarlierAnswers(String frameHex) {
        client.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(0, 1, 10)));
        client.sendFrame(ByteBuffer.wrap(java.util.HexFormat.of().parseHex(frameHex)));
        client.sendRequest(Requests.createProduce(topic, 0, Requests.createBatch(1, 1, 10)));
        assertThat(client.receiveProduceResponse().baseOffset()).isZero();
        cluster.simulation.runUntil(() -> client.closed, 100);
        assertThat(cluster.getCount(1, "kafka_bad_requests_total")).isOne();
        assertThat(cluster.findLog(topic, 0, 1).getLogEndOffset()).isOne();
        cluster.connectClient(1).produceRecords(topic, 0, 1, 2, 10);
    }

    @Test
    void answersFutureApiVersionsRequestInVersionZero() {
        client.sendFrame(ByteBuffer.allocate(11)
                .putShort(ApiKeys.API_VERSIONS.id)
                .putShort((short) 99)
                .putInt(42)
                .rewind());
        ByteBuffer frame = client.receiveFrame();
        assertThat(frame.getInt()).isEqualTo(42);
        ApiVersionsResponseData response = new ApiVersionsResponseData(new ByteBufferAccessor(frame), (short) 0);
        assertThat(response.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
        assertThat(response.apiKeys().find(ApiKeys.PRODUCE.id).minVersion()).isZero();
        assertThat(response.apiKeys())
                .extracting(ApiVersion::apiKey)
                .contains(ApiKeys.API_VERSIONS.id)
                .doesNotContain(OperatorProtocol.API_KEY, ApiKeys.SHARE_FETCH.id);
    }

    @Test
    void tellsMisroutedClientToBootstrapAgain() {
        String clusterId = KafkaIds.formatClusterId(cluster.controller.getImage());
        assertThat(client.callApi(
                                new ApiVersionsRequestData()
                                        .setClusterId(clusterId)
                                        .setNodeId(1),
                                ApiVersionsResponseData.class)
                        .errorCode())
                .isZero();
        assertThat(client.callApi(
                                new ApiVersionsRequestData()
                                        .setClusterId(clusterId)
                                        .setNodeId(2),
                                ApiVersionsResponseData.class)
                        .errorCode())
                .isEqualTo(Errors.REBOOTSTRAP_REQUIRED.code());
    }

    @Test
    void closesConnectionWhoseResponseCannotBeEncoded() {
        // Each invalid byte of the topic name decodes to a character that takes three.
        ByteBuffer frame = TestClient.encodeRequest(Requests.createMetadata("x".repeat(20_000)), 1, 0);
        Arrays.fill(frame.array(), 100, 20_000, (byte) 0xFF);
        client.sendFrame(frame);
        cluster.simulation.runUntil(() -> client.closed, 100);
        assertThat(cluster.getCount(1, "kafka_bad_requests_total")).isOne();
    }

    @Test
    void closesConnectionsWhileIsolated() {
        client.callApi(Requests.createMetadata(), MetadataResponseData.class);
        cluster.getBroker(1).channel().disconnect();
        cluster.partitionBroker(1);
        cluster.simulation.runUntil(() -> client.closed, 2_500);
        TestClient newClient = cluster.connectClient(1);
        newClient.sendRequest(new ApiVersionsRequestData());
        cluster.simulation.runUntil(() -> newClient.closed, 10);
        assertThat(newClient.getResponseCount()).isZero();
    }

    @Test
    void answersOrClosesOnEveryMutatedRequest() {
        ElectLeadersRequestData election = new ElectLeadersRequestData();
        election.topicPartitions().add(new TopicPartitions().setTopic("events").setPartitions(List.of(0)));
        List<ApiMessage> requests = List.of(
                Requests.createProduce(topic, 0, Requests.createBatch(0, 2, 4)),
                Requests.createFetch(topic, Requests.createPosition(0, 0), Requests.createPosition(1, 0))
                        .setMaxWaitMs(1),
                Requests.createListOffsets(topic, -1),
                Requests.createEpochLookup(topic, 1, 1),
                Requests.createMetadata("events", "absent"),
                new InitProducerIdRequestData().setTransactionalId(null),
                new DeleteTopicsRequestData().setTopicNames(List.of("absent")),
                new DescribeConfigsRequestData()
                        .setResources(List.of(new DescribeConfigsResource()
                                .setResourceType((byte) 2)
                                .setResourceName("events"))),
                new DescribeClusterRequestData(),
                new DescribeLogDirsRequestData().setTopics(null),
                election);
        Random random = new Random(1);
        int answeredCount = 0;
        for (int iteration = 0; iteration < 20_000; iteration++) {
            ApiMessage request = requests.get(random.nextInt(requests.size()));
            ApiKeys apiKey = ApiKeys.forId(request.apiKey());
            ByteBuffer frame = TestClient.encodeRequest(
                    request, random.nextInt(apiKey.oldestVersion(), apiKey.latestVersion(false) + 1), 0);
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                frame.put(random.nextInt(2, frame.limit()), (byte)
                        (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 3)));
            }
            TestClient sender = cluster.connectClient(1);
            if (iteration % 2 == 0) {
                // A connection's first request is never handled in place.
                sender.callApi(new ApiVersionsRequestData(), ApiVersionsResponseData.class);
            }
            sender.sendFrame(frame);
            // A following request ends a long poll, and is answered also after a request with acks=0.
            sender.sendRequest(new ApiVersionsRequestData());
            cluster.simulation.runUntil(() -> sender.closed || sender.getResponseCount() > 0, 1_000);
            answeredCount += sender.getResponseCount() > 0 ? 1 : 0;
            sender.close();
        }
        assertThat(answeredCount).isBetween(5_000, 18_000);
        assertThat(cluster.findLog(topic, 0, 1).getLogEndOffset()).isEqualTo(2);
    }
}
