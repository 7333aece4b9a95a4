package io.epochlog.simulator.restore;

import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.client.BlockingClient;
import io.epochlog.simulator.client.ReadCommittedActor;
import io.epochlog.simulator.client.TransactionRequests;
import io.epochlog.storage.transaction.TransactionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;

/** The requests of applications to a {@link RestorableCluster}. Each is repeated until it succeeds. Every record has a value of its own. */
public final class RestoreClient {
    private static final int TRANSACTION_TIMEOUT_MS = 600_000;
    private static final String PADDING = ".".repeat(200);

    private final RestorableCluster restorable;
    private final BlockingClient client;
    private int recordCount;

    public RestoreClient(RestorableCluster restorable) {
        this.restorable = restorable;
        client = new BlockingClient(restorable.getCluster());
    }

    /** Returns the values by offset. */
    public NavigableMap<Long, String> produceRecords(int count) {
        NavigableMap<Long, String> values = new TreeMap<>();
        for (int index = 0; index < count; index++) {
            String value = "record" + recordCount++;
            values.put(produceBatch(createProduce(value), 12), value);
        }
        return values;
    }

    /** Sends one record once, and ignores the result. */
    public void sendRecord() {
        var _ = client.callBroker(restorable.findLeaderId(), createProduce("record" + recordCount++), 12);
    }

    /** Ends the previous transaction of {@code transactionalId}. */
    public Producer initProducer(String transactionalId, int protocolVersion) {
        return new Producer(transactionalId, protocolVersion);
    }

    /** Runs {@code transaction abort} until no transaction is open, as an operator does for those whose outcome is unknown. */
    public void abortOpenTransactions() {
        restorable.waitUntil("the end of all transactions", () -> {
            List<TransactionRange> ranges =
                    restorable.getLeaderLog().getTransactions().listOpenTransactions();
            for (TransactionRange open : ranges) {
                TransactionRequests requests = TransactionRequests.createUninitialized(
                                "", "", RestorableCluster.TOPIC_NAME)
                        .withIdentity(open.producerId(), (short) open.producerEpoch());
                var _ = client.callBroker(restorable.findLeaderId(), requests.createMarker(0, false), 1);
            }
            return ranges.isEmpty();
        });
    }

    /** Returns the values by offset from {@code startOffset} to the high watermark, or with {@code readsCommitted} to the stable offset. */
    public NavigableMap<Long, String> readRecords(long startOffset, boolean readsCommitted) {
        NavigableMap<Long, String> values = new TreeMap<>();
        long offset = startOffset;
        for (long nextOffset = -1; nextOffset != offset; ) {
            nextOffset = offset;
            offset = fetchRecords(offset, readsCommitted, values);
        }
        return values;
    }

    /** Returns the first result of a Fetch at {@code offset} that has no retriable error. {@code lastFetchedEpoch} can be -1. */
    public FetchResponseData.PartitionData fetchOnce(long offset, int lastFetchedEpoch) {
        FetchRequestData request = ReadCommittedActor.createFetch(restorable.getPartitionId(), offset, 1);
        request.topics().getFirst().partitions().getFirst().setLastFetchedEpoch(lastFetchedEpoch);
        FetchResponseData response = callBroker(
                restorable::findLeaderId,
                request,
                17,
                candidate ->
                        !(Errors.forCode(getPartition(candidate).errorCode()).exception()
                                instanceof RetriableException));
        return getPartition(response);
    }

    /** Adds the records of one Fetch to {@code values}, and returns the offset after them. */
    long fetchRecords(long offset, boolean readsCommitted, NavigableMap<Long, String> values) {
        IsolationLevel level = readsCommitted ? IsolationLevel.READ_COMMITTED : IsolationLevel.READ_UNCOMMITTED;
        FetchResponseData.PartitionData partition = getPartition(this.<FetchResponseData>callBroker(
                restorable::findLeaderId,
                ReadCommittedActor.createFetch(restorable.getPartitionId(), offset, 1 << 20)
                        .setMaxWaitMs(20)
                        .setIsolationLevel(level.id()),
                17,
                response -> isComplete(getPartition(response), offset, readsCommitted)));
        long endOffset = offset;
        for (RecordBatch batch : FetchResponse.recordsOrFail(partition).batches()) {
            endOffset = batch.nextOffset();
            if (!readsCommitted && !batch.isControlBatch()) {
                addValues(batch, values);
            }
        }
        if (readsCommitted) {
            ReadCommittedActor.visitRecordBatches(partition, (batch, delivered) -> {
                if (delivered && !batch.isControlBatch()) {
                    addValues(batch, values);
                }
            });
        }
        return endOffset;
    }

    private boolean isComplete(FetchResponseData.PartitionData partition, long offset, boolean readsCommitted) {
        if (partition.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
            throw new PromiseViolation("P1", restorable.getPartitionId(), "offset=" + offset + " is out of range");
        }
        long endOffset = readsCommitted ? partition.lastStableOffset() : partition.highWatermark();
        return partition.errorCode() == 0
                && (FetchResponse.recordsSize(partition) > 0
                        || restorable.getState().getGaps().skipForward(offset) >= endOffset);
    }

    private static FetchResponseData.PartitionData getPartition(FetchResponseData response) {
        return response.responses().getFirst().partitions().getFirst();
    }

    private static void addValues(RecordBatch batch, NavigableMap<Long, String> values) {
        batch.forEach(
                record -> values.put(record.offset(), Utils.utf8(record.value()).replace(PADDING, "")));
    }

    private static ApiMessage createProduce(String value) {
        return TransactionRequests.createUninitialized("", "", RestorableCluster.TOPIC_NAME)
                .createProduce(0, MemoryRecords.withRecords(Compression.NONE, createRecord(value)))
                .setTransactionalId(null);
    }

    private static SimpleRecord createRecord(String value) {
        return new SimpleRecord(0, Utils.utf8(value + PADDING));
    }

    private long produceBatch(ApiMessage request, int version) {
        return getResult(this.<ProduceResponseData>callBroker(
                        restorable::findLeaderId,
                        request,
                        version,
                        response -> getResult(response).errorCode() == 0))
                .baseOffset();
    }

    private static ProduceResponseData.PartitionProduceResponse getResult(ProduceResponseData response) {
        return response.responses().iterator().next().partitionResponses().getFirst();
    }

    private <R extends ApiMessage> R callBroker(
            IntSupplier brokerId, ApiMessage request, int version, Predicate<R> isSuccess) {
        List<R> responses = new ArrayList<>();
        restorable.waitUntil("a successful response to " + request.getClass().getSimpleName(), () -> {
            client.<R>callBroker(brokerId.getAsInt(), request, version)
                    .filter(isSuccess)
                    .ifPresent(responses::add);
            return !responses.isEmpty();
        });
        return responses.getFirst();
    }

    /** One instance of a transactional producer. */
    public final class Producer {
        private final int protocolVersion;
        private TransactionRequests requests;
        private int sequence;

        private Producer(String transactionalId, int protocolVersion) {
            this.protocolVersion = protocolVersion;
            requests = TransactionRequests.createUninitialized(transactionalId, "", RestorableCluster.TOPIC_NAME);
            InitProducerIdResponseData response =
                    (InitProducerIdResponseData) callCoordinator(requests.createInit(TRANSACTION_TIMEOUT_MS), 4);
            requests = requests.withIdentity(response.producerId(), response.producerEpoch());
        }

        public long getProducerId() {
            return requests.producerId();
        }

        /** Returns the value by its offset. */
        public NavigableMap<Long, String> produceRecord() {
            if (protocolVersion == 1) {
                var _ = callCoordinator(requests.createAddPartitions(List.of(0)), 0);
            }
            String value = "record" + recordCount++;
            MemoryRecords batch = MemoryRecords.withTransactionalRecords(
                    Compression.NONE, requests.producerId(), requests.epoch(), sequence++, createRecord(value));
            NavigableMap<Long, String> values = new TreeMap<>();
            values.put(produceBatch(requests.createProduce(0, batch), protocolVersion == 1 ? 10 : 12), value);
            return values;
        }

        public void endTransaction(boolean committed) {
            EndTxnResponseData response =
                    (EndTxnResponseData) callCoordinator(requests.createEnd(committed), protocolVersion == 1 ? 2 : 5);
            if (protocolVersion == 2) {
                requests = requests.withIdentity(response.producerId(), response.producerEpoch());
                sequence = 0;
            }
        }

        private ApiMessage callCoordinator(ApiMessage request, int version) {
            return callBroker(
                    this::findCoordinatorId,
                    request,
                    version,
                    response -> TransactionRequests.readError(response) == Errors.NONE);
        }

        private int findCoordinatorId() {
            FindCoordinatorResponseData response = callBroker(
                    restorable::findLeaderId,
                    new FindCoordinatorRequestData()
                            .setKeyType((byte) 1)
                            .setKey(Objects.requireNonNull(requests.transactionalId())),
                    3,
                    candidate -> candidate.errorCode() == 0);
            return response.nodeId();
        }
    }
}
