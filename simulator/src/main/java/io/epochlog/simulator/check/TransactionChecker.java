package io.epochlog.simulator.check;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Attributes the transactional batches of one topic to their {@link TransactionAttempt}s. It uses only what clients see. */
public final class TransactionChecker {
    private final List<TransactionAttempt> attempts = new ArrayList<>();
    private final Map<Position, Integer> attemptIdsByPosition = new HashMap<>();

    private record Position(int partitionIndex, long offset) {}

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
        attempt.recordBatchOffset(partitionIndex, batchIndex, offset);
    }

    /**
     * Notes whether a {@code read_committed} consumer delivered or dropped a batch.
     *
     * @param forcedEpoch a forced election can have removed the commit marker of a batch from an earlier epoch
     */
    public void recordRead(int partitionIndex, RecordBatch batch, boolean delivered, int forcedEpoch) {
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
                    attempt.recordBatchOffset(partitionIndex, batchIndex, position.offset());
                } else if (batch.partitionLeaderEpoch() >= forcedEpoch) {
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
