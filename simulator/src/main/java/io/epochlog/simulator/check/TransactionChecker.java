package io.epochlog.simulator.check;

import io.epochlog.replication.transaction.ProducerIdentity;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Attributes the transactional batches of one topic to their {@link TransactionAttempt}s. It uses only what clients see, and the offsets that forced elections removed. */
public final class TransactionChecker {
    private final BiPredicate<Integer, Long> isRemoved;
    private final List<TransactionAttempt> attempts = new ArrayList<>();
    private final Map<Position, Integer> attemptIdsByPosition = new HashMap<>();
    private final Map<ProducerIdentity, TransactionAttempt> lastAttemptsByProducer = new HashMap<>();

    private record Position(int partitionIndex, long offset) {}

    /** {@code isRemoved} takes a partition index and an offset. */
    public TransactionChecker(BiPredicate<Integer, Long> isRemoved) {
        this.isRemoved = isRemoved;
    }

    public TransactionAttempt createAttempt() {
        attempts.add(new TransactionAttempt(attempts.size()));
        return attempts.getLast();
    }

    /** {@code sizeBytes} is at least 8. The sign bit marks the value as transactional, since compaction clears that flag of its batch. */
    public static byte[] encodeValue(TransactionAttempt attempt, int batchIndex, int recordIndex, int sizeBytes) {
        return ByteBuffer.allocate(sizeBytes)
                .putInt(~attempt.getId())
                .putShort((short) batchIndex)
                .putShort((short) recordIndex)
                .array();
    }

    public void recordAcknowledgement(TransactionAttempt attempt, int partitionIndex, int batchIndex, long offset) {
        recordPosition(attempt, new Position(partitionIndex, offset));
        attempt.recordBatchOffset(partitionIndex, batchIndex, offset, other -> isRemoved.test(partitionIndex, other));
    }

    public void recordIdentity(TransactionAttempt attempt, ProducerIdentity producer) {
        lastAttemptsByProducer.put(producer, attempt);
    }

    public @Nullable TransactionAttempt findLastAttempt(ProducerIdentity producer) {
        return lastAttemptsByProducer.get(producer);
    }

    /** Returns null unless a client has seen a batch at {@code offset}. */
    public @Nullable TransactionAttempt findAttempt(int partitionIndex, long offset) {
        Integer attemptId = attemptIdsByPosition.get(new Position(partitionIndex, offset));
        return attemptId == null ? null : attempts.get(attemptId);
    }

    /** Notes whether a {@code read_committed} consumer delivered or dropped a batch. */
    public void recordRead(int partitionIndex, RecordBatch batch, boolean delivered) {
        for (Record record : batch) {
            ByteBuffer value = record.value();
            int attemptId = value == null ? -1 : ~value.getInt();
            if (value != null && attemptId >= 0) {
                int batchIndex = value.getShort();
                Position position = new Position(partitionIndex, record.offset() - value.getShort());
                TransactionAttempt attempt = attempts.get(attemptId).findWriter(partitionIndex, position.offset());
                recordPosition(attempt, position);
                if (delivered) {
                    attempt.recordOutcome(true, "a consumer delivered " + position);
                    attempt.recordBatchOffset(
                            partitionIndex,
                            batchIndex,
                            position.offset(),
                            other -> isRemoved.test(partitionIndex, other));
                } else if (!attempt.hasGuessedAbort(partitionIndex)) {
                    attempt.recordOutcome(false, "a consumer dropped " + position);
                }
            }
        }
    }

    private void recordPosition(TransactionAttempt attempt, Position position) {
        int knownId = attemptIdsByPosition.computeIfAbsent(position, _ -> attempt.getId());
        if (knownId != attempt.getId()) {
            throw attempt.createViolation("its batch is at " + position + ", which belongs to attemptId=" + knownId);
        }
    }
}
