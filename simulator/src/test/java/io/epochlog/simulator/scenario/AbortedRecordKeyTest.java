package io.epochlog.simulator.scenario;

import static io.epochlog.simulator.scenario.Scenario.A;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.simulator.client.ReadCommittedActor;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** KafkaJS receives no aborted record, although it recognizes an abort marker by its key alone. */
final class AbortedRecordKeyTest {
    private static final byte[] ABORT_MARKER_KEY = new byte[4];
    private static final int KAFKAJS_FETCH_VERSION = 11;

    private final TransactionScenario producer = TransactionScenario.startProducer(2);

    @ParameterizedTest
    @CsvSource({"none, 1", "none, 1000000", "gzip, 1", "gzip, 1000000"})
    void deliversOnlyCommittedRecordsWithKeyOfAbortMarker(String compressionName, int maxBytes) {
        Compression compression = Compression.of(compressionName).build();
        writeBatch(compression, 0, "aborted-0", "aborted-1");
        writeBatch(compression, 2, "aborted-2");
        producer.endTransaction(false);
        writeBatch(compression, 0, "committed-0", "committed-1");
        producer.endTransaction(true);
        writeBatch(compression, 0, "aborted-3");
        producer.endTransaction(false);

        assertThat(List.of(0L, 1L, 2L, 3L))
                .allSatisfy(startOffset ->
                        assertThat(readValues(startOffset, maxBytes)).containsExactly("committed-0", "committed-1"));
    }

    private void writeBatch(Compression compression, int sequence, String... values) {
        MemoryRecords records = MemoryRecords.withTransactionalRecords(
                compression,
                producer.requests.producerId(),
                producer.requests.epoch(),
                sequence,
                Stream.of(values)
                        .map(value -> new SimpleRecord(0, ABORT_MARKER_KEY, Utils.utf8(value)))
                        .toArray(SimpleRecord[]::new));
        KafkaTestClient client = producer.scenario.connectClient(A);
        client.sendRequest(producer.requests.createProduce(0, records), 12);
        assertThat(client.receiveProduceResult()).startsWith("offset=");
    }

    /** Follows {@code filterAbortedMessages} of KafkaJS 2.2, which advances only by records. */
    private List<String> readValues(long startOffset, int maxBytes) {
        List<String> values = new ArrayList<>();
        long offset = startOffset;
        while (offset < producer.listStableOffset()) {
            long fetchOffset = offset;
            FetchResponseData.PartitionData partition = fetchPartition(fetchOffset, maxBytes);
            Deque<FetchResponseData.AbortedTransaction> aborts = new ArrayDeque<>(partition.abortedTransactions());
            Set<Long> abortingProducerIds = new HashSet<>();
            for (RecordBatch batch : FetchResponse.recordsOrFail(partition).batches()) {
                batch.ensureValid();
                for (Record record : batch) {
                    if (record.offset() < fetchOffset) {
                        continue;
                    }
                    offset = record.offset() + 1;
                    if (!aborts.isEmpty() && aborts.getFirst().firstOffset() <= record.offset()) {
                        abortingProducerIds.add(aborts.removeFirst().producerId());
                    }
                    if (ByteBuffer.wrap(ABORT_MARKER_KEY).equals(record.key())) {
                        abortingProducerIds.remove(batch.producerId());
                    }
                    if (!batch.isControlBatch() && !abortingProducerIds.contains(batch.producerId())) {
                        values.add(Utils.utf8(record.value()));
                    }
                }
            }
            assertThat(offset).isGreaterThan(fetchOffset);
        }
        return values;
    }

    private FetchResponseData.PartitionData fetchPartition(long offset, int maxBytes) {
        FetchRequestData request = ReadCommittedActor.createFetch(Scenario.PARTITION_ID, offset, maxBytes);
        request.topics().getFirst().setTopic(Scenario.TOPIC_NAME);
        var response = (FetchResponseData) producer.scenario.connectClient(A).callApi(request, KAFKAJS_FETCH_VERSION);
        return response.responses().getFirst().partitions().getFirst();
    }
}
