package io.epochlog.replication.append;

import io.epochlog.replication.api.AppendCallback;
import io.epochlog.replication.api.PartitionLeader;
import io.epochlog.replication.api.RemoteLog;
import io.epochlog.storage.api.PartitionLog;
import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.producer.SequenceCheck;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.transaction.TransactionRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one leader that wait for a comparison with the log. Later batches of the same producer wait behind it,
 * which keeps their order and keeps the result valid. Other producers do not wait. Confined to the state thread.
 */
public final class ComparisonQueue {
    private final PartitionLog log;
    private final PartitionLeader leader;
    private final RetryMemory memory;
    private final Consumer<List<WaitingBatch>> onCompletion;

    /** Has an entry, possibly empty, for each comparison in progress. */
    private final Map<Long, List<WaitingBatch>> batchesByProducerId = new LinkedHashMap<>();

    /** {@code onCompletion} gets a producer's batches back, in their order. */
    public ComparisonQueue(PartitionLeader leader, RetryMemory memory, Consumer<List<WaitingBatch>> onCompletion) {
        this.leader = leader;
        log = leader.getLog();
        this.memory = memory;
        this.onCompletion = onCompletion;
    }

    public boolean isEmpty() {
        return batchesByProducerId.isEmpty();
    }

    public void addWorkingSet(List<Object> objects) {
        Collections.addAll(objects, this, batchesByProducerId);
    }

    /** Takes the batch, and returns true, if its producer has a comparison in progress. */
    public boolean offerBatch(WaitingBatch batch) {
        List<WaitingBatch> batches = isEmpty() ? null : batchesByProducerId.get(batch.getProducerId());
        return batches != null && batches.add(batch);
    }

    /** Returns the result if it needs no read. Otherwise it takes the batch, and returns null. */
    public @Nullable BatchMatch startComparison(WaitingBatch batch, SequenceCheck check) {
        ByteBuffer bytes = batch.bytes().slice();
        if (check instanceof SequenceCheck.Duplicate(long baseOffset)
                && baseOffset >= log.getLogStartOffset()
                && !precedesTransaction(bytes, baseOffset)) {
            // The usual retry after a failover is a byte-for-byte copy of a cached batch.
            long endOffset = baseOffset + BatchHeader.getOffsetCount(bytes, 0);
            ByteBuffer cached = log.readCached(baseOffset, endOffset, 0);
            if (cached != null && BatchHeader.hasSameContent(cached, bytes)) {
                return new BatchMatch.Stored(baseOffset, endOffset);
            }
        }
        if (!memory.reserveComparison(bytes.limit())) {
            return new BatchMatch.Unreadable();
        }
        // The comparison can outlast the request, whose whole frame the batch would keep in memory.
        ByteBuffer copy = ByteBuffer.allocate(bytes.limit()).put(bytes).flip();
        long producerId = batch.getProducerId();
        List<WaitingBatch> batches = new ArrayList<>(List.of(batch));
        batchesByProducerId.put(producerId, batches);
        matchBatch(copy, batch.callback(), match -> {
            memory.releaseComparison(copy.limit());
            batchesByProducerId.remove(producerId);
            // After a timeout, the result serves the client's next retry.
            if (!batches.isEmpty() && batches.getFirst().bytes().equals(copy)) {
                batches.set(0, batches.getFirst().withMatch(match));
            }
            onCompletion.accept(batches);
        });
        return null;
    }

    /** Removes the batches of each producer whose first one arrived before {@code timeMs}. The comparisons continue. */
    public List<WaitingBatch> removeArrivedBefore(long timeMs) {
        if (isEmpty()) {
            return List.of();
        }
        List<WaitingBatch> removed = new ArrayList<>();
        for (List<WaitingBatch> batches : batchesByProducerId.values()) {
            if (!batches.isEmpty() && batches.getFirst().arrivalMs() < timeMs) {
                removed.addAll(batches);
                batches.clear();
            }
        }
        return removed;
    }

    private void matchBatch(ByteBuffer batch, AppendCallback sender, Consumer<BatchMatch> callback) {
        log.matchBatch(batch, sender.getRetryBehavior(), sender.getGapEvidence(), match -> {
            RemoteLog remoteLog = leader.getRemoteLog();
            if (remoteLog == null || leader.hasEnded()) {
                callback.accept(match);
            } else {
                remoteLog.extendMatch(batch, sender.getRetryBehavior(), match, callback);
            }
        });
    }

    /** After a reuse of sequences, the open transaction can hold a later copy than the one at {@code offset}. */
    private boolean precedesTransaction(ByteBuffer batch, long offset) {
        TransactionRange open = log.getTransactions().findOpenTransaction(BatchHeader.getProducerId(batch, 0));
        return open != null && offset < open.firstOffset();
    }
}
