package io.epochlog.simulator.client;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.simulator.check.CommittedLog;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.api.PartitionLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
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

    /** The timeout of a producer that expires single records. */
    private static final long SHORT_DELIVERY_TIMEOUT_MS = 1_000;

    /** After this many consecutive failures, an application follows docs/internals/producers.md and replaces its producer. */
    private static final int RESTART_FAILURE_COUNT = 10;

    /** A real client expires a batch for certain, so the random expiry has this bound. */
    private static final long MAX_DELIVERY_TIMEOUT_MS = 20_000;

    /** The errors after which every stock client resends a batch unchanged. */
    static final Set<Errors> RETRIABLE_ERRORS = Set.of(
            Errors.NOT_LEADER_OR_FOLLOWER,
            Errors.NOT_ENOUGH_REPLICAS,
            Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND,
            Errors.REQUEST_TIMED_OUT);

    private final PartitionId partitionId;
    private final CommittedLog committed;
    private final Set<Long> allocatedProducerIds;
    private final int meanIntervalMs;
    private final List<PendingBatch> pendingBatches = new ArrayList<>();
    private final ProducerBehavior behavior;
    private final RecordGenerator generator;

    /** Whether logs have stored the digests and the timestamp bound of deleted records from their creation. */
    private final boolean startedAtVersion3;

    private long producerId = -1;
    private short producerEpoch;
    private int nextSequence;
    private long lastProgressMs;
    private int lastAcknowledgedSequence;
    private ConflictCheck conflicts;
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
        startedAtVersion3 = cluster.getImage().getFeatureVersion() >= FeatureVersion.V3;
        this.partitionId = partitionId;
        this.committed = committed;
        this.allocatedProducerIds = allocatedProducerIds;
        meanIntervalMs = simulation.getRandom().nextInt(60, 500);
        behavior = ProducerBehavior.drawBehavior(simulation.getRandom());
        conflicts = new ConflictCheck(committed, startedAtVersion3, behavior.namesJavaClient());
        if (behavior.namesJavaClient()) {
            client.setSoftwareName("apache-kafka-java");
        }
        generator = new RecordGenerator(simulation, committed, behavior, topic, producerIndex);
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
                conflicts = new ConflictCheck(committed, startedAtVersion3, behavior.namesJavaClient());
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
        RandomGenerator random = simulation.getRandom();
        if (!faultsActive
                || ageMs <= SHORT_DELIVERY_TIMEOUT_MS
                || behavior.numbering() == ProducerBehavior.Numbering.ROLL_BACK) {
            return;
        }
        if (ageMs > DELIVERY_TIMEOUT_MS && (random.nextInt(8) == 0 || ageMs > MAX_DELIVERY_TIMEOUT_MS)) {
            pendingBatches.clear();
            startEpoch(producerEpoch + 1);
            if (random.nextBoolean()) {
                restartProducer();
            }
        } else if (behavior.expiresSingleRecords() && random.nextInt(4) == 0) {
            expireFirstRecord(random);
        }
    }

    /** KafkaJS and kafka-python have a number of retries instead of a delivery timeout. */
    private boolean hasUsedAllRetries() {
        return behavior.numbering() == ProducerBehavior.Numbering.ROLL_BACK
                && faultsActive
                && simulation.getRandom().nextInt(3) == 0;
    }

    private void restartProducer() {
        pendingBatches.clear();
        consecutiveFailureCount = 0;
        producerId = -1;
        generator.startInstance();
        requestProducerId();
    }

    private void rollBackSequence(PendingBatch failed) {
        nextSequence = failed.firstSequence;
        pendingBatches.replaceAll(PendingBatch::renumberBatch);
    }

    /** The other records get new boundaries, and are retried under their old sequences or in the next epoch. */
    private void expireFirstRecord(RandomGenerator random) {
        PendingBatch first = pendingBatches.getFirst();
        SimpleRecord[] records = pendingBatches.stream()
                .flatMap(batch -> Arrays.stream(batch.content))
                .toArray(SimpleRecord[]::new);
        // A record keeps its sequence within an epoch, and acknowledged batches can lie between or after the pending
        // ones.
        boolean sequencesConsecutive = first.firstSequence + records.length == nextSequence;
        pendingBatches.clear();
        if (random.nextInt(3) == 0 && sequencesConsecutive) {
            nextSequence = first.firstSequence + 1;
            conflicts.recordDiscontinuity(producerEpoch);
        } else {
            startEpoch(producerEpoch + 1);
        }
        for (int index = 1; index < records.length; ) {
            int endIndex = Math.min(records.length, index + random.nextInt(1, MAX_RECORD_COUNT + 1));
            pendingBatches.add(new PendingBatch(Arrays.copyOfRange(records, index, endIndex), first.createdMs));
            index = endIndex;
        }
    }

    private void startEpoch(int epoch) {
        producerEpoch = (short) epoch;
        nextSequence = 0;
        lastAcknowledgedSequence = 0;
    }

    private PendingBatch createBatch(RandomGenerator random) {
        SimpleRecord[] records = new SimpleRecord[random.nextInt(1, MAX_RECORD_COUNT + 1)];
        Arrays.setAll(records, _ -> generator.createRecord(faultsActive && random.nextInt(30) == 0));
        return new PendingBatch(records, simulation.getNowMs());
    }

    private void handleFinalError(PendingBatch failed) {
        if (++consecutiveFailureCount > MAX_CONSECUTIVE_FAILURE_COUNT) {
            throw committed.createViolation("progress", "every batch fails for " + this);
        }
        if (consecutiveFailureCount >= RESTART_FAILURE_COUNT && mayFailUntilRestart(failed)) {
            restartProducer();
            return;
        }
        pendingBatches.remove(failed);
        if (behavior.numbering() == ProducerBehavior.Numbering.ROLL_BACK) {
            rollBackSequence(failed);
            return;
        }
        if (behavior.numbering() == ProducerBehavior.Numbering.RENUMBER) {
            startEpoch(producerEpoch + 1);
            pendingBatches.replaceAll(PendingBatch::renumberBatch);
            return;
        }
        conflicts.recordDiscontinuity(producerEpoch);
        if (behavior.numbering() == ProducerBehavior.Numbering.REUSE && consecutiveFailureCount == 1) {
            pendingBatches.clear();
            nextSequence = lastAcknowledgedSequence;
        }
    }

    /** Returns whether docs/internals/producers.md lists the case as one in which the log can lack the evidence for any batch. */
    private boolean mayFailUntilRestart(PendingBatch failed) {
        return conflicts.needsDeletedRecords(failed.numbering)
                && (!startedAtVersion3 || behavior.timestamps() != ProducerBehavior.Timestamps.ASCENDING);
    }

    /** Returns a test for the IDs of the records above the high watermark, which accepts any ID if they are unreadable. */
    private static LongPredicate readUncommittedIds(@Nullable PartitionLog log) {
        if (log != null && log.getHighWatermark() == log.getLogEndOffset()) {
            return _ -> false;
        }
        ByteBuffer batches =
                log == null ? null : log.readCached(log.getHighWatermark(), log.getLogEndOffset(), Integer.MAX_VALUE);
        if (batches == null) {
            return _ -> true;
        }
        Set<Long> recordIds = new HashSet<>();
        for (RecordBatch batch : MemoryRecords.readableRecords(batches).batches()) {
            if (!batch.isControlBatch()) {
                batch.forEach(record -> recordIds.add(KeyedRecords.getRecordId(new SimpleRecord(record))));
            }
        }
        return recordIds::contains;
    }

    private void sendBatches() {
        SimulatedClient.KnownLeader leader = pendingBatches.isEmpty() ? null : client.findLeader(partitionId.index());
        for (int index = 0;
                leader != null && index < Math.min(behavior.getMaxInFlightCount(), pendingBatches.size());
                index++) {
            PendingBatch batch = pendingBatches.get(index);
            if (batch.awaitsRetry && behavior.namesJavaClient()) {
                return;
            }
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
                                        .setRecords(batch.encodeAttempt()))));
                client.sendRequest(
                        leader.brokerId(),
                        request,
                        behavior.getProduceVersion(),
                        new Attempt(batch, committed.getForcedEpoch(), leader));
            }
        }
    }

    private static PartitionProduceResponse getPartition(ProduceResponseData response) {
        return response.responses().iterator().next().partitionResponses().getFirst();
    }

    private final class PendingBatch {
        final SimpleRecord[] content;
        final MemoryRecords records;
        final int recordCount;
        final int firstSequence = nextSequence;
        final long createdMs;
        final ConflictCheck.SentBatch numbering;
        boolean inFlight;
        boolean awaitsRetry;
        boolean sent;

        /** Takes the producer's next sequences. */
        PendingBatch(SimpleRecord[] content, long createdMs) {
            this.content = content;
            this.createdMs = createdMs;
            recordCount = content.length;
            records = MemoryRecords.withIdempotentRecords(
                    Compression.NONE, producerId, producerEpoch, firstSequence, content);
            LongSummaryStatistics timestamps =
                    Arrays.stream(content).mapToLong(SimpleRecord::timestamp).summaryStatistics();
            numbering = new ConflictCheck.SentBatch(
                    Arrays.stream(content).map(RecordGenerator::getRecordId).toList(),
                    timestamps.getMin(),
                    timestamps.getMax(),
                    producerEpoch,
                    firstSequence);
            nextSequence += recordCount;
        }

        PendingBatch renumberBatch() {
            return new PendingBatch(content, createdMs);
        }

        MemoryRecords encodeAttempt() {
            if (behavior.numbering() != ProducerBehavior.Numbering.ROLL_BACK) {
                return records;
            }
            return MemoryRecords.withIdempotentRecords(
                    Compression.NONE,
                    producerId,
                    producerEpoch,
                    firstSequence,
                    Arrays.stream(content)
                            .map(record -> new SimpleRecord(
                                    generator.getWallClockMs(), record.key(), record.value(), record.headers()))
                            .toArray(SimpleRecord[]::new));
        }

        boolean canFailWith(Errors error, @Nullable PartitionLog leaderLog) {
            return switch (error) {
                case MESSAGE_TOO_LARGE, RECORD_LIST_TOO_LARGE -> records.sizeInBytes() > MAX_BATCH_BYTES;
                case INVALID_RECORD -> conflicts.isConflictPossible(numbering, readUncommittedIds(leaderLog));
                default -> false;
            };
        }
    }

    private final class Attempt implements ResponseHandler<ProduceResponseData> {
        private final PendingBatch batch;
        private final int forcedEpochAtSend;
        private final SimulatedClient.KnownLeader leader;

        Attempt(PendingBatch batch, int forcedEpochAtSend, SimulatedClient.KnownLeader leader) {
            this.batch = batch;
            this.forcedEpochAtSend = forcedEpochAtSend;
            this.leader = leader;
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
                            partition.baseOffset() + index,
                            batch.numbering.recordIds().get(index),
                            "an acknowledgement");
                }
            } else if (!isSuccess(error)
                    && !RETRIABLE_ERRORS.contains(error)
                    && pendingBatches.contains(batch)
                    && !batch.canFailWith(error, broker.findLog(partitionId))) {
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
                    conflicts.recordAcknowledgement(
                            batch.numbering, getPartition(response).baseOffset());
                    lastAcknowledgedSequence = batch.firstSequence;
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
            batch.awaitsRetry = true;
            retryAfterBackoff(() -> {
                batch.awaitsRetry = false;
                batch.inFlight = false;
                if (hasUsedAllRetries() && pendingBatches.remove(batch)) {
                    rollBackSequence(batch);
                }
                sendBatches();
            });
        }

        private static boolean isSuccess(Errors error) {
            return error == Errors.NONE;
        }
    }
}
