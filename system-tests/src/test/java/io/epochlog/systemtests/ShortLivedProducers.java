package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.WireClient;
import io.epochlog.wire.BlockingConnection;
import io.epochlog.wire.EncodedRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Producers that each obtain an ID and write one record. Their requests are pipelined on two connections, because a stock
 * client takes milliseconds to start.
 */
final class ShortLivedProducers implements AutoCloseable {
    /** The last versions whose response header is only the correlation ID. */
    private static final short INIT_VERSION = 1;

    private static final short PRODUCE_VERSION = 8;

    private final StockClients clients;
    private final TopicPartition partition;
    private final WireClient allocator;
    private WireClient leader;

    /** Takes over {@code allocator}, the connection to the broker that assigns the producer IDs. */
    ShortLivedProducers(StockClients clients, TopicPartition partition, WireClient allocator) throws Exception {
        this.clients = clients;
        this.partition = partition;
        this.allocator = allocator;
        leader = WireClient.connectToLeader(clients, partition);
    }

    @Override
    public void close() throws IOException {
        allocator.close();
        leader.close();
    }

    static ByteBuffer createBatch(long producerId, int sequence) {
        byte[] value =
                ByteBuffer.allocate(Long.BYTES).putLong(producerId + sequence).array();
        return MemoryRecords.withIdempotentRecords(
                        Compression.NONE, producerId, (short) 0, sequence, new SimpleRecord(1_000_000, value))
                .buffer();
    }

    /** Returns the offset of each producer's record, by producer ID. Like a stock client, it repeats a refused batch. */
    Map<Long, Long> runProducers(int producerCount) throws Exception {
        Map<Long, Long> offsets = new HashMap<>();
        List<Long> producerIds = allocateIds(producerCount);
        while (!producerIds.isEmpty()) {
            ByteArrayOutputStream requests = new ByteArrayOutputStream();
            byte[] request = encodeProduceRequest();
            for (long producerId : producerIds) {
                ByteBuffer batch = createBatch(producerId, 0);
                batch.get(request, request.length - batch.remaining(), batch.remaining());
                requests.writeBytes(request);
            }
            leader.writeBytes(requests.toByteArray());
            for (long producerId : producerIds) {
                var response = new ProduceResponseData(readBody(leader), PRODUCE_VERSION)
                        .responses()
                        .iterator()
                        .next()
                        .partitionResponses()
                        .getFirst();
                Errors error = Errors.forCode(response.errorCode());
                if (error == Errors.NONE) {
                    offsets.put(producerId, response.baseOffset());
                } else {
                    assertThat(error)
                            .isIn(
                                    Errors.NOT_LEADER_OR_FOLLOWER,
                                    Errors.NOT_ENOUGH_REPLICAS,
                                    Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
                }
            }
            producerIds.removeIf(offsets::containsKey);
            if (!producerIds.isEmpty()) {
                leader.close();
                leader = WireClient.connectToLeader(clients, partition);
            }
        }
        return offsets;
    }

    private List<Long> allocateIds(int count) throws IOException {
        byte[] request = BlockingConnection.encodeFrame(EncodedRequest.encodeRequest(
                        new InitProducerIdRequestData().setTransactionalId(null), INIT_VERSION, "scale", 0)
                .payload());
        ByteArrayOutputStream requests = new ByteArrayOutputStream();
        Collections.nCopies(count, request).forEach(requests::writeBytes);
        allocator.writeBytes(requests.toByteArray());
        List<Long> producerIds = new ArrayList<>();
        while (producerIds.size() < count) {
            InitProducerIdResponseData response = new InitProducerIdResponseData(readBody(allocator), INIT_VERSION);
            Errors.forCode(response.errorCode()).maybeThrow();
            producerIds.add(response.producerId());
        }
        return producerIds;
    }

    /** The batch is the last field, and all batches have the same size. */
    private byte[] encodeProduceRequest() {
        ProduceRequestData data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        data.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(partition.topic())
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setIndex(partition.partition())
                                .setRecords(MemoryRecords.readableRecords(createBatch(0, 0))))));
        return BlockingConnection.encodeFrame(
                EncodedRequest.encodeRequest(data, PRODUCE_VERSION, "scale", 0).payload());
    }

    private static ByteBufferAccessor readBody(WireClient connection) throws IOException {
        return new ByteBufferAccessor(connection.readFrame().position(Integer.BYTES));
    }
}
