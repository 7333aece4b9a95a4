package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.record.TransactionBatches;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.format.IndexRoot;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * S17: an upload can end between two records of a committed transaction. Its state does not show that, because the log had the marker already, so
 * the batches must be read. Confined to the state thread.
 */
final class TransactionScan {
    private final ObjectChecks checks;
    private final IndexRoot root;
    private final Set<Long> openProducerIds = new HashSet<>();

    TransactionScan(ObjectChecks checks, IndexRoot root) {
        this.checks = checks;
        this.root = root;
    }

    /** Returns why the uploads from {@code offset} on, where no transaction is open, may hold only a part of a committed one. */
    CompletableFuture<Optional<String>> findProblem(long offset) {
        if (offset >= root.endOffset()) {
            return completedFuture(
                    root.abortMarkerOffsets().keySet().containsAll(openProducerIds)
                            ? Optional.empty()
                            : Optional.of("the uploads end inside a transaction, whose later records are lost"));
        }
        return checks.checkObjectAt(root, offset, (_, batches) -> applyBatches(batches, offset))
                .thenCompose(result -> result.intact()
                        ? findProblem(result.entry().endOffset())
                        : completedFuture(Optional.of("the uploaded batches from offset=" + offset + " are lost")));
    }

    /** Repeating the batches of an object changes nothing, since each producer's last one decides. */
    private CompletableFuture<Void> applyBatches(ByteBuffer batches, long startOffset) {
        for (int position = 0; position < batches.limit(); position += BatchHeader.getBatchSize(batches, position)) {
            if (BatchHeader.getBaseOffset(batches, position) >= startOffset
                    && TransactionBatches.isTransactional(batches, position)) {
                long producerId = BatchHeader.getProducerId(batches, position);
                if (TransactionBatches.isMarker(batches, position)) {
                    openProducerIds.remove(producerId);
                } else {
                    openProducerIds.add(producerId);
                }
            }
        }
        return Futures.createCompleted();
    }
}
