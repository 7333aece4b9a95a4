package io.epochlog.storage.api;

import io.epochlog.storage.transaction.TransactionRange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of one log. They are a function of its batches: a transactional batch belongs to the next marker of its
 * producer. Confined to the state thread.
 *
 * <p>A list of aborts is ascending, and each entry begins at its transaction's first batch among those that were read. KafkaJS
 * needs that: it does not sort the list, and applies at most one entry per record.
 */
public interface LogTransactions {
    /** Returns false while the open transactions are being recomputed, after committed batches were removed or found damaged. */
    boolean isComplete();

    /** Returns the producer's transaction that has no marker in the whole log, committed or not. Requires {@link #isComplete}. */
    @Nullable
    TransactionRange findOpenTransaction(long producerId);

    List<TransactionRange> listOpenTransactions();

    /** Returns the high watermark at which every transaction with a marker is stable. It can be below the current one. */
    long getLastMarkerEndOffset();

    /**
     * Returns whether {@link #findOpenTransaction} covers the batch at {@code offset} if its transaction has no marker. That fails
     * only for a batch that was already deleted when the open transactions were recomputed.
     */
    boolean isTracked(long offset);

    /** Returns the aborted transactions that have records in the stable batches that {@link PartitionLog#measureCached} has just measured. */
    List<TransactionRange> listCachedAborts(long offset, int sizeBytes);

    /**
     * Finds the aborted transactions that have records in {@code batches}, which were just read below the stable offset. The
     * callback can run inside the call, and gets null if a read fails.
     */
    void findAborts(ByteBuffer batches, Consumer<@Nullable List<TransactionRange>> callback);
}
