package io.epochlog.storage.partition;

import io.epochlog.storage.log.LogState;
import io.epochlog.storage.reader.IndexedEvents;
import io.epochlog.storage.transaction.TransactionImage;
import io.epochlog.storage.transaction.TransactionTable;
import java.util.Objects;

/**
 * Recomputes an incomplete {@link TransactionTable} from the segment indexes and the tail cache. It starts at the table's last
 * anchor, and waits for the repair of whatever it cannot read. Confined to the state thread.
 */
final class TransactionScan {
    private final TransactionIndex index;
    private final LogState log;

    private final Runnable onFailure;
    private final TransactionTable scanned = new TransactionTable(TransactionImage.createEmpty(0));
    private final int replacementCount;
    private boolean finished;

    /** The end of the deleted batches that the scan has skipped, or 0. */
    private long skippedEndOffset;

    TransactionScan(TransactionIndex index, LogState log, Runnable onFailure) {
        this.index = index;
        this.log = log;

        this.onFailure = onFailure;
        replacementCount = Objects.requireNonNull(log.findTransactions()).getReplacementCount();
    }

    boolean isFinished() {
        return finished;
    }

    void scanFrom(long startOffset) {
        long offset = Math.max(startOffset, log.getStoredLog().start().offset());
        if (offset > startOffset) {
            skippedEndOffset = offset;
        }
        if (offset >= log.getStoredLog().getEndOffset()) {
            scanCache(offset);
            return;
        }
        long generation = log.getGeneration();
        index.readEvents(offset, IndexedEvents.MAX_PAGE_COUNT, part -> {
            if (part != null) {
                part.events().forEach(scanned::applyEvent);
                scanned.pruneRanges(
                        log.getHighWatermark(), log.getCachedBatches().getBaseOffset(0));
                scanFrom(part.endOffset());
            } else if (generation == log.getGeneration() && offset < log.getLogStartOffset()) {
                // Nothing repairs deleted records.
                skippedEndOffset = log.getLogStartOffset();
                scanFrom(skippedEndOffset);
            } else {
                onFailure.run();
            }
        });
    }

    private void scanCache(long offset) {
        TransactionTable table = Objects.requireNonNull(log.findTransactions());
        if (table.getReplacementCount() != replacementCount) {
            onFailure.run();
            return;
        }
        index.visitCachedEvents(offset, event -> {
            scanned.applyEvent(event);
            return true;
        });
        table.completeFrom(scanned);
        table.markUntrackedBelow(skippedEndOffset);
        finished = true;
    }
}
