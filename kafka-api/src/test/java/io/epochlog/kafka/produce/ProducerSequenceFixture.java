package io.epochlog.kafka.produce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.api.PartitionLog;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A cluster, and a producer whose numbering a test chooses. Each letter of a text is one record's value. */
abstract class ProducerSequenceFixture {
    static final long PRODUCER_ID = 77;
    static final String RETRY = "NOT_ENOUGH_REPLICAS";
    static final String FAIL = "INVALID_RECORD";
    static final String TOO_LARGE = "MESSAGE_TOO_LARGE";
    static final String UNDECIDED = "NOT_ENOUGH_REPLICAS_AFTER_APPEND";
    static final char OVERSIZED = '#';
    static final int KAFKAJS_PRODUCE_VERSION = 7;

    final TestCluster cluster = new TestCluster();
    final Topic topic = cluster.createTopic("events", 1, Map.of("max.message.bytes", "20000"));
    int leaderId = 1;
    TestClient client = cluster.connectClient(leaderId);
    CompressionType compression = CompressionType.NONE;
    long timestampMs = getWallClockMs();
    int otherSequence;
    int produceVersion = ApiKeys.PRODUCE.latestVersion();

    void assertResults(int epoch, int firstSequence, String values, String... expectedResults) {
        for (String expectedResult : expectedResults) {
            assertResult(epoch, firstSequence, values, expectedResult);
        }
    }

    void assertResult(int epoch, int firstSequence, String values, String expectedResult) {
        assertThat(produceBatch(createBatch(epoch, firstSequence, values))).isEqualTo(expectedResult);
    }

    String produceBatch(MemoryRecords batch) {
        client.sendRequest(Requests.createProduce(topic, 0, batch), produceVersion);
        return receiveResult();
    }

    void sendBatch(int epoch, int firstSequence, String values) {
        client.sendRequest(Requests.createProduce(topic, 0, createBatch(epoch, firstSequence, values)));
    }

    void sendKafkaJsBatch(int firstSequence, String values) {
        client.sendRequest(
                Requests.createProduce(topic, 0, createBatch(0, firstSequence, values)), KAFKAJS_PRODUCE_VERSION);
    }

    void reconnectAsSoftware(String softwareName) {
        reconnectClient();
        client.sendRequest(
                new ApiVersionsRequestData().setClientSoftwareName(softwareName).setClientSoftwareVersion("1"));
        client.receiveResponse(ApiVersionsResponseData.class);
    }

    /** Returns the offset, or the name of the error. */
    String receiveResult() {
        PartitionProduceResponse result = client.receiveProduceResponse();
        return result.errorCode() == 0
                ? "" + result.baseOffset()
                : Errors.forCode(result.errorCode()).name();
    }

    MemoryRecords createBatch(int epoch, int firstSequence, String values) {
        return createBatch(
                epoch,
                firstSequence,
                values.chars()
                        .mapToObj(value -> new SimpleRecord(
                                timestampMs, value == OVERSIZED ? new byte[20_000] : new byte[] {(byte) value}))
                        .toArray(SimpleRecord[]::new));
    }

    MemoryRecords createBatch(int epoch, int firstSequence, SimpleRecord... records) {
        return MemoryRecords.withIdempotentRecords(
                Compression.of(compression).build(), PRODUCER_ID, (short) epoch, firstSequence, records);
    }

    String readValues() {
        StringBuilder values = new StringBuilder();
        TestClient consumer = cluster.connectClient(leaderId);
        for (long offset = getLog().getLogStartOffset(); offset < getLog().getLogEndOffset(); ) {
            MemoryRecords records = (MemoryRecords) consumer.fetchPartition(topic, Requests.createPosition(0, offset))
                    .records();
            for (RecordBatch batch : records.batches()) {
                batch.ensureValid();
                offset = batch.nextOffset();
                if (batch.producerId() == PRODUCER_ID) {
                    batch.forEach(record -> values.append(UTF_8.decode(record.value())));
                }
            }
        }
        return values.toString();
    }

    /** 100 batches evict everything earlier from the tail cache. */
    void appendOtherRecords(int batchCount) {
        cluster.connectClient(leaderId).produceRecords(topic, 0, otherSequence, otherSequence + batchCount, 4_000);
        otherSequence += batchCount;
    }

    void deleteAllRecords() {
        appendOtherRecords(100);
        getLog().advanceLogStart(getLog().getHighWatermark());
        appendOtherRecords(100);
    }

    void raiseFeatureVersion(int version) {
        for (int brokerId = 1; brokerId <= 3; brokerId++) {
            cluster.getBroker(brokerId).store().raiseFeatureVersion(version);
        }
    }

    void assertAppended(int epoch, int firstSequence, String values) {
        assertResult(epoch, firstSequence, values, "" + getLog().getLogEndOffset());
    }

    void moveLeader(int brokerId) {
        leaderId = brokerId;
        cluster.moveLeader(topic, 0, brokerId);
        reconnectClient();
    }

    void reconnectClient() {
        client = cluster.connectClient(leaderId);
    }

    PartitionLog getLog() {
        return cluster.findLog(topic, 0, leaderId);
    }

    long getReuseCount() {
        return cluster.getCount(leaderId, "kafka_reused_sequences_total");
    }

    long getWallClockMs() {
        return cluster.simulation.getNode(1).getWallClockMs();
    }
}
