package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.WireClient;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.DeleteTopicsResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Invalid requests are refused. Around each one, another connection to the same broker writes to the same partition,
 * and the log must contain exactly the valid records.
 */
class BadRequestTest {
    /** Positions in the header of a record batch. */
    private static final int CRC_POSITION = 17;

    private static final int ATTRIBUTES_POSITION = 21;
    private static final int LAST_OFFSET_DELTA_POSITION = 23;
    private static final int RECORD_COUNT_POSITION = 57;

    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture();

    private final StockClients clients = CLUSTER.getClients();
    private final List<String> expectedValues = new ArrayList<>();
    private TopicPartition partition;
    private WireClient validClient;
    private WireClient invalidClient;
    private long producerId;

    @BeforeEach
    void writeFirstBatch() throws Exception {
        partition = new TopicPartition(clients.createTopic("topic-" + UUID.randomUUID(), 1), 0);
        validClient = WireClient.connectToLeader(clients, partition);
        invalidClient = WireClient.connectToLeader(clients, partition);
        producerId = validClient.allocateProducerId();
        writeValidBatch(createBatch(Compression.NONE));
    }

    @AfterEach
    void checkLogAndOtherConnection() throws Exception {
        try (WireClient _ = validClient;
                WireClient _ = invalidClient) {
            writeValidBatch(createBatch(Compression.NONE));
            assertThat(clients.readTopic(partition.topic()))
                    .isEqualTo(IntStream.range(0, expectedValues.size())
                            .mapToObj(offset -> new LogRecord(0, offset, null, expectedValues.get(offset)))
                            .toList());
        }
    }

    static Stream<Named<byte[]>> listMalformedFrames() {
        return Stream.of(
                Named.of(
                        "oversized",
                        ByteBuffer.allocate(4).putInt(Integer.MAX_VALUE).array()),
                Named.of("negative size", ByteBuffer.allocate(4).putInt(-5).array()),
                Named.of("truncated header", ByteBuffer.allocate(7).putInt(3).array()),
                Named.of("HTTP", "GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII)),
                Named.of("unknown API", createFrame(9_999, 0, new byte[0])),
                Named.of("unknown version", createFrame(ApiKeys.METADATA.id, 999, new byte[8])),
                Named.of("truncated body", createFrame(ApiKeys.PRODUCE.id, 7, new byte[] {-1})),
                Named.of(
                        "array longer than the frame",
                        createFrame(
                                ApiKeys.METADATA.id,
                                4,
                                ByteBuffer.allocate(4).putInt(Integer.MAX_VALUE).array())));
    }

    @ParameterizedTest
    @MethodSource("listMalformedFrames")
    void closesOnlyTheConnectionOfMalformedFrame(byte[] frame) throws Exception {
        invalidClient.writeBytes(frame);
        assertThat(invalidClient.isClosedByBroker()).isTrue();
    }

    @Test
    void answersUnknownApiVersionsVersionWithSupportedRange() throws Exception {
        invalidClient.writeBytes(createFrame(ApiKeys.API_VERSIONS.id, 999, new byte[8]));
        ByteBuffer frame = invalidClient.readFrame().position(Integer.BYTES);
        ApiVersionsResponse response = ApiVersionsResponse.parse(new ByteBufferAccessor(frame), (short) 0);
        assertThat(Errors.forCode(response.data().errorCode())).isEqualTo(Errors.UNSUPPORTED_VERSION);
        assertThat(response.apiVersion(ApiKeys.API_VERSIONS.id).maxVersion()).isBetween((short) 3, (short) 998);
    }

    @Test
    void refusesBatchWithWrongCrc() throws Exception {
        ByteBuffer batch = createBatch(Compression.NONE);
        batch.put(batch.limit() - 2, (byte) '?');
        assertRefused(batch);
    }

    @ParameterizedTest
    @CsvSource({
        "none,2,1",
        "none,4,3",
        "none,3,9",
        "none,3,-1",
        "none,0,-1",
        "none,2147483647,2147483646",
        "gzip,2,1",
        "zstd,4,3",
        "lz4,3,0"
    })
    void refusesBatchThatMisstatesItsThreeRecords(String compression, int recordCount, int lastOffsetDelta)
            throws Exception {
        ByteBuffer batch = createBatch(Compression.of(compression).build());
        batch.putInt(RECORD_COUNT_POSITION, recordCount).putInt(LAST_OFFSET_DELTA_POSITION, lastOffsetDelta);
        CRC32C crc = new CRC32C();
        crc.update(batch.slice(ATTRIBUTES_POSITION, batch.limit() - ATTRIBUTES_POSITION));
        assertRefused(batch.putInt(CRC_POSITION, (int) crc.getValue()));
    }

    @Test
    void clientCannotChooseBaseOffset() throws Exception {
        var response = invalidClient.produceBatches(
                partition, createBatch(Compression.NONE).putLong(0, 1_000));
        // The protocol permits both refusing the batch and overwriting its offset.
        if (response.errorCode() == Errors.NONE.code()) {
            assertThat(response.baseOffset()).isEqualTo(expectedValues.size());
            expectedValues.addAll(listNextValues());
        } else {
            assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.INVALID_RECORD);
        }
    }

    @Test
    void acknowledgesRetriedBatchWithOriginalOffset() throws Exception {
        ByteBuffer batch = createBatch(Compression.NONE);
        writeValidBatch(batch.duplicate());
        var response = invalidClient.produceBatches(partition, batch);
        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
        assertThat(response.baseOffset()).isEqualTo(3);
    }

    @Test
    void refusesRecordAboveMaxMessageBytes() {
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of("max.request.size", 4_000_000))) {
            assertThatThrownBy(producer.send(new ProducerRecord<>(partition.topic(), "x".repeat(2_000_000)))::get)
                    .hasCauseInstanceOf(RecordTooLargeException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"has space", "../escape", "..", "caf\u00e9"})
    void refusesInvalidTopicName(String name) {
        assertThatThrownBy(() -> clients.createTopic(name, 1)).cause().isInstanceOf(InvalidTopicException.class);
    }

    @ParameterizedTest
    @CsvSource({"retention.mss,1000", "retention.ms,abc", "min.insync.replicas,0"})
    void refusesInvalidTopicSetting(String key, String value) throws Exception {
        assertThatThrownBy(() -> clients.createTopic("misconfigured", 1, Map.of(key, value)))
                .cause()
                .isInstanceOf(InvalidConfigurationException.class)
                .hasMessageContaining(key);
        try (Admin admin = clients.createAdmin()) {
            assertThat(admin.listTopics().names().get()).doesNotContain("misconfigured");
        }
    }

    @Test
    void refusesDeletionThatNamesTopicTwice() throws Exception {
        var request = new DeleteTopicsRequest.Builder(new DeleteTopicsRequestData()
                .setTimeoutMs(30_000)
                .setTopicNames(List.of(partition.topic(), partition.topic())));

        assertThat(invalidClient
                        .sendRequest(request.build((short) 5), DeleteTopicsResponse.class)
                        .errorCounts())
                .containsOnlyKeys(Errors.INVALID_REQUEST);
    }

    private void assertRefused(ByteBuffer batch) throws IOException {
        assertThat(Errors.forCode(invalidClient.produceBatches(partition, batch).errorCode()))
                .isIn(Errors.CORRUPT_MESSAGE, Errors.INVALID_RECORD);
    }

    private void writeValidBatch(ByteBuffer batch) throws IOException {
        var response = validClient.produceBatches(partition, batch);
        assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
        assertThat(response.baseOffset()).isEqualTo(expectedValues.size());
        expectedValues.addAll(listNextValues());
    }

    /** Returns the producer's next batch, of three records. */
    private ByteBuffer createBatch(Compression compression) {
        SimpleRecord[] records = listNextValues().stream()
                .map(value -> new SimpleRecord(System.currentTimeMillis(), value.getBytes(StandardCharsets.UTF_8)))
                .toArray(SimpleRecord[]::new);
        return MemoryRecords.withIdempotentRecords(compression, producerId, (short) 0, expectedValues.size(), records)
                .buffer();
    }

    private List<String> listNextValues() {
        return IntStream.range(0, 3)
                .mapToObj(index -> "value-" + (expectedValues.size() + index))
                .toList();
    }

    private static byte[] createFrame(int apiKey, int apiVersion, byte[] body) {
        int headerBytes = 10;
        int correlationId = 1;
        short nullClientId = -1;
        return ByteBuffer.allocate(Integer.BYTES + headerBytes + body.length)
                .putInt(headerBytes + body.length)
                .putShort((short) apiKey)
                .putShort((short) apiVersion)
                .putInt(correlationId)
                .putShort(nullClientId)
                .put(body)
                .array();
    }
}
