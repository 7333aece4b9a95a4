package io.epochlog.kafka.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.common.KafkaIds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the flyweights with Kafka's codec, on random requests of every version and on damaged copies of them. */
class RequestReaderTest {
    private static final int REQUESTS_PER_VERSION = 300;

    private final Random random = new Random(1);
    private final ProduceRequestReader produceReader = new ProduceRequestReader();
    private final FetchRequestReader fetchReader = new FetchRequestReader();

    @ParameterizedTest
    @EnumSource(names = {"PRODUCE", "FETCH"})
    void readsWhatKafkaReadsAndRefusesEveryTruncation(ApiKeys apiKey) {
        for (short version : apiKey.allVersions()) {
            for (int count = 0; count < REQUESTS_PER_VERSION; count++) {
                ByteBuffer frame = createFrame(apiKey, version);
                assertThat(readWithFlyweights(frame.duplicate())).isEqualTo(readWithKafka(frame.duplicate()));
                frame.limit(random.nextInt(frame.position(), frame.limit()));
                assertThatThrownBy(() -> readWithFlyweights(frame)).isInstanceOf(InvalidRequestException.class);
            }
        }
    }

    /** The access gate authorizes what Kafka's codec reads, so no request may have two readings. */
    @ParameterizedTest
    @EnumSource(names = {"PRODUCE", "FETCH"})
    void neverReadsDamagedRequestDifferentlyFromKafka(ApiKeys apiKey) {
        int comparedCount = 0;
        for (short version : apiKey.allVersions()) {
            for (int count = 0; count < 5 * REQUESTS_PER_VERSION; count++) {
                ByteBuffer frame = createFrame(apiKey, version);
                frame.put(random.nextInt(frame.position() + Integer.BYTES, frame.limit()), (byte)
                        (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 4)));
                List<Object> actual;
                List<Object> expected;
                try {
                    actual = readWithFlyweights(frame.duplicate());
                } catch (InvalidRequestException _) {
                    continue;
                }
                try {
                    expected = readWithKafka(frame);
                } catch (RuntimeException _) {
                    continue;
                }
                assertThat(actual).isEqualTo(expected);
                comparedCount++;
            }
        }
        assertThat(comparedCount).isGreaterThan(5_000);
    }

    private List<Object> readWithFlyweights(ByteBuffer frame) {
        RequestHeaderReader header = new RequestHeaderReader();
        assertThat(header.readHeader(frame)).isTrue();
        List<Object> fields = new ArrayList<>(List.of(header.getCorrelationId()));
        boolean produce = header.getApiKey() == ApiKeys.PRODUCE.id;
        RequestReader reader = produce ? produceReader : fetchReader;
        reader.openRequest(frame, header.getVersion());
        reader.skipToEnd();
        reader.rewindTopics();
        if (produce) {
            fields.add(List.of(produceReader.isTransactional(), produceReader.getAcks()));
            readTopics(reader, fields, () -> produceReader.selectBatch().slice());
            return fields;
        }
        FetchRequestReader fetch = fetchReader;
        fields.add(List.of(
                fetch.getMaxWaitMs(),
                fetch.getMinBytes(),
                fetch.getMaxBytes(),
                fetch.getSessionId(),
                fetch.getSessionEpoch()));
        readTopics(
                reader,
                fields,
                () -> List.of(
                        fetch.getCurrentLeaderEpoch(),
                        fetch.getFetchOffset(),
                        fetch.getLastFetchedEpoch(),
                        fetch.getPartitionMaxBytes()));
        fetch.beginForgottenTopics();
        readTopics(reader, fields, () -> "forgotten");
        return fields;
    }

    private static void readTopics(RequestReader reader, List<Object> fields, Supplier<Object> partitionFields) {
        while (reader.readNextTopic()) {
            TopicKey key = reader.getTopicKey();
            assertThat(reader.matchesTopic(key)).isTrue();
            assertThat(reader.matchesTopic(new TopicKey(key.idHighBits(), key.idLowBits(), key.name() + "x")))
                    .isFalse();
            fields.add(describeTopic(key.name(), KafkaIds.toKafkaUuid(key.getId())));
            while (reader.readNextPartition()) {
                fields.add(List.of(reader.getPartitionIndex(), partitionFields.get()));
            }
        }
    }

    private static List<Object> readWithKafka(ByteBuffer frame) {
        RequestHeader header = RequestHeader.parse(frame);
        List<Object> fields = new ArrayList<>(List.of(header.correlationId()));
        if (header.apiKey() == ApiKeys.PRODUCE) {
            ProduceRequestData request = new ProduceRequestData(new ByteBufferAccessor(frame), header.apiVersion());
            fields.add(List.of(request.transactionalId() != null, request.acks()));
            for (TopicProduceData topic : request.topicData()) {
                fields.add(describeTopic(topic.name(), topic.topicId()));
                topic.partitionData()
                        .forEach(partition -> fields.add(List.of(
                                partition.index(),
                                partition.records() instanceof MemoryRecords records
                                        ? records.buffer()
                                        : ByteBuffer.allocate(0))));
            }
            return fields;
        }
        FetchRequestData request = new FetchRequestData(new ByteBufferAccessor(frame), header.apiVersion());
        fields.add(List.of(
                request.maxWaitMs(),
                request.minBytes(),
                request.maxBytes(),
                request.sessionId(),
                request.sessionEpoch()));
        for (FetchTopic topic : request.topics()) {
            fields.add(describeTopic(topic.topic(), topic.topicId()));
            topic.partitions()
                    .forEach(partition -> fields.add(List.of(
                            partition.partition(),
                            List.of(
                                    partition.currentLeaderEpoch(),
                                    partition.fetchOffset(),
                                    partition.lastFetchedEpoch(),
                                    partition.partitionMaxBytes()))));
        }
        for (ForgottenTopic topic : request.forgottenTopicsData()) {
            fields.add(describeTopic(topic.topic(), topic.topicId()));
            topic.partitions().forEach(index -> fields.add(List.of(index, "forgotten")));
        }
        return fields;
    }

    /** The codecs decode other bytes than ASCII differently, and no topic's name has any. */
    private static String describeTopic(String name, Uuid id) {
        return id + (name.matches("\\p{ASCII}*") ? name : "invalid");
    }

    /** The frame has neither position 0 nor array offset 0. */
    private ByteBuffer createFrame(ApiKeys apiKey, short version) {
        boolean flexible = apiKey.requestHeaderVersion(version) >= 2;
        ApiMessage request = apiKey == ApiKeys.PRODUCE ? createProduce(flexible) : createFetch(version, flexible);
        ByteBuffer frame = TestClient.encodeRequest(addUnknownTag(request, flexible), version, random.nextInt());
        return ByteBuffer.allocate(frame.remaining() + 10)
                .position(3)
                .slice()
                .position(7)
                .put(frame)
                .position(7);
    }

    private ProduceRequestData createProduce(boolean flexible) {
        ProduceRequestData request = new ProduceRequestData()
                .setAcks((short) random.nextInt())
                .setTimeoutMs(random.nextInt())
                .setTransactionalId(random.nextBoolean() ? null : createName());
        request.topicData()
                .addAll(createList(() -> addUnknownTag(new TopicProduceData(), flexible)
                        .setName(createName())
                        .setTopicId(createId())
                        .setPartitionData(createList(() -> addUnknownTag(new PartitionProduceData(), flexible)
                                .setIndex(random.nextInt())
                                .setRecords(
                                        random.nextInt(5) == 0
                                                ? null
                                                : Requests.createBatch(0, 1, random.nextInt(100)))))));
        return request;
    }

    private FetchRequestData createFetch(short version, boolean flexible) {
        return new FetchRequestData()
                .setClusterId(random.nextBoolean() ? null : createName())
                .setMaxWaitMs(random.nextInt())
                .setMinBytes(random.nextInt())
                .setMaxBytes(random.nextInt())
                .setSessionId(random.nextInt())
                .setSessionEpoch(random.nextInt())
                .setRackId(createName())
                .setTopics(createList(() -> addUnknownTag(new FetchTopic(), flexible)
                        .setTopic(createName())
                        .setTopicId(createId())
                        .setPartitions(createList(() -> createPosition(flexible)))))
                .setForgottenTopicsData(
                        version < 7
                                ? List.of()
                                : createList(() -> addUnknownTag(new ForgottenTopic(), flexible)
                                        .setTopic(createName())
                                        .setTopicId(createId())
                                        .setPartitions(createList(random::nextInt))));
    }

    private FetchPartition createPosition(boolean flexible) {
        return addUnknownTag(new FetchPartition(), flexible)
                .setPartition(random.nextInt())
                .setCurrentLeaderEpoch(random.nextInt())
                .setFetchOffset(random.nextLong())
                .setLastFetchedEpoch(flexible ? random.nextInt() : -1)
                .setLogStartOffset(random.nextLong())
                .setPartitionMaxBytes(random.nextInt())
                .setReplicaDirectoryId(random.nextBoolean() ? Uuid.ZERO_UUID : createId())
                .setHighWatermark(random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(3));
    }

    private <M extends Message> M addUnknownTag(M message, boolean flexible) {
        if (flexible && random.nextInt(4) == 0) {
            message.unknownTaggedFields()
                    .add(new RawTaggedField(random.nextInt(10, 1_000), new byte[random.nextInt(20)]));
        }
        return message;
    }

    private <T> List<T> createList(Supplier<T> elements) {
        return Stream.generate(elements).limit(random.nextInt(4)).toList();
    }

    private String createName() {
        return "t".repeat(random.nextInt(20) == 0 ? 200 : 1) + random.nextInt(100);
    }

    private Uuid createId() {
        return new Uuid(random.nextLong(), random.nextLong());
    }
}
