package io.epochlog.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.kafka.Requests;
import io.epochlog.kafka.TestClient;
import io.epochlog.kafka.TestCluster;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.Topic;
import io.epochlog.storage.StorageSettings;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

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
            assertThat(producer.receiveProduceResult().baseOffset()).isEqualTo(offset);
        }
        assertThat(producer.inPlaceCount).isZero();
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
