package io.epochlog.replication;

import io.epochlog.storage.producer.BatchMatch;
import io.epochlog.storage.record.BatchHeader;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A batch that a leader has neither appended nor answered.
 *
 * @param admission false for a transactional batch whose transaction is not known to be ongoing
 * @param match null until the batch has been compared with the log
 */
record WaitingBatch(
        ByteBuffer bytes,
        long connectionId,
        BooleanSupplier admission,
        AppendCallback callback,
        long arrivalMs,
        @Nullable BatchMatch match) {
    long getProducerId() {
        return BatchHeader.getProducerId(bytes, bytes.position());
    }

    void sendRefusal(AppendResult.Status status) {
        callback.handleResult(status, -1, false);
    }

    AppendResult createResult(AppendResult.Status status, long baseOffset) {
        boolean sequenceReused = (match instanceof BatchMatch.Absent absent && absent.sequenceReused())
                || (match instanceof BatchMatch.Conflict conflict && conflict.sequenceReused());
        return new AppendResult(status, baseOffset, sequenceReused);
    }

    WaitingBatch withMatch(BatchMatch newMatch) {
        return new WaitingBatch(bytes, connectionId, admission, callback, arrivalMs, newMatch);
    }
}
