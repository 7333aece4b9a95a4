package io.epochlog.systemtests.faults;

import io.epochlog.launcher.NodeSpec;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/**
 * A {@link BrokerProxy} that gives the first Produce request a retriable error, but only once the second is in flight. Each
 * request has one batch.
 */
final class ProduceErrorProxy implements AutoCloseable {
    /** Skips the tagged fields of the partition, the topic and the request, and the record's header count. */
    private static final int BYTES_AFTER_VALUE = 4;

    private final boolean corruptsFirstBatch;
    private final AtomicInteger requestCount = new AtomicInteger();
    private final CompletableFuture<Boolean> secondRequestSent = new CompletableFuture<>();
    private final List<String> brokerResults = new CopyOnWriteArrayList<>();
    private final BrokerProxy proxy;

    /** With {@code corruptsFirstBatch}, the broker does not append that batch. */
    ProduceErrorProxy(NodeSpec broker, boolean corruptsFirstBatch) throws IOException {
        this.corruptsFirstBatch = corruptsFirstBatch;
        proxy = new BrokerProxy(broker, this::createCopiers, () -> BrokerProxy.Copiers.UNCHANGED);
    }

    /** Returns the offset or the error of each Produce response, as the broker sent it. */
    List<String> getBrokerResults() {
        return brokerResults;
    }

    @Override
    public void close() throws IOException {
        secondRequestSent.complete(false);
        proxy.close();
    }

    private BrokerProxy.Copiers createCopiers() {
        Queue<RequestHeader> headers = new ConcurrentLinkedQueue<>();
        return new BrokerProxy.Copiers(
                (source, target) -> copyRequests(source, target, headers),
                (source, target) -> copyResponses(source, target, headers));
    }

    private void copyRequests(InputStream source, OutputStream target, Queue<RequestHeader> headers)
            throws IOException {
        while (true) {
            ByteBuffer frame = readFrame(source);
            RequestHeader header = RequestHeader.parse(frame.duplicate());
            headers.add(header);
            if (header.apiKey() == ApiKeys.PRODUCE) {
                if (requestCount.incrementAndGet() > 1) {
                    secondRequestSent.complete(true);
                } else if (corruptsFirstBatch) {
                    frame.put(frame.limit() - BYTES_AFTER_VALUE - 1, (byte) -1);
                }
            }
            writeFrame(target, frame);
        }
    }

    private void copyResponses(InputStream source, OutputStream target, Queue<RequestHeader> headers)
            throws IOException {
        while (true) {
            ByteBuffer frame = readFrame(source);
            RequestHeader header = headers.remove();
            writeFrame(target, header.apiKey() == ApiKeys.PRODUCE ? editProduceResponse(header, frame) : frame);
        }
    }

    private ByteBuffer editProduceResponse(RequestHeader header, ByteBuffer frame) {
        ProduceResponseData response = (ProduceResponseData)
                AbstractResponse.parseResponse(frame.duplicate(), header).data();
        PartitionProduceResponse result =
                response.responses().iterator().next().partitionResponses().getFirst();
        brokerResults.add(
                result.errorCode() == 0
                        ? String.valueOf(result.baseOffset())
                        : Errors.forCode(result.errorCode()).name());
        if (brokerResults.size() > 1) {
            return frame;
        }
        secondRequestSent.join();
        result.setErrorCode(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND.code()).setBaseOffset(-1);
        ResponseHeader responseHeader = header.toResponseHeader();
        return RequestUtils.serialize(
                responseHeader.data(), responseHeader.headerVersion(), response, header.apiVersion());
    }

    private static ByteBuffer readFrame(InputStream source) throws IOException {
        DataInputStream input = new DataInputStream(source);
        byte[] frame = new byte[input.readInt()];
        input.readFully(frame);
        return ByteBuffer.wrap(frame);
    }

    private static void writeFrame(OutputStream target, ByteBuffer frame) throws IOException {
        byte[] bytes = new byte[Integer.BYTES + frame.remaining()];
        ByteBuffer.wrap(bytes).putInt(frame.remaining()).put(frame);
        target.write(bytes);
    }
}
