package io.epochlog.kafka.fetch;

import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.transaction.TransactionRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Batches from the disk or the bucket, and the aborted transactions that the consumer must skip. {@code aborts} is null after a failure. */
record CompletedRead(ReadResult result, @Nullable List<TransactionRange> aborts) {
    static final CompletedRead FAILED = new CompletedRead(ReadResult.Failure.TRANSIENT, null);
}
