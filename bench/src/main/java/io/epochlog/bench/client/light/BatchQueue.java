package io.epochlog.bench.client.light;

import io.epochlog.bench.workload.RecordIdentity;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The unacknowledged batches of one producer on one partition, in sequence order. Owned by the event loop. */
final class BatchQueue {
    private final int partition;
    private final PartitionLeader leader = new PartitionLeader();
    private final ArrayDeque<ProducerBatch> batches = new ArrayDeque<>(2);
    private int nextSequence;

    BatchQueue(int partition) {
        this.partition = partition;
    }

    int getPartition() {
        return partition;
    }

    PartitionLeader getLeader() {
        return leader;
    }

    /** Returns false if {@code identity} needs a new batch. */
    boolean tryAppend(RecordIdentity identity) {
        return !batches.isEmpty() && batches.getLast().tryAppend(identity);
    }

    /** Appends to the last batch or starts one, and returns the buffer memory that this newly occupies. */
    int append(RecordIdentity identity, int batchSize) {
        if (tryAppend(identity)) {
            return 0;
        }
        batches.add(new ProducerBatch(identity, batchSize));
        return batches.getLast().getCapacity();
    }

    /** Returns the batch to send next. As in the Java client, a retry waits until every earlier batch is resolved. */
    @Nullable
    ProducerBatch findNextBatch() {
        for (ProducerBatch batch : batches) {
            if (!batch.isInFlight()) {
                return batch.getAttemptCount() == 0 || isFirst(batch) ? batch : null;
            }
        }
        return null;
    }

    boolean isFirst(ProducerBatch batch) {
        return batch.equals(batches.peekFirst());
    }

    /** Whether an unsent batch can take no more records, which ends its linger. */
    boolean isFull(ProducerBatch batch, int batchSize) {
        return batch.getAttemptCount() == 0 && (batch.getSize() >= batchSize || !batch.equals(batches.peekLast()));
    }

    /** Returns the base sequence of a batch of {@code recordCount} records. */
    int takeSequences(int recordCount) {
        nextSequence += recordCount;
        return nextSequence - recordCount;
    }

    void remove(ProducerBatch batch) {
        batches.remove(batch);
    }
}
