package io.epochlog.kafka.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

class RequestClassifierTest {
    private final RequestClassifier classifier = new RequestClassifier();

    @Test
    void selectsProduceRequestsWithoutAnyCompressedBatch() {
        Compression gzip = Compression.gzip().build();
        for (short version : ApiKeys.PRODUCE.allVersions()) {
            assertClassification(
                    encodeRequest(createProduceRequest(Compression.NONE, Compression.NONE), version), true);
            assertClassification(encodeRequest(createProduceRequest(Compression.NONE, gzip), version), false);
            assertClassification(encodeRequest(createProduceRequest(gzip, Compression.NONE), version), false);
        }
    }

    @Test
    void selectsFetchButNoOtherRequests() {
        assertClassification(encodeRequest(new FetchRequestData(), (short) 12), true);
        assertClassification(encodeRequest(new MetadataRequestData(), (short) 12), false);
    }

    @Test
    void leavesTruncatedProduceRequestsToTheDecoder() {
        ByteBuffer frame = encodeRequest(createProduceRequest(Compression.NONE), (short) 8);
        while (frame.hasRemaining()) {
            assertClassification(frame.limit(frame.limit() - 1), false);
        }
    }

    private void assertClassification(ByteBuffer frame, boolean expected) {
        ByteBuffer original = frame.duplicate();
        assertThat(classifier.isCheapToDecode(frame)).isEqualTo(expected);
        assertThat(frame).isEqualTo(original);
    }

    private static ProduceRequestData createProduceRequest(Compression... compressions) {
        ProduceRequestData.TopicProduceData topic = new ProduceRequestData.TopicProduceData().setName("orders");
        for (Compression compression : compressions) {
            topic.partitionData()
                    .add(new ProduceRequestData.PartitionProduceData()
                            .setRecords(MemoryRecords.withRecords(compression, new SimpleRecord(new byte[100]))));
        }
        ProduceRequestData request = new ProduceRequestData();
        request.topicData().add(topic);
        return request;
    }

    private static ByteBuffer encodeRequest(ApiMessage body, short version) {
        RequestHeader header = new RequestHeader(ApiKeys.forId(body.apiKey()), version, "client", 1);
        return RequestUtils.serialize(header.data(), header.headerVersion(), body, version);
    }
}
