package io.epochlog.tiering.common;

import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.storage.transaction.OpenTransactions;
import io.epochlog.storage.transaction.TransactionEvent;
import io.epochlog.storage.transaction.TransactionRange;
import io.epochlog.storage.transaction.TransactionTable;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * S17: the transactions that have uploaded records, but no uploaded marker. A log forgets them once their markers are committed, so each state in the
 * bucket derives them from its parent's and the new batches. A leader that installs the state then writes their markers again.
 */
public final class UploadedTransactions {
    private final TransactionTable table;

    /** {@code parent} is from a state at or above {@code endOffset}, which is the end of the uploads. */
    public UploadedTransactions(@Nullable OpenTransactions parent, long endOffset) {
        List<TransactionRange> ranges = parent == null
                ? List.of()
                : parent.ranges().stream()
                        .filter(range -> range.firstOffset() < endOffset)
                        .toList();
        table = new TransactionTable(new OpenTransactions(ranges, 0).createImage(endOffset));
    }

    /** {@code batches} continue the uploads. */
    public void applyBatches(ByteBuffer batches) {
        for (int position = 0; position < batches.limit(); position += BatchHeader.getBatchSize(batches, position)) {
            if (TransactionBatches.isTransactional(batches, position)) {
                table.applyEvent(TransactionEvent.readFrom(batches, position));
            }
        }
        table.pruneRanges(Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** {@code snapshot} is the log's, as of the end of the uploads. It keeps its own open transactions, which only the removal of markers leaves there. */
    public LogSnapshot addToSnapshot(LogSnapshot snapshot) {
        OpenTransactions local = snapshot.openTransactions();
        OpenTransactions uploaded = OpenTransactions.selectAt(table.copyImage(), snapshot.offset());
        if (uploaded == null || (local != null && !local.ranges().isEmpty())) {
            return snapshot;
        }
        return snapshot.withOpenTransactions(new OpenTransactions(
                uploaded.ranges(),
                Math.max(uploaded.untrackedEndOffset(), local == null ? 0 : local.untrackedEndOffset())));
    }
}
