package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.format.IndexRoot;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/**
 * S17: finds transactions in uploads. An upload can end between two records of a committed one, and its other partitions upload at other times. The
 * uploaded state need not show either, so the batches must be read. Confined to the state thread.
 */
final class TransactionScan {
    private final ObjectChecks checks;
    private final IndexRoot root;
    private final LongPredicate producerIdFilter;
    private boolean found;

    TransactionScan(ObjectChecks checks, IndexRoot root, LongPredicate producerIdFilter) {
        this.producerIdFilter = producerIdFilter;
        this.checks = checks;
        this.root = root;
    }

    /** Returns why the uploads from {@code offset} on may hold only a part of a transaction. */
    CompletableFuture<Optional<String>> findProblem(long offset) {
        if (found) {
            return completedFuture(Optional.of("the later uploads hold transactions, whose other records can be lost"));
        }
        if (offset >= root.endOffset()) {
            return completedFuture(Optional.empty());
        }
        return checks.checkObjectWithRetries(root, offset, (_, batches) -> searchBatches(batches, offset))
                .thenCompose(result -> result.intact()
                        ? findProblem(result.entry().endOffset())
                        : completedFuture(Optional.of("the uploaded batches from offset=" + offset + " are lost")));
    }

    /** Returns whether an intact object holds a transactional record from {@code offset} on. */
    CompletableFuture<Boolean> findRecord(long offset) {
        return found || offset >= root.endOffset()
                ? completedFuture(found)
                : checks.checkObjectWithRetries(root, offset, (_, batches) -> searchBatches(batches, offset))
                        .thenCompose(result -> findRecord(result.entry().endOffset()));
    }

    private CompletableFuture<Void> searchBatches(ByteBuffer batches, long startOffset) {
        for (int position = 0; position < batches.limit(); position += BatchHeader.getBatchSize(batches, position)) {
            found |= BatchHeader.getEndOffset(batches, position) > startOffset
                    && producerIdFilter.test(BatchHeader.getProducerId(batches, position))
                    && TransactionBatches.isTransactional(batches, position)
                    && !TransactionBatches.isMarker(batches, position);
        }
        return Futures.createCompleted();
    }
}
