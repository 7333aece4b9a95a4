package io.epochlog.simulator.client;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.Topic;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.simulator.check.CommittedLog;
import io.epochlog.simulator.check.FollowerReadCheck;
import io.epochlog.simulator.client.SimulatedClient.KnownLeader;
import io.epochlog.simulator.cluster.SimulatedBroker;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.GapBatches;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * A consumer of one partition that checks P2 and P3. At times it reads again from the log start.
 */
public final class ConsumerActor extends ClientActor {
    private static final Set<Errors> RETRIABLE_ERRORS = Set.of(
            Errors.NOT_LEADER_OR_FOLLOWER,
            Errors.FENCED_LEADER_EPOCH,
            Errors.UNKNOWN_LEADER_EPOCH,
            Errors.OFFSET_NOT_AVAILABLE,
            Errors.KAFKA_STORAGE_ERROR,
            Errors.UNKNOWN_TOPIC_ID);

    private final PartitionId partitionId;
    private final CommittedLog committed;
    private final PositionValidation validation;
    private final ConsumerFetchSession fetchSession = new ConsumerFetchSession();

    /** The epoch of each consumed record, up to the position. */
    private final NavigableMap<Long, Integer> consumedEpochs = new TreeMap<>();

    /** The epoch by last offset of each batch that compaction had removed between the consumed records. */
    private final NavigableMap<Long, Integer> compactedEpochs = new TreeMap<>();

    private long position;
    private int positionEpoch = -1;
    private int validatedEpoch = -1;
    private long lastProgressMs;
    private long divergenceCount;
    private long followerReadCount;

    public ConsumerActor(
            SimulatedCluster cluster,
            Topic topic,
            PartitionId partitionId,
            CommittedLog committed,
            PositionValidation validation) {
        super(cluster, topic);
        this.partitionId = partitionId;
        this.committed = committed;
        this.validation = validation;
        sendNextRequest();
    }

    @Override
    public boolean isDone() {
        return isGap(position, committed.getEndOffset())
                && (position <= committed.getEndOffset()
                        || validation == PositionValidation.NEVER
                        || positionEpoch < 0);
    }

    @Override
    public long getLastProgressMs() {
        return lastProgressMs;
    }

    public long getDivergenceCount() {
        return divergenceCount;
    }

    /** Returns how many responses of followers had records. */
    public long getFollowerReadCount() {
        return followerReadCount;
    }

    @Override
    public String toString() {
        return "consumer with validation=" + validation + " of partition=" + partitionId + " at position=" + position
                + " of " + committed.getEndOffset();
    }

    private void sendNextRequest() {
        KnownLeader leader = client.findLeader(partitionId.index());
        int choice = simulation.getRandom().nextInt(100);
        if (validation == PositionValidation.AFTER_EPOCH_INCREASE
                && faultsActive
                && leader != null
                && validatedEpoch != leader.epoch()
                && choice % 2 == 0) {
            // The application was stopped during the election, and resumes from its stored position.
            client.closeConnections();
            validatedEpoch = leader.epoch();
        }
        if (leader == null) {
            retry();
        } else if (choice < 8) {
            checkLatestOffset(leader);
        } else if (choice < 10 && faultsActive) {
            resetPosition(leader);
        } else if (validation != PositionValidation.IN_FETCH
                && validation != PositionValidation.NEVER
                && positionEpoch >= 0
                && validatedEpoch != leader.epoch()) {
            validatePosition(leader);
        } else {
            fetchRecords(leader);
        }
    }

    private void proceed() {
        lastProgressMs = simulation.getNowMs();
        simulation.scheduleMs(simulation.getRandom().nextInt(120), this::sendNextRequest);
    }

    private void retry() {
        client.refreshMetadata();
        retryAfterBackoff(this::sendNextRequest);
    }

    /** R10, H23: the latest offset is never below what was committed before the request. */
    private void checkLatestOffset(KnownLeader leader) {
        long committedBefore = committed.getEndOffset();
        int forcedEpochBefore = committed.getForcedEpoch();
        listOffset(leader, ListOffsetsRequest.LATEST_TIMESTAMP, offset -> {
            if (forcedEpochBefore == committed.getForcedEpoch()
                    && committed.coversEpoch(leader.epoch())
                    && (!isGap(offset, committedBefore) || offset > committed.getEndOffset())) {
                throw committed.createViolation(
                        "P3",
                        "latest offset=" + offset + " although offset=" + committedBefore + " was committed before");
            }
        });
    }

    private void resetPosition(KnownLeader leader) {
        listOffset(leader, ListOffsetsRequest.EARLIEST_TIMESTAMP, offset -> {
            position = offset;
            positionEpoch = -1;
            consumedEpochs.clear();
            compactedEpochs.clear();
        });
    }

    private void listOffset(KnownLeader leader, long timestamp, LongConsumer callback) {
        ListOffsetsRequestData request = new ListOffsetsRequestData()
                .setReplicaId(-1)
                .setTopics(List.of(new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(topic.name())
                        .setPartitions(List.of(new ListOffsetsRequestData.ListOffsetsPartition()
                                .setPartitionIndex(partitionId.index())
                                .setTimestamp(timestamp)))));
        client.<ListOffsetsResponseData>sendRequest(leader.brokerId(), request, 7, response -> {
            ListOffsetsResponseData.ListOffsetsPartitionResponse partition = response == null
                    ? null
                    : response.topics().getFirst().partitions().getFirst();
            if (partition == null || partition.errorCode() != 0) {
                retry();
            } else {
                callback.accept(partition.offset());
                proceed();
            }
        });
    }

    private void validatePosition(KnownLeader leader) {
        OffsetForLeaderEpochRequestData request = new OffsetForLeaderEpochRequestData().setReplicaId(-1);
        request.topics()
                .add(new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                        .setTopic(topic.name())
                        .setPartitions(List.of(new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition()
                                .setPartition(partitionId.index())
                                .setCurrentLeaderEpoch(leader.epoch())
                                .setLeaderEpoch(positionEpoch))));
        client.sendRequest(leader.brokerId(), request, 4, new Validation(leader));
    }

    private void fetchRecords(KnownLeader leader) {
        FetchRequestData request = new FetchRequestData()
                .setMaxWaitMs(400)
                .setMinBytes(1)
                .setTopics(List.of(new FetchRequestData.FetchTopic()
                        .setTopicId(new Uuid(
                                topic.id().getMostSignificantBits(), topic.id().getLeastSignificantBits()))
                        .setPartitions(List.of(new FetchRequestData.FetchPartition()
                                .setPartition(partitionId.index())
                                .setCurrentLeaderEpoch(validation == PositionValidation.NEVER ? -1 : leader.epoch())
                                .setLastFetchedEpoch(validation == PositionValidation.IN_FETCH ? positionEpoch : -1)
                                .setFetchOffset(position)
                                .setPartitionMaxBytes(simulation.getRandom().nextInt(100, 20_000))))));
        int brokerId = replicaSelector.routeRequest(request, leader, faultsActive);
        // librdkafka, which this validation stands for, opens no session.
        if (validation != PositionValidation.AFTER_EPOCH_INCREASE) {
            fetchSession.adaptRequest(request, brokerId);
        }
        client.sendRequest(brokerId, request, 17, new FetchAttempt(leader));
    }

    /** P3: checks a broker's claim that the consumed records agree with its log exactly up to {@code offset}. */
    private void checkAgreement(SimulatedBroker broker, KnownLeader leader, long offset) {
        PartitionLog log = findLogInEpoch(broker, leader);
        if (consumedEpochs.isEmpty() || log == null) {
            return;
        }
        long firstKnownOffset = consumedEpochs.firstKey();
        long expectedOffset = Math.max(
                firstKnownOffset,
                Math.max(findAgreementEnd(consumedEpochs, log), findAgreementEnd(compactedEpochs, log)));
        if (Math.max(offset, firstKnownOffset) != expectedOffset
                || (offset < position && committed.getForcedEpoch() < 0)) {
            throw committed.createViolation(
                    "P3",
                    this + " with epoch=" + positionEpoch + " was told to continue at offset=" + offset
                            + ", but agrees with history="
                            + log.getEpochHistory().getEntries() + " up to offset=" + expectedOffset);
        }
    }

    /** Returns null if the broker's replica has left the epoch of {@code leader}. */
    private @Nullable PartitionLog findLogInEpoch(SimulatedBroker broker, KnownLeader leader) {
        if (broker.getBrokerId() != leader.brokerId()) {
            PartitionState state = broker.findState(partitionId);
            return state != null && state.epoch() == leader.epoch() ? broker.findLog(partitionId) : null;
        }
        PartitionLeader leadership = broker.findLeader(partitionId);
        return leadership != null && leadership.getEpoch() == leader.epoch() ? leadership.getLog() : null;
    }

    /** Returns the offset after the last entry of {@code epochsByOffset} that {@code log} also has, or -1. */
    private long findAgreementEnd(NavigableMap<Long, Integer> epochsByOffset, PartitionLog log) {
        for (Map.Entry<Long, Integer> record : epochsByOffset.descendingMap().entrySet()) {
            if (record.getKey() < log.getLogEndOffset()
                    && committed.findEpochAt(log.getEpochHistory(), record.getKey()) == record.getValue()) {
                return record.getKey() + 1;
            }
        }
        return -1;
    }

    /** Returns whether the range is empty, or a forced election or a restore gap can have left it without records. */
    private boolean isGap(long startOffset, long endOffset) {
        return startOffset >= endOffset
                || (committed.mayHaveGaps() && !committed.hasRecordsBetween(startOffset, endOffset));
    }

    /** Also covers a record that becomes known, or is appended, after the consumer has passed its offset. */
    private void checkNoRecordIsMissed() {
        if (committed.mayHaveGaps() && !consumedEpochs.isEmpty()) {
            committed
                    .streamLiveOffsets(consumedEpochs.firstKey(), position)
                    .filter(offset -> !consumedEpochs.containsKey(offset))
                    .findFirst()
                    .ifPresent(offset -> {
                        throw committed.createViolation("P3", this + " has missed the record at offset=" + offset);
                    });
        }
    }

    private void rewindPosition(long offset, int epoch) {
        if (offset < position) {
            divergenceCount++;
            position = offset;
            consumedEpochs.tailMap(offset).clear();
            compactedEpochs.tailMap(offset).clear();
        }
        positionEpoch =
                consumedEpochs.isEmpty() ? epoch : consumedEpochs.lastEntry().getValue();
    }

    private final class Validation implements ResponseHandler<OffsetForLeaderEpochResponseData> {
        private final KnownLeader leader;
        private boolean completed;

        Validation(KnownLeader leader) {
            this.leader = leader;
        }

        @Override
        public void inspectResponse(SimulatedBroker broker, OffsetForLeaderEpochResponseData response) {
            OffsetForLeaderEpochResponseData.EpochEndOffset answer = getAnswer(response);
            if (answer.errorCode() == 0 && !completed) {
                if (answer.leaderEpoch() < 0 || answer.endOffset() < 0) {
                    throw committed.createViolation(
                            "P3", "answer=" + answer + " makes stock clients skip to the log end");
                }
                checkAgreement(broker, leader, Math.min(position, answer.endOffset()));
            }
        }

        @Override
        public void handleResponse(@Nullable OffsetForLeaderEpochResponseData response) {
            completed = true;
            if (response == null || getAnswer(response).errorCode() != 0) {
                retry();
            } else {
                rewindPosition(
                        getAnswer(response).endOffset(), getAnswer(response).leaderEpoch());
                validatedEpoch = leader.epoch();
                proceed();
            }
        }

        private static OffsetForLeaderEpochResponseData.EpochEndOffset getAnswer(
                OffsetForLeaderEpochResponseData response) {
            return response.topics().iterator().next().partitions().getFirst();
        }
    }

    private final class FetchAttempt implements ResponseHandler<FetchResponseData> {
        private final KnownLeader leader;
        private final Map<Long, Integer> omittedEpochs = new TreeMap<>();
        private final FollowerReadCheck followerCheck;
        private boolean completed;

        FetchAttempt(KnownLeader leader) {
            this.leader = leader;
            followerCheck = new FollowerReadCheck(committed, position, leader.epoch());
        }

        @Override
        public void inspectResponse(SimulatedBroker broker, FetchResponseData response) {
            FetchResponseData.PartitionData partition = getPartition(response);
            Errors error = Errors.forCode(partition.errorCode());
            ByteBuffer batches = getBatches(partition);
            if (completed || RETRIABLE_ERRORS.contains(error)) {
                return;
            }
            if (broker.getBrokerId() != leader.brokerId()
                    && !response.responses().isEmpty()) {
                followerCheck.checkAnswer(broker.getBrokerId(), partition);
                followerReadCount += batches.hasRemaining() ? 1 : 0;
            }
            if (error != Errors.NONE) {
                boolean outOfRange = position < committed.getHighestDeletedOffset();
                if (error != Errors.OFFSET_OUT_OF_RANGE || !outOfRange) {
                    throw committed.createViolation("P3", ConsumerActor.this + " got error=" + error);
                }
            } else if (partition.divergingEpoch().endOffset() >= 0) {
                checkAgreement(
                        broker,
                        leader,
                        Math.min(position, partition.divergingEpoch().endOffset()));
            } else if (batches.hasRemaining()) {
                if (validation != PositionValidation.NEVER) {
                    checkAgreement(broker, leader, position);
                }
                checkNoRecordIsMissed();
                checkBatches(broker, batches, partition.highWatermark());
            }
        }

        @Override
        public void handleResponse(@Nullable FetchResponseData response) {
            completed = true;
            fetchSession.handleResponse(response);
            FetchResponseData.PartitionData partition = response == null ? null : getPartition(response);
            replicaSelector.handleResponse(partition);
            if (partition != null && partition.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
                resetPosition(leader);
            } else if (partition == null || partition.errorCode() != 0) {
                retry();
            } else {
                if (partition.divergingEpoch().endOffset() >= 0) {
                    rewindPosition(
                            partition.divergingEpoch().endOffset(),
                            partition.divergingEpoch().epoch());
                }
                compactedEpochs.putAll(omittedEpochs);
                MemoryRecords.readableRecords(getBatches(partition)).batches().forEach(batch -> {
                    positionEpoch = batch.partitionLeaderEpoch();
                    position = Math.max(position, batch.baseOffset());
                    while (position < batch.nextOffset()) {
                        consumedEpochs.put(position++, positionEpoch);
                    }
                    validatedEpoch = leader.epoch();
                });
                proceed();
            }
        }

        private void checkBatches(SimulatedBroker broker, ByteBuffer batches, long highWatermark) {
            long expectedOffset = position;
            for (int index = batches.position();
                    index < batches.limit();
                    index += BatchHeader.getBatchSize(batches, index)) {
                if (GapBatches.isGapBatch(batches, index)) {
                    throw committed.createViolation("P3", "a fetch returned a gap batch at offset=" + expectedOffset);
                }
                if (!isGap(
                                Math.max(
                                        expectedOffset,
                                        committed.getCompaction().getHighestPoint()),
                                BatchHeader.getBaseOffset(batches, index))
                        || BatchHeader.getEndOffset(batches, index) <= expectedOffset) {
                    throw committed.createViolation("P3", "a fetch skipped or repeated offset=" + expectedOffset);
                }
                recordOmittedRange(broker, expectedOffset, BatchHeader.getBaseOffset(batches, index));
                expectedOffset = BatchHeader.getEndOffset(batches, index);
            }
            // A forced leader may serve a prefix that an earlier forced election has voided, before its epoch starts.
            int forcedEpoch = Objects.requireNonNull(
                            broker.node().getController().getImage().findPartition(partitionId))
                    .lastForcedEpoch();
            boolean nothingVoided = committed.getForcedEpoch() < 0;
            boolean confirmed = expectedOffset <= committed.getEndOffset()
                    && (nothingVoided || forcedEpoch <= committed.getForcedEpoch());
            if (expectedOffset > highWatermark || (!confirmed && nothingVoided)) {
                throw committed.createViolation(
                        "P2", "a fetch returned records up to offset=" + expectedOffset + ", above the high watermark");
            }
            if (confirmed && committed.coversEpoch(leader.epoch())) {
                committed.recordBatches(batches, "a fetch from broker=" + broker.getBrokerId());
                if (position < committed.getCompaction().getHighestPoint()) {
                    checkNoLiveRecordIsOmitted(batches, expectedOffset);
                }
            }
        }

        private void checkNoLiveRecordIsOmitted(ByteBuffer batches, long endOffset) {
            Set<Long> offsets = new HashSet<>();
            MemoryRecords.readableRecords(batches.duplicate())
                    .records()
                    .forEach(record -> offsets.add(record.offset()));
            committed
                    .streamLiveOffsets(position, endOffset)
                    .filter(offset -> !offsets.contains(offset))
                    .findFirst()
                    .ifPresent(offset -> {
                        throw committed.createViolation(
                                "P3", "a fetch lacks the live records from offset=" + offset + " of a compacted log");
                    });
        }

        /** The position moves past compacted batches, so logs can diverge after one that the consumer never received. */
        private void recordOmittedRange(SimulatedBroker broker, long startOffset, long endOffset) {
            PartitionLog log = broker.findLog(partitionId);
            if (startOffset < endOffset && log != null) {
                omittedEpochs.putAll(
                        committed.getCompaction().findOriginalEpochs(log.getEpochHistory(), startOffset, endOffset));
            }
        }

        /** An incremental response omits a partition without news, and so does the refusal of a session. */
        private static FetchResponseData.PartitionData getPartition(FetchResponseData response) {
            return response.responses().isEmpty()
                    ? new FetchResponseData.PartitionData()
                    : response.responses().getFirst().partitions().getFirst();
        }

        private static ByteBuffer getBatches(FetchResponseData.PartitionData partition) {
            return partition.records() instanceof MemoryRecords records ? records.buffer() : ByteBuffer.allocate(0);
        }
    }
}
