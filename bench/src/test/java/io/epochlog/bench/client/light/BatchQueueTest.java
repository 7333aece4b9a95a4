package io.epochlog.bench.client.light;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.bench.TestWorkloads;
import io.epochlog.bench.workload.RecordCodec;
import io.epochlog.bench.workload.RecordIdentity;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
    private static final int BATCH_SIZE = 16_384;

    private final RecordCodec codec =
            new RecordCodec(TestWorkloads.createWorkload().traffic(), "run");
    private final BatchQueue queue = new BatchQueue(0);
    private int nextSequence;

    @Test
    void batchHoldsAsManyRecordsAsTheJavaProducers() {
        MemoryRecordsBuilder stock =
                MemoryRecords.builder(ByteBuffer.allocate(BATCH_SIZE), Compression.NONE, TimestampType.CREATE_TIME, 0);
        for (int sequence = 0; sequence < 200; sequence++) {
            byte[] value = codec.encodeValue(appendRecord());
            if (stock.hasRoomFor(sequence, RecordCodec.encodeKey(7), value, Record.EMPTY_HEADERS)) {
                stock.append(sequence, RecordCodec.encodeKey(7), value);
            }
        }
        assertThat(queue.isFull(queue.findNextBatch(), BATCH_SIZE)).isTrue();
        ProducerBatch batch = sendNextBatch();
        assertThat(batch.getRecords()).hasSize(stock.numRecords());
        assertThat(batch.startAttempt(0).sizeInBytes()).isEqualTo(stock.build().sizeInBytes());
        assertThat(queue.isFull(queue.findNextBatch(), BATCH_SIZE)).isFalse();
    }

    @Test
    void retriesKeepTheirSequenceAndGoOneAtATime() {
        appendRecord();
        ProducerBatch first = sendNextBatch();
        appendRecord();
        ProducerBatch second = sendNextBatch();
        second.scheduleRetry(0);
        appendRecord();
        assertThat(second.getRecords()).hasSize(1);
        assertThat(queue.findNextBatch()).isNull();

        queue.remove(first);
        assertThat(queue.findNextBatch()).isSameAs(second);
        assertThat(second.startAttempt(0).firstBatch().baseSequence()).isEqualTo(1);
        assertThat(sendNextBatch().startAttempt(0).firstBatch().baseSequence()).isEqualTo(2);
    }

    @Test
    void newLeaderEndsTheRetryBackoff() {
        appendRecord();
        ProducerBatch batch = sendNextBatch();
        batch.scheduleRetry(999);
        assertThat(batch.getReadyTimeUs(5000, 0)).isEqualTo(999);
        assertThat(batch.getReadyTimeUs(5000, 1)).isZero();
    }

    private RecordIdentity appendRecord() {
        RecordIdentity record = TestWorkloads.createRecord(0, nextSequence++);
        queue.append(record, BATCH_SIZE);
        return record;
    }

    private ProducerBatch sendNextBatch() {
        ProducerBatch batch = queue.findNextBatch();
        batch.encode(
                codec,
                Compression.NONE,
                new InitProducerIdResponseData().setProducerId(1),
                queue.takeSequences(batch.getRecords().size()));
        batch.startAttempt(0);
        return batch;
    }
}
