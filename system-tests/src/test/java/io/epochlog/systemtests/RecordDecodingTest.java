package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.launcher.ClusterSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.WireClient;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every path on which a broker decodes records, with a temporary directory that not even root can write to. */
class RecordDecodingTest {
    @RegisterExtension
    static final ClusterFixture CLUSTER = new ClusterFixture(
            ClusterSpec.DEFAULTS.withJvmOptions(List.of("-Djava.io.tmpdir=/dev/null/tmp", "-Xmx512m")));

    private final StockClients clients = CLUSTER.getClients();

    @ParameterizedTest
    @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
    void servesCodecWithoutTemporaryDirectory(String compression) throws Exception {
        String topic = clients.createTopic(compression, 1);
        assertThat(clients.produceRecords(topic, 100, Map.of("compression.type", compression)))
                .isEqualTo(clients.readTopic(topic));
        assertThat(findOffset(topic, OffsetSpec.forTimestamp(1))).isZero();
    }

    @Test
    void decodesRecordWithTwentyMillionHeaders() throws Exception {
        TopicPartition partition = new TopicPartition(clients.createTopic("headers", 1), 0);
        Header[] headers = new Header[20_000_000];
        Arrays.fill(headers, new RecordHeader("", null));
        SimpleRecord small = new SimpleRecord(1, new byte[1]);
        try (WireClient client = WireClient.connectToLeader(clients, partition)) {
            long producerId = client.allocateProducerId();
            assertThat(client.produceBatches(partition, createBatch(producerId, small))
                            .baseOffset())
                    .isZero();
            ByteBuffer overlapping = createBatch(producerId, small, new SimpleRecord(2, null, new byte[1], headers));
            assertThat(client.produceBatches(partition, overlapping).errorCode())
                    .isEqualTo(Errors.NOT_ENOUGH_REPLICAS.code());
            // The first retry copies the large record into a new batch, and the second compares it.
            assertThat(client.produceBatches(partition, overlapping).baseOffset())
                    .isZero();
            assertThat(client.produceBatches(partition, overlapping).baseOffset())
                    .isZero();
        }
        assertThat(findOffset("headers", OffsetSpec.forTimestamp(2))).isEqualTo(1);
        assertThat(findOffset("headers", OffsetSpec.maxTimestamp())).isEqualTo(1);
        assertThat(findOffset("headers", OffsetSpec.latest())).isEqualTo(2);
    }

    @Test
    void refusesMicrosecondTimestampAndSkipsStoredOne() throws Exception {
        String setting = "message.timestamp.after.max.ms";
        String topic = clients.createTopic("timestamps", 1, Map.of(setting, String.valueOf(Long.MAX_VALUE)));
        long nowMs = System.currentTimeMillis();
        try (KafkaProducer<String, String> producer = clients.createProducer(Map.of());
                Admin admin = clients.createAdmin()) {
            ProducerRecord<String, String> invalid =
                    new ProducerRecord<>(topic, 0, nowMs * 1_000, "key", "microseconds");
            producer.send(invalid).get();
            admin.incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.TOPIC, topic),
                            List.of(new AlterConfigOp(new ConfigEntry(setting, ""), AlterConfigOp.OpType.DELETE))))
                    .all()
                    .get();
            CLUSTER.refreshBrokerMetadata();
            assertThatThrownBy(() -> producer.send(invalid).get())
                    .hasCauseInstanceOf(InvalidTimestampException.class)
                    .hasMessageContaining(setting);
            producer.send(new ProducerRecord<>(topic, 0, nowMs, "key", "milliseconds"))
                    .get();
        }
        assertThat(findOffset(topic, OffsetSpec.forTimestamp(nowMs))).isEqualTo(1);
    }

    private static ByteBuffer createBatch(long producerId, SimpleRecord... records) {
        return MemoryRecords.withIdempotentRecords(Compression.gzip().build(), producerId, (short) 0, 0, records)
                .buffer();
    }

    private long findOffset(String topic, OffsetSpec spec) throws Exception {
        TopicPartition partition = new TopicPartition(topic, 0);
        try (Admin admin = clients.createAdmin()) {
            return admin.listOffsets(Map.of(partition, spec))
                    .partitionResult(partition)
                    .get()
                    .offset();
        }
    }
}
