package io.epochlog.replication.append;

import io.epochlog.replication.api.AppendCallback;
import io.epochlog.replication.api.AppendResult;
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
public record WaitingBatch(
        ByteBuffer bytes,
        long connectionId,
        BooleanSupplier admission,
        AppendCallback callback,
        long arrivalMs,
        @Nullable BatchMatch match) {
    public long getProducerId() {
        return BatchHeader.getProducerId(bytes, bytes.position());
    }

    public void sendRefusal(AppendResult.Status status) {
        callback.handleResult(status, -1, false);
    }

    public AppendResult createResult(AppendResult.Status status, long baseOffset) {
        boolean sequenceReused = (match instanceof BatchMatch.Absent absent && absent.sequenceReused())
                || (match instanceof BatchMatch.Conflict conflict && conflict.sequenceReused());
        return new AppendResult(status, baseOffset, sequenceReused);
    }

    public WaitingBatch withMatch(BatchMatch newMatch) {
        return new WaitingBatch(bytes, connectionId, admission, callback, arrivalMs, newMatch);
    }
}
