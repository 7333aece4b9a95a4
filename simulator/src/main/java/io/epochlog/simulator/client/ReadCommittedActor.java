package io.epochlog.simulator.client;

import io.epochlog.metadata.OffsetGap;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.simulator.check.CommittedLog;
import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.check.TransactionChecker;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/** A {@code read_committed} consumer of one partition with small fetches. During faults it often seeks backward. */
public final class ReadCommittedActor extends ClientActor {
    /** R16: a position is refused only if no record is this close below it, nor {@link #MIN_DISTANCE_TO_NEXT_RECORD} above it. */
    private static final long MIN_DISTANCE_TO_PREVIOUS_RECORD = 10_000_000_000L;

    private static final long MIN_DISTANCE_TO_NEXT_RECORD = 1_000_000;

    private final SimulatedCluster cluster;
    private final PartitionId partitionId;
    private final CommittedLog committed;
    private final TransactionChecker checker;
    private long position;
    private long lastSeekOffset;
    private long lastProgressMs;

    public ReadCommittedActor(
            SimulatedCluster cluster,
            Topic topic,
            PartitionId partitionId,
            CommittedLog committed,
            TransactionChecker checker) {
        super(cluster, topic);
        this.cluster = cluster;
        this.partitionId = partitionId;
        this.committed = committed;
        this.checker = checker;
        fetchRecords();
    }

    /** Requires that the last stable offset reaches the log end. */
    @Override
    public boolean isDone() {
        return position >= committed.getEndOffset()
                || (committed.mayHaveGaps() && !committed.hasRecordsBetween(position, committed.getEndOffset()));
    }

    @Override
    public long getLastProgressMs() {
        return lastProgressMs;
    }

    @Override
    public String toString() {
        return "read_committed consumer of partition=" + partitionId + " at position=" + position + " of "
                + committed.getEndOffset();
    }

    public static FetchRequestData createFetch(PartitionId partitionId, long offset, int maxBytes) {
        return new FetchRequestData()
                .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
                .setMaxWaitMs(400)
                .setMinBytes(1)
                .setTopics(List.of(new FetchRequestData.FetchTopic()
                        .setTopicId(new Uuid(
                                partitionId.topicId().getMostSignificantBits(),
                                partitionId.topicId().getLeastSignificantBits()))
                        .setPartitions(List.of(new FetchRequestData.FetchPartition()
                                .setPartition(partitionId.index())
                                .setFetchOffset(offset)
                                .setPartitionMaxBytes(maxBytes)))));
    }

    /** Like stock clients, drops a listed producer's batches from the first offset up to its next abort marker. */
    public static void visitRecordBatches(
            FetchResponseData.PartitionData partition, BiConsumer<RecordBatch, Boolean> deliveryVisitor) {
        List<FetchResponseData.AbortedTransaction> remainingAborts =
                new ArrayList<>(Objects.requireNonNullElse(partition.abortedTransactions(), List.of()));
        Set<Long> abortingProducerIds = new HashSet<>();
        for (RecordBatch batch : FetchResponse.recordsOrFail(partition).batches()) {
            if (batch.nextOffset() > partition.lastStableOffset()) {
                throw new PromiseViolation(
                        "transaction",
                        null,
                        "a fetch returned offset=" + batch.lastOffset() + " with lastStableOffset="
                                + partition.lastStableOffset());
            }
            if (!remainingAborts.isEmpty() && remainingAborts.getFirst().firstOffset() <= batch.baseOffset()) {
                abortingProducerIds.add(remainingAborts.removeFirst().producerId());
            }
            // Java applies all due entries, and KafkaJS only the first one of the list.
            if (remainingAborts.stream().anyMatch(abort -> abort.firstOffset() <= batch.lastOffset())) {
                throw new PromiseViolation(
                        "transaction",
                        null,
                        "clients differ at offset=" + batch.baseOffset() + " with abortedTransactions="
                                + partition.abortedTransactions());
            }
            if (batch.isControlBatch()) {
                if (ControlRecordType.parse(batch.iterator().next().key()) == ControlRecordType.ABORT) {
                    abortingProducerIds.remove(batch.producerId());
                }
            } else {
                deliveryVisitor.accept(batch, !abortingProducerIds.contains(batch.producerId()));
            }
        }
    }

    private void fetchRecords() {
        SimulatedClient.KnownLeader leader = client.findLeader(partitionId.index());
        if (leader == null) {
            retryAfterBackoff(this::fetchRecords);
            return;
        }
        RandomGenerator random = simulation.getRandom();
        if (faultsActive && random.nextInt(15) == 0) {
            lastSeekOffset = random.nextLong(position + 1);
            position = lastSeekOffset;
        }
        FetchRequestData request = createFetch(partitionId, position, 1 << random.nextInt(6, 14));
        client.sendRequest(
                replicaSelector.routeRequest(request, leader, faultsActive), request, 17, new FetchAttempt());
    }

    /** Returns whether a random seek has imitated a position of an abandoned history. The refusal of any other position is a stall. */
    private boolean hasSeekedIntoGap() {
        PartitionState state = cluster.getImage().findPartition(partitionId);
        OffsetGap restoreGap = state == null ? null : state.getGaps().findLastRestoreGap();
        return position == lastSeekOffset
                && restoreGap != null
                && position < restoreGap.endOffset()
                && position >= OffsetGap.OFFSET_INCREMENT
                && !committed.hasRecordsBetween(
                        position - MIN_DISTANCE_TO_PREVIOUS_RECORD, position + MIN_DISTANCE_TO_NEXT_RECORD);
    }

    private final class FetchAttempt implements ResponseHandler<FetchResponseData> {

        @Override
        public void inspectResponse(SimulatedBroker broker, FetchResponseData response) {
            FetchResponseData.PartitionData partition = getPartition(response);
            visitRecordBatches(
                    partition, (batch, delivered) -> checker.recordRead(partitionId.index(), batch, delivered));
        }

        @Override
        public void handleResponse(@Nullable FetchResponseData response) {
            FetchResponseData.PartitionData partition = response == null ? null : getPartition(response);
            replicaSelector.handleResponse(partition);
            if (partition == null || partition.errorCode() != 0) {
                if (partition != null && partition.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
                    position = partition.logStartOffset();
                } else if (partition != null
                        && partition.errorCode() == Errors.POLICY_VIOLATION.code()
                        && hasSeekedIntoGap()) {
                    position = 0;
                }
                client.refreshMetadata();
            } else {
                FetchResponse.recordsOrFail(partition).batches().forEach(batch -> position = batch.nextOffset());
                lastProgressMs = simulation.getNowMs();
                if (!faultsActive && FetchResponse.recordsSize(partition) > 0) {
                    // Like stock clients, it catches up without a backoff.
                    fetchRecords();
                    return;
                }
            }
            retryAfterBackoff(ReadCommittedActor.this::fetchRecords);
        }

        private static FetchResponseData.PartitionData getPartition(FetchResponseData response) {
            return response.responses().getFirst().partitions().getFirst();
        }
    }
}
