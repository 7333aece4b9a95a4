package io.epochlog.simulator.client;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.simulator.SimulatedBroker;
import io.epochlog.simulator.SimulatedCluster;
import io.epochlog.simulator.check.CommittedLog;
import io.epochlog.storage.PartitionLog;
import io.epochlog.testkit.SimulatedNode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * An idempotent producer of one partition, with a random {@link ProducerBehavior}. During faults it also sends oversized
 * records. Every final error that it gets must follow from what it did.
 */
public final class ProducerActor extends ClientActor {
    /** The topic's {@code max.message.bytes}. */
    public static final int MAX_BATCH_BYTES = 32 << 10;

    private static final int MAX_RECORD_COUNT = 3;
    private static final int MAX_CONSECUTIVE_FAILURE_COUNT = 30;
    private static final long DELIVERY_TIMEOUT_MS = 4_000;

    /** A real client expires a batch for certain, so the random expiry has this bound. */
    private static final long MAX_DELIVERY_TIMEOUT_MS = 20_000;

    /** The errors after which every stock client resends a batch unchanged. */
    static final Set<Errors> RETRIABLE_ERRORS = Set.of(
            Errors.NOT_LEADER_OR_FOLLOWER,
            Errors.NOT_ENOUGH_REPLICAS,
            Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND,
            Errors.REQUEST_TIMED_OUT,
            Errors.KAFKA_STORAGE_ERROR);

    private final PartitionId partitionId;
    private final CommittedLog committed;
    private final Set<Long> allocatedProducerIds;
    private final int meanIntervalMs;
    private final List<PendingBatch> pendingBatches = new ArrayList<>();
    private final ProducerBehavior behavior;
    private long nextRecordId;
    private long producerId = -1;
    private short producerEpoch;
    private int nextSequence;
    private long lastProgressMs;
    private int lastAcknowledgedSequence;
    private int lastAcknowledgedCount;
    private ConflictCheck conflicts;
    private boolean reusePending;
    private int consecutiveFailureCount;

    /** Starts a producer; {@code allocatedProducerIds} is shared by all producers of a run. */
    public ProducerActor(
            SimulatedCluster cluster,
            Topic topic,
            PartitionId partitionId,
            CommittedLog committed,
            int producerIndex,
            Set<Long> allocatedProducerIds) {
        super(cluster, topic);
        this.partitionId = partitionId;
        this.committed = committed;
        this.allocatedProducerIds = allocatedProducerIds;
        nextRecordId = (long) producerIndex << 32;
        meanIntervalMs = simulation.getRandom().nextInt(60, 500);
        conflicts = new ConflictCheck(committed);
        behavior = ProducerBehavior.drawBehavior(simulation.getRandom());
        requestProducerId();
        scheduleBurst();
    }

    @Override
    public boolean isDone() {
        return pendingBatches.isEmpty();
    }

    @Override
    public long getLastProgressMs() {
        return lastProgressMs;
    }

    @Override
    public String toString() {
        return "producerId=" + producerId + " of partition=" + partitionId + " with pendingCount="
                + pendingBatches.size() + " and " + behavior;
    }

    private void requestProducerId() {
        InitProducerIdRequestData request = new InitProducerIdRequestData().setTransactionalId(null);
        client.<InitProducerIdResponseData>sendRequest(client.pickBrokerId(), request, 4, response -> {
            if (response == null || response.errorCode() != 0) {
                retryAfterBackoff(this::requestProducerId);
            } else if (!allocatedProducerIds.add(response.producerId())) {
                throw committed.createViolation("P4", "producerId=" + response.producerId() + " was allocated twice");
            } else {
                producerId = response.producerId();
                conflicts = new ConflictCheck(committed);
                startEpoch(0);
            }
        });
    }

    private void scheduleBurst() {
        RandomGenerator random = simulation.getRandom();
        simulation.scheduleMs(random.nextInt(2 * meanIntervalMs), () -> {
            expireBatches();
            int batchCount = random.nextInt(6) == 0 ? random.nextInt(2, 8) : 1;
            for (int index = 0;
                    index < batchCount && !stopped && producerId >= 0 && pendingBatches.size() < 8;
                    index++) {
                pendingBatches.add(createBatch(random));
            }
            sendBatches();
            scheduleBurst();
        });
    }

    /** Gives up as after a delivery timeout. Without faults, every batch must get its answer. */
    private void expireBatches() {
        long ageMs = pendingBatches.isEmpty() ? 0 : simulation.getNowMs() - pendingBatches.getFirst().createdMs;
        if (ageMs > DELIVERY_TIMEOUT_MS
                && faultsActive
                && (simulation.getRandom().nextInt(8) == 0 || ageMs > MAX_DELIVERY_TIMEOUT_MS)) {
            pendingBatches.clear();
            startEpoch(producerEpoch + 1);
            if (simulation.getRandom().nextBoolean()) {
                // A new application instance: its records have no order with those of the old one.
                producerId = -1;
                nextRecordId += 1L << 48;
                requestProducerId();
            }
        }
    }

    private void startEpoch(int epoch) {
        producerEpoch = (short) epoch;
        nextSequence = 0;
        lastAcknowledgedSequence = 0;
    }

    private PendingBatch createBatch(RandomGenerator random) {
        // A reused range differs from the original, or it would pass for a retry once retention has deleted that.
        int recordCount = reusePending ? lastAcknowledgedCount + 1 : random.nextInt(1, MAX_RECORD_COUNT + 1);
        SimpleRecord[] records = new SimpleRecord[recordCount];
        long firstRecordId = nextRecordId;
        for (int index = 0; index < records.length; index++) {
            boolean oversized = faultsActive && random.nextInt(30) == 0;
            byte[] value = new byte[oversized ? MAX_BATCH_BYTES : drawValueBytes(random)];
            ByteBuffer.wrap(value).putLong(nextRecordId++);
            records[index] = KeyedRecords.createRecord(
                    topic, random, SimulatedNode.WALL_CLOCK_ORIGIN_MS + simulation.getNowMs(), value, true);
        }
        PendingBatch batch = new PendingBatch(records, firstRecordId, simulation.getNowMs());
        reusePending = false;
        return batch;
    }

    private void handleFinalError(PendingBatch failed) {
        if (++consecutiveFailureCount > MAX_CONSECUTIVE_FAILURE_COUNT) {
            throw committed.createViolation("progress", "every batch fails for " + this);
        }
        pendingBatches.remove(failed);
        if (behavior.numbering() == ProducerBehavior.Numbering.RENUMBER) {
            startEpoch(producerEpoch + 1);
            pendingBatches.replaceAll(PendingBatch::renumberBatch);
            return;
        }
        conflicts.recordDiscontinuity(producerEpoch);
        if (behavior.numbering() == ProducerBehavior.Numbering.REUSE && consecutiveFailureCount == 1) {
            pendingBatches.clear();
            nextSequence = lastAcknowledgedSequence;
            reusePending = true;
        }
    }

    /** One value in a hundred covers a whole disk block, which retention can free inside an extent. */
    private static int drawValueBytes(RandomGenerator random) {
        int sizeBytes = random.nextInt(10) == 0 ? random.nextInt(8, 3_000) : random.nextInt(8, 200);
        return sizeBytes > 2_700 ? 3 * sizeBytes : sizeBytes;
    }

    private void sendBatches() {
        SimulatedClient.KnownLeader leader = pendingBatches.isEmpty() ? null : client.findLeader(partitionId.index());
        for (int index = 0;
                leader != null && index < Math.min(behavior.getMaxInFlightCount(), pendingBatches.size());
                index++) {
            PendingBatch batch = pendingBatches.get(index);
            if (!batch.inFlight) {
                if (batch.sent && index > 0) {
                    if (behavior.orderedRetries()) {
                        return;
                    }
                    pendingBatches.subList(0, index).forEach(earlier -> conflicts.recordOvertaking(earlier.numbering));
                }
                conflicts.recordSend(batch.numbering);
                batch.sent = true;
                batch.inFlight = true;
                ProduceRequestData request =
                        new ProduceRequestData().setAcks((short) -1).setTimeoutMs(2_000);
                request.topicData()
                        .add(new ProduceRequestData.TopicProduceData()
                                .setName(topic.name())
                                .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                        .setIndex(partitionId.index())
                                        .setRecords(batch.records))));
                client.sendRequest(
                        leader.brokerId(), request, 12, new Attempt(batch, committed.getForcedEpoch(), leader));
            }
        }
    }

    private static PartitionProduceResponse getPartition(ProduceResponseData response) {
        return response.responses().iterator().next().partitionResponses().getFirst();
    }

    private final class PendingBatch {
        final SimpleRecord[] content;
        final MemoryRecords records;
        final long firstRecordId;
        final int recordCount;
        final int firstSequence = nextSequence;
        final long createdMs;
        final ConflictCheck.SentBatch numbering;
        boolean inFlight;
        boolean sent;

        /** Takes the producer's next sequences. */
        PendingBatch(SimpleRecord[] content, long firstRecordId, long createdMs) {
            this.content = content;
            this.firstRecordId = firstRecordId;
            this.createdMs = createdMs;
            recordCount = content.length;
            records = MemoryRecords.withIdempotentRecords(
                    Compression.NONE, producerId, producerEpoch, firstSequence, content);
            numbering =
                    new ConflictCheck.SentBatch(firstRecordId, createdMs, producerEpoch, firstSequence, recordCount);
            nextSequence += recordCount;
        }

        PendingBatch renumberBatch() {
            return new PendingBatch(content, firstRecordId, createdMs);
        }

        boolean canFailWith(Errors error, ConflictCheck.Arrival arrival, @Nullable PartitionLog leaderLog) {
            return switch (error) {
                case MESSAGE_TOO_LARGE, RECORD_LIST_TOO_LARGE -> records.sizeInBytes() > MAX_BATCH_BYTES;
                case INVALID_RECORD ->
                    conflicts.isConflictPossible(
                            numbering,
                            arrival,
                            leaderLog == null
                                    || leaderLog.getLogEndOffset() > leaderLog.getHighWatermark()
                                    || !committed.knowsAllRecordsBelow(leaderLog.getLogEndOffset()));
                default -> false;
            };
        }
    }

    private final class Attempt implements ResponseHandler<ProduceResponseData> {
        private final PendingBatch batch;
        private final int forcedEpochAtSend;
        private final SimulatedClient.KnownLeader leader;
        private ConflictCheck.@Nullable Arrival arrival;

        Attempt(PendingBatch batch, int forcedEpochAtSend, SimulatedClient.KnownLeader leader) {
            this.batch = batch;
            this.forcedEpochAtSend = forcedEpochAtSend;
            this.leader = leader;
        }

        @Override
        public void inspectArrival(SimulatedBroker broker) {
            PartitionLog log = broker.findLog(partitionId);
            arrival = conflicts.recordArrival(batch.numbering, log == null ? Long.MAX_VALUE : log.getLogEndOffset());
        }

        @Override
        public void inspectResponse(SimulatedBroker broker, ProduceResponseData response) {
            PartitionProduceResponse partition = getPartition(response);
            Errors error = Errors.forCode(partition.errorCode());
            boolean covered = forcedEpochAtSend == committed.getForcedEpoch() && committed.coversEpoch(leader.epoch());
            if (error == Errors.NONE && covered) {
                if (partition.baseOffset() < 0
                        || partition.baseOffset() + batch.recordCount > committed.getEndOffset()) {
                    throw committed.createViolation(
                            "P1", "baseOffset=" + partition.baseOffset() + " was acknowledged before its commit");
                }
                for (int index = 0; index < batch.recordCount; index++) {
                    committed.recordValue(
                            partition.baseOffset() + index, batch.firstRecordId + index, "an acknowledgement");
                }
            } else if (error == Errors.DUPLICATE_SEQUENCE_NUMBER && covered) {
                committed.checkCommitted(batch.firstRecordId);
            } else if (!isSuccess(error)
                    && !RETRIABLE_ERRORS.contains(error)
                    && pendingBatches.contains(batch)
                    && !batch.canFailWith(error, Objects.requireNonNull(arrival), broker.findLog(partitionId))) {
                throw committed.createViolation(
                        "P4",
                        "error=" + error + " for " + batch.numbering + " of " + ProducerActor.this
                                + " makes stock clients renumber their batches; " + conflicts.describeBatches());
            }
        }

        @Override
        public void handleResponse(@Nullable ProduceResponseData response) {
            if (response != null
                    && isSuccess(Errors.forCode(getPartition(response).errorCode()))) {
                lastProgressMs = simulation.getNowMs();
                if (pendingBatches.remove(batch)) {
                    lastAcknowledgedSequence = batch.firstSequence;
                    lastAcknowledgedCount = batch.recordCount;
                    consecutiveFailureCount = 0;
                }
                sendBatches();
                return;
            }
            if (response != null
                    && !RETRIABLE_ERRORS.contains(
                            Errors.forCode(getPartition(response).errorCode()))
                    && pendingBatches.contains(batch)) {
                handleFinalError(batch);
                sendBatches();
                return;
            }
            if (response != null) {
                ProduceResponseData.LeaderIdAndEpoch hint =
                        getPartition(response).currentLeader();
                client.updateLeader(partitionId.index(), hint.leaderId(), hint.leaderEpoch());
            }
            client.refreshMetadata();
            retryAfterBackoff(() -> {
                batch.inFlight = false;
                sendBatches();
            });
        }

        private static boolean isSuccess(Errors error) {
            return error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER;
        }
    }
}
