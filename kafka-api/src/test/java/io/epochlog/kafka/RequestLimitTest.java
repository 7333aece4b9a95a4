package io.epochlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.Topic;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits on a request's entries and on the memory of all unanswered requests. */
class RequestLimitTest {
    private final TestCluster cluster = new TestCluster();
    private final Topic topic = cluster.createTopic("events", 1);

    /** Version 4 has 32-bit array lengths, version 12 variable-length ones. */
    @ParameterizedTest
    @ValueSource(ints = {4, 12})
    void answersRequestAtEntryLimitAndRefusesOneMoreEntry(int version) {
        int partitionCount = KafkaApiSettings.DEFAULTS.maxRequestEntries() - 1;
        TestClient client = cluster.connectClient(1);
        client.sendRequest(createFetch(partitionCount), version);
        assertThat(client.receiveFetchResults()).hasSize(partitionCount);

        client.sendRequest(createFetch(partitionCount + 1), version);
        cluster.simulation.runForMs(10);
        assertThat(client.closed).isTrue();
    }

    @Test
    void closesLargestHoldersWhenUnansweredRequestsExceedLimit() {
        TestClient small = cluster.connectClient(1);
        small.sendRequest(new JoinGroupRequestData());
        List<TestClient> holders =
                IntStream.range(0, 20).mapToObj(_ -> cluster.connectClient(1)).toList();
        for (TestClient holder : holders) {
            holder.sendRequest(new JoinGroupRequestData());
            holder.sendRequest(createFetch(40_000));
            cluster.simulation.runForMs(5);
        }

        assertThat(holders).filteredOn(holder -> !holder.closed).hasSize(11);
        assertThat(small.closed).isFalse();
        cluster.connectClient(1).produceRecords(topic, 0, 0, 1, 10);
    }

    @ParameterizedTest
    @CsvSource({
        "3, 49000, 49000, false",
        "9, 49000, 49000, false",
        "3, 9000, 1, true",
        "9, 49000, 1000, true",
        "9, 1000, 1, true"
    })
    void refusesRequestOnlyIfManyKeysAreEqual(int version, int entryCount, int distinctCount, boolean refused) {
        TestClient client = cluster.connectClient(1);
        client.sendRequest(
                Requests.createMetadata(IntStream.range(0, entryCount)
                        .mapToObj(index -> "topic-" + index % distinctCount)
                        .toArray(String[]::new)),
                version);
        cluster.simulation.runForMs(100);

        assertThat(client.closed).isEqualTo(refused);
        assertThat(client.getResponseCount()).isEqualTo(refused ? 0 : 1);
    }

    /** A resize of the response's collection would take minutes. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void answersRequestWithManyUnknownTopicIds() {
        MetadataRequestData request = new MetadataRequestData()
                .setTopics(new SplittableRandom(1)
                        .longs(10_000)
                        .mapToObj(
                                bits -> new MetadataRequestTopic().setName(null).setTopicId(new Uuid(1, bits)))
                        .toList());

        TestClient client = cluster.connectClient(1);
        client.sendRequest(request);
        assertThat(client.receiveFrame().remaining()).isGreaterThan(10_000 * 2 * Long.BYTES);
    }

    @Test
    void collisionCheckReadsEveryVersionOfEveryApiToItsEnd() {
        for (ApiKeys apiKey : KeyCollisionCheck.KEYED_APIS) {
            for (short version = apiKey.oldestVersion(); version <= apiKey.latestVersion(false); version++) {
                ApiMessage request = SampleRequests.createRequest(
                        apiKey,
                        version,
                        topic,
                        (field, value) -> field.name.equals("topic_data")
                                ? Collections.nCopies(100, ((Object[]) value)[0])
                                        .toArray()
                                : value);
                ByteBuffer body =
                        MessageUtil.toByteBufferAccessor(request, version).buffer();
                KeyCollisionCheck.checkRequest(apiKey, version, body, 1_000);
                assertThat(body.remaining())
                        .as("%s version %d", apiKey, version)
                        .isZero();
            }
        }
    }

    private FetchRequestData createFetch(int partitionCount) {
        return Requests.createFetch(
                topic,
                IntStream.range(0, partitionCount)
                        .mapToObj(index -> Requests.createPosition(index, 0))
                        .toArray(FetchPartition[]::new));
    }

    /** The remaining APIs key only what the broker chooses. */
    @Test
    void collisionCheckCoversEveryAdvertisedApiWithKeysFromTheClient() {
        Stream<ApiKeys> uncheckedApis = cluster
                .connectClient(1)
                .callApi(new ApiVersionsRequestData(), ApiVersionsResponseData.class)
                .apiKeys()
                .stream()
                .map(api -> ApiKeys.forId(api.apiKey()))
                .filter(apiKey -> !KeyCollisionCheck.KEYED_APIS.contains(apiKey))
                .filter(apiKey -> Stream.of(apiKey.messageType.newRequest(), apiKey.messageType.newResponse())
                        .flatMap(message -> Stream.of(message.getClass().getDeclaredClasses()))
                        .anyMatch(Collection.class::isAssignableFrom));

        assertThat(uncheckedApis)
                .containsOnly(
                        ApiKeys.FETCH, ApiKeys.API_VERSIONS, ApiKeys.DESCRIBE_CLUSTER, ApiKeys.DESCRIBE_TRANSACTIONS);
    }
}
