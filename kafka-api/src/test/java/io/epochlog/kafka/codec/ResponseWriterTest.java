package io.epochlog.kafka.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.metadata.LogPosition;
import io.epochlog.runtime.network.Endpoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

/** Requires the bytes of Kafka's codec for random responses of every version. */
class ResponseWriterTest {
    private static final int RESPONSES_PER_VERSION = 300;

    private final Random random = new Random(1);

    @Test
    void writesProduceResponsesLikeKafka() {
        ProduceResponseWriter writer = new ProduceResponseWriter();
        for (short version : ApiKeys.PRODUCE.allVersions()) {
            for (int count = 0; count < RESPONSES_PER_VERSION; count++) {
                ProduceResponseData expected = new ProduceResponseData();
                List<ProduceResult> results = new ArrayList<>();
                for (TopicKey key : createTopicKeys()) {
                    TopicProduceResponse topic = new TopicProduceResponse()
                            .setName(key.name())
                            .setTopicId(KafkaIds.toKafkaUuid(key.getId()));
                    expected.responses().add(topic);
                    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
                        results.add(randomizeResult(new ProduceResult(), key));
                        topic.partitionResponses().add(completeProduceResult(results.getLast(), expected, version));
                    }
                }
                assertEqualBytes(writer, results, expected, version);
            }
        }
    }

    @Test
    void writesFetchResponsesLikeKafka() {
        FetchResponseWriter writer = new FetchResponseWriter();
        for (short version : ApiKeys.FETCH.allVersions()) {
            for (int count = 0; count < RESPONSES_PER_VERSION; count++) {
                FetchResponseData expected = new FetchResponseData().setSessionId(version < 7 ? 0 : random.nextInt());
                writer.setSessionId(expected.sessionId());
                List<FetchResult> results = new ArrayList<>();
                for (TopicKey key : createTopicKeys()) {
                    FetchableTopicResponse topic = new FetchableTopicResponse()
                            .setTopic(key.name())
                            .setTopicId(KafkaIds.toKafkaUuid(key.getId()));
                    expected.responses().add(topic);
                    for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
                        MemoryRecords records = random.nextBoolean()
                                ? MemoryRecords.EMPTY
                                : Requests.createBatch(0, 1, random.nextInt(200));
                        results.add(randomizeResult(new StoredResult(records), key));
                        topic.partitions()
                                .add(completeFetchResult(results.getLast(), expected, version)
                                        .setRecords(records));
                    }
                }
                assertEqualBytes(writer, results, expected, version);
            }
        }
    }

    private PartitionProduceResponse completeProduceResult(
            ProduceResult result, ProduceResponseData response, short version) {
        result.baseOffset = random.nextLong();
        result.logStartOffset = random.nextLong();
        result.errorMessage = createText();
        PartitionProduceResponse partition = new PartitionProduceResponse()
                .setIndex(result.partitionIndex)
                .setErrorCode(result.errorCode)
                .setBaseOffset(result.baseOffset)
                .setLogStartOffset(result.logStartOffset)
                .setErrorMessage(result.errorMessage);
        CurrentLeader leader = result.currentLeader;
        if (leader != null && version >= 10) {
            partition.currentLeader().setLeaderId(leader.brokerId()).setLeaderEpoch(leader.epoch());
            if (response.nodeEndpoints().find(leader.brokerId()) == null) {
                response.nodeEndpoints()
                        .add(new ProduceResponseData.NodeEndpoint()
                                .setNodeId(leader.brokerId())
                                .setHost(leader.endpoint().host())
                                .setPort(leader.endpoint().port())
                                .setRack(leader.rack()));
            }
        }
        return partition;
    }

    private FetchResponseData.PartitionData completeFetchResult(
            FetchResult result, FetchResponseData response, short version) {
        result.highWatermark = random.nextLong();
        result.lastStableOffset = random.nextLong();
        result.logStartOffset = random.nextLong();
        FetchResponseData.PartitionData partition = new FetchResponseData.PartitionData()
                .setPartitionIndex(result.partitionIndex)
                .setErrorCode(result.errorCode)
                .setHighWatermark(result.highWatermark)
                .setLastStableOffset(result.lastStableOffset)
                .setLogStartOffset(result.logStartOffset);
        if (version >= 12 && random.nextBoolean()) {
            result.divergence = new LogPosition(random.nextInt(1_000), random.nextLong(Long.MAX_VALUE));
            partition.divergingEpoch().setEpoch(result.divergence.epoch()).setEndOffset(result.divergence.offset());
        }
        CurrentLeader leader = result.currentLeader;
        if (leader != null && version >= 16) {
            partition.currentLeader().setLeaderId(leader.brokerId()).setLeaderEpoch(leader.epoch());
            if (response.nodeEndpoints().find(leader.brokerId()) == null) {
                response.nodeEndpoints()
                        .add(new FetchResponseData.NodeEndpoint()
                                .setNodeId(leader.brokerId())
                                .setHost(leader.endpoint().host())
                                .setPort(leader.endpoint().port())
                                .setRack(leader.rack()));
            }
        }
        return partition;
    }

    private <R extends PartitionResult> void assertEqualBytes(
            ResponseWriter<R> writer, List<R> results, ApiMessage expected, short version) {
        int correlationId = random.nextInt();
        ByteBuffer actual = ByteBuffer.allocate(1 + writer.computeMaxSizeBytes(results, results.size()))
                .position(1);
        writer.writeResponse(actual, correlationId, version, results, results.size());
        assertThat(actual.flip().position(1).getInt()).isEqualTo(actual.remaining());
        assertThat(actual)
                .as("version %d of %s", version, expected)
                .isEqualTo(RequestUtils.serialize(
                        new ResponseHeaderData().setCorrelationId(correlationId),
                        ApiKeys.forId(expected.apiKey()).responseHeaderVersion(version),
                        expected,
                        version));
    }

    private <R extends PartitionResult> R randomizeResult(R result, TopicKey key) {
        result.topicKey = key;
        result.partitionIndex = random.nextInt();
        result.errorCode = (short) random.nextInt();
        if (random.nextInt(3) == 0) {
            result.currentLeader = new CurrentLeader(
                    random.nextInt(3),
                    random.nextInt(1_000),
                    new Endpoint("h".repeat(random.nextInt(1, 200)), random.nextInt(1, 65_536)),
                    createText());
        }
        return result;
    }

    private List<TopicKey> createTopicKeys() {
        return IntStream.range(0, random.nextInt(4))
                .mapToObj(index ->
                        new TopicKey(random.nextLong(), random.nextLong(), "t".repeat(random.nextInt(200)) + index))
                .toList();
    }

    private String createText() {
        return random.nextBoolean() ? null : "€".repeat(random.nextInt(200));
    }

    private static final class StoredResult extends FetchResult {
        private final MemoryRecords records;

        StoredResult(MemoryRecords records) {
            this.records = records;
            recordBytes = records.sizeInBytes();
        }

        @Override
        protected void writeRecords(ByteBuffer target) {
            target.put(records.buffer());
        }
    }
}
