package io.epochlog.kafka.codec;

import java.nio.charset.StandardCharsets;

/** Writes every version of a Produce response. */
public final class ProduceResponseWriter extends ResponseWriter<ProduceResult> {
    private static final short FIRST_VERSION_WITH_LOG_START = 5;
    private static final short FIRST_VERSION_WITH_ERROR_MESSAGE = 8;
    private static final short FIRST_VERSION_WITH_LEADERS = 10;
    private static final int BYTES_PER_RECORD_ERROR = Integer.BYTES + Short.BYTES;
    private static final int CURRENT_LEADER_TAG = 0;

    private int throttleTimeMs;

    public ProduceResponseWriter() {
        super(ProduceRequestReader.FIRST_FLEXIBLE_VERSION, FIRST_VERSION_WITH_LEADERS);
    }

    /** Applies to the following responses. */
    public void setThrottleTimeMs(int throttleTimeMs) {
        this.throttleTimeMs = throttleTimeMs;
    }

    @Override
    int computeMaxVariableBytes(ProduceResult result) {
        return result.errorMessage == null
                ? 0
                : MAX_BYTES_PER_CHARACTER * result.errorMessage.length()
                        + BYTES_PER_RECORD_ERROR * result.invalidRecordIndexes.length;
    }

    @Override
    void writeLeadingFields() {}

    @Override
    void writePartitionFields(ProduceResult result) {
        output.putLong(result.baseOffset);
        output.putLong(-1); // No log append time.
        if (version >= FIRST_VERSION_WITH_LOG_START) {
            output.putLong(result.logStartOffset);
        }
        if (version >= FIRST_VERSION_WITH_ERROR_MESSAGE) {
            writeRecordErrors(result);
            writeString(result.errorMessage, StandardCharsets.UTF_8);
        }
        CurrentLeader leader = findCurrentLeader(result);
        writeTaggedFieldCount(leader == null ? 0 : 1);
        if (leader != null) {
            writeCurrentLeader(CURRENT_LEADER_TAG, leader);
        }
    }

    private void writeRecordErrors(ProduceResult result) {
        if (result.errorMessage == null) {
            writeLength(0);
            return;
        }
        writeLength(result.invalidRecordIndexes.length);
        for (int recordIndex : result.invalidRecordIndexes) {
            output.putInt(recordIndex);
            writeString(null, StandardCharsets.UTF_8); // The batch's message applies.
            writeTaggedFieldCount(0);
        }
    }

    @Override
    void writeTrailingFields() {
        output.putInt(throttleTimeMs);
    }
}
