package io.epochlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.Topic;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Struct;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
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

    @ParameterizedTest
    @CsvSource({"49999, false", "50000, true"})
    void countsReassignmentWithThreeReplicasAsOneEntry(int partitionCount, boolean refused) {
        var request = new AlterPartitionReassignmentsRequestData()
                .setTopics(List.of(new AlterPartitionReassignmentsRequestData.ReassignableTopic()
                        .setName("unknown")
                        .setPartitions(IntStream.range(0, partitionCount)
                                .mapToObj(index -> new AlterPartitionReassignmentsRequestData.ReassignablePartition()
                                        .setPartitionIndex(index)
                                        .setReplicas(List.of(1, 2, 3)))
                                .toList())));
        TestClient client = cluster.connectClient(1);
        client.sendRequest(request);
        cluster.simulation.runForMs(1_000);
        assertThat(client.closed).isEqualTo(refused);
        assertThat(client.getResponseCount()).isEqualTo(refused ? 0 : 1);
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "ADD_PARTITIONS_TO_TXN",
                "TXN_OFFSET_COMMIT",
                "WRITE_TXN_MARKERS",
                "DESCRIBE_PRODUCERS",
                "DESCRIBE_TRANSACTIONS",
                "LIST_TRANSACTIONS",
                "DESCRIBE_CLIENT_QUOTAS",
                "ALTER_CLIENT_QUOTAS"
            })
    void limitsEntriesOfTransactionAndQuotaRequests(ApiKeys apiKey) {
        short version = (short) Math.min(3, apiKey.latestVersion(false));
        for (int entryCount : List.of(1, KafkaApiSettings.DEFAULTS.maxRequestEntries() + 1)) {
            TestClient client = cluster.connectClient(1);
            client.sendRequest(
                    createRequest(
                            apiKey, version, IntStream.range(0, entryCount).mapToObj(index -> "topic-" + index)),
                    version);
            cluster.simulation.runForMs(100);

            assertThat(client.closed).isEqualTo(entryCount > 1);
        }
    }

    @Test
    void pausesOnlyLargeHoldersBeforeUnansweredRequestsReachLimit() {
        TestClient small = cluster.connectClient(1);
        small.sendRequest(new JoinGroupRequestData());
        List<TestClient> holders =
                IntStream.range(0, 10).mapToObj(_ -> cluster.connectClient(1)).toList();
        for (TestClient holder : holders) {
            holder.sendRequest(new JoinGroupRequestData());
            holder.sendRequest(createFetch(40_000));
            cluster.simulation.runForMs(5);
        }
        small.sendRequest(new JoinGroupRequestData());
        cluster.simulation.runForMs(5);

        assertThat(holders).noneMatch(holder -> holder.closed);
        assertThat(holders.getFirst().readingPaused).isFalse();
        assertThat(holders.getLast().readingPaused).isTrue();
        assertThat(small.readingPaused).isFalse();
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
    @CsvSource({"3, 49000, 49000", "9, 49000, 49000", "3, 9000, 1", "9, 49000, 1000", "9, 1000, 1"})
    void answersEachDistinctTopicOnce(int version, int entryCount, int distinctCount) {
        TestClient client = cluster.connectClient(1);
        client.sendRequest(
                Requests.createMetadata(IntStream.range(0, entryCount)
                        .mapToObj(index -> "topic-" + index % distinctCount)
                        .toArray(String[]::new)),
                version);

        assertThat(client.receiveResponse(MetadataResponseData.class).topics()).hasSize(distinctCount);
    }

    @Test
    void answersMetadataForNumberedTopics() {
        String[] names = IntStream.range(0, 992)
                .mapToObj(index -> "site-%02d-%02d".formatted(index / 100, index % 100))
                .toArray(String[]::new);

        assertThat(cluster.connectClient(1)
                        .callApi(Requests.createMetadata(names), MetadataResponseData.class)
                        .topics())
                .extracting(MetadataResponseTopic::name)
                .containsExactly(names);
    }

    /** "Aa" and "BB" have the same hash code. Quadratic time in the number of entries exceeds the timeout. */
    @ParameterizedTest
    @EnumSource(
            names = {
                "METADATA",
                "PRODUCE",
                "OFFSET_FOR_LEADER_EPOCH",
                "DELETE_TOPICS",
                "DELETE_RECORDS",
                "DESCRIBE_CONFIGS",
                "ALTER_CONFIGS",
                "INCREMENTAL_ALTER_CONFIGS",
                "ELECT_LEADERS",
                "DESCRIBE_LOG_DIRS",
                "DESCRIBE_PRODUCERS",
                "TXN_OFFSET_COMMIT"
            })
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void answersRequestsWhoseNamesHaveEqualHashCodes(ApiKeys apiKey) {
        short version = (short) Math.min(9, apiKey.latestVersion(false));
        ApiMessage message = createRequest(
                apiKey,
                version,
                IntStream.range(1 << 15, (1 << 15) + 24_000)
                        .mapToObj(bits ->
                                Integer.toBinaryString(bits).replace("0", "Aa").replace("1", "BB")));
        TestClient client = cluster.connectClient(1);

        for (int count = 0; count < 10; count++) {
            client.sendRequest(message, version);
            assertThat(client.receiveFrame().getInt()).isEqualTo(count);
        }
    }

    @ParameterizedTest
    @CsvSource({"249, false", "3000, false", "30000, true"})
    void refusesRequestOnlyIfItsEntriesRepeatTooMuchOfAName(int nameLength, boolean refused) {
        FetchRequestData request = createFetch(40_000);
        request.topics().getFirst().setTopic("x".repeat(nameLength));
        TestClient client = cluster.connectClient(1);
        client.sendRequest(request, 12);
        cluster.simulation.runForMs(100);

        assertThat(client.closed).isEqualTo(refused);
        if (!refused) {
            assertThat(client.receiveFrame().capacity()).as("allocated bytes").isLessThan(8 << 20);
        }
    }

    @Test
    void weighsEntriesOfSmallFrames() {
        List<TestClient> holders =
                IntStream.range(0, 40).mapToObj(_ -> cluster.connectClient(1)).toList();
        holders.forEach(holder -> holder.sendRequest(
                new FindCoordinatorRequestData().setCoordinatorKeys(Collections.nCopies(16_000, ""))));
        cluster.simulation.runForMs(5);

        assertThat(holders).filteredOn(holder -> !holder.closed).hasSize(32);
    }

    /** The response keys all of them by their absent names. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void answersRequestWithManyUnknownTopicIds() {
        MetadataRequestData request = new MetadataRequestData()
                .setTopics(new SplittableRandom(1)
                        .longs(49_000)
                        .mapToObj(
                                bits -> new MetadataRequestTopic().setName(null).setTopicId(new Uuid(1, bits)))
                        .toList());

        TestClient client = cluster.connectClient(1);
        client.sendRequest(request);
        assertThat(client.receiveFrame().remaining()).isGreaterThan(49_000 * 2 * Long.BYTES);
    }

    /** Returns a request whose first array has an entry for each name. */
    private ApiMessage createRequest(ApiKeys apiKey, short version, Stream<String> names) {
        Struct request = createStruct(apiKey, version, topic.name());
        BoundField entries = Stream.of(request.schema().fields())
                .filter(field -> field.def.type.isArray())
                .findFirst()
                .orElseThrow();
        request.set(
                entries,
                names.map(name ->
                                ((Object[]) createStruct(apiKey, version, name).get(entries))[0])
                        .toArray());
        ByteBuffer body = ByteBuffer.allocate(request.sizeOf());
        request.writeTo(body);
        ApiMessage message = apiKey.messageType.newRequest();
        message.read(new ByteBufferAccessor(body.flip()), version);
        return message;
    }

    private Struct createStruct(ApiKeys apiKey, short version, String topicName) {
        ApiMessage request = SampleRequests.createRequest(
                apiKey,
                version,
                topic,
                (_, value) -> topic.name().equals(value) ? topicName : value instanceof Uuid ? Uuid.ZERO_UUID : value);
        return apiKey.messageType.requestSchemas()[version].read(
                MessageUtil.toByteBufferAccessor(request, version).buffer());
    }

    private FetchRequestData createFetch(int partitionCount) {
        return Requests.createFetch(
                topic,
                IntStream.range(0, partitionCount)
                        .mapToObj(index -> Requests.createPosition(index, 0))
                        .toArray(FetchPartition[]::new));
    }
}
