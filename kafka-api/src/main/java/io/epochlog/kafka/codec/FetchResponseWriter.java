package io.epochlog.kafka.codec;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.transaction.TransactionRange;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Writes every version of a Fetch response that has no top-level error. */
public final class FetchResponseWriter extends ResponseWriter<FetchResult> {
    private static final short FIRST_VERSION_WITH_LEADERS = 16;
    private static final int DIVERGING_EPOCH_TAG = 0;
    private static final int CURRENT_LEADER_TAG = 1;

    private int sessionId;

    public FetchResponseWriter() {
        super(FetchRequestReader.FIRST_FLEXIBLE_VERSION, FIRST_VERSION_WITH_LEADERS);
    }

    /** Applies to the responses that are written from now on. */
    public void setSessionId(int id) {
        sessionId = id;
    }

    @Override
    int computeMaxVariableBytes(FetchResult result) {
        return result.recordBytes + result.abortedTransactions.size() * (2 * Long.BYTES + 1);
    }

    @Override
    void writeLeadingFields() {
        output.putInt(0); // The throttle time.
        if (version >= FetchRequestReader.FIRST_VERSION_WITH_SESSIONS) {
            output.putShort(Errors.NONE.code()).putInt(sessionId);
        }
    }

    @Override
    void writePartitionFields(FetchResult result) {
        output.putLong(result.highWatermark).putLong(result.lastStableOffset);
        if (version >= FetchRequestReader.FIRST_VERSION_WITH_LOG_START) {
            output.putLong(result.logStartOffset);
        }
        writeAbortedTransactions(result.abortedTransactions);
        if (version >= FetchRequestReader.FIRST_VERSION_WITH_RACKS) {
            output.putInt(result.preferredReadReplica);
        }
        writeLength(result.recordBytes);
        if (result.recordBytes > 0) {
            result.writeRecords(output);
        }
        if (flexible) {
            writeTaggedFields(result.divergence, findCurrentLeader(result));
        }
    }

    @Override
    void writeTrailingFields() {}

    private void writeAbortedTransactions(List<TransactionRange> aborts) {
        writeLength(aborts.size());
        for (int index = 0; index < aborts.size(); index++) {
            output.putLong(aborts.get(index).producerId())
                    .putLong(aborts.get(index).firstOffset());
            writeTaggedFieldCount(0);
        }
    }

    private void writeTaggedFields(@Nullable LogPosition divergence, @Nullable CurrentLeader leader) {
        writeTaggedFieldCount((divergence == null ? 0 : 1) + (leader == null ? 0 : 1));
        if (divergence != null) {
            writeTaggedFieldHeader(DIVERGING_EPOCH_TAG, Integer.BYTES + Long.BYTES + 1);
            output.putInt(divergence.epoch()).putLong(divergence.offset());
            writeTaggedFieldCount(0);
        }
        if (leader != null) {
            writeCurrentLeader(CURRENT_LEADER_TAG, leader);
        }
    }
}
