package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.AppendResult;
import io.epochlog.storage.common.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests whose batches expand too far to be validated on the thread that read them. */
class SlowValidationTest {
    private final TestCluster cluster = new TestCluster(KafkaApiSettings.DEFAULTS, StorageSettings.DEFAULTS);
    private final Topic topic = cluster.createTopic("events", 1);
    private final TestClient producer = cluster.connectClient(1);

    @Test
    void validatesLargeBatchesOnAWorkerAndKeepsTheRequestOrder() {
        producer.produceRecords(topic, 0, 0, 1, 10);

        for (int sequence = 1; sequence <= 6; sequence++) {
            producer.sendRequest(
                    Requests.createProduce(topic, 0, createBatch(sequence, sequence % 2 == 1 ? 8 << 20 : 10)));
        }

        for (int offset = 1; offset <= 6; offset++) {
            assertThat(producer.receiveProduceResponse().baseOffset()).isEqualTo(offset);
        }
        assertThat(producer.inPlaceCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 8 << 20})
    void compactedTopicTakesKeysFromTheValidation(int valueBytes) {
        Topic compacted = cluster.createTopic("table", 1, Map.of("cleanup.policy", "compact"));
        assertThat(producer.produceBatch(compacted, 0, createBatch(0, valueBytes))
                        .errorCode())
                .isEqualTo(Errors.INVALID_RECORD.code());
        MemoryRecords keyed = MemoryRecords.withIdempotentRecords(
                Compression.zstd().build(),
                Requests.PRODUCER_ID,
                (short) 0,
                0,
                new SimpleRecord(1_000L, new byte[1], new byte[valueBytes]));
        assertThat(producer.produceBatch(compacted, 0, keyed).baseOffset()).isZero();
    }

    /** A leader that decoded the batch would find its record without a key. */
    @Test
    void leaderDoesNotDecodeRecordsOfCompactedTopic() {
        Topic compacted = cluster.createTopic("table", 1, Map.of("cleanup.policy", "compact"));
        List<AppendResult.Status> statuses = new ArrayList<>();
        cluster.findLeader(compacted, 0, 1)
                .appendInPlace(createBatch(0, 8 << 20).buffer(), 1, (status, _, _) -> statuses.add(status));
        cluster.simulation.runForMs(1_000);
        assertThat(statuses).containsExactly(AppendResult.Status.COMMITTED);
    }

    @Test
    void refusesBatchOverTheDecompressionLimit() {
        assertThat(producer.produceBatch(topic, 0, createBatch(0, KafkaApiSettings.DEFAULTS.maxDecompressedBytes() + 1))
                        .errorCode())
                .isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
        producer.produceRecords(topic, 0, 0, 1, 10);
    }

    @Test
    void dropsRequestsOfAClosedConnection() {
        producer.sendRequest(Requests.createProduce(topic, 0, createBatch(0, 8 << 20)));
        producer.close();
        cluster.simulation.runForMs(100);

        assertThat(cluster.findLog(topic, 0, 1).getLogEndOffset()).isZero();
        assertThat(cluster.connectClient(1)
                        .produceBatch(topic, 0, createBatch(0, 8 << 20))
                        .baseOffset())
                .isZero();
    }

    private static MemoryRecords createBatch(int sequence, int valueBytes) {
        return MemoryRecords.withIdempotentRecords(
                Compression.zstd().build(),
                Requests.PRODUCER_ID,
                (short) 0,
                sequence,
                new SimpleRecord(1_000L + sequence, new byte[valueBytes]));
    }
}
